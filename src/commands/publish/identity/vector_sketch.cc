#include "commands/publish/identity/vector_sketch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "absl/container/flat_hash_set.h"
#include "absl/crc/crc32c.h"
#include "base/mix.h"
#include "commands/publish/quantile.h"

namespace genpin {
namespace {

constexpr int kBuckets = 4096;
constexpr size_t kFewestToFit = 16;

#ifdef __x86_64__
[[gnu::target("sse4.2")]] uint32_t CrcByInstruction(std::span<const float> vector) {
  uint64_t crc = UINT32_MAX;
  for (; vector.size() >= 2; vector = vector.subspan(2))
    crc = __builtin_ia32_crc32di(crc, std::bit_cast<uint64_t>(std::array{vector[0], vector[1]}));
  if (!vector.empty()) crc = __builtin_ia32_crc32si(crc, std::bit_cast<uint32_t>(vector[0]));
  return ~crc;
}
#endif

// Abseil uses the processor's instruction only if it was built for one that has it.
uint32_t Crc32c(std::span<const float> vector) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) return CrcByInstruction(vector);
#endif
  return static_cast<uint32_t>(
      absl::ComputeCrc32c({reinterpret_cast<const char*>(vector.data()), vector.size_bytes()}));
}

int BucketsOf(const pb::VectorSketch& sketch) {
  return std::min({sketch.sample_ids_size(), sketch.sample_hashes_size(), sketch.id_sums_size(),
                   sketch.item_sums_size()});
}

// How far rounding may have moved a vector. Values that have lost their last bits were rounded to a narrower
// type, and it is then off by about 0.2 of that type's step times the length.
double BlurOf(std::span<const float> vector) {
  constexpr int kBitsOfBfloat16 = 7;
  constexpr int kMostBits = 16;  // a model gives the later ones otherwise in another batch
  uint32_t used = 0;
  double squares = 0;
  for (const float value : vector) {
    used |= std::bit_cast<uint32_t>(value);
    squares += double{value} * value;
  }
  return std::ldexp(std::sqrt(squares), -std::clamp(23 - std::countr_zero(used), kBitsOfBfloat16, kMostBits));
}

// A vector's sum with fixed random signs.
void SetShadow(std::span<const float> vector, int bucket, pb::VectorSketch& sketch) {
  double shadow = 0;
  for (uint64_t axis = 0; const float value : vector) shadow += Mix(axis++) % 2 == 0 ? value : -value;
  sketch.set_sample_shadows(bucket, static_cast<float>(shadow));
  sketch.set_sample_blurs(bucket, static_cast<float>(BlurOf(vector)));
}

bool SameSample(const pb::VectorSketch& a, const pb::VectorSketch& b, int i) {
  if (a.sample_hashes(i) == b.sample_hashes(i)) return true;
  return i < std::min({a.sample_shadows_size(), a.sample_blurs_size(), b.sample_shadows_size(),
                       b.sample_blurs_size()}) &&
         std::abs(a.sample_shadows(i) - b.sample_shadows(i)) <=
             std::max(a.sample_blurs(i), b.sample_blurs(i));
}

}  // namespace

VectorSketcher::VectorSketcher() : lowest_hashes_(kBuckets, UINT64_MAX) {
  sketch_.mutable_sample_ids()->Resize(kBuckets, 0);
  sketch_.mutable_sample_hashes()->Resize(kBuckets, 0);
  sketch_.mutable_id_sums()->Resize(kBuckets, 0);
  sketch_.mutable_item_sums()->Resize(kBuckets, 0);
  sketch_.mutable_sample_shadows()->Resize(kBuckets, 0);
  sketch_.mutable_sample_blurs()->Resize(kBuckets, 0);
}

void VectorSketcher::Add(int64_t id, std::span<const float> vector) {
  const uint64_t id_hash = Mix(id);
  const auto item_hash = static_cast<uint32_t>(Mix(id_hash ^ Crc32c(vector)));
  const int bucket = static_cast<int>(id_hash % kBuckets);
  sketch_.set_id_sums(bucket, sketch_.id_sums(bucket) + static_cast<uint32_t>(id_hash >> 32));
  sketch_.set_item_sums(bucket, sketch_.item_sums(bucket) + item_hash);
  if (id_hash > lowest_hashes_[bucket]) return;
  lowest_hashes_[bucket] = id_hash;
  sketch_.set_sample_ids(bucket, id);
  sketch_.set_sample_hashes(bucket, item_hash);
  SetShadow(vector, bucket, sketch_);
}

void VectorSketcher::Add(const VectorSketcher& others) {
  for (int bucket = 0; bucket < kBuckets; ++bucket) {
    sketch_.set_id_sums(bucket, sketch_.id_sums(bucket) + others.sketch_.id_sums(bucket));
    sketch_.set_item_sums(bucket, sketch_.item_sums(bucket) + others.sketch_.item_sums(bucket));
    if (others.lowest_hashes_[bucket] >= lowest_hashes_[bucket]) continue;
    lowest_hashes_[bucket] = others.lowest_hashes_[bucket];
    sketch_.set_sample_ids(bucket, others.sketch_.sample_ids(bucket));
    sketch_.set_sample_hashes(bucket, others.sketch_.sample_hashes(bucket));
    sketch_.set_sample_shadows(bucket, others.sketch_.sample_shadows(bucket));
    sketch_.set_sample_blurs(bucket, others.sketch_.sample_blurs(bucket));
  }
}

bool Disagree(const pb::VectorSketch& a, const pb::VectorSketch& b) {
  for (int i = 0; i < std::min(BucketsOf(a), BucketsOf(b)); ++i) {
    if (a.sample_hashes(i) == 0 || b.sample_hashes(i) == 0) continue;
    if (a.sample_ids(i) != b.sample_ids(i)) continue;
    if (a.sample_hashes(i) != b.sample_hashes(i)) return true;
    if (a.id_sums(i) == b.id_sums(i) && a.item_sums(i) != b.item_sums(i)) return true;
  }
  return false;
}

std::vector<RowChange> CompareSamples(const pb::VectorSketch& a, const pb::VectorSketch& b) {
  std::vector<RowChange> rows;
  for (int i = 0; i < std::min(BucketsOf(a), BucketsOf(b)); ++i) {
    if (a.sample_hashes(i) == 0 || b.sample_hashes(i) == 0 || a.sample_ids(i) != b.sample_ids(i)) continue;
    const bool identical = a.sample_hashes(i) == b.sample_hashes(i);
    if (identical && i < b.sample_blurs_size() && b.sample_blurs(i) == 0) continue;
    rows.push_back({a.sample_ids(i), true, identical, SameSample(a, b, i)});
  }
  return rows;
}

double ShareSame(std::span<const RowChange> rows) {
  return static_cast<double>(std::ranges::count(rows, true, &RowChange::same)) /
         static_cast<double>(std::max<size_t>(rows.size(), 1));
}

bool RepeatsChange(const pb::VectorSketch& before, const pb::VectorSketch& changed,
                   const pb::VectorSketch& later) {
  absl::flat_hash_set<int64_t> differing;
  for (const RowChange& row : CompareSamples(before, changed)) {
    if (!row.same) differing.insert(row.id);
  }
  std::vector<RowChange> rows = CompareSamples(changed, later);
  std::erase_if(rows, [&](const RowChange& row) { return !differing.contains(row.id); });
  return ShareSame(rows) > 0.5;
}

pb::VectorSketch MovedBack(pb::VectorSketch sketch, const pb::VectorSketch& earlier) {
  const int buckets = std::min({BucketsOf(sketch), BucketsOf(earlier), sketch.sample_shadows_size(),
                                sketch.sample_blurs_size(), earlier.sample_shadows_size()});
  std::vector<int> common;
  std::vector<double> factors;
  for (int i = 0; i < buckets; ++i) {
    if (sketch.sample_hashes(i) == 0 || earlier.sample_hashes(i) == 0 ||
        sketch.sample_ids(i) != earlier.sample_ids(i))
      continue;
    const auto step = [&](const pb::VectorSketch& one) {
      return double{one.sample_shadows(i)} - one.sample_shadows(common.back());
    };
    if (!common.empty() && step(sketch) != 0) factors.push_back(step(earlier) / step(sketch));
    common.push_back(i);
  }
  if (factors.size() < kFewestToFit) return sketch;
  // Medians, since some vectors may have changed otherwise.
  const double factor = Quantile(std::move(factors), 0.5);
  if (factor == 0) return sketch;
  std::vector<double> shifts(common.size());
  std::ranges::transform(common, shifts.begin(), [&](int i) {
    return earlier.sample_shadows(i) - (factor * sketch.sample_shadows(i));
  });
  const double shift = Quantile(std::move(shifts), 0.5);
  for (const int i : common) {
    sketch.set_sample_shadows(i, static_cast<float>((factor * sketch.sample_shadows(i)) + shift));
    sketch.set_sample_blurs(i, static_cast<float>(std::abs(factor) * sketch.sample_blurs(i)));
  }
  return sketch;
}

bool SameButForRounding(std::span<const float> a, std::span<const float> b) {
  if (a.size() != b.size()) return false;
  double squares = 0;
  for (size_t i = 0; i < a.size(); ++i) squares += std::pow(double{a[i]} - b[i], 2);
  return std::sqrt(squares) <= std::max(BlurOf(a), BlurOf(b));
}

}  // namespace genpin
