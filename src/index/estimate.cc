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

HWY_INLINE Floats Reach(const ListScores& lists, size_t i, float deviations) {
  return hn::MulAdd(hn::LoadU(kFloats, lists.spreads + i), hn::Set(kFloats, deviations * lists.unit),
                    hn::LoadU(kFloats, lists.means + i));
}

size_t PickImpl(const ListScores lists, float threshold, float deviations, uint32_t* numbers) {
  size_t count = 0;
  auto places = hn::Iota(kNumbers, 0);
  for (size_t i = 0; i < lists.count; i += kLanes) {
    const auto near =
        hn::RebindMask(kNumbers, hn::Ge(Reach(lists, i, deviations), hn::Set(kFloats, threshold)));
    hn::StoreU(hn::Compress(places, near), kNumbers, numbers + count);
    count += hn::CountTrue(kNumbers, near);
    places = hn::Add(places, hn::Set(kNumbers, kLanes));
  }
  return count;
}

float HighestReachImpl(const ListScores lists, float deviations) {
  Floats highest = hn::Set(kFloats, std::numeric_limits<float>::lowest());
  for (size_t i = 0; i < lists.count; i += kLanes) highest = hn::Max(highest, Reach(lists, i, deviations));
  return hn::ReduceMax(kFloats, highest);
}

// Lin's approximation of the Gaussian tail: exp(-a z - b z^2) / 2, for z of 0 or more.
Tail ExpectedAboveImpl(const ListScores lists, float threshold, float deviations) {
  constexpr float kA = 0.717F;
  constexpr float kB = 0.416F;
  const auto set = [](float value) HWY_ATTR { return hn::Set(kFloats, value); };
  Floats items = hn::Zero(kFloats);
  Floats density = hn::Zero(kFloats);
  for (size_t i = 0; i < lists.count; i += kLanes) {
    const Floats inverse = hn::ApproximateReciprocal(
        hn::Max(hn::Mul(hn::LoadU(kFloats, lists.spreads + i), set(lists.unit)), set(1e-20F)));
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
    for (auto* values : {&means_, &spreads_, &sizes_}) values->resize(numbers_.size());
  }
  size_ = HWY_DYNAMIC_DISPATCH(PickImpl)(lists, threshold, deviations, numbers_.data());
  for (size_t i = 0; i < size_; ++i) {
    means_[i] = lists.means[numbers_[i]];
    spreads_[i] = lists.spreads[numbers_[i]];
    sizes_[i] = lists.sizes[numbers_[i]];
  }
  picked_ = {means_.data(), spreads_.data(), sizes_.data(), BlocksFor(size_) * kBlockSize, lists.unit};
  for (size_t i = size_; i < picked_.count; ++i) {
    means_[i] = -std::numeric_limits<float>::infinity();
    spreads_[i] = sizes_[i] = 0;
  }
}

HWY_EXPORT(HighestReachImpl);
float HighestReach(const ListScores& lists, float deviations) {
  return HWY_DYNAMIC_DISPATCH(HighestReachImpl)(lists, deviations);
}

HWY_EXPORT(ExpectedAboveImpl);
Tail ExpectedAbove(const ListScores& lists, float threshold, float deviations) {
  return HWY_DYNAMIC_DISPATCH(ExpectedAboveImpl)(lists, threshold, deviations);
}

}  // namespace genpin
#endif
