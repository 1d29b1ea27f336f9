#include "search/codes/bar_kernels.h"

#include <cmath>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/bar_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kBarLevels> kFloats;
constexpr hn::RebindToSigned<decltype(kFloats)> kInts;
using Floats = hn::Vec<decltype(kFloats)>;

// At least the logarithm, by at most 0.06. The bits of a float are nearly its logarithm already.
HWY_INLINE Floats LogAbove(Floats values) {
  constexpr float kMostBehind = 0.0861F;
  return hn::Mul(hn::MulAdd(hn::ConvertTo(kFloats, hn::BitCast(kInts, values)), hn::Set(kFloats, 0x1p-23F),
                            hn::Set(kFloats, kMostBehind - 127)),
                 hn::Set(kFloats, std::numbers::ln2_v<float>));
}

// Returns the sum of their squares. `steps` has room for a vector more.
HWY_INLINE double RoundDown(const BarTerms& terms, const double* picked, int32_t* steps) {
  const size_t count = 2 * static_cast<size_t>(terms.look.ranks[0]);
  constexpr hn::CappedTag<double, 8> kDoubles;
  constexpr hn::Rebind<int32_t, decltype(kDoubles)> kSteps;
  auto squares = hn::Zero(kDoubles);
  for (size_t i = 0; i < count; i += hn::Lanes(kDoubles)) {
    const auto z = hn::LoadN(kDoubles, picked + i, count - i);
    squares = hn::MulAdd(z, z, squares);
    const auto step =
        hn::Min(hn::Mul(z, hn::Set(kDoubles, terms.steps_per_unit)), hn::Set(kDoubles, terms.steps() - 1));
    hn::StoreU(hn::DemoteInRangeTo(kSteps, hn::IfThenElseZero(hn::Gt(z, hn::Zero(kDoubles)), step)), kSteps,
               steps + i);
  }
  return hn::ReduceSum(kDoubles, squares);
}

HWY_INLINE void AddTerms(const BarTerms& terms, const int32_t* steps, BarTerms::OfAPick& total) {
  constexpr hn::CappedTag<uint16_t, kBarLevels> kShorts;
  constexpr size_t kStep = hn::MaxLanes(kShorts);
  constexpr size_t kVectors = 2 * kBarLevels / kStep;
  hn::Vec<decltype(kShorts)> sums[kVectors];
  for (auto& sum : sums) sum = hn::Zero(kShorts);
  for (int digit = 0; terms.look.Ranks(digit) > 0; ++digit) {
    const BarTerms::OfAPick* const rows = &terms.picks[digit * terms.steps()];
    for (int pick = 2 * terms.look.Ranks(digit + 1); pick < 2 * terms.look.Ranks(digit); pick += 2) {
#pragma GCC unroll 8
      for (size_t i = 0; i < kVectors; ++i) {
        sums[i] = hn::Add(sums[i], hn::Add(hn::Load(kShorts, &rows[steps[pick]][i * kStep]),
                                           hn::Load(kShorts, &rows[steps[pick + 1]][i * kStep])));
      }
    }
  }
  for (size_t i = 0; i < kVectors; ++i) hn::Store(sums[i], kShorts, &total[i * kStep]);
}

CounterStarts FindCounterStarts(const BarTerms& terms, const double* picked, double miss_chance) {
  std::array<int32_t, (2 * kLooks.back().ranks[0]) + 8> steps;
  const double squares = RoundDown(terms, picked, steps.data());
  BarTerms::OfAPick sums;
  AddTerms(terms, steps.data(), sums);
  // The last term is for float32.
  const auto log_rest = hn::Set(
      kFloats,
      static_cast<float>(-std::log(miss_chance * std::sqrt(1 - (squares / terms.rotated_dim))) + 1e-3));
  const int highest = (1 << terms.look.Digits()) - 1;
  const auto most = hn::Set(kFloats, static_cast<float>(highest));
  CounterStarts starts;
  for (size_t i = 0; i < kBarLevels; i += hn::Lanes(kFloats)) {
    const auto sum_at = [&](size_t at) HWY_ATTR {
      return hn::ConvertTo(
          kFloats, hn::PromoteTo(kInts, hn::Load(hn::Rebind<uint16_t, decltype(kInts)>(), &sums[at])));
    };
    const auto peak = hn::LoadU(kFloats, &terms.squared_peaks[i]);
    const auto log_bound =
        hn::MulAdd(LogAbove(hn::Div(peak, hn::Max(peak, sum_at(kBarLevels + i)))), hn::Set(kFloats, 0.5F),
                   hn::Add(hn::LoadU(kFloats, &terms.log_factors[i]), log_rest));
    // A shortfall of this or more has at most that chance, so the bar may be its whole part.
    const auto unlikely = hn::MulAdd(log_bound, hn::LoadU(kFloats, &terms.inverse_leans[i]),
                                     hn::Mul(sum_at(i), hn::Set(kFloats, terms.unit)));
    const auto bar = hn::IfThenElse(hn::Lt(unlikely, most), hn::ZeroIfNegative(unlikely), most);
    constexpr hn::Rebind<uint8_t, decltype(kInts)> kBytes;
    hn::StoreU(hn::DemoteTo(kBytes, hn::Sub(hn::Set(kInts, highest), hn::ConvertInRangeTo(kInts, bar))),
               kBytes, &starts[i]);
  }
  const uint8_t last = starts.back();
  for (uint8_t& start : starts) start = std::min(start, last);
  return starts;
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(FindCounterStarts);

CounterStarts FindCounterStarts(const BarTerms& terms, std::span<const double> picked, double miss_chance) {
  return HWY_DYNAMIC_DISPATCH(FindCounterStarts)(terms, picked.data(), miss_chance);
}

}  // namespace genpin
#endif
