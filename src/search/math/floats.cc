#include "search/math/floats.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/math/floats.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/floats-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::Rebind<hwy::float16_t, decltype(kFloats)> kHalves;
constexpr hn::RebindToUnsigned<decltype(kHalves)> kBits;
constexpr size_t kLanes = hn::MaxLanes(kFloats);

void CopyFloats(const Floats& floats, float* out) {
  WithValues(floats, [out, size = floats.size()](const auto* values) HWY_ATTR {
    size_t i = 0;
    for (; i + kLanes <= size; i += kLanes) hn::StoreU(LoadFloats(kFloats, values + i), kFloats, out + i);
    if (i < size) hn::StoreN(LoadFloats(kFloats, values + i, size - i), kFloats, out + i, size - i);
  });
}

// The vector from `at` on, with zeros past the end.
HWY_INLINE auto LoadFrom(const float* values, size_t at, size_t size) {
  return at + kLanes <= size ? hn::LoadU(kFloats, values + at) : hn::LoadN(kFloats, values + at, size - at);
}

template <class Vector>
HWY_INLINE void StoreFrom(Vector bits, uint16_t* out, size_t at, size_t size) {
  if (at + kLanes <= size) return hn::StoreU(bits, kBits, out + at);
  hn::StoreN(bits, kBits, out + at, size - at);
}

bool AreHalves(const float* values, size_t size) {
  constexpr float kLargestHalf = 65504;
  for (size_t i = 0; i < size; i += kLanes) {
    const auto some = LoadFrom(values, i, size);
    // Where the conversion is emulated, it gives larger numbers the bits of infinities.
    const auto finite = hn::Clamp(some, hn::Set(kFloats, -kLargestHalf), hn::Set(kFloats, kLargestHalf));
    if (!hn::AllTrue(kFloats, hn::Eq(some, hn::PromoteTo(kFloats, hn::DemoteTo(kHalves, finite)))))
      return false;
  }
  return true;
}

void StoreHalves(const float* values, size_t size, uint16_t* out) {
  for (size_t i = 0; i < size; i += kLanes) {
    const auto some = hn::DemoteTo(kHalves, LoadFrom(values, i, size));
    StoreFrom(hn::BitCast(kBits, some), out, i, size);
  }
}

float Score(const float* query, const Floats& floats) {
  return WithValues(
      floats, [query, size = floats.size()](const auto* row) HWY_ATTR { return ScoreOf(query, row, size); });
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(CopyFloats);
HWY_EXPORT(AreHalves);
HWY_EXPORT(StoreHalves);
HWY_EXPORT(Score);

void Floats::CopyTo(float* out) const { HWY_DYNAMIC_DISPATCH(CopyFloats)(*this, out); }

std::vector<float> Floats::Copy() const {
  std::vector<float> values(size_);
  CopyTo(values.data());
  return values;
}

std::span<const float> Floats::In(std::vector<float>& room) const {
  if (precision_ == Precision::kFloat32) return float32();
  room.resize(size_);
  CopyTo(room.data());
  return room;
}

Precision PrecisionOf(std::span<const float> values) {
  return HWY_DYNAMIC_DISPATCH(AreHalves)(values.data(), values.size()) ? Precision::kFloat16
                                                                       : Precision::kFloat32;
}

void Narrow(std::span<const float> values, Precision precision, std::byte* out) {
  if (precision == Precision::kFloat32) {
    std::ranges::copy(std::as_bytes(values), out);
  } else {
    HWY_DYNAMIC_DISPATCH(StoreHalves)(values.data(), values.size(), reinterpret_cast<uint16_t*>(out));
  }
}

float Score(const float* query, Floats row) { return HWY_DYNAMIC_DISPATCH(Score)(query, row); }

}  // namespace genpin
#endif
