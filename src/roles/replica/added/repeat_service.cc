#include "roles/replica/added/repeat_service.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "rollout/record/peer_methods.h"

namespace genpin {
namespace {

constexpr std::chrono::milliseconds kPollInterval{5};

}  // namespace

RepeatService::RepeatService(const ItemFollower& follower)
    : follower_(follower), calls_(1, SIZE_MAX, std::bind_front(&RepeatService::Serve, this)) {}

void RepeatService::Serve(CallQueue::Calls calls) const {
  for (const Instant end = BootClock::now() + kFindRepeatsTimeout;;
       std::this_thread::sleep_for(kPollInterval)) {
    std::erase_if(calls, [this](const auto& call) { return Answer(*call); });
    if (calls.empty() || BootClock::now() >= end) break;
  }
  for (const auto& call : calls) call->End(absl::UnavailableError("it lacks a shard, or is behind the log"));
}

bool RepeatService::Answer(QueuedCall& call) const {
  pb::FindRepeatsRequest request;
  if (!request.ParseFromString(call.request()) || request.ids_size() != request.digests_size() ||
      (!request.sketches().empty() &&
       std::cmp_not_equal(request.sketches_size(), request.ids_size() * VectorSketch().size()))) {
    call.End(absl::InvalidArgumentError("the request is malformed"));
    return true;
  }
  std::vector<std::optional<AddedShards::Repeat>> repeats(request.ids_size());
  for (const auto& added : follower_.Of(request.manifest())) added->FindRepeats(request, repeats);
  pb::FindRepeatsResponse response;
  for (const std::optional<AddedShards::Repeat>& one : repeats) {
    if (!one) return false;
    response.add_ignored(one->ignored);
    response.add_vectors(one->vector);
  }
  call.Reply(response);
  return true;
}

}  // namespace genpin
