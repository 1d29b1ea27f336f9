// One network thread's view of the replicas. It has its own links, and a round stays on one lane, so
// nothing here needs a lock.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "roles/gateway/metrics/metrics.h"
#include "roles/gateway/scatter/links.h"
#include "roles/gateway/scatter/round.h"
#include "roles/gateway/scatter/routes.h"

namespace genpin {

struct LaneOptions {
  // Thread-safe, and as those of Node.
  std::function<std::shared_ptr<const ReplicaList>()> replicas;
  std::function<std::string()> cluster_id;
  boost::asio::ssl::context* tls = nullptr;                            // must outlive the lane
  std::function<void(const std::vector<uint64_t>&)> report_unreached;  // as Node's; may be null
  std::function<Standpoint()> standpoint = [] { return Standpoint(); };
  std::shared_ptr<Sightings> sightings = std::make_shared<Sightings>();  // of all lanes with these options
};

// Use only on the one thread that runs `io`.
class Lane {
 public:
  Lane(boost::asio::io_context& io, LaneOptions options, GatewayMetrics& metrics);
  // `io` must have stopped.
  ~Lane();

  // Call before each departure.
  void FollowDirectory();
  // Valid until the thread's next task.
  const Routes& RoutesFor(const Round& round);
  DataName NameOf(const Round& round) const { return {context_.cluster_id, round.key}; }
  // Asks every linked replica what it holds, since a shard is short of copies.
  void Inquire(const Round& round);
  // Whether a replica may prove to hold the generation in a moment.
  bool Unproven(const Round& round) const;
  // If a replica has retired `generation`, the floor that it named. Otherwise 0.
  uint64_t FloorPast(uint64_t generation) const;
  // How many shards had no replica when the generation was last routed. Any thread may call this.
  size_t Unreachable(uint64_t generation) const;
  // The least time between batches, on a gateway of so many lanes. Any thread may call this.
  Duration BatchGap(size_t lanes) const;
  // As the latest Routes were. Any thread may call this.
  bool pooled() const { return pooled_cores_ > 0; }
  // Whether other rounds would hardly notice if this thread merged so many queries.
  bool HasTimeFor(size_t queries) const;
  // Whether rounds wait for a few shards whose copies are all silent. That is no sign of load, as it would be
  // with most shards. Any thread may call this.
  bool stalled() const { return stalled_; }
  // Whether some replica has answered lately. Any thread may call this.
  bool in_touch() const { return upkeeps_in_touch_ > 0; }

  // How much longer than the shortest ever seen a frame's time in the network is.
  Duration Congestion(Duration transit) {
    return transit - (shortest_transit_ = std::min(shortest_transit_, transit));
  }
  Duration patience() const { return *context_.patience; }
  // That of the set whose frames begin with this shard. By the patience for all, the set with the most work
  // would get the most hedges too. But shards that are divided have one reader, which must not set its own
  // bar. Look-ups count as a set of their own.
  Patience& PatienceOfSet(const Round& round, uint32_t shard) {
    return set_patience_.try_emplace(SetOf(round, shard), context_.patience).first->second;
  }
  // Lives as long as the lane.
  HedgeBudget& HedgesOfSet(const Round& round, uint32_t shard) { return set_hedges_[SetOf(round, shard)]; }
  boost::asio::io_context& io() const { return context_.io; }
  GatewayMetrics& metrics() const { return metrics_; }

 private:
  void Upkeep();
  uint32_t SetOf(const Round& round, uint32_t shard) {
    if (IsLookUp(round.sections)) return kMaxFrameShards + 1;
    return RoutesFor(round).IsDivided(shard) ? kMaxFrameShards : shard;
  }

  const LaneOptions options_;
  const size_t cores_;  // of the gateway
  GatewayMetrics& metrics_;
  LinkContext context_;
  Standpoint standpoint_;  // as of the last upkeep
  Links links_{context_};
  std::map<uint64_t, Routes> routes_;  // by generation
  std::map<uint32_t, Patience> set_patience_;
  std::map<uint32_t, HedgeBudget> set_hedges_;
  uint64_t routed_changes_ = 0;
  std::atomic<uint64_t> unreachable_ = 0;  // a generation, and a number of its shards
  std::atomic<size_t> width_ = 1;
  std::atomic<double> pooled_cores_ = 0;
  std::atomic<Duration> recent_patience_{};
  double cpu_seconds_ = 0;  // of the thread, at the last upkeep
  double busy_ = 0;         // the share of its time
  std::atomic<bool> stalled_ = false;
  std::atomic<int> upkeeps_in_touch_ = 0;
  Duration shortest_transit_ = Duration::max();
};

}  // namespace genpin
