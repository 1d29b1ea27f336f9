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

void MultiplyRow(const float* row, size_t inner, const float* matrix, size_t columns, float* out) {
  size_t first = 0;
  for (; first + (kSums * kLanes) <= columns; first += kSums * kLanes) {
    hn::Vec<decltype(kFloats)> sums[kSums];
#pragma GCC unroll 8
    for (auto& sum : sums) sum = hn::Zero(kFloats);
    for (size_t k = 0; k < inner; ++k) {
      const float* const values = matrix + (k * columns) + first;
#pragma GCC unroll 8
      for (size_t i = 0; i < kSums; ++i)
        sums[i] = hn::MulAdd(hn::Set(kFloats, row[k]), hn::LoadU(kFloats, values + (i * kLanes)), sums[i]);
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < kSums; ++i) hn::StoreU(sums[i], kFloats, out + first + (i * kLanes));
  }
  for (; first < columns; first += kLanes) {
    auto sum = hn::Zero(kFloats);
    for (size_t k = 0; k < inner; ++k) {
      const auto values = hn::LoadN(kFloats, matrix + (k * columns) + first, columns - first);
      sum = hn::MulAdd(hn::Set(kFloats, row[k]), values, sum);
    }
    hn::StoreN(sum, kFloats, out + first, columns - first);
  }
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
  HWY_DYNAMIC_DISPATCH(MultiplyRow)(row.data(), row.size(), matrix, out.size(), out.data());
}

void Widen(const hwy::float16_t* values, std::span<float> out) {
  HWY_DYNAMIC_DISPATCH(WidenHalves)(values, out.size(), out.data());
}

void Widen(const int8_t* values, std::span<float> out) {
  HWY_DYNAMIC_DISPATCH(WidenBytes)(values, out.size(), out.data());
}

}  // namespace genpin::direct
#endif
