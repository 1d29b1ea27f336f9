// A node's conversation with etcd: it keeps its lease, writes its status, reads the record and
// follows its plan. On a gateway, each reading of the record is also a permit round.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "io/etcd/etcd.h"
#include "io/etcd/etcd_mirror.h"
#include "roles/node/context.h"
#include "roles/node/loading/memory.h"
#include "roles/node/membership/name_claim.h"

namespace genpin {

class Heartbeat {
 public:
  Heartbeat(NodeContext& node, Etcd& etcd, std::function<LoadReport()> report);

  // Reads the record soon, whether or not the watch has seen it change. Thread-safe.
  void LookAgain();

 private:
  void Run(const std::stop_token& stop);
  void Measure();
  absl::Status Beat();
  absl::Status KeepLease();
  void HearWatchedRecord();
  bool ExchangeIsDue(const pb::NodeStatus& status);
  absl::Status Exchange(const pb::NodeStatus& status);
  absl::Status Hear(const Etcd::Result& result, Instant began, bool wrote);
  absl::StatusOr<bool> MayJoin(std::string_view value, const std::optional<std::string>& store_url);
  absl::Status HearRecord(std::string_view value, Instant began, bool wrote);
  Duration Interval() const;

  std::vector<std::string> WatchedKeys() const;
  void OnWatched(const EtcdMirror::News& news);
  void FollowPlan();

  NodeContext& node_;
  Etcd& etcd_;
  const std::function<LoadReport()> report_;
  std::atomic<bool> look_again_ = true;
  std::atomic<int64_t> replicas_ = 0;  // processes, if all have as many shards as this one

  // Replicas: the last record that the watch gave, and when to act on it. Both change under the lock.
  absl::Mutex mutex_;
  Etcd::Entry watched_record_ ABSL_GUARDED_BY(mutex_);
  std::atomic<Instant> watched_due_ = Instant::max();
  // The last that the watch gave, while its assignment may yet be taken.
  std::optional<pb::NodePlan> plan_ ABSL_GUARDED_BY(mutex_);

  // The thread's own.
  bool may_write_ = false;  // the node has joined, and etcd is not known to be another cluster's
  bool dropped_ = false;    // its lease has ended, and it has not returned yet
  bool has_planner_ = false;
  int64_t revision_heard_ = 0;
  uint64_t changes_read_ = 0;
  Instant quiet_until_;  // the next exchange is due then, at the latest
  int64_t lease_ = 0;
  Instant lease_renewed_;
  std::string status_written_;  // the part that is news
  std::string member_in_etcd_;
  NameClaim claim_;
  RecentMemory memory_;

  EtcdMirror mirror_;
  std::jthread thread_;
};

}  // namespace genpin
