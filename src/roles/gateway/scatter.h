// Carries rounds to the replicas and back. All rounds that are ready at a tick leave as one wave.
#pragma once

#include <atomic>
#include <boost/asio/ssl/context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "roles/gateway/metrics.h"
#include "roles/gateway/pace.h"
#include "roles/gateway/round.h"
#include "roles/node/node.h"

namespace genpin {

struct ScatterOptions {
  // Thread-safe, and as those of Node.
  std::function<std::shared_ptr<const std::vector<ReplicaEntry>>()> replicas;
  std::function<std::string()> cluster_id;
  boost::asio::ssl::context* tls = nullptr;  // must outlive the scatter
  size_t threads = 1;
  bool hedging = true;
};

// Thread-safe.
class Scatter {
 public:
  // `clock` must stop before the scatter is destroyed.
  Scatter(ScatterOptions options, boost::asio::io_context& clock, const Pace& pace, GatewayMetrics& metrics);
  ~Scatter();

  // Waits for the network threads to end. Rounds that are under way are never done.
  void Stop();

  void Submit(std::shared_ptr<SearchRound> round);

  // Whether the last wave found no replica of the shard. Planning without it saves a round.
  bool Unreachable(uint32_t shard, uint64_t generation) const {
    return unreachable_[shard].load(std::memory_order_relaxed) == generation;
  }

 private:
  class LaneThread;

  void SendWaves();

  const ScatterOptions options_;
  boost::asio::io_context& clock_;
  const Pace& pace_;
  GatewayMetrics& metrics_;
  std::vector<std::atomic<uint64_t>> unreachable_;  // by shard
  std::vector<std::unique_ptr<LaneThread>> lanes_;

  absl::Mutex mutex_;
  std::vector<std::shared_ptr<SearchRound>> waiting_;  // a tick is due whenever there are any
};

}  // namespace genpin
