// What the methods of the service Items have in common.
#pragma once

#include "base/environment.h"
#include "io/call_queue/call_queue.h"
#include "io/store/deadline.h"

namespace genpin {

// Once the service stops, each sleep counts as longer than anyone's patience. So no wait holds up the exit.
class ImpatientEnvironment final : public Environment {
 public:
  Instant Now() override { return RealEnvironment().Now() + skipped_; }
  void Sleep(Duration duration) override {
    if (StoreDeadline::Check().ok()) return RealEnvironment().Sleep(duration);
    skipped_ += std::chrono::hours(1);
  }
  uint64_t Random() override { return RealEnvironment().Random(); }

 private:
  Duration skipped_{};
};

// Whatever has become of the store or etcd, the caller is to try again.
inline absl::Status AsOutage(const absl::Status& status) { return absl::UnavailableError(status.message()); }

inline void EndAll(const CallQueue::Calls& calls, const absl::Status& why) {
  for (const auto& call : calls) call->End(why);
}

}  // namespace genpin
