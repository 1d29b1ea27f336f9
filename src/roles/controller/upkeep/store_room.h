// Lets the clean-up work in a store that is full, where it must write before it may delete.
#pragma once

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "io/store/store.h"

namespace genpin {

// Stores the ballast, or else a byte, since only a write shows that the store is full.
absl::Status KeepBallast(Store& store);
// Whether that fails for lack of room, or an upload has since StoreLayout::kFull was last deleted.
bool IsFull(Store& store);
// If `write` lacks room, deletes the ballast and the spares of the inventory's old versions, and tries again.
absl::Status WithRoom(Store& store, absl::FunctionRef<absl::Status()> write);

}  // namespace genpin
