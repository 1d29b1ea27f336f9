#include "search/scan/selected_hits.h"

#include "absl/container/flat_hash_map.h"

namespace genpin {

void FetchToJudge(const ScanSelection& selection, const Attributes& attributes, size_t item, int64_t id,
                  int step) {
  const auto fetch = [&](uint32_t attribute) {
    const Column& column = attributes.columns[attribute];
    __builtin_prefetch(step == 0 ? column.AddressOf(item) : column[item].data());
  };
  for (const BlockList& list : selection.late) {
    if (step < 2) {
      fetch(list.attribute);
      continue;
    }
    for (const Value value : attributes.columns[list.attribute][item])
      step == 2 ? list.values.FetchBucket(value) : list.values.FetchValues(value);
  }
  if (selection.cap && step < 2) fetch(selection.cap->attribute);
  if (!selection.seen.empty() && step == 0) BloomFilter(selection.seen).Fetch(BloomFilter::HashOf(id));
}

HitVerdict Judge(const ScanSelection& selection, const Attributes& attributes, size_t item, Hit& hit) {
  for (const BlockList& list : selection.late) {
    if (!list.Admits(attributes.columns[list.attribute][item])) return HitVerdict::kFilteredOut;
  }
  if (BloomFilter(selection.seen).contains(hit.id)) return HitVerdict::kSeen;
  if (selection.cap) {
    const std::span values = attributes.columns[selection.cap->attribute][item];
    if (IsUnreadable(values)) return HitVerdict::kFilteredOut;
    hit.has_value = !values.empty();
    hit.value = values.empty() ? 0 : values[0];
  }
  return HitVerdict::kKept;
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
