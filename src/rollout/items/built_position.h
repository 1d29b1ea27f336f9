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
  // Where the log ended at the first recovery after that generation was stored, if that is below `position`.
  // Only the files' times tell, so it is unknown in a copy that has not kept them.
  std::optional<uint64_t> restored_at;
};

// `known` spares later calls the reading of the same manifests.
absl::StatusOr<BuiltPosition> ReadBuiltPosition(const StoreLayout& catalog,
                                                std::map<std::string, uint64_t>& known);

}  // namespace genpin
