#include "roles/controller/items/item_duties.h"

#include <atomic>
#include <map>
#include <ranges>

#include "absl/log/log.h"
#include "base/pause.h"
#include "base/status.h"
#include "base/text.h"
#include "io/etcd/etcd_mirror.h"
#include "io/store/deadline.h"
#include "roles/controller/items/item_room.h"
#include "roles/controller/items/kept_sizes.h"
#include "roles/controller/upkeep/sweep.h"
#include "rollout/items/change_compactor.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_repair.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "rollout/items/log_end.h"
#include "rollout/items/segment_chain.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 20ms;
constexpr Duration kStandbyTick = 100ms;
// Each entry costs every replica a reading. So in a stream, changes wait this long for each other.
constexpr Duration kEntryInterval = 200ms;
constexpr Duration kRetryInterval = 500ms;
// In case the watch has gone quiet.
constexpr Duration kLookInterval = 2s;
constexpr Duration kEtcdTimeout = 3s;
constexpr Duration kGapInterval = 250ms;
constexpr Duration kPackInterval = 30s;
constexpr Duration kTrimInterval = 10min;
constexpr Duration kTrimRetry = 1min;
constexpr int kSecondsBetweenWarnings = 10;
constexpr size_t kMostRelays = 16;
constexpr char kCannotWrite[] = "cannot write the item log";

// Incarnations are random, so these lie in all zones, and few change when a replica comes or goes.
std::vector<std::string> RelaysIn(const ClusterState& state) {
  std::map<uint64_t, std::string> all;
  for (const auto& [name, node] : state.nodes) {
    if (!IsGateway(node) && BelongsTo(node, state.record->config()) && !node.member().draining())
      all[node.member().incarnation()] = node.member().peer_address();
  }
  auto relays = all | std::views::values | std::views::take(kMostRelays);
  std::vector<std::string> addresses;
  std::ranges::copy(relays, std::back_inserter(addresses));
  return addresses;
}

EntryNotes NotesOf(const ClusterState& state) {
  EntryNotes notes{.clock = absl::Now};
  for (const ModelName& model : state.Models()) {
    if (const uint64_t id = state.Of(model).record->staged().id(); id != 0) notes.staged.insert(id);
  }
  return notes;
}

}  // namespace

ItemDuties::ItemDuties(Etcd& etcd, StoreLayout catalog, Led led)
    : etcd_(etcd),
      catalog_(catalog),
      led_(std::move(led)),
      writer_(std::bind_front(&ItemDuties::KeepWriting, this)),
      gap_watcher_(std::bind_front(&ItemDuties::KeepWatchingGap, this)),
      packer_(std::bind_front(&ItemDuties::KeepPacking, this)),
      trimmer_(std::bind_front(&ItemDuties::KeepTrimming, this)) {}

GapWatch& ItemDuties::gap(const ModelName& model) {
  const absl::MutexLock lock(mutex_);
  return gaps_.try_emplace(model, etcd_, catalog_).first->second;
}

absl::Status ItemDuties::CheckStore() const {
  return CheckStoreReaches(ItemLog(catalog_), ItemLog::ReadHint(etcd_).value_or(pb::ItemLogHead()));
}

std::vector<std::string> ItemDuties::Problems() const {
  std::vector<std::string> problems;
  const absl::MutexLock lock(mutex_);
  for (const auto& [failure, cause] : problems_) {
    if (!cause.empty()) problems.push_back(absl::StrCat(failure, ": ", cause));
  }
  return problems;
}

// An outage of etcd or of the store shows by itself.
void ItemDuties::NoteOutcome(std::string_view failure, const absl::Status& status,
                             const std::stop_token& stop) {
  LOG_IF_EVERY_N_SEC(WARNING, !status.ok() && !stop.stop_requested(), kSecondsBetweenWarnings)
      << failure << ": " << status.message();
  const absl::MutexLock lock(mutex_);
  problems_[std::string(failure)] = absl::IsUnavailable(status) ? "" : ValidUtf8(status.message());
}

void ItemDuties::KeepWriting(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  while (Pause(stop, kStandbyTick)) {
    if (led_() != nullptr) WriteWhileLeading(stop);
    NoteOutcome(kCannotWrite, absl::OkStatus(), stop);
  }
}

void ItemDuties::WriteWhileLeading(const std::stop_token& stop) {
  const std::string tickets = absl::StrCat(ItemLog::kQueueKey, keys::kTickets);
  std::atomic<bool> due = true;
  const EtcdMirror mirror(etcd_, {tickets}, [&](const EtcdMirror::News& news) {
    if (news.went_back ||
        std::ranges::any_of(news.changes, [](const auto& one) { return one.value.has_value(); }))
      due = true;
  });
  ItemWriter writer(etcd_, catalog_, RealEnvironment());
  KeptSizeMeter meter(etcd_, ItemLog(catalog_));
  ItemRoom room(std::bind_front(&KeptSizeMeter::Measure, &meter));
  for (Instant next_look = BootClock::now() + kLookInterval; Pause(stop, kTick);) {
    const std::shared_ptr<const ClusterState> state = led_();
    if (state == nullptr) return;
    const Instant began = BootClock::now();
    if (began >= next_look) {
      next_look = began + kLookInterval;
      if (!etcd_.Run({.reads = {tickets}}, kEtcdTimeout).value_or(Etcd::Result()).values.empty()) due = true;
    }
    if (!due.exchange(false)) continue;
    const auto step = [&]() -> absl::StatusOr<bool> {
      RETURN_IF_ERROR(CheckCurrentStore(catalog_, *state));
      // Earlier replicas would ignore the log. While none is in sight, changes wait for the leader to be
      // sure.
      const absl::Status upgraded = CheckUpgraded(*state->record, "a change of items");
      if (!upgraded.ok() && AllAreUpgraded(*state)) {
        RETURN_IF_ERROR(writer.Prepare(NotesOf(*state)).status());
        return absl::UnavailableError(upgraded.message());
      }
      return writer.Step(
          NotesOf(*state),
          [&](const pb::ItemChange& change) {
            if (change.trim() > 0)
              return CheckTrim(change, [&] { return ReadUnreleased(etcd_, catalog_.store()); });
            return upgraded.ok() ? room.Take(*state, writer.head(), change) : upgraded;
          },
          RelaysIn(*state));
    };
    const absl::StatusOr<bool> worked = step();
    NoteOutcome(kCannotWrite, worked.status(), stop);
    if (!worked.value_or(true)) continue;
    due = true;
    Pause(stop, began + (worked.ok() ? kEntryInterval : kRetryInterval) - kTick - BootClock::now());
  }
}

void ItemDuties::KeepWatchingGap(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  while (Pause(stop, kGapInterval)) {
    const std::shared_ptr<const ClusterState> state = led_();
    if (state == nullptr) continue;
    absl::Status status;
    for (const ModelName& model : state->Models()) {
      pb::Record record = *state->Of(model).record;
      SetTakedownsInForce(record, TakedownsInForce(*state->record));
      status.Update(gap(model).Look(record));
    }
    LOG_IF_EVERY_N_SEC(WARNING, !status.ok() && !stop.stop_requested(), kSecondsBetweenWarnings)
        << "cannot compare the staged generation with the item log: " << status.message();
  }
}

void ItemDuties::KeepPacking(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  const ItemLog log(catalog_);
  uint64_t packed = 0;  // the head's position when all was
  const auto pack = [&](const ClusterState& state) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ReadHint(etcd_));
    if (head.position() == packed) return absl::OkStatus();
    RETURN_IF_ERROR(CheckCurrentStore(catalog_, state));
    absl::Status status;
    for (const pb::ItemStream& stream : head.entry().streams()) {
      // Until the log says where such a hole begins, readers would pass a later loss beside it.
      if (!OpenHoles(stream).empty())
        status.Update(RepairStream(etcd_, log, RealEnvironment(), stream, OnLoss::kFail).status());
      if (LastSegmentOf(stream).position > packed) status.Update(PackStream(log, stream));
    }
    if (status.ok()) packed = head.position();
    return status;
  };
  ChangeCompactor compactor(log, kLongestCopy);
  const auto compact = [&](const ClusterState* state) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ReadHint(etcd_));
    compactor.Look(head, RealEnvironment().Now());
    if (state == nullptr) return absl::OkStatus();
    RETURN_IF_ERROR(CheckCurrentStore(catalog_, *state));
    return compactor.Compact(head);
  };
  for (int64_t turn = 0; Pause(stop, kPackInterval); ++turn) {
    const std::shared_ptr<const ClusterState> state = led_();
    const absl::Status status = state == nullptr ? absl::OkStatus() : pack(*state);
    NoteOutcome("cannot pack the item log", status, stop);
    if (turn % (kTrimInterval / kPackInterval) == 0)
      NoteOutcome("cannot compact the changes of attributes", compact(state.get()), stop);
  }
}

// A standby looks too, so that a change of leader does not put off the trimming. All that it does is safe for
// any client.
void ItemDuties::KeepTrimming(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  ItemTrimmer trimmer(etcd_, catalog_, RealEnvironment(), kLongestCopy);
  const auto read_kept = [&] { return ReadUnreleased(etcd_, catalog_.store()); };
  for (absl::Status status; Pause(stop, status.ok() ? kTrimInterval : kTrimRetry);) {
    status = trimmer.Sweep(read_kept);
    NoteOutcome("cannot trim the item log", status, stop);
  }
}

}  // namespace genpin
