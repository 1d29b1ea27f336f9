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

// Returns their sum.
int32_t RoundToShorts(std::span<const float> query, int16_t* shorts) {
  const hn::Rebind<int16_t, decltype(kInts)> half;
  Ints sum = hn::Zero(kInts);
  for (size_t at = 0; at < ByteWidth(query.size()); at += kLanes) {
    const size_t first = std::min(at, query.size());
    const Ints rounded =
        hn::NearestInt(hn::Mul(hn::LoadN(kFloats, query.data() + first, query.size() - first),
                               hn::Set(kFloats, FineQuery::kLength)));
    hn::StoreU(hn::DemoteTo(half, rounded), half, shorts + at);
    sum = hn::Add(sum, rounded);
  }
  return hn::ReduceSum(kInts, sum);
}

// The sum of the lanes is the product of the two.
HWY_INLINE Ints Products(const uint8_t* row, const int16_t* query, size_t width) {
  const auto at = [&](size_t first) HWY_ATTR __attribute__((always_inline)) {
    const hn::Rebind<uint8_t, decltype(kShorts)> bytes;
    return hn::WidenMulPairwiseAdd(kInts, hn::PromoteTo(kShorts, hn::Load(bytes, row + first)),
                                   hn::Load(kShorts, query + first));
  };
  Ints sum = at(0);
#pragma GCC unroll 8
  for (size_t first = hn::MaxLanes(kShorts); first < width; first += hn::MaxLanes(kShorts))
    sum = hn::Add(sum, at(first));
  return sum;
}

template <class Width>
HWY_INLINE size_t KeepOfWidth(Candidates::Waiting& waiting, Width width, Candidate* passed) {
  constexpr hn::RebindToUnsigned<decltype(kInts)> kNumbers;
  const uint8_t* const rows = waiting.rows;
  const FineQuery* const queries = waiting.all_queries;
  const size_t count = waiting.size;
  const auto fetch = [&](size_t i) HWY_ATTR __attribute__((always_inline)) {
#pragma GCC unroll 2
    for (size_t at = 0; at < width; at += 64) __builtin_prefetch(rows + (waiting.places[i] * width) + at);
  };
  std::fill_n(&waiting.places[count], Candidates::kAhead + kLanes, waiting.places[count - 1]);
  std::fill_n(&waiting.queries[count], kLanes, waiting.queries[count - 1]);
  for (size_t i = 0; i < std::min(count, Candidates::kAhead); ++i) fetch(i);
  size_t kept = 0;
  for (size_t first = 0; first < count; first += kLanes) {
    // Fetches that come together share their walks of the page tables.
#pragma GCC unroll 16
    for (size_t i = 0; i < kLanes; ++i) fetch(first + i + Candidates::kAhead);
    const auto parts = [&](size_t i) HWY_ATTR __attribute__((always_inline)) {
      return Products(rows + (waiting.places[first + i] * width), queries[waiting.queries[first + i]].shorts,
                      width);
    };
    const Ints products = SumEach(parts, [](Ints sums) HWY_ATTR { return sums; });
    const auto needs =
        hn::Mul(hn::Load(kFloats, &waiting.needs[first]), hn::Set(kFloats, FineQuery::kLength));
    const auto reach = hn::RebindMask(kNumbers, hn::AndNot(hn::Lt(hn::ConvertTo(kFloats, products), needs),
                                                           hn::FirstN(kFloats, count - first)));
    hn::StoreInterleaved2(hn::Compress(hn::Load(kNumbers, &waiting.places[first]), reach),
                          hn::Compress(hn::Load(kNumbers, &waiting.queries[first]), reach), kNumbers,
                          &passed[kept].place);
    kept += hn::CountTrue(kNumbers, reach);
  }
  return kept;
}

size_t KeepContenders(Candidates::Waiting& waiting, Candidate* passed) {
  // The usual width is worth unrolling.
  if (waiting.width == 128) return KeepOfWidth(waiting, std::integral_constant<size_t, 128>(), passed);
  return KeepOfWidth(waiting, waiting.width, passed);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RoundToShorts);
HWY_EXPORT(KeepContenders);

// The bias is at most kRowBias times the root of the dimension, so 2^-20 of that covers its roundings.
FineQuery RoundFinely(std::span<const float> query, const float* scores, int16_t* shorts) {
  const double sum = HWY_DYNAMIC_DISPATCH(RoundToShorts)(query, shorts) / double{FineQuery::kLength};
  return {shorts, scores, static_cast<float>(kRowBias * (sum - (0x1p-20 * std::sqrt(query.size())))),
          -INFINITY};
}

void Candidates::Start(size_t dim, const uint8_t* rows, const TileRows* tiles, const FineQuery* queries) {
  tiles_ = tiles;
  query_error_ = 0.51F * std::sqrt(static_cast<float>(dim)) / FineQuery::kLength;
  waiting_.rows = rows;
  waiting_.width = ByteWidth(dim);
  waiting_.all_queries = queries;
}

std::span<const Candidate> Candidates::Test() {
  if (waiting_.size == 0) return {};
  const size_t count = HWY_DYNAMIC_DISPATCH(KeepContenders)(waiting_, passed_.data());
  waiting_.size = 0;
  return std::span(passed_).first(count);
}

}  // namespace genpin
#endif
