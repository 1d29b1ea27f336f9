#include "controller/prober.h"

#include <grpcpp/grpcpp.h>

#include <algorithm>
#include <deque>
#include <map>

#include "absl/random/random.h"
#include "base/status.h"
#include "genpin/internal/control.grpc.pb.h"
#include "security/grpc.h"

namespace genpin {
namespace {

// Leaves time for the verdict within kProbeLife.
constexpr std::chrono::seconds kTimeout{2};
// One answer is enough, and each probe costs a handshake.
constexpr int kMostInGroup = 3;

struct Call {
  const pb::Member* member;
  std::unique_ptr<pb::Peer::Stub> stub;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<pb::NodeStatus>> reader;
  pb::NodeStatus reply;
  grpc::Status status;
};

int64_t GroupOf(const pb::Member& member) {
  return member.role() == pb::GATEWAY ? -1 : int64_t{member.shard()};
}

// A new channel each time: probes are rare, and an old channel may be backing off from a node that is back.
void Start(Call& call, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
           grpc::CompletionQueue& queue) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  call.stub =
      pb::Peer::NewStub(grpc::CreateCustomChannel(call.member->peer_address(), credentials, arguments));
  call.context.set_deadline(std::chrono::system_clock::now() + kTimeout);
  call.reader = call.stub->AsyncProbe(&call.context, {}, &queue);
  call.reader->Finish(&call.reply, &call.status, &call);
}

LiveNodes ProbeAll(const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                   std::vector<pb::Member> members, const pb::GenerationRef& generation) {
  std::ranges::shuffle(members, absl::BitGen());
  grpc::CompletionQueue queue;
  std::deque<Call> calls;
  std::map<int64_t, int> unanswered;  // groups, and how many of each were asked
  for (const pb::Member& member : members) {
    if (++unanswered[GroupOf(member)] <= kMostInGroup) Start(calls.emplace_back(&member), credentials, queue);
  }
  queue.Shutdown();

  LiveNodes replies;
  void* tag = nullptr;
  for (bool ok = false; queue.Next(&tag, &ok);) {
    const Call& call = *static_cast<Call*>(tag);
    // Another node may have taken the address. Its reply then counts for its own shard and cluster.
    if (!call.status.ok()) continue;
    replies[call.reply.member().name()] = call.reply;
    const bool ready = IsReady(call.reply, generation) && !call.reply.member().draining();
    if (!ready || unanswered.erase(GroupOf(call.reply.member())) == 0 || !unanswered.empty()) continue;
    for (Call& other : calls) other.context.TryCancel();
  }
  return replies;
}

}  // namespace

absl::StatusOr<Prober> MakeGrpcProber(const Security& security) {
  ASSIGN_OR_RETURN(const auto credentials, GrpcChannelCredentials(security, Dialing::kAnyNode));
  return [credentials](const std::vector<pb::Member>& members, const pb::GenerationRef& generation) {
    return ProbeAll(credentials, members, generation);
  };
}

}  // namespace genpin
