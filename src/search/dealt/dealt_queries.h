// What the scan of dealt shards derives from one job's queries.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "search/dealt/candidates.h"
#include "search/dealt/lane_tiles.h"
#include "search/dealt/list_scorer.h"
#include "search/dealt/look_rules.h"
#include "search/dealt/probe_kernels.h"
#include "search/scan/scan_job.h"

namespace genpin {

// A job's queries of one kind, in their order, after one group's rotation.
template <class Terms>
class Rotated {
 public:
  // What it held is lost.
  void Reserve(size_t queries, size_t axes) {
    if (queries == 0 || (queries <= room_ && ByteWidth(axes) / sizeof(Line) == lines_)) return;
    room_ = queries;
    lines_ = ByteWidth(axes) / sizeof(Line);
    terms_ = std::make_unique_for_overwrite<Terms[]>(room_);
    weights_ = std::make_unique_for_overwrite<Line[]>(room_ * lines_);
  }

  Terms& terms(size_t i) const { return terms_[i]; }
  // The sieve's, with room for ByteWidth(axes).
  int8_t* weights(size_t i) const { return weights_[i * lines_].data(); }

 private:
  struct alignas(64) Line : std::array<int8_t, 64> {};

  size_t room_ = 0;
  size_t lines_ = 0;
  std::unique_ptr<Terms[]> terms_;
  std::unique_ptr<Line[]> weights_;
};

struct StrictTerms {
  SieveTerms sieve;
  CodedQuery coded;
};

struct RotatedQueries {
  Rotated<Picks> loose;
  Rotated<StrictTerms> strict;
};

// Thread-safe.
class DealtQueries {
 public:
  struct Query {
    // The depths that an item needs, and that it is at if it has that score.
    int Need(const Residual& item) const;
    int Has(const Residual& item, float score) const;

    const float* scores;     // by list: at least the centroid's
    const int16_t* reaches;  // by list
    const int8_t* bytes;     // [ByteWidth(dim)]
    float inverse_scale;     // of the bytes
    Rounding rounding;
    double inverse_length;  // after the map
    float length;           // before it
    uint8_t least_depth;    // as in Crowd
    ProbeTerms probe;
    FineQuery fine;  // but for its `least`
  };

  // Any of the generation's rotations serves.
  DealtQueries(const ScanJob& job, const ListScorer& lists, const Rotation& rotation, const Rulebook& rules);

  const Query& operator[](size_t i) const { return queries_[i]; }

  // A group that takes several slices is worth rotating for once. Null if nobody has kept that.
  std::shared_ptr<const RotatedQueries> Kept(uint32_t group) const;
  // Whether the caller is the first to set about that.
  bool Claim(uint32_t group) const;
  void Keep(uint32_t group, std::shared_ptr<const RotatedQueries> rotated) const;

 private:
  std::vector<Query> queries_;
  std::unique_ptr<float[]> scores_;
  std::unique_ptr<int16_t[]> reaches_;
  hwy::AlignedVector<int8_t> bytes_;
  hwy::AlignedVector<int16_t> shorts_;
  hwy::AlignedVector<uint8_t> probe_tables_;
  mutable absl::Mutex mutex_;
  mutable absl::flat_hash_map<uint32_t, std::shared_ptr<const RotatedQueries>> kept_ ABSL_GUARDED_BY(mutex_);
};

// No more than the true product of an item whose Score is that.
inline float ProductUnder(float score) {
  return (score * (score > 0 ? 1 - 0x1p-21F : 1 + 0x1p-21F)) - std::numeric_limits<float>::min();
}

}  // namespace genpin
