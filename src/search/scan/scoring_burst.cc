#include "search/scan/scoring_burst.h"

#include "search/codes/ahead.h"

namespace genpin {

std::span<const ScoringBurst::Reached> ScoringBurst::Run(const Items& items) {
  constexpr uint32_t kAhead = 12;
  const auto bytes = static_cast<ptrdiff_t>(items.Row(0).bytes().size());
  // A sweep gives an item's pairs one after another.
  std::array<uint32_t, kMost> distinct;
  size_t count = 0;
  for (uint64_t last = UINT64_MAX; const Waiting& pair : std::span(pairs_).first(size_)) {
    __builtin_prefetch(items.Row(distinct[count] = pair.item).bytes().data());
    count += pair.item != last ? 1 : 0;
    last = pair.item;
  }
  size_t reached = 0;
  for (uint32_t i = 0; i < size_ + kAhead; ++i) {
    if (i < count) FetchSoon(items.Row(distinct[i]).bytes().data(), bytes);
    if (i < kAhead) continue;
    const Waiting& pair = pairs_[i - kAhead];
    const float score = Score(pair.query, items.Row(pair.item));
    reached_[reached] = {i - kAhead, pair.item, score};
    reached += score >= pair.threshold ? 1 : 0;
  }
  const std::span all = std::span(reached_).first(reached);
  for (const Reached& pair : all) __builtin_prefetch(&items.ids[pair.item]);
  return all;
}

}  // namespace genpin
