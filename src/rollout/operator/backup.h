// Copies one whole state of a running store: what served at one moment, every generation that the inventory
// then held on to, and the takedowns and the item log up to that moment or a little later.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/environment.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

struct Backup {
  std::map<ModelName, uint64_t> serving;
  uint64_t takedowns = 0;  // the list's version, at least
  uint64_t bytes = 0;      // that were copied
  // What the store itself lacks of generations that do not serve.
  std::vector<std::string> problems;
};

// `to` must be empty, or hold a backup that has failed, whose files are then not copied again. It holds no
// cluster until the copy is whole. Files pass through the system's temporary directory, a few at a time, and
// their checksums are verified. `check_items` reads the copy's item log back, which this module cannot.
absl::StatusOr<Backup> BackUp(Store& from, Store& to, Environment& environment,
                              absl::FunctionRef<absl::Status(const StoreLayout&)> check_items);

}  // namespace genpin
