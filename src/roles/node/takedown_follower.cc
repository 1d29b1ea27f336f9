#include "roles/node/takedown_follower.h"

#include "absl/log/log.h"
#include "base/pause.h"
#include "base/status.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Lets changes that come close together share one reading.
constexpr Duration kLeastInterval = 100ms;
constexpr Duration kRetryInterval = 500ms;

}  // namespace

TakedownFollower::TakedownFollower(TakedownLog log, Wakeup& wakeup, std::function<uint64_t()> wanted,
                                   Listener listener)
    : thread_([log, &wakeup, wanted = std::move(wanted),
               listener = std::move(listener)](const std::stop_token& stop) {
        for (Takedowns known; !stop.stop_requested();) {
          const uint64_t version = wanted();
          if (version <= known.version) {
            wakeup.Wait(stop, 1h);
            continue;
          }
          const absl::StatusOr<Takedowns> list = log.Read(version, known);
          if (list.ok()) {
            listener(known = *list);
            LOG(INFO) << "applied takedown list " << known.version << ", of " << known.ids->size()
                      << " items";
          } else {
            listener(Annotate(list.status(), absl::StrCat("cannot read takedown list ", version)));
          }
          Pause(stop, list.ok() ? kLeastInterval : kRetryInterval);
        }
      }) {}

}  // namespace genpin
