#include "roles/node/membership/reach_check.h"

#include <utility>
#include <vector>

#include "base/random_delay.h"
#include "io/net/timer.h"
#include "rollout/record/fleet/reach.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPoll = 250ms;
// Between looks at a replica that was in reach, at most.
constexpr Duration kInterval = 20s;

}  // namespace

ReachCheck::ReachCheck(NodeContext& node) : node_(node) {
  RunEvery(io_, kPoll, [this] { Step(); });
  thread_ = std::jthread([this] { io_.run(); });
}

void ReachCheck::Step() {
  const auto replicas = node_.serving.Get(&Serving::Terms::replicas);
  auto known = std::exchange(targets_, {});
  std::vector<uint64_t> unreached;
  for (const ReplicaEntry& replica : *replicas) {
    if (!replica.live || replica.draining) continue;
    std::shared_ptr<Target>& target = targets_[replica.incarnation] = known[replica.incarnation];
    if (!target) target = std::make_shared<Target>();
    if (BootClock::now() >= target->due) Try(replica.frame_address, target);
    if (target->failures >= kReachAttempts) unreached.push_back(replica.incarnation);
  }
  node_.status.SetUnreached(unreached);
}

void ReachCheck::Try(const std::string& address, const std::shared_ptr<Target>& target) {
  target->due = Instant::max();
  const DataName ours(node_.serving.Get(&Serving::Terms::cluster_id), {});
  const auto channel = std::make_shared<std::weak_ptr<Channel>>();
  const auto finish = [target, channel](bool reached) {
    const std::shared_ptr<Channel> open = std::exchange(*channel, {}).lock();
    if (open == nullptr) return;
    open->Close();
    target->failures = reached ? 0 : std::min(target->failures + 1, kReachAttempts);
    target->due = reached ? BootClock::now() + RandomDelay(kInterval / 2, kInterval) : Instant::min();
  };
  const std::shared_ptr<Channel> opened = Channel::Connect(
      io_, address,
      {.tls = node_.tls.get(),
       .budget = budget_,
       .on_frame = [finish, ours](const Frame& reply) { finish(reply.header.name.cluster == ours.cluster); },
       .on_close = [finish](const absl::Status&) { finish(false); }});
  *channel = opened;
  opened->Send({.header = {.name = ours}});
  RunAfter(io_, kReachTimeout, [finish, opened] { finish(false); });
}

}  // namespace genpin
