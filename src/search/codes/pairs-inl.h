// For the kernel files that test pairs by a product of bytes. They are compiled once for each instruction
// set.
#if defined(GENPIN_SEARCH_CODES_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef GENPIN_SEARCH_CODES_PAIRS_INL_H
#undef GENPIN_SEARCH_CODES_PAIRS_INL_H
#else
#define GENPIN_SEARCH_CODES_PAIRS_INL_H
#endif

#include <cstdint>

#include "hwy/highway.h"
#include "search/math/bytes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {

// Zero, but for its first lane.
template <class Tag>
HWY_INLINE hn::Vec<Tag> LoadOne([[maybe_unused]] Tag tag, const int32_t& value) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  hn::Vec<Tag> lanes;
  asm("vmovd %1, %x0" : "=v"(lanes.raw) : "m"(value));  // for which GCC has no intrinsic that takes one step
  return lanes;
#else
  return hn::LoadN(tag, &value, 1);
#endif
}

// Lane i gets the sum of the lanes of `parts(i)`. They are added first within each 128 bits, which is
// cheaper. Those sums go through `weigh`, and are then added across.
template <size_t kCount = kLanes, size_t kFirst = 0, class Parts, class Weigh>
HWY_INLINE Ints SumEach(const Parts& parts, const Weigh& weigh) {
  if constexpr (kCount == 1) {
    return parts(kFirst);
  } else {
    const Ints a = SumEach<kCount / 2, kFirst>(parts, weigh);
    const Ints b = SumEach<kCount / 2, kFirst + (kCount / 2)>(parts, weigh);
    if constexpr (kCount == 2) {
      return hn::Add(hn::InterleaveLower(kInts, a, b), hn::InterleaveUpper(kInts, a, b));
    } else if constexpr (kCount == 4) {
      constexpr hn::ScalableTag<int64_t> kLongs;
      const auto x = hn::BitCast(kLongs, a);
      const auto y = hn::BitCast(kLongs, b);
      return weigh(hn::Add(hn::BitCast(kInts, hn::InterleaveLower(kLongs, x, y)),
                           hn::BitCast(kInts, hn::InterleaveUpper(kLongs, x, y))));
    } else {
      const Ints lane = hn::Iota(kInts, 0);
      const Ints even = hn::Add(lane, hn::AndNot(hn::Set(kInts, 3), lane));
      return hn::Add(
          hn::TwoTablesLookupLanes(kInts, a, b, hn::IndicesFromVec(kInts, even)),
          hn::TwoTablesLookupLanes(kInts, a, b, hn::IndicesFromVec(kInts, hn::Add(even, hn::Set(kInts, 4)))));
    }
  }
}

}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
