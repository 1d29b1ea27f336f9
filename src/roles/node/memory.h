// Whether a generation fits, decided before it is loaded.
#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "base/file.h"

namespace genpin {

// The least of the machine's memory and the limits of this process's cgroup and its ancestors.
// `root` stands for "/".
uint64_t SystemMemoryLimit(const Path& root = "/");

// This process's memory that the kernel cannot take back by dropping cached files.
uint64_t AnonymousMemory();

// RESOURCE_EXHAUSTED, with the sizes, unless `needed` fits beside `used` with room for requests.
absl::Status CheckFits(uint64_t needed, uint64_t used, uint64_t limit);

}  // namespace genpin
