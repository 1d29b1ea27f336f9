// For the kernel files that read Floats. They are compiled once for each instruction set.
#if defined(GENPIN_SEARCH_MATH_FLOATS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef GENPIN_SEARCH_MATH_FLOATS_INL_H
#undef GENPIN_SEARCH_MATH_FLOATS_INL_H
#else
#define GENPIN_SEARCH_MATH_FLOATS_INL_H
#endif

#include "hwy/highway.h"
#include "search/math/floats.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A vector of float32, from values of either precision.
template <class Tag>
HWY_INLINE hn::Vec<Tag> LoadFloats(Tag tag, const float* values) {
  return hn::LoadU(tag, values);
}
template <class Tag>
HWY_INLINE hn::Vec<Tag> LoadFloats(Tag tag, const hwy::float16_t* values) {
  return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<hwy::float16_t, Tag>(), values));
}

// Likewise, with zeros past the first `count`.
template <class Tag>
HWY_INLINE hn::Vec<Tag> LoadFloats(Tag tag, const float* values, size_t count) {
  return hn::LoadN(tag, values, count);
}
template <class Tag>
HWY_INLINE hn::Vec<Tag> LoadFloats(Tag tag, const hwy::float16_t* values, size_t count) {
  const auto bits = hn::LoadN(hn::Rebind<uint16_t, Tag>(), reinterpret_cast<const uint16_t*>(values), count);
  return hn::PromoteTo(tag, hn::BitCast(hn::Rebind<hwy::float16_t, Tag>(), bits));
}

// Stands for a pointer into a row of Precision::kSplit32.
struct SplitValues {
  SplitValues operator+(size_t count) const { return {upper + count, lower + count}; }

  const uint16_t* upper;
  const uint16_t* lower;
};
// What the `upper` halves alone stand for, with or without a `count`.
template <class Tag, class... Count>
HWY_INLINE hn::Vec<Tag> LoadUpper(Tag tag, const uint16_t* upper, Count... count) {
  constexpr hn::Rebind<uint16_t, Tag> kHalves;
  constexpr hn::RebindToUnsigned<Tag> kBits;
  if constexpr (sizeof...(count) == 0) {
    return hn::BitCast(tag, hn::ShiftLeft<16>(hn::PromoteTo(kBits, hn::LoadU(kHalves, upper))));
  } else {
    return hn::BitCast(tag, hn::ShiftLeft<16>(hn::PromoteTo(kBits, hn::LoadN(kHalves, upper, count...))));
  }
}
template <class Tag, class... Count>
HWY_INLINE hn::Vec<Tag> LoadFloats(Tag tag, SplitValues values, Count... count) {
  const auto lower = hn::BitCast(hn::RebindToUnsigned<Tag>(), LoadUpper(tag, values.lower, count...));
  return hn::Or(LoadUpper(tag, values.upper, count...), hn::BitCast(tag, hn::ShiftRight<16>(lower)));
}

// Calls `body` with a pointer to the values, of their own type.
template <class Body>
HWY_INLINE auto WithValues(Floats values, const Body& body) {
  if (values.precision() == Precision::kFloat16)
    return body(reinterpret_cast<const hwy::float16_t*>(values.bytes().data()));
  if (values.precision() == Precision::kSplit32) {
    const auto* const halves = reinterpret_cast<const uint16_t*>(values.bytes().data());
    return body(SplitValues{halves, halves + values.size()});
  }
  return body(reinterpret_cast<const float*>(values.bytes().data()));
}

}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
