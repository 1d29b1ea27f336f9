// `genpin items repair`.
#pragma once

#include <cstdint>
#include <string>

#include "absl/functional/function_ref.h"
#include "rollout/operator/operator.h"

namespace genpin {

using PrintLine = absl::FunctionRef<void(const std::string&)>;

// Lets the item log go on in this store, if that lacks its last entry. Returns whether it did.
absl::StatusOr<bool> RepairLogEnd(Operator& cluster, PrintLine print);
// Also gives up what the store has lost, and prints all of that. Returns the log's position.
absl::StatusOr<uint64_t> RepairItems(Operator& cluster, PrintLine print);
// Appends again all additions and changes from position `first` on. Returns the log's position.
absl::StatusOr<uint64_t> RepeatItems(Operator& cluster, uint64_t first, PrintLine print);

}  // namespace genpin
