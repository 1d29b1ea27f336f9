// The Operator's part in takedowns: queue a change, and learn what the leading controller has made of it.
#include <algorithm>
#include <numeric>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/mix.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/operator/operator.h"
#include "rollout/operator/takedown_queue.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kReportInterval = 2s;
constexpr Duration kDiscardTimeout = 3s;
// By then, a controller has stored a lost list again.
constexpr Duration kPatienceWithLoss = 8s;
// For what the leader names as being in the way. That is unlikely to pass by itself.
constexpr Duration kPatienceWithObstacle = 12s;
// Many times what etcd and the controllers take to find new leaders.
constexpr Duration kPatienceWithOutage = 2min;
constexpr size_t kMostIdsNamed = 10;
// etcd gets a copy of a change with no more ids. Each command reads the whole queue, which may then have 2
// MB.
constexpr int kMostIdsCopied = 250;

absl::Status NothingChanged(const absl::Status& status) {
  return Annotate(WithAdviceOnLostList(status), "nothing was changed");
}

absl::Status CannotTell(absl::StatusCode code, std::string_view why) {
  return {code, absl::StrCat("cannot tell whether the change is in force: ", why,
                             ". Run this again, or run the opposite command; `genpin takedown list` shows "
                             "what is in force and what is pending")};
}

absl::Status StillPending(std::string_view waiting_for, bool copied) {
  if (!copied && absl::StrContains(waiting_for, LogWriter::kUnreadable)) {
    return absl::DeadlineExceededError(absl::StrCat("the change is NOT in force: it waits for ", waiting_for,
                                                    ". It is DROPPED as soon as another is queued, which it "
                                                    "would hold up. So run this again once that is mended"));
  }
  return absl::DeadlineExceededError(
      absl::StrCat("the change is NOT in force yet: it waits for ", waiting_for,
                   ". It stays pending, and takes effect once that is mended",
                   copied ? "" : ", if the store can then give it. If not, `genpin status` says so",
                   ". To undo it, run the opposite command, which is queued behind it"));
}

// Such as "remove 2 ids: 7, 8".
std::string SummaryOf(const pb::TakedownEntry& change) {
  if (change.item_position() > 0)
    return absl::StrCat("go by the attributes at position ", change.item_position(), " of the item log");
  if (change.has_lease_until())
    return absl::StrCat("make the list good ", TakedownLease{change.lease_until()}.Text());
  const bool removes = !change.removed().empty();
  const std::span<const int64_t> ids = removes ? change.removed() : change.added();
  const char* const verb = removes ? "remove " : "add ";
  return absl::StrCat(change.format() == kWholeTakedownList ? "replace the list with " : verb, ids.size(),
                      ids.size() == 1 ? " id: " : " ids: ",
                      absl::StrJoin(ids.first(std::min(ids.size(), kMostIdsNamed)), ", "),
                      ids.size() > kMostIdsNamed ? " and more" : "");
}

// The same for the same ids in any order. Empty for a change that no person has to repeat.
std::string PurposeOf(const pb::TakedownEntry& change) {
  if (change.item_position() > 0 || change.has_lease_until()) return "";
  const auto sum = [](const auto& ids) {
    return std::transform_reduce(ids.begin(), ids.end(), uint64_t{0}, std::plus(),
                                 [](int64_t id) { return Mix(Mix(id) + 1); });
  };
  return absl::StrFormat("%d-%x-%x", change.format(), sum(change.added()), sum(change.removed()));
}

// The store's markers are ahead of an etcd that was restored. They may also be lost with the list.
absl::StatusOr<TakedownKey> InForce(const StoreLayout& catalog, const pb::Record& record) {
  const uint64_t marked = catalog.ReadFence().value_or(Fence()).takedowns;
  return TakedownLog(catalog).Identify(marked > record.takedowns() ? TakedownKey{marked}
                                                                   : TakedownsInForce(record));
}

// A leader that has only just started may not have reported yet, and is then waited for like any other.
absl::Status CheckLeaderReadsQueue(const ClusterState& state) {
  const auto leads = [&](uint32_t format) {
    return std::ranges::any_of(state.controllers, [&](const auto& controller) {
      return controller.second.name() == state.leader && controller.second.record_format() == format;
    });
  };
  if (!leads(0) || leads(kRecordFormat)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the leading controller, ", state.leader,
      ", runs an earlier release. Upgrade the controllers first, or use that release's command"));
}

}  // namespace

absl::Status WithAdviceOnLostList(const absl::Status& status) {
  if (!IsLost(status)) return status;
  return absl::DataLossError(absl::StrCat(status.message(),
                                          ". Check that --store is the one that the nodes use. If it is, "
                                          "restore its files, or give the whole list "
                                          "to `genpin takedown replace`"));
}

absl::StatusOr<uint64_t> Operator::AwaitSoundTakedowns(bool needs_list) {
  for (const Instant began = environment_->Now();; environment_->Sleep(kPollInterval)) {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
    if (record.format() < kRecordFormat) {
      ASSIGN_OR_RETURN(const ClusterState state, ReadState({keys::kLeader, keys::kControllers}));
      RETURN_IF_ERROR(CheckLeaderReadsQueue(state));
    }
    ASSIGN_OR_RETURN(const TakedownKey in_force, InForce(catalog(), record));
    if (!needs_list) return in_force.version;
    const TakedownLog log(catalog(), record.config().cluster_id());
    absl::Status sound = log.CheckComplete(in_force.version);
    if (sound.ok()) sound = log.CheckHolds(in_force);
    if (sound.ok()) return in_force.version;
    if (!absl::IsDataLoss(sound) || environment_->Now() - began >= kPatienceWithLoss) return sound;
  }
}

absl::StatusOr<TakedownOutcome> Operator::QueueTakedowns(pb::TakedownEntry change,
                                                         const WaitCallback& on_wait) {
  RETURN_IF_ERROR(ReadConfig().status());
  const bool whole = change.format() == kWholeTakedownList;
  RETURN_IF_ERROR(NothingChanged(CheckTakedownCount(whole ? "the list would have" : "the change names",
                                                    change.added_size() + change.removed_size())));
  const absl::StatusOr<uint64_t> after = AwaitSoundTakedowns(/*needs_list=*/!whole);
  RETURN_IF_ERROR(NothingChanged(after.status()));
  const bool in_own_store = !absl::IsFailedPrecondition(CheckNoCopy());
  const bool copied = in_own_store && change.added_size() + change.removed_size() <= kMostIdsCopied;
  const LogClient client(TakedownPlace(*etcd_, catalog(), *environment_));
  const std::string purpose = PurposeOf(change);
  // A whole list makes up for all that has failed before it.
  const ClusterState before =
      whole ? ReadState({absl::StrCat(keys::kTakedownQueue, keys::kFailures)}).value_or(ClusterState())
            : ClusterState();
  for (bool may_repeat = in_own_store;; may_repeat = false) {
    change.set_token(environment_->Random());
    const absl::StatusOr<std::string> digest =
        client.Submit(change.SerializeAsString(), *after, SummaryOf(change), copied, purpose);
    if (absl::IsUnknown(digest.status()))
      return CannotTell(digest.status().code(), digest.status().message());
    RETURN_IF_ERROR(NothingChanged(digest.status()));
    ASSIGN_OR_RETURN(const pb::LogReceipt receipt, AwaitReceipt(*digest, copied, on_wait));
    const bool refused = receipt.fate() == pb::LogReceipt::REFUSED;
    if (refused && may_repeat && client.IsLost(*digest)) continue;
    // The clean-up deletes what this leaves.
    const StoreDeadline deadline(kDiscardTimeout);
    client.Discard(*digest).IgnoreError();
    if (!purpose.empty()) client.ForgetFailure(purpose).IgnoreError();
    if (refused) return absl::FailedPreconditionError("nothing was changed: " + receipt.reason());
    if (receipt.fate() != pb::LogReceipt::COMMITTED)
      return CannotTell(absl::StatusCode::kUnknown, receipt.reason());
    for (const auto& [failed, what] : before.failed_takedowns) client.ForgetFailure(failed).IgnoreError();
    return TakedownOutcome{receipt.version(), *digest, {receipt.notes().begin(), receipt.notes().end()}};
  }
}

absl::StatusOr<pb::LogReceipt> Operator::AwaitReceipt(const std::string& digest, bool copied,
                                                      const WaitCallback& on_wait) {
  const LogClient client(TakedownPlace(*etcd_, catalog(), *environment_));
  const Instant began = environment_->Now();
  Instant looked = began;
  Instant unhindered = began;
  std::optional<pb::LogReceipt> receipt;
  while (environment_->Sleep(kPollInterval), !(receipt = client.FindReceipt(digest).value_or(std::nullopt))) {
    if (environment_->Now() - looked < kReportInterval) continue;
    looked = environment_->Now();
    const absl::StatusOr<ClusterState> state = ReadState({keys::kLeader, keys::kTakedownObstacle});
    const std::string cause = state.ok() ? TakedownsWaitFor(*state) : std::string(state.status().message());
    if (!state.ok() || state->leader.empty() || state->takedown_obstacle.empty()) unhindered = looked;
    if (looked - unhindered >= kPatienceWithObstacle || looked - began >= kPatienceWithOutage)
      return state.ok() ? StillPending(cause, copied)
                        : CannotTell(absl::StatusCode::kDeadlineExceeded, cause);
    if (on_wait) on_wait(cause);
  }
  return *std::move(receipt);
}

absl::StatusOr<TakedownOutcome> Operator::ChangeTakedowns(const IdChanges& changes,
                                                          const WaitCallback& on_wait) {
  return QueueTakedowns(TakedownEntryOf(kTakedownChange, changes), on_wait);
}

absl::StatusOr<TakedownOutcome> Operator::ReplaceTakedowns(const std::vector<int64_t>& ids,
                                                           const WaitCallback& on_wait) {
  return QueueTakedowns(TakedownEntryOf(kWholeTakedownList, {.added = ids}), on_wait);
}

absl::StatusOr<TakedownOutcome> Operator::RequireItemPosition(uint64_t position,
                                                              const WaitCallback& on_wait) {
  pb::TakedownEntry change = TakedownEntryOf(kTakedownChange, {});
  change.set_item_position(position);
  return QueueTakedowns(std::move(change), on_wait);
}

absl::StatusOr<TakedownOutcome> Operator::LeaseTakedowns(TakedownLease lease, const WaitCallback& on_wait) {
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  RETURN_IF_ERROR(CheckUpgraded(record, "a lease"));
  pb::TakedownEntry change = TakedownEntryOf(kTakedownChange, {});
  change.set_lease_until(lease.until);
  return QueueTakedowns(std::move(change), on_wait);
}

absl::Status Operator::AwaitTakedowns(const TakedownOutcome& change, const StatusCallback& on_status) {
  const LogClient client(TakedownPlace(*etcd_, catalog(), *environment_));
  const auto acknowledged = [&](const pb::Record& seen) -> absl::StatusOr<bool> {
    if (seen.takedowns() >= change.version && seen.acknowledged_takedowns() < change.version) return false;
    // A number is ours only in a record that stands beside our receipt. After a restore of etcd, another
    // change may have it.
    Etcd::Entry beside{keys::kRecord};
    ASSIGN_OR_RETURN(const pb::LogReceipt receipt, client.ReadReceipt(change.digest, &beside));
    if (receipt.fate() != pb::LogReceipt::COMMITTED) return absl::UnknownError(receipt.reason());
    ASSIGN_OR_RETURN(const pb::Record record, beside.value ? ParseRecord(*beside.value) : NoRecordError());
    return record.acknowledged_takedowns() >= receipt.version();
  };
  // A status costs etcd as much as all the rest of a command, so only a late acknowledgement is explained.
  const Instant began = environment_->Now();
  absl::Status status = Await(acknowledged, nullptr, began + kReportInterval);
  if (absl::IsDeadlineExceeded(status)) status = Await(acknowledged, on_status, began + kPatienceWithOutage);
  return status.ok() ? status : CannotTell(status.code(), status.message());
}

absl::StatusOr<std::vector<std::string>> Operator::ListPendingTakedowns() {
  RETURN_IF_ERROR(ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  ASSIGN_OR_RETURN(const TakedownKey in_force, InForce(catalog(), record));
  return LogClient(TakedownPlace(*etcd_, catalog(), *environment_)).ListPending(in_force);
}

absl::StatusOr<std::vector<int64_t>> Operator::ListTakedowns(bool newest_whole) {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, ReadConfig());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  const TakedownLog log(catalog(), config.cluster_id());
  ASSIGN_OR_RETURN(TakedownKey key, InForce(catalog(), record));
  if (newest_whole) {
    ASSIGN_OR_RETURN(key, log.NewestWhole());
  }
  const absl::StatusOr<Takedowns> list = log.Read(key);
  RETURN_IF_ERROR(WithAdviceOnLostList(list.status()));
  return list->ids->Sorted();
}

}  // namespace genpin
