// `genpin items add`.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/progress.h"
#include "commands/input/items.h"
#include "rollout/operator/operator.h"
#include "search/filter/attributes.h"

namespace genpin {

struct AddItemsOptions {
  ItemFiles files;
  Path attributes;  // may be empty
  Schema declared;  // by --schema
  std::string training_run;
  bool unsealed = false;
};

struct AddedItems {
  uint64_t position = 0;
  std::vector<std::string> notes;
};

// Checks all rows before it adds any. Returns once all are durable.
absl::StatusOr<AddedItems> AddItems(Operator& cluster, const AddItemsOptions& options,
                                    const Progress& progress);

}  // namespace genpin
