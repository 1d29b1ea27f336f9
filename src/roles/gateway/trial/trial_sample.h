// Which live requests a trial gets. No I/O and no clock.
#pragma once

#include <cstddef>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/random/random.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

// One trial's. Not thread-safe.
class TrialSample {
 public:
  // The most of either kind in a window. One batch, because a scan of its own for each request would cost the
  // replicas far more.
  static constexpr size_t kBatch = 32;

  using Requests = std::vector<v1::CandidatesRequest>;
  struct Window {
    Requests uniform;
    // The first of each form that the trial has met, however rare. They would distort its times.
    Requests novel;
    size_t places = kBatch;  // in `uniform`; fewer if the requests are large
  };

  void Offer(const v1::CandidatesRequest& request);
  // The valid ones among those that were chosen since the last call.
  Window Take();

 private:
  void DropOne();

  Window window_;
  std::vector<size_t> uniform_bytes_;  // of each request in the window
  std::vector<size_t> novel_bytes_;
  size_t offered_ = 0;  // in this window
  absl::flat_hash_set<size_t> finite_forms_;
  absl::flat_hash_set<size_t> other_forms_;  // of requests with a NaN or an infinity
  absl::flat_hash_set<size_t> filters_;  // apart, since their combinations with those would crowd both out
  absl::BitGen random_;
};

}  // namespace genpin
