// Replicas ignore the item log up to the position that their generation was built with, and a restored log
// may end before that.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "rollout/record/store/store_layout.h"

namespace genpin {

struct BuiltPosition {
  uint64_t position = 0;  // the highest of any stored generation
  // What 0.6.0 has appended after this position, that generation ignores and no later one has. Absent unless
  // a recovery has found the log behind the generation.
  std::optional<uint64_t> ignored_after;
  // Whether the files' times show that the generation came first. A copy may not have kept them.
  bool certain = false;
  // Without them: the lowest position at which a recovery by 0.6.0 may have found the log behind.
  std::optional<uint64_t> doubted_after;
};

// `known` spares later calls the reading of the same manifests.
absl::StatusOr<BuiltPosition> ReadBuiltPosition(const StoreLayout& catalog,
                                                std::map<std::string, uint64_t>& known);

}  // namespace genpin
