#include "roles/node/local_copy.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "base/random_delay.h"
#include "base/status.h"
#include "roles/node/memory.h"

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

}  // namespace

LocalCopy::LocalCopy(const Means& means, GenerationKey key, std::optional<uint32_t> shard)
    : means_(means), node_(means.sources.node), key_(std::move(key)), shard_(shard) {
  Report(State::PENDING);
}

LocalCopy::~LocalCopy() {
  node_.status.RemoveGeneration(key_.id);
  node_.serving.Remove(key_.id);
}

bool LocalCopy::CanAdvance() const {
  const Instant now = BootClock::now();
  if (!unfinished()) return now >= verify_at_ || node_.complaints != complaints_ || Stamps() != stamps_;
  return now >= retry_at_ && (!awaits_order_ || node_.view.OrderFor(key_.id, fetch_->failed_peers()));
}

void LocalCopy::Advance(const std::stop_token& stop) {
  if (const absl::Status outcome = Step(stop); !outcome.ok()) Fail(outcome);
}

absl::Status LocalCopy::Step(const std::stop_token& stop) {
  // Verify what the disk has.
  if (!fetch_) {
    if (short_of_memory_) RETURN_IF_ERROR(CheckMemory());  // spares a retry the hashing
    complaints_ = node_.complaints;
    RETURN_IF_ERROR(fetch_.emplace(means_.sources, key_, shard_).Begin(/*was_there=*/!unfinished()));
    repairing_ = resident_ != nullptr;
  }
  // Make room, now that it is known which old files this generation shares. Later generations stay: a node
  // that has just started may not have heard what is staged.
  if (fetch_->has_manifest() && !std::exchange(made_room_, true)) {
    items_ = fetch_->items();
    means_.clean_disk(key_.id, DiskCache::kKeptForRollback);
  }
  // Fetch the rest, from where the controller says.
  if (!fetch_->complete()) {
    const std::optional<pb::FetchOrder> order = node_.view.OrderFor(key_.id, fetch_->failed_peers());
    awaits_order_ = !order;
    Report(order ? State::FETCHING : State::WAITING);
    return order ? fetch_->Continue(*order, stop) : absl::OkStatus();
  }
  // Load, unless this was only a look at the files or their repair.
  ASSIGN_OR_RETURN(const LocalGeneration files, fetch_->Finish());
  digests_ = fetch_->Digests();
  stamps_ = Stamps();
  if (!resident_) RETURN_IF_ERROR(Load(files));

  fetch_.reset();
  repairing_ = false;
  problem_.clear();
  backoff_ = {};
  verify_at_ = BootClock::now() + RandomDelay(kVerifyInterval / 2, kVerifyInterval * 3 / 2);
  Report(State::READY);
  return absl::OkStatus();
}

absl::Status LocalCopy::Load(const LocalGeneration& files) {
  memory_ = MemoryToLoad(files.manifest, shard_);
  state_ = State::FETCHED;
  RETURN_IF_ERROR(CheckMemory());
  Report(State::LOADING);
  ASSIGN_OR_RETURN(std::unique_ptr<Resident> generation, means_.loader(files));
  generation->key = key_;
  generation->shard = files.shard;
  resident_ = std::move(generation);
  node_.serving.Add(resident_);
  node_.metrics.loads.Increment();
  LOG(INFO) << "generation " << key_.id << " is ready";
  return absl::OkStatus();
}

absl::Status LocalCopy::CheckMemory() {
  absl::Status fits = CheckFitsNow(memory_, means_.memory_limit);
  short_of_memory_ = !fits.ok();
  return fits;
}

void LocalCopy::Fail(const absl::Status& failure) {
  LOG(WARNING) << "cannot " << (resident_ ? "repair" : "load") << " generation " << key_.id
               << ", and will try again: " << failure.message();
  node_.metrics.load_failures.Increment();
  // A loader that finds damage has read other bytes than were verified. The next attempt verifies again,
  // drops the file and fetches it, and until then no peer should copy from here.
  const bool fetched = (state_ == State::FETCHED || state_ == State::LOADING) && !absl::IsDataLoss(failure);
  // On a full disk, the generation that is wanted now comes before a quick rollback.
  if (!fetched && absl::IsResourceExhausted(failure)) means_.clean_disk(UINT64_MAX, 0);

  fetch_.reset();
  awaits_order_ = false;
  repairing_ = resident_ != nullptr;
  problem_ = failure.message();
  backoff_ = std::clamp(2 * backoff_, kFirstBackoff,
                        absl::IsUnavailable(failure) ? kLongestBackoffInOutage : kLongestBackoff);
  retry_at_ = BootClock::now() + backoff_;
  Report(fetched ? State::FETCHED : State::PENDING);
}

void LocalCopy::Report(State::State state) {
  state_ = state;
  pb::GenerationStatus status;
  *status.mutable_generation() = RefOf(key_);
  status.set_state(resident_ ? State::READY : state);
  if (repairing_) status.set_repair(state);
  status.set_items(items_);
  status.set_problem(problem_);
  if (fetch_) {
    for (const std::string& peer : fetch_->failed_peers()) status.add_failed_peers(peer);
  }
  node_.status.SetGeneration(status);
}

std::vector<std::string> LocalCopy::Stamps() const {
  std::vector<std::string> stamps;
  stamps.reserve(digests_.size());
  for (const std::string& digest : digests_) stamps.push_back(means_.sources.cache.Stamp(digest));
  return stamps;
}

}  // namespace genpin
