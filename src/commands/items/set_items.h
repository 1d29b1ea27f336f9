// `genpin items set`.
#pragma once

#include <cstdint>
#include <string>

#include "base/file.h"
#include "base/progress.h"
#include "rollout/operator/operator.h"
#include "search/filter/attributes.h"

namespace genpin {

struct SetItemsOptions {
  Path attributes;
  std::string id_column;
  Schema declared;  // by --schema
};

// Returns the log's position, once no response can go by an old value.
absl::StatusOr<uint64_t> SetItems(Operator& cluster, const SetItemsOptions& options, const Progress& progress,
                                  const std::function<void(const std::string&)>& say);

}  // namespace genpin
