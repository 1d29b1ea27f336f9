// The Operator's part in takedowns: store a version, hear that gateways can read it, and only then bind them.
#include <algorithm>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/operator/operator.h"
#include "rollout/operator/takedown_readers.h"
#include "rollout/operator/takedown_writers.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// How long a few gateways, or the leader, may hold up a takedown. By then, one that has died is no longer
// listed.
constexpr Duration kPatienceWithFew = 8s;
constexpr Duration kPatienceWithMost = 20s;
constexpr Duration kPatienceWithOlderLeader = 2s;
// By then, a controller has stored a lost list again.
constexpr Duration kPatienceWithLoss = 8s;
// Many times what etcd and the controllers take to find new leaders.
constexpr Duration kPatienceWithAcknowledgement = 2min;
constexpr Duration kCallInterval = 2s;
constexpr size_t kMostNamed = 3;
// A change with no more ids may be urgent. It is refused for lack of memory only at the very id that doubles
// the nodes' tables, and never while those are small.
constexpr size_t kMostIdsUrgent = 10'000;
constexpr size_t kMostIdsUnchecked = 200'000;
// The part of the record's `takedowns_call` that a withdrawal changes, and a plain call leaves.
constexpr uint64_t kWithdrawalBits = 0xFFFF'FFFF'0000'0000;

uint64_t WithdrawalMark(const pb::Record& record) { return record.takedowns_call() & kWithdrawalBits; }

absl::Status WithAdvice(const absl::Status& status) {
  if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) return status;
  return absl::DataLossError(absl::StrCat(status.message(),
                                          ". Check that --store is the one that the nodes use. If it is, "
                                          "restore its files, or give the whole list "
                                          "to `genpin takedown replace`"));
}

absl::Status NothingChanged(const absl::Status& status) {
  return Annotate(WithAdvice(status), "nothing was changed");
}

absl::Status Followed(const absl::Status& status, std::string_view words) {
  return {status.code(), absl::StrCat(status.message(), ". ", words)};
}

absl::Status MayTakeEffect(const absl::Status& status) {
  return Followed(
      status,
      "The change may be stored, and be put in force within the next seconds. After those, "
      "`genpin takedown list` tells. Mend the cause and run this again, or run the opposite command");
}

absl::Status TakenForDeadError() {
  return absl::AbortedError(
      "this command was held up, so another may have withdrawn its change; see `genpin takedown list`, and "
      "run this again");
}

absl::Status LostError() {
  return absl::DataLossError(
      "the change is NOT in force, since the store has lost it, or is not the one that the nodes use. Check "
      "--store, and run this again");
}

absl::Status UnreadError(const TakedownReaders::Count& count) {
  const std::span<const std::string> behind = count.behind;
  return absl::FailedPreconditionError(
      absl::StrCat("the change is NOT in force, since ", behind.size(), " of ", behind.size() + count.readers,
                   " nodes that were asked cannot read it, and it would stop the gateways (",
                   absl::StrJoin(behind.first(std::min(behind.size(), kMostNamed)), "; "), ")"));
}

// Every node holds the list, and one that runs out of memory does so again at each start.
absl::Status CheckFits(const LiveNodes& nodes, const TakedownGrowth& growth, size_t change_ids) {
  const uint64_t needed = TakedownMemory(growth.to) + growth.beside + (change_ids * sizeof(int64_t));
  for (const auto& [name, node] : nodes) {
    uint64_t used = node.reserved_memory();
    for (const pb::GenerationStatus& held : node.generations()) {
      if (held.state() == pb::GenerationStatus::READY || held.state() == pb::GenerationStatus::LOADING)
        used += held.load_bytes();
    }
    if (node.memory_limit() == 0 || used + needed <= node.memory_limit()) continue;
    return absl::ResourceExhaustedError(absl::StrFormat(
        "a list of %d ids needs %d MiB on each node, and %s has %d MiB for other uses under its limit of %d "
        "MiB; %s",
        growth.to, needed >> 20, name, used >> 20, node.memory_limit() >> 20,
        growth.beside > 0
            ? "other long changes are waiting, so run this again once another change has succeeded"
            : "give the nodes more memory, remove ids that no export holds any more, or leave so many items "
              "out of the next export instead"));
  }
  return absl::OkStatus();
}

bool AreEnough(const TakedownReaders::Count& count, Duration waited) {
  if (waited >= kPatienceWithFew) return count.behind.size() <= count.readers;
  if (count.leader_lags && !(count.leader_is_older && waited >= kPatienceWithOlderLeader)) return false;
  return count.behind.empty();
}

}  // namespace

// One command's change, from its storing until it is in force.
class Operator::TakedownChange {
 public:
  using Store = absl::FunctionRef<absl::StatusOr<TakedownKey>(uint64_t in_force)>;
  // Whether a list is as the change would leave it.
  using Shows = absl::FunctionRef<bool(const IdSet&)>;

  TakedownChange(Operator& cluster, const std::string& cluster_id, Interrupted interrupted = nullptr)
      : cluster_(cluster),
        environment_(*cluster.environment_),
        log_(cluster.catalog(), cluster_id,
             [this](uint64_t version) {
               if (cluster_.may_start_threads_ && ours_.version == 0) writers_.KeepShowingAlive(version);
             }),
        writers_(*cluster.etcd_, environment_),
        interrupted_(std::move(interrupted)) {}

  const TakedownLog& log() const { return log_; }

  // The store's markers are ahead of an etcd that was restored.
  absl::StatusOr<TakedownKey> InForce() const {
    return InForce(cluster_.catalog().ReadFence().value_or(Fence()));  // they may be lost with the list
  }

  // Waits for a controller to mend a log that cannot be built on.
  absl::StatusOr<TakedownKey> AwaitSoundLog() const {
    TakedownKey in_force;
    RETURN_IF_ERROR(OutlastLoss([&]() -> absl::Status {
      ASSIGN_OR_RETURN(in_force, InForce());
      RETURN_IF_ERROR(log_.CheckComplete(in_force.version));
      return log_.CheckHolds(in_force);
    }));
    return in_force;
  }

  // Whether the nodes have the memory for a change of so many `ids`.
  RoomCheck RoomFor(size_t ids) const {
    return [this, ids, state = std::optional<ClusterState>()](TakedownGrowth growth) mutable -> absl::Status {
      if (ids <= kMostIdsUrgent) {
        if (growth.to <= kMostIdsUnchecked || TakedownMemory(growth.to) <= TakedownMemory(growth.from))
          return absl::OkStatus();
        growth.beside = 0;
      }
      if (!state) {
        ASSIGN_OR_RETURN(state, cluster_.ReadState());
      }
      return CheckFits(state->nodes, growth, ids);
    };
  }

  absl::StatusOr<TakedownOutcome> Make(const absl::StatusOr<TakedownKey>& before, Store store, Shows shows) {
    if (!before.ok()) return NothingChanged(before.status());
    if (IsInterrupted()) return NothingChanged(absl::CancelledError("stopped"));
    // So that commands which come after ours are known to be alive at first sight.
    if (const absl::Status looked = writers_.Look(); !looked.ok()) return NothingChanged(looked);
    const absl::StatusOr<TakedownKey> stored = store(before->version);
    if (absl::IsUnknown(stored.status())) return MayTakeEffect(stored.status());
    if (!stored.ok()) return NothingChanged(stored.status());
    ours_ = *stored;
    const absl::StatusOr<TakedownKey> bound = Bind();
    if (!bound.ok()) return Withdraw(bound.status(), *before);
    if (log_.HasNotice(ours_).value_or(false)) return TakenForDeadError();
    ASSIGN_OR_RETURN(TakedownKey confirmed, Confirm(*bound, shows));
    return TakedownOutcome{std::move(confirmed), ours_, abandoned_, std::move(behind_)};
  }

  // ABORTED if the record no longer names what `seen` does, or a change has been withdrawn since. A version
  // that was not built on the one in force would drop changes that have been confirmed. `check` has the last
  // word.
  absl::Status PutInForce(const pb::Record& seen, const TakedownKey& key,
                          absl::FunctionRef<absl::Status()> check = absl::OkStatus) {
    ASSIGN_OR_RETURN(const TakedownKey in_force, log_.Identify(TakedownsInForce(seen)));
    ASSIGN_OR_RETURN(const bool descends, log_.Descends(key, in_force));
    if (!descends) return absl::FailedPreconditionError(LostError().message());
    return cluster_
        .Update([&](pb::Record& record) -> absl::Status {
          if (TakedownsInForce(record) != TakedownsInForce(seen) ||
              WithdrawalMark(record) != WithdrawalMark(seen))
            return absl::AbortedError("another came first");
          RETURN_IF_ERROR(check());
          offered_ = true;
          record.set_takedowns(key.version);
          *record.mutable_takedowns_bound() = TakedownRefOf(key);
          return absl::OkStatus();
        })
        .status();
  }

 private:
  bool IsInterrupted() const { return interrupted_ && interrupted_(); }

  absl::StatusOr<TakedownKey> InForce(const Fence& marked) const {
    ASSIGN_OR_RETURN(const pb::Record record, cluster_.ReadRecord());
    return log_.Identify(marked.takedowns > record.takedowns() ? TakedownKey{marked.takedowns}
                                                               : TakedownsInForce(record));
  }

  absl::Status OutlastLoss(absl::FunctionRef<absl::Status()> attempt) const {
    for (const Instant began = environment_.Now();; environment_.Sleep(kPollInterval)) {
      absl::Status status = attempt();
      if (!absl::IsDataLoss(status) || environment_.Now() - began >= kPatienceWithLoss || IsInterrupted())
        return status;
    }
  }

  // Returns a version in force whose number is at least ours. In a burst, one command's write does for all
  // that gateways have read, so the record changes only a few times a second.
  absl::StatusOr<TakedownKey> Bind() {
    TakedownKey least = ours_;
    TakedownReaders readers(log_, least);
    absl::Status held;
    for (Instant began = environment_.Now();; environment_.Sleep(kPollInterval)) {
      writers_.ShowAlive(ours_.version);
      const Duration waited = environment_.Now() - began;
      ASSIGN_OR_RETURN(const ClusterState state, cluster_.ReadState(TakedownReaders::Keys()));
      RETURN_IF_ERROR(state.record.status());
      if (state.record->takedowns() >= std::max(ours_.version, own_withdrawal_))
        return TakedownsInForce(*state.record);
      if (absl::IsDataLoss(held)) return LostError();
      if (IsInterrupted()) return absl::CancelledError("stopped, and the change is NOT in force");
      TakedownReaders::Count count = readers.CountIn(state);
      if (AreEnough(count, waited)) {
        const Instant judged = environment_.Now();
        ASSIGN_OR_RETURN(std::vector<uint64_t> silent,
                         writers_.FindSilent(state.record->takedowns(), count.common.version));
        // What came after ours is put in force only while its command waits.
        if (std::erase_if(silent, [&](uint64_t version) { return version > least.version; }) > 0)
          count.common = least;
        if (!silent.empty() && environment_.Now() < next_settling_) continue;
        // A withdrawal that this misses changes the record later than we have read it.
        ASSIGN_OR_RETURN(const std::optional<TakedownKey> withdrawal,
                         log_.FindWithdrawal(count.common.version));
        if (withdrawal) {
          readers = TakedownReaders(log_, least = *withdrawal);
          began = environment_.Now();
          continue;
        }
        const absl::StatusOr<bool> settled = Settle(silent, count.common.version);
        RETURN_IF_ERROR(WithAdvice(settled.status()));
        if (!*settled) continue;
        behind_ = std::move(count.behind);
        const absl::Status put = PutInForce(*state.record, count.common, [&] {
          if (environment_.Now() - judged <= kPollInterval) return absl::OkStatus();
          return CheckNoneFellSilent(silent, state.record->takedowns(), count.common.version);
        });
        if (put.ok()) return count.common;
        if (!absl::IsAborted(put) && (!absl::IsDataLoss(put) || waited >= kPatienceWithMost))
          return WithAdvice(put);
      } else if (waited >= kPatienceWithMost) {
        return UnreadError(count);
      } else {
        RETURN_IF_ERROR(Call(*state.record));
      }
      if (waited >= kCallInterval) held = log_.CheckHolds(ours_);
    }
  }

  // A command that was seen alive may have died while we were held up. ABORTED if others than the `settled`
  // stay silent. After a long delay, only their next signs can tell.
  absl::Status CheckNoneFellSilent(const std::vector<uint64_t>& settled, uint64_t after, uint64_t last) {
    for (const Instant end = environment_.Now() + TakedownWriters::kGrace;;
         environment_.Sleep(kPollInterval)) {
      ASSIGN_OR_RETURN(const std::vector<uint64_t> silent, writers_.FindSilent(after, last));
      if (std::ranges::includes(settled, silent)) return absl::OkStatus();
      if (environment_.Now() > end) return absl::AbortedError("another may have died");
      writers_.ShowAlive(ours_.version);
    }
  }

  // Returns whether version `last` brings no change of a command that has died. Withdraws those whose
  // versions stay `silent`.
  absl::StatusOr<bool> Settle(std::vector<uint64_t> silent, uint64_t last) {
    if (silent.empty()) return true;
    ASSIGN_OR_RETURN(const TakedownKey in_force, InForce());
    std::erase_if(silent, [&](uint64_t version) { return version <= in_force.version; });
    ASSIGN_OR_RETURN(std::vector<TakedownKey> dead, log_.FindUnsettled(silent, last));
    if (dead.empty()) return true;
    // Such a key soon changes or ends.
    std::erase_if(dead, [&](const TakedownKey& key) { return writers_.HasKey(key.version); });
    const std::vector<TakedownKey> earlier = std::exchange(suspects_, dead);
    std::erase_if(dead, [&](const TakedownKey& key) { return std::ranges::count(earlier, key) == 0; });
    if (dead.empty()) {
      next_settling_ = environment_.Now() + TakedownWriters::kGrace;
    } else {
      RETURN_IF_ERROR(WithdrawOthers(std::move(dead)));
    }
    return false;
  }

  absl::Status WithdrawOthers(std::vector<TakedownKey> dead) {
    for (const TakedownKey& key : dead) {
      RETURN_IF_ERROR(log_.PostNotice(key));
    }
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, cluster_.catalog().ListMarkers());
    Fence marked;
    for (const Fence& marker : markers) marked.Raise(marker);
    ASSIGN_OR_RETURN(const TakedownKey in_force, InForce(marked));
    std::erase_if(dead, [&](const TakedownKey& key) { return key.version <= in_force.version; });
    if (dead.empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const TakedownKey undone, log_.Withdraw(dead, in_force, environment_));
    own_withdrawal_ = undone.version;
    abandoned_ += dead.size();
    return AnnounceWithdrawal().status();
  }

  // From here on, nobody puts a version in force without the one that undoes it.
  absl::StatusOr<pb::Record> AnnounceWithdrawal() {
    return cluster_.Update([&](pb::Record& current) {
      current.set_takedowns_call(environment_.Random());
      return absl::OkStatus();
    });
  }

  // Asks the nodes to read to the end of the log. Anyone's call since our version was stored will do, so with
  // other changes waiting it first gives them a turn.
  absl::Status Call(const pb::Record& record) {
    const std::optional<uint64_t> earlier = std::exchange(call_, record.takedowns_call());
    if (environment_.Now() < next_call_ || (!earlier && ours_.version > record.takedowns() + 1))
      return absl::OkStatus();
    next_call_ = environment_.Now() + kCallInterval;
    if (earlier && earlier != call_) return absl::OkStatus();
    const absl::Status called = cluster_
                                    .Update([&](pb::Record& current) {
                                      if (current.takedowns_call() != call_)
                                        return absl::AbortedError("another has called");
                                      current.set_takedowns_call(WithdrawalMark(current) |
                                                                 (environment_.Random() & ~kWithdrawalBits));
                                      return absl::OkStatus();
                                    })
                                    .status();
    return absl::IsAborted(called) ? absl::OkStatus() : called;
  }

  // Returns a version in force that has our change. A number does not show that, since the store may have
  // lost our version and given its number to another.
  absl::StatusOr<TakedownKey> Confirm(const TakedownKey& bound, Shows shows) const {
    TakedownKey confirmed;
    const absl::Status status = OutlastLoss([&]() -> absl::Status {
      ASSIGN_OR_RETURN(const TakedownKey in_force, log_.Identify(bound));
      confirmed = in_force;
      const absl::StatusOr<bool> descends = log_.Descends(in_force, ours_);
      if (descends.ok()) return *descends ? absl::OkStatus() : absl::AbortedError(LostError().message());
      if (!absl::IsDataLoss(descends.status())) return descends.status();
      // The versions in between are lost or cleaned up, so only the list itself can tell.
      ASSIGN_OR_RETURN(const Takedowns list, log_.Read(in_force));
      confirmed = list.key();
      if (shows(*list.ids)) return absl::OkStatus();
      return absl::AbortedError(
          "the list in force lacks this change, which the store has lost or a later one has undone; see "
          "`genpin takedown list`, and run this again if need be");
    });
    if (status.ok()) return confirmed;
    return absl::IsAborted(status)
               ? status
               : Annotate(WithAdvice(status), "cannot tell whether the change is in force");
  }

  // Keeps a change that failed from taking effect with the next one that succeeds.
  absl::Status Withdraw(const absl::Status& failure, const TakedownKey& before) {
    if (failure == LostError()) return failure;
    if (offered_) return MayTakeEffect(failure);
    const absl::StatusOr<TakedownKey> undone = log_.Withdraw({ours_}, before, environment_);
    if (!undone.ok()) return MayTakeEffect(failure);
    const absl::StatusOr<pb::Record> record = AnnounceWithdrawal();
    if (!record.ok()) {
      return Followed(
          failure,
          "The change has been withdrawn. If another has put it in force meanwhile, that lasts only "
          "until the next one, so run this again");
    }
    if (record->takedowns() < ours_.version || record->takedowns() >= undone->version)
      return Followed(failure, "The change has been withdrawn");
    ours_ = *undone;
    interrupted_ = nullptr;
    if (const absl::Status bound = Bind().status(); !bound.ok()) {
      return {failure.code(),
              absl::StrCat("this command failed, but another has put its change in force. Its withdrawal is "
                           "stored, and takes effect with the next change. Of the withdrawal: ",
                           bound.message())};
    }
    return Followed(failure, "Another command had put it in force for a moment, and it has been withdrawn");
  }

  Operator& cluster_;
  Environment& environment_;
  const TakedownLog log_;
  TakedownWriters writers_;
  Interrupted interrupted_;
  TakedownKey ours_;
  std::vector<std::string> behind_;
  bool offered_ = false;  // a write that names our version may have reached etcd
  std::optional<uint64_t> call_;
  Instant next_call_ = Instant::min();
  std::vector<TakedownKey> suspects_;  // whose commands were silent at the last look
  Instant next_settling_ = Instant::min();
  uint64_t own_withdrawal_ = 0;  // the last version in which we undid others' changes
  size_t abandoned_ = 0;
};

absl::StatusOr<TakedownOutcome> Operator::ChangeTakedowns(const IdChanges& changes, Interrupted interrupted) {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, ReadConfig());
  TakedownChange change(*this, config.cluster_id(), std::move(interrupted));
  return change.Make(
      change.AwaitSoundLog(),
      [&](uint64_t in_force) {
        return change.log().Append(changes, *environment_, in_force, change.RoomFor(changes.added.size()));
      },
      [&](const IdSet& list) {
        const auto listed = [&](int64_t id) { return list.contains(id); };
        return std::ranges::all_of(changes.added, listed) && std::ranges::none_of(changes.removed, listed);
      });
}

absl::StatusOr<TakedownOutcome> Operator::ReplaceTakedowns(const std::vector<int64_t>& ids,
                                                           Interrupted interrupted) {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, ReadConfig());
  TakedownChange change(*this, config.cluster_id(), std::move(interrupted));
  return change.Make(
      change.InForce(),
      [&](uint64_t in_force) {
        return change.log().Replace(ids, in_force, *environment_, change.RoomFor(ids.size()));
      },
      [&](const IdSet& list) { return list.Sorted() == IdSet(ids).Sorted(); });
}

absl::Status Operator::AwaitTakedowns(const TakedownOutcome& change, const StatusCallback& on_status) {
  const TakedownKey& key = change.key;
  const absl::Status status = Await(
      [&](const pb::Record& record) -> absl::StatusOr<bool> {
        if (TakedownsInForce(record).Contradicts(key)) return LostError();
        if (record.takedowns() >= key.version) {
          if (record.acknowledged_takedowns() < key.version) return false;
          ASSIGN_OR_RETURN(const bool noticed, TakedownLog(catalog()).HasNotice(change.stored));
          if (noticed) return TakenForDeadError();
          return true;
        }
        // etcd has been restored. A controller raises it to what the store still shows.
        const absl::Status put = TakedownChange(*this, record.config().cluster_id()).PutInForce(record, key);
        if (absl::IsDataLoss(put)) return absl::UnavailableError(put.message());
        if (!absl::IsAborted(put)) RETURN_IF_ERROR(put);
        return false;
      },
      on_status, environment_->Now() + kPatienceWithAcknowledgement);
  if (!absl::IsDeadlineExceeded(status)) return status;
  return Followed(Annotate(status, "cannot tell whether the change is in force"),
                  "Mend the cause and run this again, or run the opposite command");
}

absl::StatusOr<std::vector<int64_t>> Operator::ListTakedowns(bool newest_whole) {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, ReadConfig());
  const TakedownChange reader(*this, config.cluster_id());
  ASSIGN_OR_RETURN(TakedownKey key, reader.InForce());
  if (newest_whole) {
    ASSIGN_OR_RETURN(const uint64_t version, reader.log().NewestWhole());
    ASSIGN_OR_RETURN(key, reader.log().Identify({version}));
  }
  const absl::StatusOr<Takedowns> list = reader.log().Read(key);
  RETURN_IF_ERROR(WithAdvice(list.status()));
  return list->ids->Sorted();
}

}  // namespace genpin
