#include "roles/controller/cutover/prober.h"

#include <algorithm>
#include <map>

#include "absl/log/log.h"
#include "absl/random/random.h"
#include "base/status.h"
#include "io/grpc/client_connection.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/peer_methods.h"

namespace genpin {
namespace {

// Leaves time for the verdict within kProbeLife.
constexpr std::chrono::milliseconds kTimeout{2000};
// A copy and its spare are enough, and each probe costs a handshake.
constexpr int kEnoughInGroup = 2;
constexpr int kMostInGroup = 3;

constexpr int64_t kGateways = -1;

// The groups in which the node is ready.
std::vector<int64_t> ReadyGroups(const pb::Member& member, const pb::GenerationRef& generation) {
  const auto ready = std::ranges::find(member.ready(), generation.id(), &pb::Member::Ready::generation);
  if (member.role() == pb::GATEWAY) return {kGateways};
  if (ready == member.ready().end()) return {};
  return {ready->shards().begin(), ready->shards().end()};
}

// One round of probes, on the caller's thread. Probes are rare, so each has a connection of its own.
class ProbeRound {
 public:
  explicit ProbeRound(const pb::GenerationRef& generation) : generation_(generation) {}

  void Ask(const pb::Member& member, const TlsContext& tls) {
    const absl::StatusOr<HostPort> address = HostPort::Parse(member.peer_address());
    const std::vector<int64_t> groups = ReadyGroups(member, generation_);
    const auto full = [&](int64_t group) { return !asks_all() && asked_[group] >= kMostInGroup; };
    if (!address.ok() || std::ranges::all_of(groups, full)) return;
    for (const int64_t group : groups)
      wanted_[group] = std::min(++asked_[group], group == kGateways ? 1 : kEnoughInGroup);
    ++calls_;
    rpc::ClientConnection::Open(loop_, *address, tls, Dialing::kAnyNode)
        ->Begin(kProbeMethod, kTimeout.count(), std::make_shared<Call>(*this));
  }

  LiveNodes Collect() && {
    if (calls_ > 0) loop_.run_for(kTimeout);
    return std::move(replies_);
  }

 private:
  bool asks_all() const { return generation_.id() == 0; }

  class Call final : public rpc::ClientCall {
   public:
    explicit Call(ProbeRound& round) : round_(round) {}

    bool Pull(std::string& out, bool /*going_away*/) override {
      rpc::AppendMessage(pb::ProbeRequest(), out);
      return true;
    }
    absl::Status OnMessage(std::string_view message) override {
      if (pb::NodeStatus reply; reply.ParseFromString(message)) round_.Hear(std::move(reply));
      return absl::OkStatus();
    }
    void OnDone(const absl::Status& /*status*/) override {
      if (--round_.calls_ == 0 || round_.wanted_.empty()) round_.loop_.stop();
    }

   private:
    ProbeRound& round_;
  };

  // Another node may have taken the address. Its reply then counts for its own shards and cluster.
  void Hear(pb::NodeStatus reply) {
    Lengthen(reply);
    replies_[reply.member().name()] = reply;
    if (asks_all() || reply.member().draining()) return;
    for (const int64_t ready : ReadyGroups(reply.member(), generation_)) {
      const auto group = wanted_.find(ready);
      if (group != wanted_.end() && IsReady(reply, generation_, ready) && --group->second == 0)
        wanted_.erase(group);
    }
  }

  const pb::GenerationRef& generation_;
  std::map<int64_t, int> asked_;   // by group
  std::map<int64_t, int> wanted_;  // further answers, for the groups that want any
  int calls_ = 0;
  LiveNodes replies_;
  boost::asio::io_context loop_{1};  // owns the connections, and closes them when it goes
};

}  // namespace

absl::StatusOr<Prober> MakeProber(const Security& security) {
  ASSIGN_OR_RETURN(const TlsContext tls, TlsClientContext(security));
  return [tls](std::vector<pb::Member> members, const pb::GenerationRef& generation) {
    std::ranges::shuffle(members, absl::BitGen());
    try {
      ProbeRound round(generation);
      for (const pb::Member& member : members) round.Ask(member, tls);
      return std::move(round).Collect();
    } catch (const boost::system::system_error& error) {  // There are no descriptors for the loop.
      LOG(WARNING) << "cannot probe: " << error.what();
      return LiveNodes();
    }
  };
}

}  // namespace genpin
