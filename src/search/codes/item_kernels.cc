#include "search/codes/item_kernels.h"

#include <algorithm>
#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/item_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/floats-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

constexpr hn::ScalableTag<double> kDoubles;
constexpr size_t kLanes = hn::MaxLanes(kDoubles);

void Subtract(const Floats& floats, const float* centroid, double* out) {
  WithValues(floats, [=, size = floats.size()](const auto* row) HWY_ATTR {
    constexpr hn::Rebind<float, decltype(kDoubles)> kFloats;
    const auto apart = [](auto a, auto b) HWY_ATTR {
      return hn::Sub(hn::PromoteTo(kDoubles, a), hn::PromoteTo(kDoubles, b));
    };
    size_t i = 0;
    for (; i + kLanes <= size; i += kLanes)
      hn::StoreU(apart(LoadFloats(kFloats, row + i), LoadFloats(kFloats, centroid + i)), kDoubles, out + i);
    if (i == size) return;
    hn::StoreN(apart(LoadFloats(kFloats, row + i, size - i), LoadFloats(kFloats, centroid + i, size - i)),
               kDoubles, out + i, size - i);
  });
}

double SumOfSquares(const double* values, size_t size) {
  auto sum = hn::Zero(kDoubles);
  for (size_t i = 0; i < size; i += kLanes) {
    const auto some =
        i + kLanes <= size ? hn::LoadU(kDoubles, values + i) : hn::LoadN(kDoubles, values + i, size - i);
    sum = hn::MulAdd(some, some, sum);
  }
  return hn::ReduceSum(kDoubles, sum);
}

CodeSums CodeItem(const double* coordinates, size_t axes, double radius, CodeWord* words) {
  const auto edge = hn::Set(kDoubles, kOuterEdge * radius);
  auto all = hn::Zero(kDoubles);
  auto outer = hn::Zero(kDoubles);
  int outer_count = 0;
  for (size_t word = 0; word < axes / kWordAxes; ++word, coordinates += kWordAxes) {
    uint64_t high = 0;
    uint64_t far = 0;
#pragma GCC unroll 16
    for (size_t i = 0; i < kWordAxes; i += kLanes) {
      const auto value = hn::LoadU(kDoubles, coordinates + i);
      const auto beyond = hn::Gt(hn::Abs(value), edge);
      high |= hn::BitsFromMask(kDoubles, hn::Gt(value, hn::Zero(kDoubles))) << i;
      far |= hn::BitsFromMask(kDoubles, beyond) << i;
      all = hn::Add(all, hn::Abs(value));
      outer = hn::Add(outer, hn::IfThenElseZero(beyond, hn::Abs(value)));
    }
    // Codes 1 and 3 have the low bit: those near 0 and below it, and those far above.
    words[word] = high | (~(high ^ far) << kWordAxes);
    outer_count += std::popcount(far);
  }
  const double product = hn::ReduceSum(kDoubles, hn::MulAdd(hn::Set(kDoubles, 2), outer, all));
  return {radius > 0 ? product / radius : 0, static_cast<double>(axes) + (8 * outer_count), radius};
}

// Transposes eight squares of 64 bits, one in each word of the rows.
void TransposeBits(std::array<Bits, 64>& rows) {
  constexpr hn::ScalableTag<uint64_t> kWords;
  uint64_t stays = UINT32_MAX;
  for (int step = 32; step > 0; step /= 2, stays ^= stays << step) {
    for (int row = 0; row < 64; row = (row + step + 1) & ~step) {
      for (size_t i = 0; i < kTileItems / 64; i += kLanes) {
        uint64_t* const upper = &rows[row].words[i];
        uint64_t* const lower = &rows[row + step].words[i];
        const auto a = hn::Load(kWords, upper);
        const auto b = hn::Load(kWords, lower);
        const auto differ = hn::And(hn::Xor(hn::ShiftRightSame(a, step), b), hn::Set(kWords, stays));
        hn::Store(hn::Xor(a, hn::ShiftLeftSame(differ, step)), kWords, upper);
        hn::Store(hn::Xor(b, differ), kWords, lower);
      }
    }
  }
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(Subtract);
HWY_EXPORT(SumOfSquares);
HWY_EXPORT(CodeItem);
HWY_EXPORT(TransposeBits);

void Subtract(Floats row, const float* centroid, double* out) {
  HWY_DYNAMIC_DISPATCH(Subtract)(row, centroid, out);
}

double SumOfSquares(std::span<const double> values) {
  return HWY_DYNAMIC_DISPATCH(SumOfSquares)(values.data(), values.size());
}

CodeSums CodeItem(std::span<const double> coordinates, double radius, CodeWord* words) {
  return HWY_DYNAMIC_DISPATCH(CodeItem)(coordinates.data(), coordinates.size(), radius, words);
}

void TurnCodes(std::span<const CodeWord* const> items, std::span<Codes> codes) {
  for (size_t word = 0; word < codes.size() / kWordAxes; ++word) {
    std::array<Bits, 64> rows;
    for (size_t i = 0; i < items.size(); ++i) {
      if (items[i] != nullptr) rows[i % 64].words[i / 64] = items[i][word];
    }
    HWY_DYNAMIC_DISPATCH(TransposeBits)(rows);
    for (size_t i = 0; i < kWordAxes; ++i) codes[(word * kWordAxes) + i] = {rows[i], rows[kWordAxes + i]};
  }
}

}  // namespace genpin
#endif
