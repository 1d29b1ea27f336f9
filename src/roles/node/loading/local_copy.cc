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
    if (short_of_memory_) return CheckMemory();  // spares a retry the hashing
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
  RETURN_IF_ERROR(CheckMemory());
  Report(State::LOADING);
  uint64_t reserved = 0;
  files.reserve = [&](uint64_t total) {
    if (total <= reserved) return absl::OkStatus();
    absl::Status status = Reserve(std::exchange(reserved, total), total);
    // So that placement learns of it.
    if (!status.ok()) growth_.added_bytes = total / std::max<size_t>(files.shards.size(), 1);
    return status;
  };
  ASSIGN_OR_RETURN(std::unique_ptr<Resident> generation, means_.loader(files));
  const uint64_t bytes = generation->bytes == 0 ? load_bytes_ : generation->bytes;
  load_ = key_.id;
  Serve(std::move(generation), bytes);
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
  Serve(std::move(generation), other.resident_->bytes);
  Report(state_);
}

void LocalCopy::Serve(std::unique_ptr<Resident> generation, uint64_t bytes) {
  generation->key = key_;
  generation->model = model_;
  generation->shard = shard_.value_or(0);
  generation->bytes = bytes;
  resident_ = std::move(generation);
  growth_ = resident_->growth();
  node_.serving.Add(resident_);
  LOG(INFO) << Name() << " is ready";
}

absl::Status LocalCopy::CheckMemory() {
  // Beside added items it must ask for no more than their admission has kept.
  const uint64_t scratch =
      means_.other_memory > 0 ? BuildingBytes(scratch_) : scratch_.once + scratch_.each_thread;
  const absl::StatusOr<uint64_t> left =
      means_.memory.Take(load_bytes_ + scratch, means_.memory_limit, node_.options.free_idle_memory);
  short_of_memory_ = absl::IsResourceExhausted(left.status());
  // Requests keep the other half.
  most_threads_ = 1 + (left.value_or(0) / 2 / std::max<uint64_t>(scratch_.each_thread, 1));
  return left.status();
}

absl::Status LocalCopy::Reserve(uint64_t held, uint64_t total) {
  // The shard itself has yet to be loaded. Confirmed items of a serving generation come before room for
  // requests.
  const uint64_t limit = means_.memory_limit - load_bytes_ + (node_.serving.Serves(key_.id) ? kHeadroom : 0);
  const absl::Status status =
      means_.memory.Take(total - held, limit, node_.options.free_idle_memory).status();
  short_of_memory_ = absl::IsResourceExhausted(status);
  if (!short_of_memory_) return status;
  return absl::ResourceExhaustedError(absl::StrFormat(
      "it needs %d MiB of memory, and at least %d MiB for added items and changed attributes, which the "
      "limit of %d MiB does not leave; give the node more memory, or add replicas",
      load_bytes_ >> 20, total >> 20, means_.memory_limit >> 20));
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
