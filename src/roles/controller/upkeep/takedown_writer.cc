#include "roles/controller/upkeep/takedown_writer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/log/log.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "roles/controller/upkeep/takedown_batch.h"
#include "rollout/operator/takedown_queue.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Each version costs every node a reading, and etcd several writes for each gateway. So in a stream, changes
// wait this long for each other. After a lull the first goes at once.
constexpr Duration kBatchInterval = 1s;
// A version that gateways have not read by then may have been lost, and is looked for or written again.
constexpr Duration kRecheckInterval = 3s;
constexpr Duration kIdleLookInterval = 1min;
// How long a few gateways may hold up a takedown. By then, one that has died is no longer listed.
constexpr Duration kPatienceWithFew = 8s;
// By then, another controller that holds a lost list has stored it again.
constexpr Duration kPatienceWithLoss = 6s;
// Nodes return to etcd within seconds of an outage. One that stays away may be cut off, and of any release.
constexpr Duration kPatienceWithUpgrade = 8s;
constexpr Duration kPatienceWithAbsent = 10min;
constexpr Duration kEtcdTimeout = 3s;
constexpr size_t kMostInObstacle = 3;
// Each receipt of a version repeats them.
constexpr size_t kMostInReceipt = 16;

struct Readers {
  size_t done = 0;
  std::vector<std::string> behind;  // each with its reason
  size_t would_stop = 0;            // of those; the others lack the list in force, and have stopped already
};

Readers CountReaders(const ClusterState& state, const TakedownKey& offered) {
  Readers readers;
  for (const auto& [name, node] : state.nodes) {
    if (!IsGateway(node) || !BelongsTo(node, state.record->config()) || node.member().draining()) continue;
    if (HasRead(node, offered)) {
      ++readers.done;
      continue;
    }
    if (std::max(node.takedowns_read().version(), node.takedowns()) >= state.record->takedowns())
      ++readers.would_stop;
    readers.behind.push_back(absl::StrCat(
        name, ": ",
        node.problem().empty() ? "has not found it in its store; check --store" : node.problem()));
  }
  return readers;
}

}  // namespace

TakedownWriter::TakedownWriter(Etcd& etcd, StoreLayout catalog, Environment& environment,
                               const TakedownKeeper& keeper)
    : etcd_(etcd),
      catalog_(catalog),
      environment_(environment),
      keeper_(keeper),
      log_(TakedownPlace(etcd, catalog, environment)) {}

absl::Status TakedownWriter::Advance(const ClusterState& state) {
  if (MayRaiseFormat(state)) {
    LOG_EVERY_N_SEC(INFO, 1) << "the upgrade is complete; earlier releases can no longer use this cluster";
    pb::Record record = *state.record;
    record.set_format(common_format_);
    return Rewrite(state, record);
  }
  if (const auto& sources = sources_.Choose(state, environment_.Now());
      !std::ranges::equal(sources, state.record->takedown_sources())) {
    pb::Record record = *state.record;
    record.mutable_takedown_sources()->Assign(sources.begin(), sources.end());
    RETURN_IF_ERROR(Rewrite(state, record));
    return outcome_;
  }
  if (outcome_.ok() || environment_.Now() >= next_append_) outcome_ = Step(state);
  return outcome_;
}

// Commands of earlier releases write to the store by themselves, and not all of them rightly. Only a record
// that they cannot read stops them, and it would stop the nodes of those releases too.
bool TakedownWriter::MayRaiseFormat(const ClusterState& state) {
  const Instant now = environment_.Now();
  const bool watched = std::exchange(last_step_, now) + keys::kNodeLease > now;
  uint32_t format = kNewestRecordFormat;
  while (!AllAreUpgraded(state, format)) --format;
  if (std::exchange(common_format_, format) != format || !watched || state.record->format() >= format) {
    upgraded_since_ = now;
    return false;
  }
  const bool all_present = std::ranges::all_of(
      std::views::keys(state.plans), [&](const std::string& name) { return state.nodes.contains(name); });
  return now - upgraded_since_ >= (all_present ? kPatienceWithUpgrade : kPatienceWithAbsent);
}

absl::Status TakedownWriter::Step(const ClusterState& state) {
  // It has been in force, so etcd has been restored. The store may have it only as a checkpoint.
  if (const TakedownKey held = keeper_.list().key(); held.version > state.record->takedowns()) {
    next_append_ = environment_.Now() + kBatchInterval;
    RETURN_IF_ERROR(CheckCurrentStore(catalog_, *state.record));
    pb::Record record = *state.record;
    SetTakedownsInForce(record, held);
    return Rewrite(state, record);
  }
  if (entry_ && entry_->link.base() != state.record->takedowns()) entry_.reset();
  if (environment_.Now() >= next_append_) RETURN_IF_ERROR(Append(state));
  if (KeyOf(state.record->takedowns_offered()) != (entry_ ? entry_->position : TakedownKey()))
    return Offer(state);
  return entry_ ? PutInForce(state) : absl::OkStatus();
}

absl::Status TakedownWriter::Append(const ClusterState& state) {
  const pb::Record& record = *state.record;
  const absl::StatusOr<Takedowns> list = keeper_.ListInForce(record);
  const TakedownKey in_force = list.ok() ? list->key() : TakedownsInForce(record);
  if (state.queued_takedowns.empty() && !record.has_takedowns_offered() && !entry_) {
    RETURN_IF_ERROR(ShowObstacle(state, ""));
    // As after a recovery, or a leader of 0.6.0.
    if (list.ok() && record.takedown_terms().version() != list->version) {
      pb::Record amended = record;
      *amended.mutable_takedown_terms() = list->Terms();
      return Rewrite(state, amended);
    }
    if (environment_.Now() < next_look_) return absl::OkStatus();
    next_look_ = environment_.Now() + kIdleLookInterval;
    if (!log_.HasUncommitted(in_force).value_or(false)) return absl::OkStatus();
  }
  entry_.reset();
  next_append_ = environment_.Now() + kBatchInterval;
  RETURN_IF_ERROR(CheckCurrentStore(catalog_, record));
  TakedownBatch batch(catalog_, state, list);
  absl::StatusOr<std::optional<LogWriter::Entry>> entry = log_.Append(in_force, state.record_entry, batch);
  if (absl::IsFailedPrecondition(entry.status())) return ShowObstacle(state, entry.status().message());
  if (absl::IsPermissionDenied(entry.status()))
    RETURN_IF_ERROR(ShowObstacle(state, entry.status().message()));
  ASSIGN_OR_RETURN(entry_, std::move(entry));
  next_append_ = entry_ ? environment_.Now() + kRecheckInterval : Instant::min();
  return absl::OkStatus();
}

absl::Status TakedownWriter::Offer(const ClusterState& state) {
  pb::Record record = *state.record;
  record.clear_takedowns_offered();
  if (entry_) *record.mutable_takedowns_offered() = TakedownRefOf(entry_->position);
  record.set_takedowns_call(environment_.Random());
  RETURN_IF_ERROR(ShowObstacle(state, ""));
  return Rewrite(state, record);
}

absl::Status TakedownWriter::PutInForce(const ClusterState& state) {
  const TakedownKey key = entry_->position;
  const Instant now = environment_.Now();
  if (std::exchange(awaited_, key) != key) {
    awaited_since_ = now;
    passed_on_since_.reset();
  }
  const Duration waited = now - awaited_since_;
  // Only a controller can store a lost list again. But if the list is lost already, this version can never be
  // read, and must not stay in the way of the `replace` that mends it.
  const absl::StatusOr<Takedowns> list = keeper_.ListOffered(key);
  if (!IsLost(keeper_.ListInForce(*state.record).status()) || waited < kPatienceWithLoss)
    RETURN_IF_ERROR(list.status());
  Readers readers = CountReaders(state, key);
  const size_t behind = readers.behind.size();
  pb::Record record = *state.record;
  // With no reader at all, it may be this controller that has the wrong store.
  const bool too_few = readers.would_stop > readers.done || (list.ok() && readers.done == 0 && behind > 0);
  if (!passed_on_since_ && readers.done > 0) passed_on_since_ = now;
  const bool under_way = readers.would_stop > 0 && now - passed_on_since_.value_or(now) < kPatienceWithFew;
  if (too_few ? waited < kPatienceWithFew : under_way) return absl::OkStatus();
  readers.behind.resize(std::min(behind, too_few ? kMostInObstacle : kMostInReceipt));
  if (too_few) {
    return ShowObstacle(state, absl::StrCat("the gateways, since ", behind, " of ", behind + readers.done,
                                            " cannot read takedown list ", key.version, " and would stop (",
                                            absl::StrJoin(readers.behind, "; "), ")"));
  }
  SetTakedownsInForce(record, key);
  if (list.ok()) *record.mutable_takedown_terms() = list->Terms();
  next_append_ = awaited_since_ + kBatchInterval;
  return log_.Commit(*entry_, state.record_entry, record.SerializeAsString(), readers.behind);
}

absl::Status TakedownWriter::Rewrite(const ClusterState& state, const pb::Record& record) {
  return etcd_
      .Run({.expect = {state.record_entry}, .writes = {{keys::kRecord, record.SerializeAsString()}}},
           kEtcdTimeout)
      .status();
}

absl::Status TakedownWriter::ShowObstacle(const ClusterState& state, std::string_view obstacle) {
  if (obstacle == state.takedown_obstacle) return absl::OkStatus();
  return etcd_.Run({.writes = {{keys::kTakedownObstacle, std::string(obstacle)}}}, kEtcdTimeout).status();
}

}  // namespace genpin
