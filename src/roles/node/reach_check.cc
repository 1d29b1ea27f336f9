#include "roles/node/reach_check.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <vector>

#include "base/random_delay.h"
#include "io/net/timer.h"
#include "io/tls/address.h"
#include "rollout/record/reach.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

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
  const auto finish = [target](bool reached) {
    target->failures = reached ? 0 : std::min(target->failures + 1, kReachAttempts);
    target->due = reached ? BootClock::now() + RandomDelay(kInterval / 2, kInterval) : Instant::min();
  };
  const absl::StatusOr<HostPort> peer = HostPort::Parse(address);
  if (!peer.ok()) return finish(false);
  const auto resolver = std::make_shared<tcp::resolver>(io_);
  // Names are looked up one after another, so the time limit begins only afterwards.
  const auto connect = [this, resolver, finish](boost::system::error_code,
                                                const tcp::resolver::results_type& found) {
    const auto socket = std::make_shared<tcp::socket>(io_);
    const auto close = [socket] {
      boost::system::error_code ignored;
      std::ignore = socket->close(ignored);
    };
    RunAfter(io_, kReachTimeout, close);
    boost::asio::async_connect(*socket, found,
                               [close, finish](boost::system::error_code error, const tcp::endpoint&) {
                                 close();
                                 finish(!error);
                               });
  };
  resolver->async_resolve(peer->host, std::to_string(peer->port), connect);
}

}  // namespace genpin
