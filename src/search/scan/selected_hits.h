// What a ScanJob does to the hits of a query with a ScanSelection.
#pragma once

#include <cstdint>
#include <vector>

#include "search/codes/messages.h"
#include "search/filter/scan_selection.h"

namespace genpin {

// What Judge will read, in order. Each step reads what the one before has asked for, so take it for many
// hits. The last two pay only if HasLongBlockList: a short one is in the cache after its first hits.
enum class JudgeFetch : uint8_t { kItem, kValues, kBuckets, kListed };
bool HasLongBlockList(const ScanSelection& selection);

template <JudgeFetch kStep>
[[gnu::always_inline]] inline void FetchToJudge(const ScanSelection& selection, const Attributes& attributes,
                                                size_t item, int64_t id) {
  const auto fetch = [&](uint32_t attribute) __attribute__((always_inline)) {
    const Column& column = attributes.columns[attribute];
    __builtin_prefetch(kStep == JudgeFetch::kItem ? column.AddressOf(item) : column[item].data());
  };
  for (const BlockList& list : selection.late) {
    if constexpr (kStep <= JudgeFetch::kValues) {
      if (!selection.Caps(list.attribute)) fetch(list.attribute);
    } else {
      for (const Value value : attributes.columns[list.attribute][item]) {
        if constexpr (kStep == JudgeFetch::kBuckets) list.values.FetchBucket(value);
        if constexpr (kStep == JudgeFetch::kListed) list.values.FetchValues(value);
      }
    }
  }
  if (kStep <= JudgeFetch::kValues && selection.cap) fetch(selection.cap->attribute);
  if (kStep == JudgeFetch::kItem && !selection.seen.empty())
    BloomFilter(selection.seen).Fetch(BloomFilter::HashOf(id));
  asm volatile("");  // Or GCC drops the loops.
}

enum class HitVerdict : uint8_t { kKept, kFilteredOut, kSeen };

// For an item that has passed the masked conditions. Gives a hit that is kept its value for the cap.
inline HitVerdict Judge(const ScanSelection& selection, const Attributes& attributes, size_t item, Hit& hit) {
  std::span<const Value> capped;
  if (selection.cap) capped = attributes.columns[selection.cap->attribute][item];
  for (const BlockList& list : selection.late) {
    if (!list.Admits(selection.Caps(list.attribute) ? capped : attributes.columns[list.attribute][item]))
      return HitVerdict::kFilteredOut;
  }
  if (BloomFilter(selection.seen).contains(hit.id)) return HitVerdict::kSeen;
  if (selection.cap) {
    if (IsUnreadable(capped)) return HitVerdict::kFilteredOut;
    hit.has_value = !capped.empty();
    hit.value = capped.empty() ? 0 : capped[0];
  }
  return HitVerdict::kKept;
}

// Leaves the best `most` of each value, and all hits without one. Returns how many it has removed.
size_t KeepBestOfEachValue(std::vector<Hit>& hits, uint32_t most);

}  // namespace genpin
