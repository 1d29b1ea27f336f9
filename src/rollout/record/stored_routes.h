// A route's past in the store, and its copy for another cluster.
//
// A copy is a Lineup whose first route is the present one. The others are those that undoing or redoing
// changes leads to, and links are places in that list. Without them the two clusters would part at the next
// undoing.
#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// As EarlierRoute. A loss must not keep users on a bad arm.
absl::StatusOr<pb::Route> ReadRoute(const StoreLayout& catalog, uint64_t link, std::string_view name);

absl::StatusOr<pb::Lineup> ExportRoute(const StoreLayout& catalog, const pb::Route& route);
// Stores the copy, which must not be empty, and returns its present route, for CopyRoute.
absl::StatusOr<pb::Route> ImportRoute(const StoreLayout& catalog, pb::Lineup copy);

}  // namespace genpin
