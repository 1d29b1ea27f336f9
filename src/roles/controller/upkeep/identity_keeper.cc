#include "roles/controller/upkeep/identity_keeper.h"

#include "absl/log/log.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEtcdTimeout = 3s;
constexpr Duration kPatienceWithStore = 2s;
// For a node that may deny the token, once another has found it.
constexpr Duration kPatienceWithOthers = 1s;
// For the first. Replicas hear of a record within two seconds.
constexpr Duration kPatienceWithNodes = 3s;
constexpr Duration kLookInterval = 2s;
constexpr Duration kRetryInterval = 500ms;

// What the nodes say of one token.
struct Witnesses {
  Witnesses(const ClusterState& state, std::string_view token) {
    for (const auto& [name, node] : state.nodes) {
      if (!BelongsTo(node, state.record->config())) continue;
      const pb::StoreReport& report = node.store();
      ++nodes;
      if (report.token() != token) {
        awaited += node.has_store() ? 1 : 0;  // a node of 0.7.0 never says
      } else if (report.found()) {
        ++(report.listed() ? found : found_elsewhere);
      } else if (report.listed()) {
        (report.lacks_last() ? stray : denier) = name;
      }
    }
  }

  // A node that lacked the last leader's token too may be the one on a copy. So it yields to any other.
  const std::string& Objector() const { return denier.empty() && found == 0 ? stray : denier; }

  size_t nodes = 0;
  size_t awaited = 0;
  size_t found = 0;            // at recorded addresses
  size_t found_elsewhere = 0;  // at others
  std::string denier;
  std::string stray;
};

void AddAddress(const std::string& address, pb::Record& record) {
  if (!Lists(record.store(), address)) record.mutable_store()->add_addresses(address);
}

}  // namespace

IdentityKeeper::IdentityKeeper(Etcd& etcd, StoreLayout catalog, Environment& environment,
                               std::string_view url)
    : etcd_(etcd), catalog_(catalog), environment_(environment), url_digest_(Sha256Of(url)) {}

void IdentityKeeper::BeginTerm(Etcd::Entry guard) {
  guard_ = std::move(guard);
  next_try_ = {};
  const absl::MutexLock lock(mutex_);
  token_.clear();
  wanted_at_ = environment_.Now();
  outcome_ = absl::OkStatus();
}

void IdentityKeeper::Step(const ClusterState& state) {
  if (environment_.Now() < next_try_) return;
  absl::Status outcome = Keep(state);
  if (!outcome.ok()) next_try_ = environment_.Now() + kRetryInterval;
  LOG_IF_EVERY_N_SEC(WARNING, !outcome.ok(), 10) << "cannot make sure of the store: " << outcome.message();
  const absl::MutexLock lock(mutex_);
  outcome_ = std::move(outcome);
}

bool IdentityKeeper::IsProven(const ClusterState& state) const {
  const absl::MutexLock lock(mutex_);
  return !token_.empty() && state.record->store().token() == token_ &&
         state.record->store().offered().empty();
}

absl::Status IdentityKeeper::CheckMayAct(const ClusterState& state) const {
  if (IsProven(state)) return absl::OkStatus();
  const pb::StoreFacts& facts = state.record->store();
  const absl::MutexLock lock(mutex_);
  if (IsWrongStore(outcome_)) return absl::FailedPreconditionError(outcome_.message());
  const bool store_fails =
      !outcome_.ok() || (token_.empty() && environment_.Now() - kPatienceWithStore >= wanted_at_);
  if (!store_fails) return absl::UnavailableError("the nodes have yet to find this controller's token");
  if (!address_ || facts.addresses().empty() || Lists(facts, *address_)) return absl::OkStatus();
  return CopyError(facts.addresses(), absl::StrCat(*address_, " takes no token"));
}

absl::Status IdentityKeeper::Problem() const {
  const absl::MutexLock lock(mutex_);
  // Outages and a full store show by themselves.
  return IsWrongStore(outcome_) || absl::IsPermissionDenied(outcome_) ? outcome_ : absl::OkStatus();
}

absl::Status IdentityKeeper::Keep(const ClusterState& state) {
  ASSIGN_OR_RETURN(const std::string address, catalog_.store().Address());
  absl::ReleasableMutexLock lock(mutex_);
  const bool moved = std::exchange(address_, address) != address;
  const std::string token = token_;
  lock.Release();
  if (token.empty() || moved) {
    RETURN_IF_ERROR(CheckOwnStore(catalog_, *state.record));
    return DrawToken();
  }
  if (!IsProven(state)) return Prove(state, token, address);
  if (const Witnesses heard(state, token); heard.found == 0 && !heard.Objector().empty()) return DrawToken();
  RETURN_IF_ERROR(asks_.Answer(state, [&](const std::string& further) {
    LOG(INFO) << "the store is also reached as " << further;
    return Amend(state, [&](pb::Record& record) { AddAddress(further, record); });
  }));
  if (environment_.Now() < next_look_) return absl::OkStatus();
  // Another store may have come to be mounted in its place.
  RETURN_IF_ERROR(CheckOwnStore(catalog_, *state.record));
  ASSIGN_OR_RETURN(const bool has, HasToken(catalog_, token));
  RETURN_IF_ERROR(has ? Amend(state, [&](pb::Record& record) { AddAddress(address, record); }) : DrawToken());
  next_look_ = environment_.Now() + kLookInterval;
  return absl::OkStatus();
}

absl::Status IdentityKeeper::DrawToken() {
  {
    const absl::MutexLock lock(mutex_);
    if (!std::exchange(token_, "").empty()) wanted_at_ = environment_.Now();
  }
  ASSIGN_OR_RETURN(std::string token, WriteToken(catalog_, environment_.Random()));
  const absl::MutexLock lock(mutex_);
  token_ = std::move(token);
  return absl::OkStatus();
}

absl::Status IdentityKeeper::Prove(const ClusterState& state, const std::string& token,
                                   const std::string& address) {
  const pb::StoreFacts& facts = state.record->store();
  if (facts.offered() != token) {
    pb::Record record = *state.record;
    record.mutable_store()->set_offered(token);
    offered_at_ = environment_.Now();
    Swap(state, record);
    return absl::OkStatus();
  }
  const Witnesses heard(state, token);
  const Duration patience = heard.found > 0 ? kPatienceWithOthers : kPatienceWithNodes;
  if (heard.denier.empty() && heard.awaited > 0 && environment_.Now() - offered_at_ < patience)
    return absl::OkStatus();
  ASSIGN_OR_RETURN(const bool has, HasToken(catalog_, token));
  if (!has) return DrawToken();
  if (!heard.Objector().empty())
    return CopyError(facts.addresses(), absl::StrCat(heard.Objector(), " does not find its token there"));
  ASSIGN_OR_RETURN(const bool known, heard.found > 0 ? true : IsAtKnownAddress(facts, address));
  if (!known && (heard.nodes == 0 || heard.found_elsewhere < heard.nodes))
    return CopyError(facts.addresses(), absl::StrCat("no node has shown that ", address, " leads there"));
  RETURN_IF_ERROR(Amend(state, [&](pb::Record& record) {
    if (!known) record.mutable_store()->clear_addresses();
    AddAddress(address, record);
    record.mutable_store()->set_token(token);
    record.mutable_store()->clear_offered();
    record.mutable_store()->clear_unled();
  }));
  DeleteOldTokens(catalog_).IgnoreError();  // or else the next leader does
  return absl::OkStatus();
}

absl::StatusOr<bool> IdentityKeeper::IsAtKnownAddress(const pb::StoreFacts& facts,
                                                      const std::string& address) const {
  if (Lists(facts, address)) return true;
  // `recover` may have been given another address of this store.
  if (facts.unled()) return HasToken(catalog_, facts.token());
  if (!facts.addresses().empty()) return false;
  // Before 0.8, a leader recorded only this.
  ASSIGN_OR_RETURN(const Etcd::Result last, etcd_.Run({.reads = {keys::kStoreUrl}}, kEtcdTimeout));
  return last.Find(keys::kStoreUrl).value_or(url_digest_) == url_digest_;
}

absl::Status IdentityKeeper::Amend(const ClusterState& state, absl::FunctionRef<void(pb::Record&)> change) {
  pb::Record record = *state.record;
  const absl::Status stored = AmendIdentity(catalog_, record, change);
  if (!absl::IsResourceExhausted(stored)) RETURN_IF_ERROR(stored);
  Swap(state, record);
  return absl::OkStatus();
}

// The next step sees what has become of it.
void IdentityKeeper::Swap(const ClusterState& state, const pb::Record& record) {
  const std::string value = record.SerializeAsString();
  if (value == state.record->SerializeAsString()) return;
  // The URL lets new nodes and controllers join while the store is away.
  Etcd::Transaction swap{.expect = {guard_, state.record_entry}, .writes = {{keys::kRecord, value}}};
  if (record.store().offered().empty()) swap.writes.push_back({keys::kStoreUrl, url_digest_});
  etcd_.Run(swap, kEtcdTimeout).IgnoreError();
}

}  // namespace genpin
