// One request of a SearchBatch, ready to be scanned, and the hits found for it so far.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "search/signatures/messages.h"
#include "search/signatures/prepared_query.h"

namespace genpin {

// Thread-safe, so that several threads can scan different runs for it, of any shards of one generation.
// It holds at most one and a half times as many hits as the request's limits allow.
class ScanJob {
 public:
  // Null if the request is malformed. Keeps no pointer into it.
  static std::unique_ptr<ScanJob> Parse(std::string_view request, size_t dim);

  size_t size() const { return queries_.size(); }
  // What it takes with as many hits as it may hold.
  size_t most_bytes() const { return most_bytes_; }
  const ColumnOffset* columns(size_t i) const { return queries_[i].columns.data(); }
  // What each run's scan reads of every query.
  struct Aim {
    float first_threshold;
    float inverse_length;
    float most_needed;
    float inverse_scale;
    float error;
    int32_t product_bias;
  };
  const Aim& aim(size_t i) const { return aims_[i]; }
  const float* vector(size_t i) const { return &vectors_[i * stride_]; }
  const int8_t* bytes(size_t i) const { return &bytes_[i * stride_]; }
  // It rises once there are more hits than the limit.
  float threshold(size_t i) const { return thresholds_[i].load(std::memory_order_relaxed); }

  struct Found {
    uint32_t query;
    Hit hit;
  };
  void Add(std::span<const Found> found);

  // For the runs that have been scanned.
  std::string Reply();

 private:
  struct Hits {
    uint32_t limit = 0;
    std::vector<Hit> all;
  };

  ScanJob(size_t queries, size_t dim);
  void Trim(size_t query) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t stride_;
  size_t most_bytes_;
  std::vector<PreparedQuery> queries_;
  std::vector<Aim> aims_;
  hwy::AlignedVector<float> vectors_;
  hwy::AlignedVector<int8_t> bytes_;
  std::vector<std::atomic<float>> thresholds_;
  absl::Mutex mutex_;
  std::vector<Hits> hits_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
