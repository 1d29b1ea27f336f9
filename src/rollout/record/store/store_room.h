// Lets the clean-up and `forget` work in a store that is full, where they must write before anything may go.
#pragma once

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "io/store/store.h"

namespace genpin {

// Stores the ballast, or else a byte, since only a write shows that the store is full.
absl::Status KeepBallast(Store& store);
// Returns the outcome of a write. If that lacked room, it first stores StoreLayout::kFull, since a byte may
// still fit.
absl::Status NoteIfFull(Store& store, absl::Status written);
// Whether the store has that key, or no room for KeepBallast.
bool IsFull(Store& store);
// If `write` lacks room, deletes the ballast and the spares of the inventory's old versions, and tries again.
absl::Status WithRoom(Store& store, absl::FunctionRef<absl::Status()> write);

}  // namespace genpin
