// Reading a manifest, and which of its files each node needs.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/manifest.pb.h"

namespace genpin {

inline constexpr uint32_t kManifestFormat = 1;

// Checks `json` against `digest`, its format, and that it lists a tower, a routing table and shards,
// each with a digest and a name that stays inside its directory.
absl::StatusOr<pb::Manifest> ParseManifest(std::string_view json, std::string_view digest);

// The tower's files, graph first, and then the routing table.
std::vector<pb::FileRef> GatewayFiles(const pb::Manifest& manifest);

// The most memory that the tower takes while it loads. Afterwards it keeps about the size of its files.
uint64_t TowerLoadBytes(const pb::Manifest& manifest);

// The gateway's files, and then every shard.
std::vector<pb::FileRef> AllFiles(const pb::Manifest& manifest);

}  // namespace genpin
