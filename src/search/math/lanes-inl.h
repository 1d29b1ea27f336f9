// For kernel files, which are compiled once for each instruction set.
#if defined(GENPIN_SEARCH_MATH_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef GENPIN_SEARCH_MATH_LANES_INL_H
#undef GENPIN_SEARCH_MATH_LANES_INL_H
#else
#define GENPIN_SEARCH_MATH_LANES_INL_H
#endif

#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {

// The sums of pairs of neighbouring lanes, first of `low` and then of `high`. A tree of these turns as many
// vectors as there are lanes into one, which holds their totals.
template <class Tag, class Vector>
HWY_INLINE Vector AddNeighbours(Tag tag, Vector low, Vector high) {
  namespace hn = hwy::HWY_NAMESPACE;
  return hn::Add(hn::ConcatEven(tag, high, low), hn::ConcatOdd(tag, high, low));
}

// Stores a whole vector, with the `wanted` lanes first, and returns how many those are. CompressStore is ten
// times slower on Zen 4.
template <class Tag, class Vector, class Mask, class T>
HWY_INLINE size_t KeepLanes(Tag tag, Vector values, Mask wanted, T* out) {
  namespace hn = hwy::HWY_NAMESPACE;
  hn::StoreU(hn::Compress(values, wanted), tag, out);
  return hn::CountTrue(tag, wanted);
}

}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
