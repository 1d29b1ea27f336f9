#include "tower/direct/kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tower/direct/kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::direct::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr size_t kLanes = hn::MaxLanes(kFloats);
constexpr size_t kSums = 8;  // hide the latency of each other's additions

template <class T>
hn::Vec<decltype(kFloats)> AsFloats(hn::Vec<hn::Rebind<T, decltype(kFloats)>> values) {
  if constexpr (std::is_same_v<T, float>) {
    return values;
  } else if constexpr (std::is_same_v<T, int8_t>) {
    return hn::ConvertTo(kFloats, hn::PromoteTo(hn::RebindToSigned<decltype(kFloats)>(), values));
  } else {
    return hn::PromoteTo(kFloats, values);
  }
}

template <class T, class RowAt>
void Multiply(std::span<const float> row, RowAt matrix_row, std::span<float> out) {
  constexpr hn::Rebind<T, decltype(kFloats)> kStored;
  size_t first = 0;
  for (; first + (kSums * kLanes) <= out.size(); first += kSums * kLanes) {
    hn::Vec<decltype(kFloats)> sums[kSums];
#pragma GCC unroll 8
    for (auto& sum : sums) sum = hn::Zero(kFloats);
    for (size_t k = 0; k < row.size(); ++k) {
      const T* const values = matrix_row(k) + first;
#pragma GCC unroll 8
      for (size_t i = 0; i < kSums; ++i)
        sums[i] = hn::MulAdd(hn::Set(kFloats, row[k]), AsFloats<T>(hn::LoadU(kStored, values + (i * kLanes))),
                             sums[i]);
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < kSums; ++i) hn::StoreU(sums[i], kFloats, &out[first + (i * kLanes)]);
  }
  for (; first < out.size(); first += kLanes) {
    auto sum = hn::Zero(kFloats);
    for (size_t k = 0; k < row.size(); ++k) {
      const auto values = hn::LoadN(kStored, matrix_row(k) + first, out.size() - first);
      sum = hn::MulAdd(hn::Set(kFloats, row[k]), AsFloats<T>(values), sum);
    }
    hn::StoreN(sum, kFloats, &out[first], out.size() - first);
  }
}

void MultiplyRow(std::span<const float> row, const float* matrix, std::span<float> out) {
  Multiply<float>(row, [&](size_t k) HWY_ATTR { return matrix + (k * out.size()); }, out);
}

template <class T>
void MultiplyRowsApart(std::span<const float> row, const T* const* matrix_rows, std::span<float> out) {
  Multiply<T>(row, [&](size_t k) HWY_ATTR { return matrix_rows[k]; }, out);
}

void WidenHalves(const hwy::float16_t* halves, size_t count, float* out) {
  constexpr hn::Rebind<hwy::float16_t, decltype(kFloats)> kHalves;
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes)
    hn::StoreU(hn::PromoteTo(kFloats, hn::LoadU(kHalves, halves + i)), kFloats, out + i);
  for (; i < count; ++i) out[i] = hwy::F32FromF16(halves[i]);
}

void WidenBytes(const int8_t* bytes, size_t count, float* out) {
  constexpr hn::RebindToSigned<decltype(kFloats)> kInts;
  constexpr hn::Rebind<int8_t, decltype(kFloats)> kBytes;
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes)
    hn::StoreU(hn::ConvertTo(kFloats, hn::PromoteTo(kInts, hn::LoadU(kBytes, bytes + i))), kFloats, out + i);
  for (; i < count; ++i) out[i] = bytes[i];
}

}  // namespace
}  // namespace genpin::direct::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin::direct {

HWY_EXPORT(MultiplyRow);
HWY_EXPORT(WidenHalves);
HWY_EXPORT(WidenBytes);

void MultiplyRow(std::span<const float> row, const float* matrix, std::span<float> out) {
  HWY_DYNAMIC_DISPATCH(MultiplyRow)(row, matrix, out);
}

template <class T>
void MultiplyRow(std::span<const float> row, const T* const* matrix_rows, std::span<float> out) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(MultiplyRowsApart<T>)(row, matrix_rows, out);
}
template void MultiplyRow(std::span<const float>, const float* const*, std::span<float>);
template void MultiplyRow(std::span<const float>, const hwy::float16_t* const*, std::span<float>);
template void MultiplyRow(std::span<const float>, const int8_t* const*, std::span<float>);

void Widen(const hwy::float16_t* values, std::span<float> out) {
  HWY_DYNAMIC_DISPATCH(WidenHalves)(values, out.size(), out.data());
}

void Widen(const int8_t* values, std::span<float> out) {
  HWY_DYNAMIC_DISPATCH(WidenBytes)(values, out.size(), out.data());
}

}  // namespace genpin::direct
#endif
