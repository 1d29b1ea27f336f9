// Second copies of artifacts that a sweep may yet delete. Nobody can tell a dead sweep from a paused one, and
// not every store can make a deletion conditional. So whoever stages what an unfinished sweep has named
// stores it twice, and the next sweep puts back what is lost.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "base/environment.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Each is an artifact's key below the root, and a random ending. So no earlier sweep can have named it.
inline constexpr char kSpares[] = "default/spares/";

// The key of the artifact that `key` is a spare of, or else `key`.
std::string OriginalOf(std::string_view key);

// Call under a reservation, once the manifest and its files are stored. NOT_FOUND if one has just been lost.
absl::Status StoreSpares(const StoreLayout& catalog, const pb::Manifest& manifest, std::string_view digest,
                         Environment& environment);
absl::Status RestoreFromSpares(Store& store);

}  // namespace genpin
