// The Operator's part in takedowns: store a version, hear that gateways can read it, and only then bind them.
#include <algorithm>
#include <map>

#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/operator/operator.h"
#include "rollout/record/takedown_log.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// How long a few gateways may hold up a takedown. By then, one that has died is no longer listed.
constexpr Duration kPatienceWithFew = 8s;
constexpr Duration kPatienceWithMost = 20s;
// By then, a controller has stored a lost list again.
constexpr Duration kPatienceWithLoss = 8s;
constexpr size_t kMostNamed = 3;

absl::Status WithAdvice(const absl::Status& status) {
  if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) return status;
  return absl::DataLossError(absl::StrCat(status.message(),
                                          ". Check that --store is the one that the nodes use. If it is, "
                                          "restore its files, or give the whole list "
                                          "to `genpin takedown replace`"));
}

// Tells whether a version that someone else has read comes from ours.
class Lineage {
 public:
  Lineage(TakedownLog log, const TakedownKey& ours) : log_(log), ours_(ours), held_{{ours.version, ours}} {}

  bool Includes(const TakedownKey& theirs) {
    if (theirs.version < ours_.version) return false;
    if (!held_.contains(theirs.version) && log_.CheckHolds(theirs).ok()) held_[theirs.version] = theirs;
    return held_.contains(theirs.version) && !held_[theirs.version].Contradicts(theirs);
  }

 private:
  TakedownLog log_;
  TakedownKey ours_;
  std::map<uint64_t, TakedownKey> held_;
};

struct Readers {
  size_t count = 0;
  std::vector<std::string> others;  // each with its reason
};

Readers CountReaders(const ClusterState& state, Lineage& lineage) {
  Readers readers;
  const auto ask = [&](std::string_view name, const pb::TakedownRef& read, std::string_view problem) {
    if (lineage.Includes(KeyOf(read))) {
      ++readers.count;
    } else {
      readers.others.push_back(absl::StrCat(
          name, ": ", problem.empty() ? "has not found it in its store; check --store" : problem));
    }
  };
  const std::vector<Group> groups = GroupsOf(state.nodes, state.record->config());
  for (const pb::NodeStatus* gateway : Gateways(groups)) {
    if (gateway->has_takedowns_read())
      ask(gateway->member().name(), gateway->takedowns_read(), gateway->problem());
  }
  if (readers.count == 0 && readers.others.empty() && state.takedowns_read)
    ask("the controller", *state.takedowns_read, state.leader.empty() ? "none is running" : "");
  return readers;
}

}  // namespace

absl::StatusOr<TakedownOutcome> Operator::ChangeTakedowns(const IdChanges& changes) {
  RETURN_IF_ERROR(ReadConfig().status());
  const TakedownLog log(catalog());
  for (const Instant began = environment_->Now();; environment_->Sleep(kPollInterval)) {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
    absl::Status sound = log.CheckComplete(record.takedowns());
    if (sound.ok()) sound = log.CheckHolds(TakedownsInForce(record));
    if (sound.ok()) break;
    if (!absl::IsDataLoss(sound) || environment_->Now() - began >= kPatienceWithLoss)
      return Annotate(WithAdvice(sound), "nothing was changed");
  }
  const absl::StatusOr<TakedownKey> key = log.Append(changes, *environment_);
  return key.ok() ? OfferTakedowns(*key) : WithAdvice(key.status());
}

absl::StatusOr<TakedownOutcome> Operator::ReplaceTakedowns(const std::vector<int64_t>& ids) {
  RETURN_IF_ERROR(ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  ASSIGN_OR_RETURN(const TakedownKey key,
                   TakedownLog(catalog()).Replace(ids, record.takedowns(), *environment_));
  return OfferTakedowns(key);
}

absl::StatusOr<TakedownOutcome> Operator::OfferTakedowns(const TakedownKey& key) {
  const absl::StatusOr<std::vector<std::string>> behind = AwaitReaders(key);
  const absl::Status status = behind.ok() ? PutInForce(key) : behind.status();
  if (status.ok()) return TakedownOutcome{key, *behind};
  return absl::Status(status.code(),
                      absl::StrCat(status.message(),
                                   ". The change is stored, and may take effect with a later "
                                   "one. Mend the cause and run this again, or run the opposite command"));
}

absl::StatusOr<std::vector<std::string>> Operator::AwaitReaders(const TakedownKey& key) {
  RETURN_IF_ERROR(Update([&](pb::Record& record) {
                    record.set_takedowns_call(environment_->Random());
                    return absl::OkStatus();
                  }).status());
  Lineage lineage(TakedownLog(catalog()), key);
  for (const Instant began = environment_->Now();; environment_->Sleep(kPollInterval)) {
    const Duration waited = environment_->Now() - began;
    ASSIGN_OR_RETURN(const ClusterState state, ReadState());
    RETURN_IF_ERROR(state.record.status());
    if (state.record->takedowns() >= key.version) return std::vector<std::string>();
    const auto [readers, behind] = CountReaders(state, lineage);
    if (behind.empty() || (waited >= kPatienceWithFew && behind.size() <= readers)) return behind;
    if (waited < kPatienceWithMost) continue;
    return absl::FailedPreconditionError(
        absl::StrCat("the change is NOT in force, since ", behind.size(), " of ", behind.size() + readers,
                     " nodes that were asked cannot read it, and it would stop the gateways (",
                     absl::StrJoin(std::span(behind).first(std::min(behind.size(), kMostNamed)), "; "), ")"));
  }
}

absl::Status Operator::PutInForce(const TakedownKey& key) {
  std::optional<TakedownKey> later;
  const absl::Status updated = Update([&](pb::Record& record) {
                                 // In a burst, one write does for all the versions below it.
                                 if (record.takedowns() >= key.version) {
                                   later = TakedownsInForce(record);
                                   return absl::AlreadyExistsError("a later list is in force");
                                 }
                                 record.set_takedowns(key.version);
                                 *record.mutable_takedowns_bound() = TakedownRefOf(key);
                                 return absl::OkStatus();
                               }).status();
  // It has our change only if it is of the log that we wrote to.
  return later ? WithAdvice(TakedownLog(catalog()).CheckHolds(*later)) : updated;
}

absl::Status Operator::AwaitTakedowns(const TakedownKey& key, const StatusCallback& on_status) {
  return Await(
      [&](const pb::Record& record) -> absl::StatusOr<bool> {
        if (record.takedowns() < key.version) RETURN_IF_ERROR(PutInForce(key));
        return record.acknowledged_takedowns() >= key.version;
      },
      on_status);
}

absl::StatusOr<std::vector<int64_t>> Operator::ListTakedowns() {
  RETURN_IF_ERROR(ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  const absl::StatusOr<Takedowns> list = TakedownLog(catalog()).Read(TakedownsInForce(record));
  RETURN_IF_ERROR(WithAdvice(list.status()));
  return list->ids->Sorted();
}

}  // namespace genpin
