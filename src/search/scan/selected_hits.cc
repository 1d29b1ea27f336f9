#include "search/scan/selected_hits.h"

#include "absl/container/flat_hash_map.h"

namespace genpin {

bool HasLongBlockList(const ScanSelection& selection) {
  constexpr size_t kMostCached = 256;
  return std::ranges::any_of(selection.late,
                             [](const BlockList& list) { return list.values.size() > kMostCached; });
}

size_t KeepBestOfEachValue(std::vector<Hit>& hits, uint32_t most) {
  if (hits.size() <= most) return 0;
  KeepBest(hits, hits.size());
  absl::flat_hash_map<Value, uint32_t> counts(hits.size());
  size_t kept = 0;
  for (const Hit& hit : hits) {
    if (!hit.has_value || ++counts[hit.value] <= most) hits[kept++] = hit;
  }
  const size_t removed = hits.size() - kept;
  hits.resize(kept);
  return removed;
}

}  // namespace genpin
