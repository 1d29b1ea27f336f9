// A gateway's part of the trial on live traffic: while the controller asks for it, a sample of the requests
// is mirrored to the staged generation, and the answers are dropped. The controller judges the figures.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "absl/base/thread_annotations.h"
#include "absl/synchronization/mutex.h"
#include "roles/gateway/api/candidate_source.h"
#include "roles/gateway/trial/trial_sample.h"
#include "roles/gateway/trial/trial_tally.h"
#include "roles/node/node.h"

namespace genpin {

// Thread-safe.
class LiveTrial {
 public:
  // `submit` sends a call down the whole request path, on the generation that Pinned gives.
  LiveTrial(Node& node, std::function<void(const std::shared_ptr<Call>&)> submit);

  // Waits for the mirrored requests, so the path must still be running.
  void Stop() { thread_ = {}; }

  // Call with all live traffic. Outside a trial it reads one flag.
  void Offer(const Call& call);
  absl::StatusOr<Pin> Pinned() const;

 private:
  using Requests = TrialSample::Requests;

  void Run(const std::stop_token& stop);
  // Nothing if the controller withdraws its request first.
  std::optional<pb::TrialReport> Try(const ModelName& model, uint64_t generation,
                                     const std::stop_token& stop);
  // Of the requests that arrive in the next `window`.
  TrialSample::Window Sample(Duration window, const std::stop_token& stop);
  // Returns the CPU time that it took.
  Duration Compare(const Pin& serving, const Pin& staged, const Requests& requests, TrialTally& tally,
                   pb::TrialReport& report);
  // Each request's outcome on the whole path.
  std::vector<absl::Status> Mirror(const Pin& pin, Requests requests);

  Node& node_;
  const std::function<void(const std::shared_ptr<Call>&)> submit_;
  std::atomic<bool> sampling_ = false;
  std::map<ModelName, Instant> lapsed_at_;  // when the thread last found that it could not be served

  mutable absl::Mutex mutex_;
  ModelName model_ ABSL_GUARDED_BY(mutex_);  // whose requests are sampled
  TrialSample sample_ ABSL_GUARDED_BY(mutex_);
  std::optional<Pin> pinned_ ABSL_GUARDED_BY(mutex_);

  std::jthread thread_;
};

}  // namespace genpin
