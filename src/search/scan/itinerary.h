// Which queries visit each tile of some runs.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "search/scan/scan_job.h"
#include "search/scan/shard.h"

namespace genpin {

template <class T>
using ByQuery = std::array<T, kMostQueries + kPadding>;

// The queries of one pass over the runs, from any jobs, laid out for the kernels.
struct PassQueries {
  void Add(uint32_t job_number, const ScanJob& job, uint32_t query, const Codebook& codebook);

  struct Source {
    uint32_t job;
    uint32_t query;
  };
  size_t size = 0;
  ByQuery<Source> sources;
  ByQuery<const float*> vectors;
  ByQuery<const CodedQuery*> coded;
  ByQuery<const int8_t*> bytes;
  // Looks are chosen by the first. The second has risen with the hits, which depend on the rotation.
  ByQuery<float> first_thresholds;
  ByQuery<float> thresholds;
  ByQuery<float> inverse_lengths;
  ByQuery<int32_t> end_levels;
  ByQuery<float> inverse_scales;
  ByQuery<float> errors;
  ByQuery<int32_t> sums;
  ByQuery<const int8_t*> rotated_bytes;
  ByQuery<float> sieve_alongs;
  ByQuery<float> sieve_acrosses;
  ByQuery<int32_t> sieve_starts;
};

// One tile, and what its tests need.
struct Stop {
  std::span<const Key> visitors() const { return std::span(keys).first(count); }

  size_t tile = 0;
  size_t count = 0;
  ByQuery<Key> keys;  // ascending
  ByQuery<int32_t> starts;
  ByQuery<float> lengths;  // as in SieveQueries
};

class Itinerary {
 public:
  void Start(const Shard& shard, size_t first_run, size_t runs, const PassQueries& queries);

  // Sets `stop` to the next tile that has a visitor, or to one without any at the end.
  void Next(Stop& stop);

 private:
  void Enter(size_t run);

  const Tiles* tiles_ = nullptr;
  const PassQueries* queries_ = nullptr;
  bool ends_differ_ = false;
  bool lossy_ = false;
  bool lagged_ = false;
  size_t next_run_ = 0;
  size_t end_run_ = 0;

  // Of the present run.
  size_t next_tile_ = 0;
  size_t end_tile_ = 0;
  size_t count_ = 0;
  ByQuery<Key> keys_;
  // What a residual must add to the centroid's score.
  ByQuery<float> first_needs_;
  ByQuery<float> needs_;
  ByQuery<float> lengths_;
  ByQuery<int32_t> likely_starts_;
};

}  // namespace genpin
