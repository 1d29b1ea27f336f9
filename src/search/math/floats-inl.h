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

// Score, for a row of either precision.
template <class T>
HWY_INLINE float ScoreOf(const float* query, const T* row, size_t size) {
  constexpr hn::ScalableTag<double> kDoubles;
  constexpr hn::Rebind<float, decltype(kDoubles)> kSome;
  constexpr size_t kStep = hn::MaxLanes(kDoubles);
  hn::Vec<decltype(kDoubles)> sums[4]{hn::Zero(kDoubles), hn::Zero(kDoubles), hn::Zero(kDoubles),
                                      hn::Zero(kDoubles)};
  const auto add = [&](auto& sum, auto x, auto y) HWY_ATTR {
    sum = hn::MulAdd(hn::PromoteTo(kDoubles, x), hn::PromoteTo(kDoubles, y), sum);
  };
  size_t i = 0;
#pragma GCC unroll 8
  for (size_t turns = size / (4 * kStep); turns > 0; --turns) {
#pragma GCC unroll 4
    for (size_t k = 0; k < 4; ++k, i += kStep)
      add(sums[k], hn::LoadU(kSome, query + i), LoadFloats(kSome, row + i));
  }
  for (; i < size; i += kStep)
    add(sums[0], hn::LoadN(kSome, query + i, size - i), LoadFloats(kSome, row + i, size - i));
  return static_cast<float>(
      hn::ReduceSum(kDoubles, hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3]))));
}

// Calls `body` with a pointer to the values, of their own type.
template <class Body>
HWY_INLINE auto WithValues(Floats values, const Body& body) {
  if (values.precision() == Precision::kFloat16)
    return body(reinterpret_cast<const hwy::float16_t*>(values.bytes().data()));
  return body(reinterpret_cast<const float*>(values.bytes().data()));
}

}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
