#include "rollout/record/store/store_asks.h"

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/record/store/identity.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEtcdTimeout = 3s;
constexpr Duration kPollInterval = 50ms;
// A new leader first makes sure of its own store.
constexpr std::chrono::seconds kPatienceWithLeader = 10s;

absl::Status Write(const StoreLayout& catalog, const std::string& token) {
  const absl::Status created = catalog.store().Create(kTokens + token, "");
  return absl::IsAlreadyExists(created) ? absl::OkStatus() : created;
}

// Does nothing if the ask has moved on meanwhile.
absl::Status Advance(Etcd& etcd, const std::string& token, pb::StoreAsk ask, pb::StoreAsk::Stage stage) {
  const Etcd::Entry before{keys::kStoreAsks + token, ask.SerializeAsString()};
  ask.set_stage(stage);
  return etcd
      .Run({.expect = {before}, .writes = {{before.key, ask.SerializeAsString(), ask.lease()}}}, kEtcdTimeout)
      .status();
}

}  // namespace

absl::StatusOr<bool> AskLeader(Etcd& etcd, const StoreLayout& catalog, Environment& environment,
                               Asker asker) {
  const std::string token = absl::StrFormat("asked-%016x", environment.Random());
  const std::string key = keys::kStoreAsks + token;
  const bool writes = asker != Asker::kNode;
  pb::StoreAsk ask;
  ask.set_stage(writes ? pb::StoreAsk::OFFERED : pb::StoreAsk::WANTED);
  if (asker != Asker::kCommand) {
    ASSIGN_OR_RETURN(*ask.mutable_address(), catalog.store().Address());
  }
  const absl::Status unanswered =
      absl::UnavailableError("no leading controller has said whether this store is its own");
  ASSIGN_OR_RETURN(const Etcd::Result led, etcd.Run({.reads = {keys::kLeader}}, kEtcdTimeout));
  if (!led.Find(keys::kLeader)) return unanswered;
  ASSIGN_OR_RETURN(const int64_t lease, etcd.GrantLease(2 * kPatienceWithLeader, kEtcdTimeout));
  ask.set_lease(lease);
  const absl::Cleanup end = [&] {
    etcd.Run({.writes = {{key}}}, kEtcdTimeout).IgnoreError();
    if (writes) catalog.store().Delete(kTokens + token).IgnoreError();
  };
  if (writes) RETURN_IF_ERROR(Write(catalog, token));
  RETURN_IF_ERROR(etcd.Run({.writes = {{key, ask.SerializeAsString(), lease}}}, kEtcdTimeout).status());
  for (const Instant until = environment.Now() + kPatienceWithLeader; environment.Now() < until;) {
    environment.Sleep(kPollInterval);
    ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run({.reads = {key}}, kEtcdTimeout));
    if (!ask.ParseFromString(found.Find(key).value_or(""))) break;
    if (ask.stage() >= pb::StoreAsk::GRANTED) return ask.stage() == pb::StoreAsk::GRANTED;
    if (ask.stage() != pb::StoreAsk::WRITTEN) continue;
    ASSIGN_OR_RETURN(const bool has, HasToken(catalog, token));
    if (!has) return false;
    RETURN_IF_ERROR(Advance(etcd, token, ask, pb::StoreAsk::OFFERED));
  }
  return unanswered;
}

absl::Status AskAnswerer::Answer(const ClusterState& state,
                                 absl::FunctionRef<absl::Status(const std::string&)> record) {
  for (const auto& [token, ask] : state.store_asks) {
    if (ask.stage() == pb::StoreAsk::WANTED) {
      written_.insert(token);
      RETURN_IF_ERROR(Write(catalog_, token));
      RETURN_IF_ERROR(Advance(etcd_, token, ask, pb::StoreAsk::WRITTEN));
    } else if (ask.stage() == pb::StoreAsk::OFFERED) {
      ASSIGN_OR_RETURN(const bool has, HasToken(catalog_, token));
      if (has && !ask.address().empty() && !Lists(state.record->store(), ask.address()))
        return record(ask.address());
      RETURN_IF_ERROR(Advance(etcd_, token, ask, has ? pb::StoreAsk::GRANTED : pb::StoreAsk::DENIED));
    }
  }
  std::erase_if(written_, [&](const std::string& token) {
    return !state.store_asks.contains(token) && catalog_.store().Delete(kTokens + token).ok();
  });
  return absl::OkStatus();
}

}  // namespace genpin
