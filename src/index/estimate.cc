#include "index/estimate.h"

#include <limits>

#include "index/codes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/estimate.cc"
#include "hwy/foreach_target.h"
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kBlockSize> kFloats;
constexpr hn::RebindToUnsigned<decltype(kFloats)> kNumbers;
constexpr size_t kLanes = hn::MaxLanes(kFloats);
using Floats = hn::Vec<decltype(kFloats)>;

HWY_INLINE Floats Reach(const float* means, Floats deviations, float times) {
  return hn::MulAdd(deviations, hn::Set(kFloats, times), hn::LoadU(kFloats, means));
}

Summit CombineSpreadsImpl(std::span<const float> means, const float* heads, float head_unit,
                          const float* tails, float tail_unit, float reach_deviations, float* deviations) {
  Floats mean = hn::Set(kFloats, std::numeric_limits<float>::lowest());
  Floats reach = mean;
  for (size_t i = 0; i < means.size(); i += kLanes) {
    const Floats head = hn::Mul(hn::LoadU(kFloats, heads + i), hn::Set(kFloats, head_unit));
    const Floats tail = hn::Mul(hn::LoadU(kFloats, tails + i), hn::Set(kFloats, tail_unit));
    const Floats variance = hn::MulAdd(head, head, hn::MulAdd(tail, tail, hn::Set(kFloats, 1e-36F)));
    const Floats deviation = hn::Mul(variance, hn::ApproximateReciprocalSqrt(variance));
    hn::StoreU(deviation, kFloats, deviations + i);
    mean = hn::Max(mean, hn::LoadU(kFloats, &means[i]));
    reach = hn::Max(reach, Reach(&means[i], deviation, reach_deviations));
  }
  return {hn::ReduceMax(kFloats, mean), hn::ReduceMax(kFloats, reach)};
}

size_t PickImpl(const ListScores lists, float threshold, float deviations, uint32_t* numbers) {
  size_t count = 0;
  auto places = hn::Iota(kNumbers, 0);
  for (size_t i = 0; i < lists.count; i += kLanes) {
    const Floats reach = Reach(lists.means + i, hn::LoadU(kFloats, lists.deviations + i), deviations);
    const auto near = hn::RebindMask(kNumbers, hn::Ge(reach, hn::Set(kFloats, threshold)));
    hn::StoreU(hn::Compress(places, near), kNumbers, numbers + count);
    count += hn::CountTrue(kNumbers, near);
    places = hn::Add(places, hn::Set(kNumbers, kLanes));
  }
  return count;
}

// Lin's approximation of the Gaussian tail: exp(-a z - b z^2) / 2, for z of 0 or more.
Tail ExpectedAboveImpl(const ListScores lists, float threshold, float deviations) {
  constexpr float kA = 0.717F;
  constexpr float kB = 0.416F;
  const auto set = [](float value) HWY_ATTR { return hn::Set(kFloats, value); };
  Floats items = hn::Zero(kFloats);
  Floats density = hn::Zero(kFloats);
  for (size_t i = 0; i < lists.count; i += kLanes) {
    const Floats inverse =
        hn::ApproximateReciprocal(hn::Max(hn::LoadU(kFloats, lists.deviations + i), set(1e-20F)));
    const Floats z = hn::Mul(hn::Sub(set(threshold), hn::LoadU(kFloats, lists.means + i)), inverse);
    const Floats far = hn::Min(hn::Abs(z), set(10));
    // exp(x) is about the float whose bits are a linear function of x: good to 3%.
    const Floats exponent = hn::Mul(far, hn::MulAdd(far, set(-kB), set(-kA)));
    const Floats share =
        hn::BitCast(kFloats, hn::NearestInt(hn::MulAdd(exponent, set(12102203.F), set(1056600000.F))));
    const Floats sizes = hn::IfThenElseZero(hn::Ge(z, set(deviations)), hn::LoadU(kFloats, lists.sizes + i));
    items = hn::MulAdd(sizes, hn::IfThenElse(hn::Lt(z, set(0)), hn::Sub(set(1), share), share), items);
    density =
        hn::MulAdd(hn::Mul(hn::Mul(sizes, share), inverse), hn::MulAdd(far, set(2 * kB), set(kA)), density);
  }
  return {hn::ReduceSum(kFloats, items), hn::ReduceSum(kFloats, density)};
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(PickImpl);
void Selection::Pick(const ListScores& lists, float threshold, float deviations) {
  if (numbers_.size() < lists.count + kBlockSize) {
    numbers_.resize(lists.count + kBlockSize);
    for (auto* values : {&means_, &deviations_, &sizes_}) values->resize(numbers_.size());
  }
  size_ = HWY_DYNAMIC_DISPATCH(PickImpl)(lists, threshold, deviations, numbers_.data());
  for (size_t i = 0; i < size_; ++i) {
    means_[i] = lists.means[numbers_[i]];
    deviations_[i] = lists.deviations[numbers_[i]];
    sizes_[i] = lists.sizes[numbers_[i]];
  }
  picked_ = {means_.data(), deviations_.data(), sizes_.data(), BlocksFor(size_) * kBlockSize};
  for (size_t i = size_; i < picked_.count; ++i) {
    means_[i] = -std::numeric_limits<float>::infinity();
    deviations_[i] = sizes_[i] = 0;
  }
}

HWY_EXPORT(CombineSpreadsImpl);
Summit CombineSpreads(std::span<const float> means, const float* heads, float head_unit, const float* tails,
                      float tail_unit, float reach_deviations, float* deviations) {
  return HWY_DYNAMIC_DISPATCH(CombineSpreadsImpl)(means, heads, head_unit, tails, tail_unit, reach_deviations,
                                                  deviations);
}

HWY_EXPORT(ExpectedAboveImpl);
Tail ExpectedAbove(const ListScores& lists, float threshold, float deviations) {
  return HWY_DYNAMIC_DISPATCH(ExpectedAboveImpl)(lists, threshold, deviations);
}

}  // namespace genpin
#endif
