#include "roles/controller/items/takedown_calls.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/status.h"
#include "genpin/v1/items.pb.h"
#include "roles/controller/items/serving_calls.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

// Every node reads each version of the list. So in a stream, calls wait this long for each other.
constexpr std::chrono::milliseconds kChangeInterval{500};
// With the call that passes it, a change stays far below the most ids that one may name.
constexpr size_t kChangeBytes = size_t{1} << 20;

absl::Status AppendIds(const std::string& message, std::vector<int64_t>& ids) {
  v1::TakeDownRequest request;
  if (!request.ParseFromString(message)) return absl::InvalidArgumentError("the request is malformed");
  if (request.item_ids().empty()) return absl::InvalidArgumentError("item_ids is empty");
  ids.insert(ids.end(), request.item_ids().begin(), request.item_ids().end());
  return absl::OkStatus();
}

absl::Status CheckStore(Operator& cluster) {
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  return CheckCurrentStore(cluster.catalog(), record);
}

absl::StatusOr<v1::TakeDownResponse> AwaitFence(Operator& cluster, const TakedownOutcome& change) {
  RETURN_IF_ERROR(cluster.AwaitTakedowns(change));
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  v1::TakeDownResponse response;
  response.set_takedown_version(change.version);
  response.set_cluster_id(PublicId(record));
  return response;
}

}  // namespace

TakedownCalls::TakedownCalls(Etcd& etcd, Store& store)
    : etcd_(etcd),
      store_(store),
      fences_(1, SIZE_MAX, std::bind_front(&TakedownCalls::Fence, this)),
      changes_(1, kChangeBytes, std::bind_front(&TakedownCalls::Change, this)) {}

Operator TakedownCalls::NewOperator(Environment& environment) const {
  const std::shared_ptr<void> no_owner;
  return {{no_owner, &etcd_}, {no_owner, &store_}, environment, ModelName::Default()};
}

void TakedownCalls::Change(const Calls& calls) {
  Calls sound;
  std::vector<int64_t> ids;
  for (const auto& call : calls) {
    if (const absl::Status read = AppendIds(call->request(), ids); read.ok()) {
      sound.push_back(call);
    } else {
      call->End(read);
    }
  }
  if (sound.empty()) return;
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());

  ImpatientEnvironment environment;
  Operator cluster = NewOperator(environment);
  const Instant next_change = environment.Now() + kChangeInterval;
  // Another controller may have the right store.
  if (const absl::Status own = CheckStore(cluster); !own.ok()) return EndAll(sound, AsOutage(own));
  const absl::StatusOr<TakedownOutcome> outcome = cluster.ChangeTakedowns({.added = std::move(ids)});
  if (absl::IsFailedPrecondition(outcome.status())) return OnRefusal(sound, outcome.status());
  if (!outcome.ok()) return EndAll(sound, AsOutage(outcome.status()));
  for (const auto& call : sound) {
    call->set_mark(outcome->version);
    call->ReplaceRequest(outcome->digest);
  }
  fences_.Take(sound);
  environment.Sleep(std::max(Duration(), next_change - environment.Now()));
}

// The list may have room for all but the largest calls.
void TakedownCalls::OnRefusal(const Calls& calls, const absl::Status& why) {
  size_t largest = 0;
  for (const auto& call : calls) largest = std::max(largest, call->request().size());
  Calls smaller;
  for (const auto& call : calls) {
    if (call->request().size() < largest / 2) {
      smaller.push_back(call);
    } else {
      call->End(why);
    }
  }
  if (!smaller.empty()) changes_.Take(smaller);
}

// A later version does not vouch for an earlier one, since etcd may have been restored between them.
void TakedownCalls::Fence(const Calls& calls) const {
  std::map<std::pair<uint64_t, std::string>, Calls> by_change;
  for (const auto& call : calls) by_change[{call->mark(), call->request()}].push_back(call);
  ImpatientEnvironment environment;
  Operator cluster = NewOperator(environment);
  absl::StatusOr<v1::TakeDownResponse> response = v1::TakeDownResponse();
  for (const auto& [change, its_calls] : by_change) {
    // After a failure, each of the others might take as long to fail.
    if (response.ok()) response = AwaitFence(cluster, {.version = change.first, .digest = change.second});
    for (const auto& call : its_calls)
      response.ok() ? call->Reply(*response) : call->End(AsOutage(response.status()));
  }
}

}  // namespace genpin
