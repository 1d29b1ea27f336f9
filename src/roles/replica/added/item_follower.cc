#include "roles/replica/added/item_follower.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "base/metrics.h"
#include "base/status.h"
#include "base/threads.h"
#include "io/store/deadline.h"
#include "roles/node/loading/allocator.h"
#include "roles/replica/added/shelf_sharing.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEtcdTimeout = 2s;
constexpr Duration kStoreTimeout = 2s;
constexpr Duration kRetryInterval = 500ms;
constexpr Duration kIdleInterval = 5s;
// The mirror reads etcd more often than this, unless it is cut off.
constexpr Duration kPatienceWithEtcd = 45s;
// By then a replica that has restarted has loaded all that it is to hold.
constexpr Duration kCleaningInterval = 10min;
constexpr int kSecondsBetweenWarnings = 10;

}  // namespace

ItemFollower::ItemFollower(Etcd& etcd, StoreLayout catalog, Path data_dir, TlsContext tls,
                           std::function<Takedowns()> takedowns, prometheus::Registry& registry,
                           OnRead on_read, std::shared_ptr<MemoryLedger> ledger, Assigned assigned, Rest rest)
    : etcd_(etcd),
      log_(catalog),
      data_dir_(std::move(data_dir)),
      reader_(std::make_shared<SegmentReader>(log_, std::move(tls))),
      takedowns_(std::move(takedowns)),
      on_read_(std::move(on_read)),
      ledger_(std::move(ledger)),
      assigned_(std::move(assigned)),
      rest_(std::move(rest)),
      position_(
          Gauge(registry, "genpin_item_log_position", "The position that all its shards have reached.")),
      lag_(Gauge(registry, "genpin_item_log_lag_seconds",
                 "How long it has known of a position of the item log that it has not reached.")),
      items_(
          Gauge(registry, "genpin_added_items", "Items in memory that were added after an index was built.")),
      mirror_(etcd, {ItemLog::kHeadKey}, std::bind_front(&ItemFollower::Hear, this)),
      follower_(std::bind_front(&ItemFollower::Follow, this)),
      merger_(std::bind_front(&ItemFollower::KeepMerging, this)) {}

void ItemFollower::Stop() {
  follower_ = {};
  merger_ = {};
}

absl::StatusOr<std::shared_ptr<AddedShards>> ItemFollower::Join(const LocalGeneration& files) {
  std::vector<uint32_t> shards = files.shards;
  if (!std::ranges::binary_search(shards, files.shard)) shards = {files.shard};
  for (const std::shared_ptr<AddedShards>& added : Of(files.key.manifest)) {
    const std::vector<uint32_t> its = added->shards();
    if (std::ranges::binary_search(its, files.shard)) return added;
    std::erase_if(shards, [&](uint32_t shard) { return std::ranges::binary_search(its, shard); });
  }
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ReadHead());
  std::shared_ptr<AddedShards> added;
  const auto read = [&]() -> absl::Status {
    const std::vector<uint32_t> shelved =
        SegmentShelf::Find(data_dir_, LabelOfAdditions(files.manifest->index(), shards), files.shard)
            .shards();
    std::vector<uint32_t> together;
    std::ranges::set_intersection(shards, shelved, std::back_inserter(together));
    added = std::make_shared<AddedShards>(reader_, files.manifest, together, data_dir_, shelved, ledger_,
                                          head.entry());
    ASSIGN_OR_RETURN(const Reserver reserve, ReserverFor(files, together));
    return Blame(added->Advance(head, takedowns_(), reserve));
  };
  // A silent store would take minutes to fail, in which the node fetches no other shard.
  std::optional<StoreDeadline> deadline;
  if (head.position() > 0 && !StoreAnswers() && CopyFromPeer(files)) deadline.emplace(kStoreTimeout);
  absl::Status level = read();
  if (absl::IsUnavailable(level) && CopyFromPeer(files)) level = read();
  // The store may have gone between the newest entry's commit and its reading. Then no replica has that one.
  if (!absl::IsUnavailable(level) || added->view()->position + 1 < head.position())
    RETURN_IF_ERROR(Annotate(level, "cannot catch up with the item log"));
  {
    const absl::MutexLock lock(mutex_);
    std::erase_if(followed_, [](const Followed& one) { return one.added.expired(); });
    lacked_.clear();
    followed_.push_back({files.key.manifest, added});
  }
  follower_wakeup_.Notify();
  return added;
}

bool ItemFollower::StoreAnswers() const {
  const StoreDeadline deadline(kStoreTimeout);
  return log_.catalog().ReadConfig().ok();
}

bool ItemFollower::CopyFromPeer(const LocalGeneration& files) {
  // A listing has only the floor of `default`, and keeps an old id for that.
  const Etcd::Result nodes = etcd_.Run({.reads = {keys::kStatuses}}, kEtcdTimeout).value_or(Etcd::Result());
  for (const auto& [key, value] : nodes.values) {
    pb::NodeStatus node;
    if (!node.ParseFromString(value) || IsGateway(node)) continue;
    Lengthen(node);
    if (!IsReady(node, RefOf(files.key), files.shard)) continue;
    const pb::Member& peer = node.member();
    const absl::Status copied =
        CopyShelves(*reader_, peer.peer_address(), files.manifest->index(), files.shard, data_dir_);
    if (copied.ok()) return true;
    LOG_EVERY_N_SEC(WARNING, kSecondsBetweenWarnings)
        << "cannot copy the item log from " << peer.name() << ": " << copied.message();
  }
  return false;
}

absl::Status ItemFollower::Blame(const absl::Status& status) const {
  if (!absl::IsDataLoss(status) || !absl::IsNotFound(log_.catalog().ReadConfig().status())) return status;
  return absl::UnavailableError("the store holds no cluster, as if it were not mounted");
}

absl::StatusOr<Reserver> ItemFollower::ReserverFor(const LocalGeneration& files,
                                                   const std::vector<uint32_t>& shards) {
  const std::pair load(files.key.manifest, shards);
  absl::ReleasableMutexLock lock(mutex_);
  const uint64_t lacked = lacked_.contains(load) ? lacked_.at(load) : 0;
  lock.Release();
  if (lacked > 0) {
    MemoryEntry trial(ledger_, MemoryUse::kItemLog);
    RETURN_IF_ERROR(files.reserve(trial, lacked));
  }
  return [this, &files, load](MemoryEntry& entry, uint64_t bytes) {
    absl::Status status = files.reserve(entry, bytes);
    const absl::MutexLock noting(mutex_);
    if (absl::IsResourceExhausted(status)) lacked_[load] = bytes;
    return status;
  };
}

// Either of etcd and the store will do. The store is asked once, since etcd may have been restored.
absl::StatusOr<pb::ItemLogHead> ItemFollower::ReadHead() {
  const absl::StatusOr<Etcd::Result> found = etcd_.Run({.reads = {ItemLog::kHeadKey}}, kEtcdTimeout);
  if (found.ok()) leaders_store_.Ask(etcd_, kEtcdTimeout);
  ASSIGN_OR_RETURN(pb::ItemLogHead head,
                   ItemLog::ParseHead(found.ok() ? found->Find(ItemLog::kHeadKey) : std::nullopt));
  if (!found.ok()) {
    const absl::StatusOr<pb::ItemLogHead> stored = log_.Confirm(KnownHead());
    RETURN_IF_ERROR(Annotate(stored.status(), "cannot find the end of the item log"));
    RETURN_IF_ERROR(leaders_store_.Check(log_.catalog()));
    head = *stored;
  } else if (!has_asked_store_) {
    const StoreDeadline deadline(kStoreTimeout);
    const absl::StatusOr<pb::ItemLogHead> stored = log_.Confirm(head);
    if (absl::IsDataLoss(stored.status())) return stored.status();
    if (stored.ok() && stored->position() > head.position())
      RETURN_IF_ERROR(leaders_store_.Check(log_.catalog()));
    has_asked_store_ = true;
    head = stored.value_or(head);
  }
  Raise(std::move(head));
  return KnownHead();
}

pb::ItemLogHead ItemFollower::KnownHead() const {
  const absl::MutexLock lock(mutex_);
  return head_;
}

std::vector<std::shared_ptr<AddedShards>> ItemFollower::All(pb::ItemLogHead* head) const {
  std::vector<std::shared_ptr<AddedShards>> all;
  const absl::MutexLock lock(mutex_);
  for (const Followed& one : followed_) {
    if (std::shared_ptr<AddedShards> added = one.added.lock()) all.push_back(std::move(added));
  }
  if (head != nullptr) *head = head_;
  return all;
}

std::vector<std::shared_ptr<AddedShards>> ItemFollower::Of(std::string_view manifest) const {
  std::vector<std::shared_ptr<AddedShards>> found;
  const absl::MutexLock lock(mutex_);
  for (const Followed& one : followed_) {
    if (one.manifest != manifest) continue;
    if (std::shared_ptr<AddedShards> added = one.added.lock()) found.push_back(std::move(added));
  }
  return found;
}

void ItemFollower::UpdateMetrics() {
  pb::ItemLogHead head;
  const std::vector<std::shared_ptr<AddedShards>> all = All(&head);
  uint64_t position = head.position();
  size_t items = 0;
  for (const auto& added : all) {
    position = std::min(position, added->view()->position);
    items += added->items();
  }
  position_.Set(static_cast<double>(position));
  items_.Set(static_cast<double>(items));
  const absl::MutexLock lock(mutex_);
  unread_.erase(unread_.begin(), unread_.upper_bound(position));
  lag_.Set(unread_.empty() ? 0 : (BootClock::now() - unread_.begin()->second) / 1.0s);
}

void ItemFollower::Raise(pb::ItemLogHead head) {
  {
    const absl::MutexLock lock(mutex_);
    if (head.position() <= head_.position()) return;
    head_ = std::move(head);
    const Instant now = BootClock::now();
    if (unread_.empty() || now - unread_.rbegin()->second >= 1s) unread_.emplace(head_.position(), now);
  }
  follower_wakeup_.Notify();
}

void ItemFollower::Hear(const EtcdMirror::News& news) {
  for (const Etcd::Entry& change : news.changes) {
    absl::StatusOr<pb::ItemLogHead> head = ItemLog::ParseHead(change.value);
    LOG_IF_EVERY_N_SEC(WARNING, !head.ok(), kSecondsBetweenWarnings) << head.status().message();
    if (!head.ok()) continue;
    reader_->SetRelays({head->relays().begin(), head->relays().end()});
    {
      const absl::MutexLock lock(mutex_);
      heard_epoch_ = head->entry().epoch();
      doubted_ = head->position() < head_.position() ||
                 (head->position() == head_.position() && head->digest() != head_.digest());
    }
    Raise(*std::move(head));
    follower_wakeup_.Notify();
  }
}

void ItemFollower::Follow(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  // One thread, so that the others go on scanning.
  AtOwnPriority({.threads = [] { return 1; }, .cancelled = [&] { return stop.stop_requested(); }}, [&] {
    while (!stop.stop_requested()) {
      absl::Status status = TakeTurn();
      // An outage of the store shows by itself.
      const bool shows =
          absl::IsDataLoss(status) || absl::IsFailedPrecondition(status) || absl::IsResourceExhausted(status);
      on_read_(ChangesRead(), shows ? status : absl::OkStatus());
      LOG_IF_EVERY_N_SEC(WARNING, !status.ok() && !stop.stop_requested(), kSecondsBetweenWarnings)
          << "cannot follow the item log: " << status.message();
      follower_wakeup_.Wait(stop, status.ok() ? kIdleInterval : kRetryInterval);
    }
  });
}

absl::Status ItemFollower::TakeTurn() {
  absl::ReleasableMutexLock lock(mutex_);
  const std::string epoch = heard_epoch_;
  lock.Release();
  const absl::Status found = FindHead();
  const absl::Status advanced = Blame(Advance());
  RETURN_IF_ERROR(found);
  const absl::MutexLock again(mutex_);
  checked_epoch_ = epoch;
  return advanced;
}

absl::Status ItemFollower::CheckHasHeardEtcd() {
  if (All().empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::ItemLogHead hint, ItemLog::ReadHint(etcd_));
  const absl::MutexLock lock(mutex_);
  if (hint.position() == 0 || hint.entry().epoch() == checked_epoch_) return absl::OkStatus();
  return absl::UnavailableError(
      "the cluster has been recovered, and this replica has yet to check its item log");
}

// Asks the store, where etcd's word will not do.
absl::Status ItemFollower::FindHead() {
  absl::ReleasableMutexLock lock(mutex_);
  const pb::ItemLogHead known = head_;
  const bool doubted = doubted_;
  lock.Release();
  if (!doubted) {
    if (All().empty() || mirror_.as_of() > BootClock::now() - kPatienceWithEtcd) return absl::OkStatus();
    ASSIGN_OR_RETURN(pb::ItemLogHead head, log_.Confirm(known));
    if (head.position() > known.position()) RETURN_IF_ERROR(leaders_store_.Check(log_.catalog()));
    Raise(std::move(head));
    return absl::OkStatus();
  }
  // A store that is not there must not pass for one with an empty log.
  RETURN_IF_ERROR(log_.catalog().ReadConfig().status());
  leaders_store_.Ask(etcd_, kEtcdTimeout);
  RETURN_IF_ERROR(leaders_store_.Check(log_.catalog()));
  ASSIGN_OR_RETURN(pb::ItemLogHead newest, log_.ReadNewest());
  const absl::MutexLock again(mutex_);
  if (head_.digest() != known.digest()) return absl::OkStatus();
  doubted_ = false;
  head_ = std::move(newest);
  unread_.erase(unread_.upper_bound(head_.position()), unread_.end());
  return absl::OkStatus();
}

absl::Status ItemFollower::Advance() {
  pb::ItemLogHead head;
  absl::Status status;
  for (const auto& added : All(&head)) {
    added->LetGo(assigned_);
    status.Update(added->Advance(head, takedowns_()));
  }
  ShareChanges();
  merger_wakeup_.Notify();
  return status;
}

void ItemFollower::ShareChanges() {
  absl::ReleasableMutexLock lock(mutex_);
  const std::vector<Followed> all = followed_;
  lock.Release();
  std::map<std::string_view, std::shared_ptr<AddedShards>> oldest;  // by manifest
  for (const Followed& one : all) {
    const std::shared_ptr<AddedShards> added = one.added.lock();
    if (added == nullptr) continue;
    if (const auto [first, is_new] = oldest.try_emplace(one.manifest, added); !is_new)
      added->ShareChangesOf(*first->second);
  }
}

uint64_t ItemFollower::ChangesRead() const {
  uint64_t read = LastSegmentOf(StreamOf(KnownHead(), "")).position;
  for (const auto& added : All()) read = std::min(read, added->changes_read());
  return read;
}

void ItemFollower::KeepMerging(const std::stop_token& stop) {
  // A merge holds its items twice. It may take a quarter of the spare memory, and ends if a load needs that.
  std::atomic<uint64_t> allowed = 0;
  EnterBackground(
      {.cancelled = [&] { return stop.stop_requested() || (allowed > 0 && ledger_->overdrawn()); },
       .rest = rest_});
  for (Instant cleaned = BootClock::now(); !stop.stop_requested();) {
    if (BootClock::now() >= cleaned + kCleaningInterval) {
      std::set<Path> in_use;
      for (const auto& added : All()) in_use.insert(added->shelf().directory());
      SegmentShelf::Clean(data_dir_, in_use);
      if (const auto all = All(); !all.empty()) {
        const StoreDeadline deadline(stop);
        all.front()->PackShelvedChanges(KnownHead()).IgnoreError();  // it only saves disk
      }
      cleaned = BootClock::now();
    }
    bool merged = false;
    for (const auto& added : All()) {
      const std::unique_ptr<MemoryEntry> loan = ledger_->Borrow(ledger_->spare() / 4);
      allowed = loan->bytes();
      added->SettleAttributes(std::max(allowed.load(), kLeastStepBytes));
      const absl::StatusOr<bool> outcome =
          added->Merge(takedowns_(), std::max(allowed.load(), kLeastStepBytes));
      LOG_IF_EVERY_N_SEC(WARNING, !outcome.ok() && !BackgroundCancelled(), kSecondsBetweenWarnings)
          << "cannot merge added items: " << outcome.status().message();
      merged |= outcome.value_or(false);
    }
    allowed = 0;
    if (merged) ReturnFreedMemoryIfShort(ledger_->spare());
    if (!merged) merger_wakeup_.Wait(stop, kIdleInterval);
  }
}

}  // namespace genpin
