// Which shard serves an item that is added after its index was built.
//
// The catalog's items are dealt by their vectors, so that shard cannot see whether another has the id
// already. Each shard's file therefore lists the catalog's ids that have their home there.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/numeric/int128.h"
#include "absl/status/statusor.h"
#include "base/mix.h"
#include "search/format/section_table.h"

namespace genpin {

// The manual promises this formula.
inline uint32_t HomeShard(int64_t id, uint32_t shards) {
  return static_cast<uint32_t>(absl::Uint128High64(absl::uint128(Mix(id)) * shards));
}

// From this format on, a section's ids ascend.
inline constexpr uint32_t kFormatWithSortedHomes = 5;

// Each shard's section. It has a digest of its own, so that it can be read without the rest of the file.
std::vector<std::string> HomesSections(std::span<const int64_t> ids, uint32_t shards);

// Nothing if the file is from before 0.6.
absl::StatusOr<std::optional<std::vector<int64_t>>> ReadHomedIds(ReadRange read);

// Those of `ids`, which ascend, that a sorted section has. It reads about 64 kB for each, which no checksum
// covers.
absl::StatusOr<std::vector<int64_t>> FindHomedIds(ReadRange read, std::span<const int64_t> ids);

}  // namespace genpin
