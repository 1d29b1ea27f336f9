// Keeps a replica's shards level with the item log.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "io/etcd/etcd_mirror.h"
#include "prometheus/gauge.h"
#include "prometheus/registry.h"
#include "roles/node/wakeup.h"
#include "roles/replica/added/added_shards.h"
#include "roles/replica/added/leaders_store.h"

namespace genpin {

// Thread-safe. What it is given must outlive it.
class ItemFollower {
 public:
  // It is told, again and again, up to where all shards have the changes of attributes, and what part of the
  // log is lost, if one stops them.
  using OnRead = std::function<void(uint64_t, const absl::Status&)>;
  // Whether the replica is to hold that shard.
  using Assigned = std::function<bool(uint32_t shard_count, uint32_t shard)>;
  // As Background::rest, for merges.
  using Rest = std::function<Duration(Duration)>;
  ItemFollower(
      Etcd& etcd, StoreLayout catalog, Path data_dir, TlsContext tls, std::function<Takedowns()> takedowns,
      prometheus::Registry& registry, OnRead on_read = [](uint64_t, const absl::Status&) {},
      std::shared_ptr<MemoryLedger> ledger = std::make_shared<MemoryLedger>(),
      Assigned assigned = [](uint32_t, uint32_t) { return true; }, Rest rest = nullptr);

  // The added items of a shard that is being loaded, which have caught up with the log. They are followed for
  // as long as anyone holds them.
  absl::StatusOr<std::shared_ptr<AddedShards>> Join(const LocalGeneration& files);

  std::vector<std::shared_ptr<AddedShards>> Of(std::string_view manifest) const;

  // Fails until its shards have been held against the epoch of the log that etcd has now. After a restore
  // they may claim positions that the log has used again.
  absl::Status CheckHasHeardEtcd();

  // Ends its threads, and so its calls of `takedowns`, `on_read` and `assigned`.
  void Stop();

  // Call about once a second.
  void UpdateMetrics();

 private:
  struct Followed {
    std::string manifest;
    std::weak_ptr<AddedShards> added;
  };

  // With a head that none of them is past.
  std::vector<std::shared_ptr<AddedShards>> All(pb::ItemLogHead* head = nullptr) const;
  // Fails at once if they would again find no memory, so that a retry reads nothing.
  absl::StatusOr<Reserver> ReserverFor(const LocalGeneration& files, const std::vector<uint32_t>& shards);
  void Raise(pb::ItemLogHead head);
  void Hear(const EtcdMirror::News& news);
  absl::StatusOr<pb::ItemLogHead> ReadHead();
  pb::ItemLogHead KnownHead() const;
  bool StoreAnswers() const;
  // Returns whether some peer has given its shelves for that shard.
  bool CopyFromPeer(const LocalGeneration& files);
  // A store that is not mounted has lost nothing.
  absl::Status Blame(const absl::Status& status) const;
  void Follow(const std::stop_token& stop);
  absl::Status TakeTurn();
  absl::Status FindHead();
  absl::Status Advance();
  void ShareChanges();
  uint64_t ChangesRead() const;
  void KeepMerging(const std::stop_token& stop);

  Etcd& etcd_;
  const ItemLog log_;
  const Path data_dir_;
  const std::shared_ptr<SegmentReader> reader_;
  const std::function<Takedowns()> takedowns_;
  const OnRead on_read_;
  const std::shared_ptr<MemoryLedger> ledger_;
  const Assigned assigned_;
  const Rest rest_;
  prometheus::Gauge& position_;
  prometheus::Gauge& lag_;
  prometheus::Gauge& items_;
  LeadersStore leaders_store_{data_dir_};
  Wakeup follower_wakeup_;
  Wakeup merger_wakeup_;
  std::atomic<bool> has_asked_store_ = false;

  mutable absl::Mutex mutex_;
  std::vector<Followed> followed_ ABSL_GUARDED_BY(mutex_);
  // By manifest and shards: the bytes for which their last load found no memory.
  std::map<std::pair<std::string, std::vector<uint32_t>>, uint64_t> lacked_ ABSL_GUARDED_BY(mutex_);
  pb::ItemLogHead head_ ABSL_GUARDED_BY(mutex_);
  bool doubted_ ABSL_GUARDED_BY(mutex_) = false;       // etcd has gone back
  std::string heard_epoch_ ABSL_GUARDED_BY(mutex_);    // of etcd's head
  std::string checked_epoch_ ABSL_GUARDED_BY(mutex_);  // what that was before the last whole turn of Follow
  std::map<uint64_t, Instant> unread_ ABSL_GUARDED_BY(mutex_);  // positions, and when each was heard of

  // These run threads, so they go first.
  EtcdMirror mirror_;
  std::jthread follower_;
  std::jthread merger_;
};

}  // namespace genpin
