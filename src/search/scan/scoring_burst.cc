#include "search/scan/scoring_burst.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/scan/scoring_burst.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/floats-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

using Pairs = std::span<const ScoringBurst::Waiting>;

template <class T, class Dim>
HWY_INLINE size_t ScoreRows(const T* rows, Dim dim, const int64_t* ids, Pairs pairs,
                            ScoringBurst::Reached* reached) {
  constexpr uint32_t kAhead = 6;
  // A sweep gives an item's pairs one after another.
  std::array<const T*, ScoringBurst::kMost> distinct;
  size_t count = 0;
  for (uint64_t last = UINT64_MAX; const ScoringBurst::Waiting& pair : pairs) {
    __builtin_prefetch(distinct[count] = rows + (pair.item * dim));
    __builtin_prefetch(ids + pair.item);
    count += pair.item != last ? 1 : 0;
    last = pair.item;
  }
  size_t kept = 0;
  for (uint32_t i = 0; i < pairs.size() + kAhead; ++i) {
    if (i < count) {
      // The first line again, since that fetch may have been dropped (codes/touch.h).
#pragma GCC unroll 8
      for (size_t at = 0; at < dim; at += 64 / sizeof(T)) __builtin_prefetch(distinct[i] + at);
    }
    if (i < kAhead) continue;
    const ScoringBurst::Waiting& pair = pairs[i - kAhead];
    const float score = ScoreOf(pair.query, rows + (pair.item * dim), dim);
    reached[kept] = {i - kAhead, pair.item, score};
    kept += score >= pair.threshold ? 1 : 0;
  }
  return kept;
}

size_t ScoreBurst(const Items& items, Pairs pairs, ScoringBurst::Reached* reached) {
  return WithValues(items.rows, [&](const auto* rows) HWY_ATTR {
    // The usual dimension is worth unrolling.
    if (items.dim == 128)
      return ScoreRows(rows, std::integral_constant<size_t, 128>(), items.ids.data(), pairs, reached);
    return ScoreRows(rows, items.dim, items.ids.data(), pairs, reached);
  });
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(ScoreBurst);

std::span<const ScoringBurst::Reached> ScoringBurst::Run(const Items& items) {
  const std::span pairs = std::span(pairs_).first(size_);
  return std::span(reached_).first(HWY_DYNAMIC_DISPATCH(ScoreBurst)(items, pairs, reached_.data()));
}

}  // namespace genpin
#endif
