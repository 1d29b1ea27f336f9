#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "io/store/store.h"

namespace genpin {

// A store in which each key is a file under `root`, which must exist on a local disk.
// While `root` is gone, every call is UNAVAILABLE: an absent store is not an empty one.
absl::StatusOr<std::unique_ptr<Store>> OpenDirectoryStore(const Path& root);

}  // namespace genpin
