// For the kernel files that multiply bytes. They are compiled once for each instruction set.
#if defined(GENPIN_SEARCH_MATH_BYTES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef GENPIN_SEARCH_MATH_BYTES_INL_H
#undef GENPIN_SEARCH_MATH_BYTES_INL_H
#else
#define GENPIN_SEARCH_MATH_BYTES_INL_H
#endif

#include <cstdint>

#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::ScalableTag<int32_t> kInts;
inline constexpr hn::ScalableTag<float> kFloats;
inline constexpr hn::ScalableTag<uint8_t> kUnsigned;
inline constexpr hn::ScalableTag<int8_t> kSigned;
inline constexpr size_t kLanes = hn::MaxLanes(kInts);
using Ints = hn::Vec<decltype(kInts)>;

// Without an instruction for four products, x86 adds two in 16 bits. Those must not saturate.
inline constexpr bool kInTwoSteps = HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3_DL;

HWY_INLINE Ints AddProducts(hn::Vec<decltype(kUnsigned)> row, hn::Vec<decltype(kSigned)> query, Ints sum) {
  if constexpr (kInTwoSteps) {
    constexpr hn::ScalableTag<int16_t> kShorts;
    const auto pairs = hn::SatWidenMulPairwiseAdd(kShorts, row, query);
    return hn::Add(sum, hn::WidenMulPairwiseAdd(kInts, pairs, hn::Set(kShorts, 1)));
  } else {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
    // With the intrinsic, GCC copies every sum twice in each turn of a loop, which doubles a sweep's time.
    asm("vpdpbusd %2, %1, %0" : "+v"(sum.raw) : "v"(row.raw), "vm"(query.raw));
    return sum;
#else
    return hn::SumOfMulQuadAccumulate(kInts, row, query, sum);
#endif
  }
}

}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
