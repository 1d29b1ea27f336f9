// Carries rounds to the replicas and back, on network threads that take them in turn.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>

#include "io/net/event_loop.h"
#include "roles/gateway/scatter/departures.h"

namespace genpin {

// Thread-safe.
class Scatter {
 public:
  Scatter(LaneOptions options, size_t threads, GatewayMetrics& metrics) {
    // The first lane speaks for all.
    for (; lanes_.size() < threads; options.report_unreached = nullptr) lanes_.emplace_back(options, metrics);
  }

  // Waits for the network threads to end. Rounds that are under way are never done.
  void Stop() {
    for (LaneThread& thread : lanes_) thread.loop.Stop();
  }

  std::shared_ptr<const BatchToken> NewBatch() { return std::make_shared<BatchToken>(turns_++, BatchGap()); }

  // The least time between batches.
  Duration BatchGap() const { return lanes_.front().lane.BatchGap(lanes_.size()); }
  // Whether all replicas compete for the same cores.
  bool pooled() const { return lanes_.front().lane.pooled(); }

  void Submit(Round round) {
    LaneThread& thread = lanes_[(round.batch ? round.batch->lane : turns_++) % lanes_.size()];
    thread.loop.Post(
        [&thread, round = std::move(round)]() mutable { thread.departures.Add(std::move(round)); });
  }

  // How many shards lately had no replica. Planning without them saves a round.
  size_t Unreachable(uint64_t generation) const { return lanes_.front().lane.Unreachable(generation); }

  bool stalled() const {
    return std::ranges::any_of(lanes_, [](const LaneThread& thread) { return thread.lane.stalled(); });
  }

  bool ReachesAReplica() const {
    return std::ranges::any_of(lanes_, [](const LaneThread& thread) { return thread.lane.in_touch(); });
  }

 private:
  struct LaneThread {
    LaneThread(const LaneOptions& options, GatewayMetrics& metrics) : lane(loop.io(), options, metrics) {}
    ~LaneThread() { loop.Stop(); }

    EventLoop loop{"lane"};
    Lane lane;
    Departures departures{lane};
  };

  std::deque<LaneThread> lanes_;
  std::atomic<size_t> turns_ = 0;
};

}  // namespace genpin
