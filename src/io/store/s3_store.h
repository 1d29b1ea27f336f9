#pragma once

#include <memory>
#include <string_view>

#include "absl/status/statusor.h"
#include "io/store/store.h"

namespace genpin {

// Before its first Create, the store proves that the server refuses to overwrite. Nodes only read,
// so they need no right to write.
absl::StatusOr<std::unique_ptr<Store>> OpenS3Store(std::string_view url);

// For what other programs wrote. It also lists and reads keys with names that start with a dot.
absl::StatusOr<std::unique_ptr<Store>> OpenS3Inputs(std::string_view url);

// Makes the bucket that `url` names, unless it is there, and checks that it takes create-only writes.
absl::Status PrepareS3Bucket(std::string_view url);

}  // namespace genpin
