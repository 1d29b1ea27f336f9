#include "roles/node/loading/local_copy.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/log/log.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "base/random_delay.h"
#include "base/status.h"
#include "base/threads.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using State = pb::GenerationStatus;

constexpr Duration kFirstBackoff = 1s;
// An outage is cheap to test for. A damaged file costs a whole download each time.
constexpr Duration kLongestBackoffInOutage = 4s;
constexpr Duration kLongestBackoff = 30s;
// Finds the damage that a file's size and time do not show.
constexpr Duration kVerifyInterval = 1h;

// A lack of descriptors or of memory has the same code.
bool IsFullDisk(const absl::Status& failure) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT}, [&](int error) {
    return absl::StrContains(failure.message(), std::strerror(error));
  });
}

}  // namespace

LocalCopy::LocalCopy(const Means& means, GenerationKey key, std::optional<uint32_t> shard,
                     const ModelName& model)
    : means_(means), node_(means.sources.node), key_(std::move(key)), model_(model), shard_(shard) {
  Report(State::PENDING);
}

LocalCopy::~LocalCopy() { node_.status.RemoveGeneration({key_.id, shard_}); }

LocalCopy::Next LocalCopy::next() const {
  const Instant now = BootClock::now();
  if (!unfinished()) {
    const bool due = now >= verify_at_ || node_.complaints != complaints_ || Stamps() != stamps_;
    return due ? Next::kVerify : Next::kNothing;
  }
  if (now < retry_at_) return Next::kNothing;
  if (!fetch_ && state_ == State::FETCHED) return Next::kLoadAgain;
  if (!fetch_ || ManifestHasArrived()) return Next::kVerify;
  if (fetch_->complete()) return Next::kLoad;
  const std::optional<pb::FetchOrder> order = node_.view.OrderFor(key_.id, shard_, fetch_->failed_peers());
  if (!order) return state_ == State::WAITING ? Next::kNothing : Next::kVerify;  // to ask for one
  return order->peer_address().empty() ? Next::kReadStore : Next::kCopy;
}

bool LocalCopy::metered() const {
  if (!fetch_ || fetch_->complete() || ManifestHasArrived()) return false;
  const std::optional<pb::FetchOrder> order = node_.view.OrderFor(key_.id, shard_, fetch_->failed_peers());
  return order && order->bytes_per_second() != 0;
}

// For another shard.
bool LocalCopy::ManifestHasArrived() const {
  return !fetch_->has_manifest() && means_.sources.cache.Stamp(key_.manifest) != manifest_stamp_;
}

void LocalCopy::Advance(const std::stop_token& stop) {
  const absl::Status outcome = Step(stop);
  if (!outcome.ok() &&
      !((absl::IsCancelled(outcome) || absl::IsUnavailable(outcome)) && BackgroundCancelled()))
    Fail(outcome);
}

void LocalCopy::Postpone() {
  if (!resident_ && (state_ == State::WAITING || state_ == State::FETCHING)) Report(State::PENDING);
}

void LocalCopy::ExpectMemory() {
  if (!reports_shortage()) return;
  problem_.clear();
  RetryNow();
  Report(state_);
}

void LocalCopy::Withhold(bool withheld) {
  if (std::exchange(withheld_, withheld) != withheld) Report(state_);
}

absl::Status LocalCopy::Step(const std::stop_token& stop) {
  // Verify what the disk has.
  if (!fetch_ || ManifestHasArrived()) {
    if (short_of_memory_) return ReserveLoad().status();  // spares a retry the hashing
    complaints_ = node_.complaints;
    RETURN_IF_ERROR(fetch_.emplace(means_.sources, key_, shard_).Begin(/*was_there=*/!unfinished()));
    manifest_stamp_ = means_.sources.cache.Stamp(key_.manifest);
    repairing_ = resident_ != nullptr;
  }
  // Before any file is fetched, the keeper gets the chance to make room.
  const bool learnt = fetch_->has_manifest() && !std::exchange(knows_files_, true);
  if (learnt) {
    items_ = fetch_->items();
    mean_recall_ = fetch_->mean_recall();
    const pb::Manifest& manifest = fetch_->manifest();
    const auto& for_shard = node_.options.memory_for_shard;
    const LoadMemory memory =
        shard_ && for_shard
            ? for_shard(manifest.index(), manifest.calibration().settings(), *shard_)
            : LoadMemory{MemoryToLoad(manifest, shard_), ScratchToLoad(manifest.index(), shard_)};
    load_bytes_ = memory.bytes;
    scratch_ = memory.scratch;
    is_dealt_ = shard_ && manifest.index().groups() > 0;
  }
  // Fetch the rest, from where the controller says.
  if (!fetch_->complete()) {
    const std::optional<pb::FetchOrder> order = node_.view.OrderFor(key_.id, shard_, fetch_->failed_peers());
    Report(order ? State::FETCHING : State::WAITING);
    if (!order || learnt) return absl::OkStatus();
    RETURN_IF_ERROR(fetch_->Continue(*order, stop));
    if (fetch_->complete()) Report(State::FETCHED);  // peers need not wait for the load
    return absl::OkStatus();
  }
  // A load keeps the priority that it begins with, and the controller may be about to lower a rollback's.
  if (learnt) {
    Report(State::FETCHED);
    return absl::OkStatus();
  }
  // Load, unless this was only a look at the files or their repair.
  ASSIGN_OR_RETURN(LocalGeneration files, fetch_->Finish());
  files.shards = node_.view.Read(model_).ShardsOf(key_);
  digests_ = fetch_->Digests();
  stamps_ = Stamps();
  if (!resident_) RETURN_IF_ERROR(Load(std::move(files)));

  fetch_.reset();
  repairing_ = false;
  problem_.clear();
  backoff_ = {};
  verify_at_ = BootClock::now() + RandomDelay(kVerifyInterval / 2, kVerifyInterval * 3 / 2);
  Report(State::READY);
  return absl::OkStatus();
}

absl::Status LocalCopy::Load(LocalGeneration files) {
  sized_ = true;
  state_ = State::FETCHED;
  ASSIGN_OR_RETURN(const std::shared_ptr<MemoryEntry> entry, ReserveLoad());
  means_.awaited.Settle(std::max(means_.awaited.bytes(), load_bytes_) - load_bytes_);
  // Requests keep the other half.
  const std::unique_ptr<MemoryEntry> for_threads =
      node_.ledger->Borrow(std::min(node_.ledger->Left() / 2, (CoreCount() - 1) * scratch_.each_thread));
  most_threads_ = scratch_.each_thread == 0 ? CoreCount() : 1 + (for_threads->bytes() / scratch_.each_thread);
  Report(State::LOADING);
  files.reserve = [&](MemoryEntry& own, uint64_t total) {
    absl::Status status = ReserveItemLog(own, total);
    // So that placement learns of it.
    if (!status.ok()) growth_.added_bytes = total / std::max<size_t>(files.shards.size(), 1);
    return status;
  };
  ASSIGN_OR_RETURN(std::unique_ptr<Resident> generation, means_.loader(files));
  entry->Settle(generation->bytes == 0 ? load_bytes_ : generation->bytes);
  load_ = key_.id;
  Serve(std::move(generation), entry);
  node_.metrics.loads.Increment();
  return absl::OkStatus();
}

void LocalCopy::ShareIfAlike(const LocalCopy& other) {
  if (resident_ || !other.resident_ || other.shard_ != shard_ || other.key_.manifest != key_.manifest) return;
  std::unique_ptr<Resident> generation = other.resident_->Share();
  if (generation == nullptr) return;
  load_ = other.load_;
  items_ = other.items_;
  mean_recall_ = other.mean_recall_;
  load_bytes_ = other.load_bytes_;
  sized_ = repairing_ = true;
  short_of_memory_ = false;
  problem_.clear();
  Serve(std::move(generation), other.entry_.lock());
  Report(state_);
}

void LocalCopy::Serve(std::unique_ptr<Resident> generation, const std::shared_ptr<MemoryEntry>& entry) {
  generation->key = key_;
  generation->model = model_;
  generation->shard = shard_.value_or(0);
  generation->bytes = entry->bytes();
  struct Entered {
    std::shared_ptr<MemoryEntry> entry;
    std::unique_ptr<Resident> generation;  // is freed first
  };
  const auto both = std::make_shared<Entered>(entry, std::move(generation));
  entry_ = entry;
  resident_ = {both, both->generation.get()};
  growth_ = resident_->growth();
  node_.serving.Add(resident_);
  LOG(INFO) << Name() << " is ready";
}

// A replica must ask for no more than the admission of writes has kept.
uint64_t LocalCopy::ScratchOfOneThread() const {
  return shard_ ? BuildingBytes(scratch_) : scratch_.once + scratch_.each_thread;
}

uint64_t LocalCopy::scratch_bytes() const {
  if (!sized_) return 0;
  if (!is_dealt_) return ScratchOfOneThread();
  const double grown =
      static_cast<double>(growth_.added_bytes) / static_cast<double>(std::max<uint64_t>(1, load_bytes_));
  return BuildingBytes({.once = static_cast<uint64_t>((1 + grown) * static_cast<double>(scratch_.once)),
                        .each_thread = scratch_.each_thread});
}

absl::StatusOr<std::shared_ptr<MemoryEntry>> LocalCopy::ReserveLoad() {
  auto entry = std::make_shared<MemoryEntry>(node_.ledger, MemoryUse::kGeneration);
  const absl::Status status = entry->Reserve(load_bytes_ + ScratchOfOneThread());
  short_of_memory_ = absl::IsResourceExhausted(status);
  RETURN_IF_ERROR(status);
  return entry;
}

absl::Status LocalCopy::ReserveItemLog(MemoryEntry& entry, uint64_t total) {
  const absl::Status status =
      entry.Reserve(total, node_.serving.Serves(key_.id) ? MemoryClaim::kConfirmed : MemoryClaim::kOrdinary);
  short_of_memory_ = absl::IsResourceExhausted(status);
  if (!short_of_memory_) return status;
  return absl::ResourceExhaustedError(absl::StrFormat(
      "it needs %d MiB of memory, and at least %d MiB for added items and changed attributes, which the "
      "limit of %d MiB does not leave; give the node more memory, or add replicas",
      load_bytes_ >> 20, total >> 20, node_.ledger->limit() >> 20));
}

void LocalCopy::FollowGrowth() {
  if (!resident_) return;
  const Growth now = resident_->growth();
  if (std::exchange(growth_, now) != now) Report(state_);
}

std::shared_ptr<const Resident> LocalCopy::TakeIfLost() {
  const absl::Status health = resident_ ? resident_->Health() : absl::OkStatus();
  if (health.ok()) return nullptr;
  std::shared_ptr<const Resident> lost = std::move(resident_);
  LOG(WARNING) << Name() << " is loaded again: " << health.message();
  fetch_.reset();
  repairing_ = false;
  problem_ = health.message();
  RetryNow();
  Report(State::PENDING);
  return lost;
}

void LocalCopy::Fail(const absl::Status& failure) {
  LOG(WARNING) << "cannot " << (resident_ ? "repair" : "load") << " " << Name()
               << ", and will try again: " << failure.message();
  node_.metrics.load_failures.Increment();
  // A loader that finds damage has read other bytes than were verified. The next attempt verifies again,
  // drops the file and fetches it, and until then no peer should copy from here.
  const bool fetched = (state_ == State::FETCHED || state_ == State::LOADING) && !absl::IsDataLoss(failure);
  // On a full disk, the generation that is wanted now comes before a quick rollback.
  if (!fetched && IsFullDisk(failure)) means_.clean_disk();

  fetch_.reset();
  repairing_ = resident_ != nullptr;
  problem_ = failure.message();
  // A gateway refuses all requests until it has the serving generation.
  const bool outage = absl::IsUnavailable(failure) || (!shard_ && fetched && node_.serving.Serves(key_.id));
  backoff_ = std::clamp(2 * backoff_, kFirstBackoff, outage ? kLongestBackoffInOutage : kLongestBackoff);
  retry_at_ = BootClock::now() + backoff_;
  Report(fetched ? State::FETCHED : State::PENDING);
}

void LocalCopy::Report(State::State state) {
  state_ = state;
  pb::GenerationStatus status;
  *status.mutable_generation() = RefOf(key_);
  status.set_state(!resident_ ? state : withheld_ ? State::FETCHED : State::READY);
  if (repairing_) status.set_repair(state);
  if (shard_) status.set_shard(*shard_);
  status.set_items(items_);
  status.set_mean_recall(mean_recall_);
  status.set_load_bytes(sized_ ? load_bytes_ + growth_.added_bytes : 0);
  status.set_changed_bytes(growth_.changed_bytes);
  status.set_added_items(growth_.added_items);
  status.set_shards_together(growth_.shards_together);
  if (resident_ && shard_) status.set_item_position(growth_.position);
  status.set_problem(problem_);
  status.set_short_of_memory(reports_shortage());
  if (fetch_) {
    for (const std::string& peer : fetch_->failed_peers()) status.add_failed_peers(peer);
  }
  node_.status.SetGeneration(status);
}

std::string LocalCopy::Name() const {
  return absl::StrCat(shard_ ? absl::StrCat("shard ", *shard_, " of ") : "", "generation ", key_.id);
}

std::vector<std::string> LocalCopy::Stamps() const {
  std::vector<std::string> stamps;
  stamps.reserve(digests_.size());
  for (const std::string& digest : digests_) stamps.push_back(means_.sources.cache.Stamp(digest));
  return stamps;
}

}  // namespace genpin
