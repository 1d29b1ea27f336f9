#include "search/scan/scoring_burst.h"

#include <span>

namespace genpin {

// A sweep gives an item's pairs one after another.
size_t ScoringBurst::TouchDistinct(const Items& items) {
  const std::byte* const rows = items.rows.bytes().data();
  const size_t bytes = items.Row(0).bytes().size();
  const int64_t* const ids = items.ids.data();
  size_t count = 0;
  for (uint64_t last = UINT64_MAX; const Waiting& pair : std::span(pairs_).first(size_)) {
    __builtin_prefetch(rows + (pair.item * bytes));
    __builtin_prefetch(ids + pair.item);
    distinct_[count] = pair.item;
    count += pair.item != last ? 1 : 0;
    last = pair.item;
  }
  return count;
}

}  // namespace genpin
