#include "search/dealt/candidates.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/dealt/candidates.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/codes/pairs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

constexpr hn::ScalableTag<int16_t> kShorts;
// The length of a rounded query. Its product with a row of kMaxStoredDim bytes fits 32 bits.
constexpr float kQueryLength = 32'000;
// Rows on their way from memory.
constexpr size_t kAhead = kCandidatePadding - kLanes;

int32_t RoundToShorts(std::span<const float> query, int16_t* shorts) {
  const hn::Rebind<int16_t, decltype(kInts)> half;
  Ints sum = hn::Zero(kInts);
  for (size_t at = 0; at < ByteWidth(query.size()); at += kLanes) {
    const size_t first = std::min(at, query.size());
    const Ints rounded = hn::NearestInt(hn::Mul(
        hn::LoadN(kFloats, query.data() + first, query.size() - first), hn::Set(kFloats, kQueryLength)));
    hn::StoreU(hn::DemoteTo(half, rounded), half, shorts + at);
    sum = hn::Add(sum, rounded);
  }
  return -kRowBias * hn::ReduceSum(kInts, sum);
}

// The sum of the lanes is the product of the two, and the query's start takes the row's bias off it.
HWY_INLINE Ints Products(const uint8_t* row, const FineQuery& query, size_t width) {
  const hn::Rebind<uint8_t, decltype(kShorts)> bytes;
  Ints sum = LoadOne(kInts, query.start);
#pragma GCC unroll 8
  for (size_t at = 0; at < width; at += hn::MaxLanes(kShorts)) {
    sum = hn::Add(sum, hn::WidenMulPairwiseAdd(kInts, hn::PromoteTo(kShorts, hn::Load(bytes, row + at)),
                                               hn::Load(kShorts, query.shorts + at)));
  }
  return sum;
}

// By Cauchy-Schwarz, each side's rounding changes a product by at most its error times the other's length.
template <class Width>
HWY_INLINE size_t KeepOfWidth(ShardRows shard, const FineQuery* queries, Candidate* all, size_t count,
                              Width width) {
  const float query_error = 0.51F * std::sqrt(static_cast<float>(shard.dim)) / kQueryLength;
  const auto fetch = [&](Candidate candidate) HWY_ATTR __attribute__((always_inline)) {
#pragma GCC unroll 2
    for (size_t at = 0; at < width; at += 64) __builtin_prefetch(shard.rows + (candidate.place * width) + at);
  };
  std::fill_n(all + count, kCandidatePadding, all[count - 1]);
  for (size_t i = 0; i < std::min(count, kAhead); ++i) fetch(all[i]);
  size_t kept = 0;
  for (size_t first = 0; first < count; first += kLanes) {
    alignas(64) std::array<float, kLanes> needs;
    for (size_t i = 0; i < kLanes; ++i) {
      fetch(all[first + i + kAhead]);
      const auto [place, query] = all[first + i];
      const auto& [list, rounding] = shard.tiles[place / kTileItems];
      const float slack = rounding.error + (query_error * rounding.longest);
      needs[i] = (queries[query].least - queries[query].scores[list] - slack) / rounding.scale;
    }
    const auto parts = [&](size_t i) HWY_ATTR __attribute__((always_inline)) {
      const auto [place, query] = all[first + i];
      return Products(shard.rows + (place * width), queries[query], width);
    };
    const Ints products = SumEach(parts, [](Ints sums) HWY_ATTR { return sums; });
    const auto lost = hn::Lt(hn::ConvertTo(kFloats, products),
                             hn::Mul(hn::Load(kFloats, needs.data()), hn::Set(kFloats, kQueryLength)));
    const uint64_t passed = hn::BitsFromMask(kFloats, hn::AndNot(lost, hn::FirstN(kFloats, count - first)));
#pragma GCC unroll 16
    for (size_t i = 0; i < kLanes; ++i) {
      all[kept] = all[first + i];
      kept += (passed >> i) & 1U;
    }
  }
  return kept;
}

size_t KeepContenders(const ShardRows& shard, const FineQuery* queries, Candidate* all, size_t count) {
  // The usual width is worth unrolling.
  if (ByteWidth(shard.dim) == 128)
    return KeepOfWidth(shard, queries, all, count, std::integral_constant<size_t, 128>());
  return KeepOfWidth(shard, queries, all, count, ByteWidth(shard.dim));
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RoundToShorts);
HWY_EXPORT(KeepContenders);

int32_t RoundToShorts(std::span<const float> query, int16_t* shorts) {
  return HWY_DYNAMIC_DISPATCH(RoundToShorts)(query, shorts);
}

size_t KeepContenders(const ShardRows& shard, const FineQuery* queries, std::span<Candidate> candidates) {
  if (candidates.empty()) return 0;
  return HWY_DYNAMIC_DISPATCH(KeepContenders)(shard, queries, candidates.data(), candidates.size());
}

}  // namespace genpin
#endif
