// How far an export reflects the item log. Each cluster counts its own positions, and by another's it would
// drop additions and undo changes of attributes. So a position names its cluster: see journal/two-regions.md.
// After the id comes the token of the last recovery, if there has been one.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"
#include "search/build/build.h"

namespace genpin {

absl::StatusOr<std::string> PositionText(const StoreLayout& catalog, uint64_t position,
                                         std::string_view cluster_id);

// Takes a PositionText for each cluster, or else one bare number, for which see bare_position.h.
absl::Status ParsePositions(std::span<const std::string> texts, BuildOptions& options);

// The index's description as that cluster is to store it: with its own position, or with none.
absl::StatusOr<pb::IndexDescription> ReadIndexFor(const StoreLayout& catalog, std::string_view cluster_id,
                                                  const Path& directory,
                                                  std::vector<std::string>* notes = nullptr);

}  // namespace genpin
