// What the scan of dealt shards derives from one job's queries.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "search/dealt/lane_tiles.h"
#include "search/dealt/look_rules.h"
#include "search/scan/scan_job.h"

namespace genpin {

// The centroids of all lists, which are the same in every shard.
struct ListScorer {
  explicit ListScorer(MatrixView centroids);

  PackedMatrix<float> packed;
  std::vector<float> errors;  // bound what float32 adds to a unit query's scores
};

// A job's queries after one group's rotation.
struct RotatedQueries {
  RotatedQueries(size_t room, size_t axes)
      : room(room),
        axes(axes),
        picks(std::make_unique_for_overwrite<Picks[]>(room)),
        weights(std::make_unique_for_overwrite<int8_t[]>(room * axes)) {}

  size_t room;  // for so many queries
  size_t axes;
  // By query, for those that take loose looks.
  std::unique_ptr<Picks[]> picks;
  std::unique_ptr<int8_t[]> weights;  // [queries, axes]
  // Of those that take strict looks, in their order.
  PreparedQueries strict;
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
    uint8_t least_depth;    // as in Crowd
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
  mutable absl::Mutex mutex_;
  mutable absl::flat_hash_map<uint32_t, std::shared_ptr<const RotatedQueries>> kept_ ABSL_GUARDED_BY(mutex_);
};

// No more than the true product of an item whose Score is that.
inline float ProductUnder(float score) {
  return (score * (score > 0 ? 1 - 0x1p-21F : 1 + 0x1p-21F)) - std::numeric_limits<float>::min();
}

}  // namespace genpin
