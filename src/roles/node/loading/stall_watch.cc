#include "roles/node/loading/stall_watch.h"

#include <pthread.h>

#include <utility>

#include "absl/time/time.h"
#include "base/pause.h"

namespace genpin {

// Looks are counted, and not timed, so that a pause of the whole process is no stall.
StallWatch::StallWatch(Duration patience, std::function<void(bool)> on_change)
    : thread_([this, patience, on_change = std::move(on_change)](const std::stop_token& stop) {
        constexpr int kLooks = 20;
        absl::Duration used;
        for (int still = 0; Pause(stop, patience / kLooks);) {
          timespec time{};
          clock_gettime(clock_, &time);
          const absl::Duration now = absl::DurationFromTimespec(time);
          const bool was_stalled = still >= kLooks;
          still = std::exchange(used, now) == now ? still + 1 : 0;
          if ((still >= kLooks) != was_stalled) on_change(!was_stalled);
        }
      }) {}

void StallWatch::WatchThisThread() {
  if (clockid_t clock = 0; pthread_getcpuclockid(pthread_self(), &clock) == 0) clock_ = clock;
}

}  // namespace genpin
