// For kernel files, which are compiled once for each instruction set.
#if defined(GENPIN_SEARCH_DEALT_OWN_CODES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef GENPIN_SEARCH_DEALT_OWN_CODES_INL_H
#undef GENPIN_SEARCH_DEALT_OWN_CODES_INL_H
#else
#define GENPIN_SEARCH_DEALT_OWN_CODES_INL_H
#endif

#include "hwy/highway.h"
#include "search/dealt/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {

// The sum of weight times code, for the codes of one item (lanes.h).
HWY_INLINE int WeighOwnCodes(const uint8_t* codes, const int8_t* weights, size_t axes) {
  namespace hn = hwy::HWY_NAMESPACE;
  constexpr hn::CappedTag<uint8_t, kCodeRun> kCodes;
  constexpr hn::RebindToSigned<decltype(kCodes)> kWeights;
  constexpr hn::Repartition<int16_t, decltype(kCodes)> kSums;
  auto sum = hn::Zero(kSums);
  const auto add = [&](size_t axis) HWY_ATTR {
    const auto bytes = hn::BitCast(kSums, hn::LoadU(kCodes, codes + CodeByte(axis)));
    const auto own =
        hn::And(hn::BitCast(kCodes, hn::ShiftRightSame(bytes, CodeShift(axis))), hn::Set(kCodes, 3));
    sum = hn::Add(sum, hn::SatWidenMulPairwiseAdd(kSums, own, hn::LoadU(kWeights, weights + axis)));
  };
  constexpr size_t kLeast = CodeAxes(1);
#pragma GCC unroll 8
  for (size_t axis = 0; axis < kLeast; axis += hn::MaxLanes(kCodes)) add(axis);
  for (size_t axis = kLeast; axis < axes; axis += hn::MaxLanes(kCodes)) add(axis);
  return hn::ReduceSum(kSums, sum);
}

}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
