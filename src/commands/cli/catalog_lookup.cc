#include "commands/cli/catalog_lookup.h"

#include <algorithm>

#include "base/status.h"
#include "rollout/items/catalog_ids.h"

namespace genpin {

absl::StatusOr<std::vector<int64_t>> MissingFromIndex(const StoreLayout& layout, uint64_t generation,
                                                      std::span<const int64_t> ids) {
  ASSIGN_OR_RETURN(const pb::Claim claim, layout.ReadClaim(generation));
  ASSIGN_OR_RETURN(const pb::Manifest manifest, layout.ReadManifest(claim.generation().manifest()));
  ASSIGN_OR_RETURN(const std::vector<int64_t> found,
                   FindCatalogIds(layout.store(), manifest.index(), {ids.begin(), ids.end()}));
  std::vector<int64_t> missing;
  std::ranges::copy_if(ids, std::back_inserter(missing),
                       [&](int64_t id) { return !std::ranges::binary_search(found, id); });
  return missing;
}

}  // namespace genpin
