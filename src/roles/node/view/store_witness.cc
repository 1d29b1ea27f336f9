#include "roles/node/view/store_witness.h"

#include "base/pause.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/store/store_asks.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStoreTimeout = 10s;
// Another store may come to be mounted in the same place.
constexpr Duration kLookInterval = 30s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kAskInterval = 1min;

// Its time runs out at a stop, so that no ask holds that up.
class UntilStop final : public Environment {
 public:
  explicit UntilStop(std::stop_token stop) : stop_(std::move(stop)) {}

  Instant Now() override { return BootClock::now() + skipped_; }
  void Sleep(Duration duration) override { skipped_ += Pause(stop_, duration) ? 0h : 1h; }
  uint64_t Random() override { return RealEnvironment().Random(); }

 private:
  const std::stop_token stop_;
  Duration skipped_{};
};

absl::Status ProblemOf(const StoreStanding& standing) {
  if (!standing.OnCopy()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      standing.facts()
          ? "its store is not the leading controller's, so one is a copy; check --store"
          : "its store does not list this address, so it is a copy that no cluster uses yet; check "
            "--store, or give it an etcd of its own and run `genpin recover`");
}

}  // namespace

absl::Status ReadOwnAddress(const StoreLayout& catalog, ClusterView& view) {
  ASSIGN_OR_RETURN(std::string address, catalog.store().Address());
  if (view.ReadShared().store.IsStated(address)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::StoreIdentity identity, ReadIdentity(catalog));
  const bool stated = Lists(identity, address);
  if (!stated) RETURN_IF_ERROR(catalog.ReadConfig().status());
  view.HearAddress(std::move(address), stated);
  return absl::OkStatus();
}

StoreWitness::StoreWitness(NodeContext& node, Etcd& etcd)
    : node_(node), etcd_(etcd), thread_(std::bind_front(&StoreWitness::Run, this)) {}

void StoreWitness::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    absl::Status status;
    {
      const StoreDeadline deadline(kStoreTimeout, stop);
      status = Look();
    }
    if (status.ok()) status = AskIfUnlisted(stop);
    const StoreStanding standing = node_.view.ReadShared().store;
    node_.status.SetProblem(OwnStatus::Concern::kStoreCopy, ProblemOf(standing));
    const bool settled = status.ok() && !standing.OnCopy() && standing.Report().found();
    // Each node looks once a leader has offered a token, so the rest need not be often.
    node_.wakeups.store_witness.Wait(stop, settled       ? kLookInterval
                                           : status.ok() ? 2 * kRetryInterval
                                                         : kRetryInterval);
  }
}

absl::Status StoreWitness::Look() {
  RETURN_IF_ERROR(ReadOwnAddress(node_.catalog, node_.view));
  const pb::StoreFacts facts = node_.view.ReadShared().store.facts().value_or(pb::StoreFacts());
  StoreStanding::Tokens found;
  if (!facts.token().empty()) {
    ASSIGN_OR_RETURN(found[facts.token()], HasHadToken(node_.catalog, facts.token()));
  }
  if (!facts.offered().empty()) {
    ASSIGN_OR_RETURN(found[facts.offered()], HasToken(node_.catalog, facts.offered()));
  }
  node_.view.HearTokens(std::move(found));
  return absl::OkStatus();
}

absl::Status StoreWitness::AskIfUnlisted(const std::stop_token& stop) {
  if (node_.view.ReadShared().store.Listed() || BootClock::now() < next_ask_) return absl::OkStatus();
  const StoreDeadline deadline(stop);
  UntilStop environment(stop);
  ASSIGN_OR_RETURN(const bool granted, AskLeader(etcd_, node_.catalog, environment, Asker::kNode));
  if (!granted) next_ask_ = BootClock::now() + kAskInterval;
  return ReadOwnAddress(node_.catalog, node_.view);
}

}  // namespace genpin
