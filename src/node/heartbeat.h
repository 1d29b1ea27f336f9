// A node's conversation with etcd: it keeps its lease, writes its status, and reads the record and
// its plan. On a gateway, each such exchange is also a permit round.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "control/etcd.h"
#include "control/etcd_mirror.h"
#include "node/context.h"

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
  bool ExchangeIsDue(const pb::NodeStatus& status);
  absl::Status Exchange(const pb::NodeStatus& status);
  absl::Status Hear(const KeyValues& values, uint64_t incarnation, Instant began, bool wrote);
  Duration Interval() const;

  std::vector<std::string> WatchedKeys() const;
  void OnWatched(const std::vector<Etcd::Entry>& changes);

  NodeContext& node_;
  Etcd& etcd_;
  const std::function<LoadReport()> report_;
  std::atomic<bool> look_again_ = true;
  std::atomic<Instant> quiet_until_;  // the next exchange is due then, at the latest
  std::atomic<Duration> spread_{};    // over which replicas read a new record

  // The thread's own.
  bool may_write_ = false;  // the node has joined, and etcd is not known to be another cluster's
  bool has_planner_ = false;
  int64_t lease_ = 0;
  Instant lease_renewed_;
  std::string status_written_;  // without its load
  std::string member_in_etcd_;

  std::jthread thread_;
  // Only a hint to read again. A watch may lag, and acting on an older record would drop a staged
  // generation that has been reported ready.
  EtcdMirror mirror_;
};

}  // namespace genpin
