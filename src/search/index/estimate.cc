#include "search/index/estimate.h"

#include <algorithm>
#include <limits>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/index/estimate.cc"
#include "hwy/foreach_target.h"
#include "search/index/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

using Columns = Outlook::Columns;
using enum Outlook::Column;

HWY_INLINE Floats Allowance(const QueryHeader& query, Floats head_spread, Floats tail_spread) {
  return hn::MulAdd(head_spread, All(kPromising * query.head_unit),
                    hn::Mul(tail_spread, All(kPromising * query.tail_unit)));
}

struct PromiseSink {
  template <size_t kCount>
  HWY_INLINE void operator()(size_t row, size_t block, const Ints (&sums)[kCount]) const {
    const QueryHeader query = queries[row]->header;
    float* top = tops + row * groups + block / 4 * kBlockSize % groups;
#pragma GCC unroll 4
    for (size_t c = 0; c < kCount; ++c) {
      const size_t first = block * kBlockSize + c * kLanes;
      const Floats cosine = hn::MulAdd(Scaled(sums[c], scales + first), All(query.scale), All(query.offset));
      const Floats promise = hn::Mul(hn::Add(cosine, Allowance(query, At(heads + first), At(tails + first))),
                                     At(longest + first));
      hn::StoreU(promise, kFloats, promises + row * places + first);
      hn::StoreU(hn::Max(promise, At(top + c % kParts * kLanes)), kFloats, top + c % kParts * kLanes);
    }
  }

  const QueryCode* const* queries;
  const float* scales;
  const float* heads;
  const float* tails;
  const float* longest;
  size_t places;
  size_t groups;
  float* promises;
  float* tops;
};

void RankListsImpl(const RoutingTable& table, std::span<const QueryCode* const> queries, size_t groups,
                   float* promises, float* tops) {
  std::vector<CodeRow> rows(queries.size());
  std::ranges::transform(queries, rows.begin(), &QueryCode::row);
  std::fill_n(tops, queries.size() * groups, std::numeric_limits<float>::lowest());
  PromiseSink sink{queries.data(),
                   table.scales.data(),
                   table[kHeadSpread],
                   table[kTailSpread],
                   table[kLongest],
                   table.places(),
                   groups,
                   promises,
                   tops};
  Sweep(table.centroids(), rows, sink);
}

size_t PickImpl(const float* promises, size_t first, size_t last, float cut, uint32_t* numbers) {
  size_t count = 0;
  for (size_t i = first; i < last; i += kLanes) {
    const auto near = hn::RebindMask(kNumbers, hn::Ge(At(promises + i), All(cut)));
    hn::StoreU(hn::Compress(hn::Iota(kNumbers, i), near), kNumbers, numbers + count);
    count += hn::CountTrue(kNumbers, near);
  }
  return count;
}

// Fills the columns at `at` for the lists whose values `load` takes from an array.
template <class Load>
HWY_INLINE void Describe(const RoutingTable& table, const QueryHeader& query, Floats promise, Floats weight,
                         const Load& load, const Columns& out, size_t at) {
  const auto present = hn::Gt(promise, All(kLeftOut));
  const Floats head_spread = load(table[kHeadSpread]);
  const Floats tail_spread = load(table[kTailSpread]);
  const Floats inverse_longest = hn::Div(All(1), hn::Max(load(table[kLongest]), All(kLeastLength)));
  const Floats cosine = hn::IfThenElseZero(
      present, hn::MulSub(promise, inverse_longest, Allowance(query, head_spread, tail_spread)));
  const Floats head = hn::Mul(head_spread, All(query.head_unit));
  const Floats tail = hn::Mul(tail_spread, All(query.tail_unit));
  const Floats variance = hn::MulAdd(head, head, hn::MulAdd(tail, tail, All(kFloatError * kFloatError)));
  const Floats deviation = RoughRoot(variance);
  // Lengths widen the scores in proportion to the direction's score that a typical hit has.
  const Floats length = hn::Max(load(table[kMeanLength]), All(kLeastLength));
  const Floats widening =
      hn::Mul(hn::Div(load(table[kLengthSpread]), length), hn::MulAdd(deviation, All(2), cosine));
  weight = hn::IfThenElseZero(present, weight);
  const auto put = [&](Outlook::Column column, Floats values)
                       HWY_ATTR { hn::StoreU(values, kFloats, out[column] + at); };
  put(kCosine, cosine);
  put(kCosineDeviation, deviation);
  // Rounding the centroid moves all of a list's scores at once, so a list of near copies may fall short
  // whole.
  const Floats doubt = hn::ZeroIfNegative(hn::MulSub(load(table.scales.data()), All(2), deviation));
  put(kMean, hn::Mul(hn::Sub(cosine, doubt), length));
  put(kDeviation,
      hn::Mul(RoughRoot(hn::MulAdd(widening, widening, hn::Mul(variance, All(kNarrower * kNarrower)))),
              length));
  put(kItems, hn::Mul(load(table[kSize]), weight));
  put(kInverseLongest, inverse_longest);
  put(kListHandicap, load(table[kHandicap]));
  put(kListContenders, hn::Mul(load(table[kContenders]), weight));
}

// `near` has a block of zeros after it. Returns the lowest and the highest score in sight.
std::pair<float, float> SurveyImpl(const RoutingTable& table, const QueryHeader& query, const float* promises,
                                   float cut, const ListSample& sample, std::span<const uint32_t> near,
                                   const Columns& out) {
  for (size_t i = 0; i < sample.count; i += kLanes) {
    const auto load = [&](const float* values) HWY_ATTR { return At(values + sample.first + i); };
    const Floats weight = hn::IfThenElse(hn::Ge(load(promises), All(cut)), All(1), All(sample.weight));
    Describe(table, query, load(promises), weight, load, out, i);
  }
  for (size_t i = 0; sample.count + i < out.count; i += kLanes) {
    const Ints lists = hn::BitCast(kInts, hn::LoadU(kNumbers, near.data() + i));
    const auto load = [&](const float* values) HWY_ATTR { return hn::GatherIndex(kFloats, values, lists); };
    const auto picked = hn::FirstN(kFloats, near.size() - std::min(i, near.size()));
    Describe(table, query, load(promises), hn::IfThenElseZero(picked, All(1)), load, out, sample.count + i);
  }
  Floats lowest = All(std::numeric_limits<float>::max());
  Floats highest = All(std::numeric_limits<float>::lowest());
  for (size_t i = 0; i < out.count; i += kLanes) {
    lowest = hn::Min(lowest, hn::MulAdd(At(out[kDeviation] + i), All(-3), At(out[kMean] + i)));
    highest = hn::Max(highest, hn::MulAdd(At(out[kDeviation] + i), All(4), At(out[kMean] + i)));
  }
  return {hn::ReduceMin(kFloats, lowest), hn::ReduceMax(kFloats, highest)};
}

// Lin's approximation of the Gaussian tail is exp(-a z - b z^2) / 2, for z of 0 or more.
constexpr float kA = 0.717F;
constexpr float kB = 0.416F;

HWY_INLINE Floats Far(Floats z) { return hn::Min(hn::Abs(z), All(10)); }

HWY_INLINE Floats ShareBeyond(Floats far) {
  // exp(x) is about the float whose bits are a linear function of x: good to 3%.
  const Floats exponent = hn::Mul(far, hn::MulAdd(far, All(-kB), All(-kA)));
  const Floats share =
      hn::BitCast(kFloats, hn::NearestInt(hn::MulAdd(exponent, All(12102203.F), All(1056600000.F))));
  // However small a share is, over the deviation of a list of zero vectors it would be a vast density.
  return hn::IfThenElseZero(hn::Lt(far, All(8)), share);
}

Tail AboveImpl(const Columns lists, float threshold) {
  Floats items = hn::Zero(kFloats);
  Floats density = items;
  Floats inside = items;
  for (size_t i = 0; i < lists.count; i += kLanes) {
    const Floats inverse = hn::ApproximateReciprocal(hn::Max(At(lists[kDeviation] + i), All(kLeastLength)));
    const Floats z = hn::Mul(hn::Sub(All(threshold), At(lists[kMean] + i)), inverse);
    const Floats beyond = ShareBeyond(Far(z));
    const Floats share = hn::IfThenElse(hn::Lt(z, All(0)), hn::Sub(All(1), beyond), beyond);
    const Floats sizes = At(lists[kItems] + i);
    items = hn::MulAdd(sizes, share, items);
    inside = hn::MulAdd(hn::Mul(sizes, share), share, inside);
    density = hn::MulAdd(hn::Mul(hn::Mul(sizes, beyond), inverse), hn::MulAdd(Far(z), All(2 * kB), All(kA)),
                         density);
  }
  return {hn::ReduceSum(kFloats, items), hn::ReduceSum(kFloats, density), hn::ReduceSum(kFloats, inside)};
}

void SoundImpl(const Columns lists, float threshold) {
  for (size_t i = 0; i < lists.count; i += kLanes) {
    const Floats gap = hn::MulSub(All(threshold), At(lists[kInverseLongest] + i), At(lists[kCosine] + i));
    const Floats depth = hn::MulAdd(gap, hn::ApproximateReciprocal(At(lists[kCosineDeviation] + i)),
                                    At(lists[kListHandicap] + i));
    hn::StoreU(depth, kFloats, lists[kDepth] + i);
    hn::StoreU(hn::Mul(ShareBeyond(Far(depth)), At(lists[kListContenders] + i)), kFloats, lists[kHits] + i);
  }
}

float BeyondImpl(const Columns lists, float depth) {
  Floats hits = hn::Zero(kFloats);
  for (size_t i = 0; i < lists.count; i += kLanes) {
    hits = hn::Add(hits, hn::IfThenElseZero(hn::Gt(At(lists[kDepth] + i), All(depth)), At(lists[kHits] + i)));
  }
  return hn::ReduceSum(kFloats, hits);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RankListsImpl);
void RankLists(const RoutingTable& table, std::span<const QueryCode* const> queries, size_t groups,
               float* promises, float* tops) {
  HWY_DYNAMIC_DISPATCH(RankListsImpl)(table, queries, groups, promises, tops);
}

HWY_EXPORT(PickImpl);
HWY_EXPORT(SurveyImpl);
void Outlook::Survey(const RoutingTable& table, const QueryHeader& query, const float* promises, float cut,
                     const ListSample& sample) {
  if (near_.size() < table.places() + kBlockSize) near_.resize(table.places() + kBlockSize);
  size_t near = HWY_DYNAMIC_DISPATCH(PickImpl)(promises, 0, sample.first, cut, near_.data());
  near += HWY_DYNAMIC_DISPATCH(PickImpl)(promises, sample.first + sample.count, table.places(), cut,
                                         &near_[near]);
  std::fill_n(&near_[near], kBlockSize, 0);

  const size_t count = sample.count + BlocksFor(near) * kBlockSize;
  if (storage_.size() < kColumns * count) storage_.resize(kColumns * count);
  columns_ = {storage_.data(), count};
  std::tie(lowest_, highest_) = HWY_DYNAMIC_DISPATCH(SurveyImpl)(table, query, promises, cut, sample,
                                                                 std::span(near_).first(near), columns_);
}

HWY_EXPORT(AboveImpl);
Tail Outlook::Above(float threshold) const { return HWY_DYNAMIC_DISPATCH(AboveImpl)(columns_, threshold); }

HWY_EXPORT(SoundImpl);
void Outlook::Sound(float threshold) { HWY_DYNAMIC_DISPATCH(SoundImpl)(columns_, threshold); }

HWY_EXPORT(BeyondImpl);
float Outlook::Beyond(float depth) const { return HWY_DYNAMIC_DISPATCH(BeyondImpl)(columns_, depth); }

}  // namespace genpin
#endif
