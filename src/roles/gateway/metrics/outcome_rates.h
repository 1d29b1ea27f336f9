// The recent rates of partial answers, refusals and routes, for the heartbeat.
#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/base/thread_annotations.h"
#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "roles/node/node.h"

namespace genpin {

// Thread-safe.
class OutcomeRates {
 public:
  // `why` stands for all `count` of them. `model` is empty if it is unknown, and must outlive this.
  void CountRefusals(const absl::Status& why, size_t count, std::string_view model = "");
  void CountRouted(const std::string& route);
  // Fills in the rates between two calls, of at least a second. `partial` counts all such answers so far.
  void Report(double partial, Instant now, LoadReport& report);

 private:
  struct Tally {
    size_t count = 0;
    absl::Status example;
  };

  absl::Mutex mutex_;
  Instant since_ ABSL_GUARDED_BY(mutex_) = BootClock::now();
  double partial_before_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<std::pair<absl::StatusCode, std::string_view>, Tally> tallies_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, double> routed_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, double> route_rates_ ABSL_GUARDED_BY(mutex_);
  double partial_per_second_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<pb::Refusals> refusals_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
