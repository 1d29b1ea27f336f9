// The recent rates of partial answers and of refusals, for the heartbeat.
#pragma once

#include <cstddef>
#include <map>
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
  // `why` stands for all `count` of them.
  void CountRefusals(const absl::Status& why, size_t count);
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
  std::map<absl::StatusCode, Tally> tallies_ ABSL_GUARDED_BY(mutex_);
  double partial_per_second_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<pb::Refusals> refusals_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
