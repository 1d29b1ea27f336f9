#include "search/math/kernels.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/math/kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr size_t kLanes = hn::MaxLanes(kFloats);
// With six rows, as many sums as there are registers for.
constexpr size_t kVectors = HWY_TARGET <= HWY_AVX3 || HWY_ARCH_ARM_A64 ? 4 : 2;

template <size_t kRows, class T>
HWY_INLINE void MultiplyBlock(const T* left, size_t inner, const T* right, T* out, size_t stride) {
  constexpr hn::ScalableTag<T> kTag;
  constexpr size_t kStep = hn::MaxLanes(kTag);
  hn::Vec<decltype(kTag)> sums[kRows][kVectors];
#pragma GCC unroll 24
  for (size_t i = 0; i < kRows * kVectors; ++i) sums[i / kVectors][i % kVectors] = hn::Zero(kTag);
  for (size_t k = 0; k < inner; ++k, right += PackedMatrix<T>::kPanel) {
#pragma GCC unroll 6
    for (size_t r = 0; r < kRows; ++r) {
      const auto factor = hn::Set(kTag, left[(r * inner) + k]);
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v)
        sums[r][v] = hn::MulAdd(factor, hn::Load(kTag, right + (v * kStep)), sums[r][v]);
    }
  }
#pragma GCC unroll 24
  for (size_t i = 0; i < kRows * kVectors; ++i)
    hn::StoreU(sums[i / kVectors][i % kVectors], kTag,
               out + (i / kVectors * stride) + (i % kVectors * kStep));
}

template <class T>
void Multiply(const T* left, size_t rows, size_t inner, const T* panels, size_t stride, T* out) {
  constexpr size_t kPanel = PackedMatrix<T>::kPanel;
  for (size_t column = 0; column < stride; column += kVectors * hn::MaxLanes(hn::ScalableTag<T>())) {
    const T* right = panels + (column / kPanel * kPanel * inner) + (column % kPanel);
    size_t row = 0;
    for (; row + 6 <= rows; row += 6)
      MultiplyBlock<6>(left + (row * inner), inner, right, out + (row * stride) + column, stride);
    for (; row + 2 <= rows; row += 2)
      MultiplyBlock<2>(left + (row * inner), inner, right, out + (row * stride) + column, stride);
    if (row < rows)
      MultiplyBlock<1>(left + (row * inner), inner, right, out + (row * stride) + column, stride);
  }
}

// Calls `body(load, i)` for each vector of an array, where `load(values)` gives zeros past the end.
template <class Body>
HWY_INLINE void ForEachVector(size_t size, Body body) {
  size_t i = 0;
  for (; i + kLanes <= size; i += kLanes)
    body([i](const float* values) HWY_ATTR { return hn::LoadU(kFloats, values + i); }, i);
  if (i < size)
    body([=](const float* values) HWY_ATTR { return hn::LoadN(kFloats, values + i, size - i); }, i);
}

float Dot(const float* a, const float* b, size_t size) {
  auto sum = hn::Zero(kFloats);
  ForEachVector(size, [&](auto load, size_t) HWY_ATTR { sum = hn::MulAdd(load(a), load(b), sum); });
  return hn::ReduceSum(kFloats, sum);
}

// The products of kCount vectors, each spread over as many neighbouring lanes as that leaves it.
template <size_t kCount>
HWY_INLINE hn::Vec<decltype(kFloats)> SomeDots(const float* const* vectors, const float* other, size_t size) {
  if constexpr (kCount > 4) {
    const auto low = SomeDots<kCount / 2>(vectors, other, size);
    return AddNeighbours(kFloats, low, SomeDots<kCount / 2>(vectors + (kCount / 2), other, size));
  } else {
    hn::Vec<decltype(kFloats)> sums[4] = {hn::Zero(kFloats), hn::Zero(kFloats), hn::Zero(kFloats),
                                          hn::Zero(kFloats)};
    ForEachVector(size, [&](auto load, size_t) HWY_ATTR {
#pragma GCC unroll 4
      for (size_t i = 0; i < 4; ++i) sums[i] = hn::MulAdd(load(vectors[i]), load(other), sums[i]);
    });
    return AddNeighbours(kFloats, AddNeighbours(kFloats, sums[0], sums[1]),
                         AddNeighbours(kFloats, sums[2], sums[3]));
  }
}

void Dots(const float* const* vectors, size_t count, const float* other, size_t size, float* out) {
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes)
    hn::StoreU(SomeDots<kLanes>(vectors + i, other, size), kFloats, out + i);
  if (i == count) return;
  std::array<const float*, kLanes> rest;
  for (size_t lane = 0; lane < kLanes; ++lane) rest[lane] = vectors[std::min(i + lane, count - 1)];
  hn::StoreN(SomeDots<kLanes>(rest.data(), other, size), kFloats, out + i, count - i);
}

double Normalise(const float* vector, size_t size, float* unit) {
  constexpr hn::Repartition<double, decltype(kFloats)> kDoubles;
  auto squares = hn::Zero(kDoubles);
  ForEachVector(size, [&](auto load, size_t) HWY_ATTR {
    const auto low = hn::PromoteLowerTo(kDoubles, load(vector));
    const auto high = hn::PromoteUpperTo(kDoubles, load(vector));
    squares = hn::Add(squares, hn::MulAdd(low, low, hn::Mul(high, high)));
  });
  const double length = std::sqrt(hn::ReduceSum(kDoubles, squares));
  const double factor = length > 0 ? 1 / length : 0;
  for (size_t i = 0; i < size; ++i) unit[i] = static_cast<float>(vector[i] * factor);
  return length;
}

size_t BestWithBias(const float* values, const float* biases, size_t size) {
  const auto at = [&](size_t i) HWY_ATTR {
    return hn::Add(hn::LoadU(kFloats, values + i), hn::LoadU(kFloats, biases + i));
  };
  auto most = at(0);
  for (size_t i = kLanes; i < size; i += kLanes) most = hn::Max(most, at(i));
  most = hn::MaxOfLanes(kFloats, most);
  for (size_t i = 0; i < size; i += kLanes) {
    if (const intptr_t lane = hn::FindFirstTrue(kFloats, hn::Eq(at(i), most)); lane >= 0) return i + lane;
  }
  return 0;
}

float ByteScale(const float* values, size_t size, int range) {
  constexpr float kLeastScale = 1e-32F;  // its inverse is finite
  auto most = hn::Zero(kFloats);
  ForEachVector(size, [&](auto load, size_t) HWY_ATTR { most = hn::Max(most, hn::Abs(load(values))); });
  return std::max(hn::ReduceMax(kFloats, most) / static_cast<float>(range), kLeastScale);
}

Rounding RoundToBytes(const float* vector, size_t size, float scale, int8_t* bytes) {
  constexpr hn::RebindToSigned<decltype(kFloats)> kInts;
  constexpr hn::Rebind<int8_t, decltype(kFloats)> kBytes;
  constexpr float kSlack = 1e-4F;  // covers the rounding of these sums, and of each product
  auto squares = hn::Zero(kFloats);
  auto sum = hn::Zero(kInts);
  ForEachVector(size, [&](auto load, size_t i) HWY_ATTR {
    const auto exact = hn::Mul(load(vector), hn::Set(kFloats, 1 / scale));
    const auto rounded = hn::NearestInt(exact);
    const auto error = hn::Sub(exact, hn::ConvertTo(kFloats, rounded));
    squares = hn::MulAdd(error, error, squares);
    sum = hn::Add(sum, rounded);
    hn::StoreN(hn::DemoteTo(kBytes, rounded), kBytes, bytes + i, size - i);
  });
  return {
      scale * (std::sqrt(hn::ReduceSum(kFloats, squares)) + (kSlack * std::sqrt(static_cast<float>(size)))),
      hn::ReduceSum(kInts, sum)};
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(Dot);
HWY_EXPORT(Dots);
HWY_EXPORT(Normalise);
HWY_EXPORT(BestWithBias);
HWY_EXPORT(ByteScale);
HWY_EXPORT(RoundToBytes);

template <class T>
void PackedMatrix<T>::Multiply(const T* left, size_t rows, T* out) const {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(Multiply<T>)(left, rows, inner_, values_.data(), stride_, out);
}
template class PackedMatrix<float>;
template class PackedMatrix<double>;

float Dot(const float* a, const float* b, size_t size) { return HWY_DYNAMIC_DISPATCH(Dot)(a, b, size); }

void Dots(std::span<const float* const> vectors, const float* other, size_t size, float* out) {
  HWY_DYNAMIC_DISPATCH(Dots)(vectors.data(), vectors.size(), other, size, out);
}

double Normalise(std::span<const float> vector, float* unit) {
  return HWY_DYNAMIC_DISPATCH(Normalise)(vector.data(), vector.size(), unit);
}

size_t BestWithBias(std::span<const float> values, const float* biases) {
  return HWY_DYNAMIC_DISPATCH(BestWithBias)(values.data(), biases, values.size());
}

float ByteScale(std::span<const float> values, int range) {
  return HWY_DYNAMIC_DISPATCH(ByteScale)(values.data(), values.size(), range);
}

Rounding RoundToBytes(std::span<const float> vector, float scale, int8_t* bytes) {
  return HWY_DYNAMIC_DISPATCH(RoundToBytes)(vector.data(), vector.size(), scale, bytes);
}

}  // namespace genpin
#endif
