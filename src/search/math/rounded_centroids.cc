#include "search/math/rounded_centroids.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/math/rounded_centroids.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/bytes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

constexpr size_t kPanel = RoundedCentroids::kPanel;
constexpr size_t kPoints = RoundedCentroids::kAtOnce;
// As many sums as there are registers for.
constexpr size_t kVectors = HWY_TARGET <= HWY_AVX3 || HWY_ARCH_ARM_A64 ? 4 : 2;

int CentroidRange() { return kInTwoSteps ? 63 : 127; }

// Sets `bounds` [kPoints, centroids] to the most that each score can be. `bytes` are the points'.
void BoundScores(const RoundedCentroids::Panels& panels, const RoundedCentroids::Point* points,
                 const uint8_t* bytes, float* bounds) {
  const size_t count = panels.scales.size();
  const size_t fours = panels.fours;
  for (size_t first = 0; first < count; first += kVectors * kLanes) {
    const int8_t* panel = &panels.bytes[4 * ((first / kPanel * kPanel * fours) + (first % kPanel))];
    Ints sums[kPoints * kVectors];
#pragma GCC unroll 24
    for (size_t i = 0; i < kPoints * kVectors; ++i)
      sums[i] = hn::Load(kInts, &panels.starts[first + (i % kVectors * kLanes)]);
#pragma GCC unroll 1
    for (size_t at = 0; at == 0 || at < fours; ++at, panel += 4 * kPanel) {
      hn::Vec<decltype(kSigned)> centroids[kVectors];
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v) centroids[v] = hn::Load(kSigned, panel + (4 * v * kLanes));
#pragma GCC unroll 6
      for (size_t point = 0; point < kPoints; ++point) {
        int32_t four = 0;
        std::memcpy(&four, bytes + (4 * ((point * fours) + at)), sizeof four);
#pragma GCC unroll 4
        for (size_t v = 0; v < kVectors; ++v) {
          Ints& sum = sums[(point * kVectors) + v];
          sum = AddProducts(hn::BitCast(kUnsigned, hn::Set(kInts, four)), centroids[v], sum);
        }
      }
    }
#pragma GCC unroll 24
    for (size_t i = 0; i < kPoints * kVectors; ++i) {
      const RoundedCentroids::Point& point = points[i / kVectors];
      const size_t at = first + (i % kVectors * kLanes);
      const auto product = hn::Mul(hn::ConvertTo(kFloats, sums[i]), hn::Load(kFloats, &panels.scales[at]));
      const auto rest = hn::MulAdd(hn::Set(kFloats, point.slack), hn::Load(kFloats, &panels.lengths[at]),
                                   hn::Load(kFloats, &panels.biases[at]));
      hn::Store(hn::MulAdd(product, hn::Set(kFloats, point.scale), rest), kFloats,
                bounds + (i / kVectors * count) + at);
    }
  }
}

// The first from `from` on that is over `least`, or `size`, which is a multiple of kPanel.
size_t NextOver(const float* values, size_t size, size_t from, float least) {
  for (size_t i = from / kLanes * kLanes; i < size; i += kLanes) {
    uint64_t over = hn::BitsFromMask(kFloats, hn::Gt(hn::Load(kFloats, values + i), hn::Set(kFloats, least)));
    if (i < from) over &= UINT64_MAX << (from - i);
    if (over != 0) return i + std::countr_zero(over);
  }
  return size;
}

float Greatest(const float* values, size_t size) {
  auto most = hn::Load(kFloats, values);
  for (size_t i = 0; i < size; i += 4 * kLanes) {
    const auto at = [&](size_t v) HWY_ATTR { return hn::Load(kFloats, values + i + (v * kLanes)); };
    most = hn::Max(most, hn::Max(hn::Max(at(0), at(1)), hn::Max(at(2), at(3))));
  }
  return hn::ReduceMax(kFloats, most);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {
namespace {

constexpr int kBias = 128;  // of a point's bytes

float Length(std::span<const float> vector) {
  return std::sqrt(Dot(vector.data(), vector.data(), vector.size()));
}

}  // namespace

HWY_EXPORT(CentroidRange);
HWY_EXPORT(BoundScores);
HWY_EXPORT(NextOver);
HWY_EXPORT(Greatest);

RoundedCentroids::RoundedCentroids(Matrix centroids) : centroids_(std::move(centroids)) {
  const size_t padded = (centroids_.rows() + kPanel - 1) / kPanel * kPanel;
  const size_t fours = panels_.fours = (centroids_.cols() + 3) / 4;
  panels_.bytes.resize(4 * fours * padded);
  panels_.starts.resize(padded);
  panels_.scales.resize(padded);
  panels_.lengths.resize(padded);
  panels_.biases.resize(padded, -INFINITY);
  std::vector<int8_t> bytes(4 * fours);
  for (size_t i = 0; std::cmp_less(i, centroids_.rows()); ++i) {
    const std::span centroid = RowOf(centroids_, i);
    panels_.scales[i] = ByteScale(centroid, HWY_DYNAMIC_DISPATCH(CentroidRange)());
    const Rounding rounding = RoundToBytes(centroid, panels_.scales[i], bytes.data());
    panels_.starts[i] = -kBias * rounding.sum;
    panels_.lengths[i] = Length(centroid) + rounding.error;
    panels_.biases[i] = -Dot(centroid.data(), centroid.data(), centroid.size()) / 2;
    worst_error_ = std::max(worst_error_, rounding.error / panels_.lengths[i]);
    for (size_t at = 0; at < fours; ++at)
      std::memcpy(&panels_.bytes[4 * ((((i / kPanel * fours) + at) * kPanel) + (i % kPanel))], &bytes[4 * at],
                  4);
  }
}

void RoundedCentroids::Find(const Matrix& points, std::span<uint32_t> best) const {
  const size_t padded = panels_.scales.size();
  const size_t width = 4 * panels_.fours;
  std::vector<uint8_t> bytes(kAtOnce * width);
  thread_local hwy::AlignedVector<float> bounds;
  bounds.resize(std::max(bounds.size(), kAtOnce * padded));
  std::array<Point, kAtOnce> rounded{};
  for (size_t first = 0; first < best.size(); first += kAtOnce) {
    const size_t count = std::min(kAtOnce, best.size() - first);
    for (size_t i = 0; i < count; ++i) {
      const std::span point = RowOf(points, first + i);
      const float scale = ByteScale(point);
      const float error = RoundToBytes(point, scale, reinterpret_cast<int8_t*>(&bytes[i * width])).error;
      rounded[i] = {scale, error + (worst_error_ * Length(point))};
    }
    for (uint8_t& byte : bytes) byte ^= kBias;
    HWY_DYNAMIC_DISPATCH(BoundScores)(panels_, rounded.data(), bytes.data(), bounds.data());
    for (size_t i = 0; i < count; ++i)
      best[first + i] = Best(RowOf(points, first + i).data(), {&bounds[i * padded], padded});
  }
}

uint32_t RoundedCentroids::Best(const float* point, std::span<const float> bounds) const {
  const auto next = [&](size_t from, float least) {
    return HWY_DYNAMIC_DISPATCH(NextOver)(bounds.data(), bounds.size(), from, least);
  };
  const auto score = [&](size_t i) {
    return Dot(point, RowOf(centroids_, i).data(), centroids_.cols()) + panels_.biases[i];
  };
  const float greatest = HWY_DYNAMIC_DISPATCH(Greatest)(bounds.data(), bounds.size());
  const size_t likeliest = next(0, std::nextafter(greatest, -INFINITY));
  if (std::cmp_greater_equal(likeliest, centroids_.rows())) return kUndecided;
  size_t best = likeliest;
  float highest = score(best);
  // Scoring more would take longer than a product with all.
  size_t allowed = bounds.size() / 16;
  for (size_t i = next(0, highest); i < bounds.size(); i = next(i + 1, highest)) {
    if (i == likeliest) continue;
    if (allowed-- == 0) return kUndecided;
    if (const float own = score(i); own > highest) std::tie(best, highest) = std::pair(i, own);
  }
  return best;
}

}  // namespace genpin
#endif
