#pragma once

#include <span>
#include <vector>

#include "base/pages.h"

namespace genpin {

// As ReadVerified, in parts that can be freed one by one. A part ends at each of the ascending `cuts`, or
// with the file if that is sooner, and the last has the rest.
absl::StatusOr<std::vector<Pages>> ReadVerifiedParts(const File& file, std::string_view sha256,
                                                     std::span<const uint64_t> cuts);

}  // namespace genpin
