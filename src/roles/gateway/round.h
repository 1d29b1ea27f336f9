#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "rollout/manifest/generation.h"
#include "search/plan/search_batch.h"

namespace genpin {

// Why a round waited for a shard in vain.
enum class Timeout : uint8_t {
  kNone,
  kBehind,  // its replicas are answering, but too slowly
  kQuiet,   // not yet long enough to tell: silent if few shards are, and otherwise behind
  kSilent,
};

struct ShardResult {
  uint32_t shard = 0;
  // No replica could be asked, or none answered in time.
  bool lost = false;
  Timeout timeout = Timeout::kNone;
  // If lost: a replica has retired the generation, and says that the floor is this. Otherwise 0.
  uint64_t floor = 0;
  uint32_t cpu_us = 0;   // this round's share of the scan
  uint32_t scan_us = 0;  // the whole scan
  bool crowded = false;  // the replica serves many busy gateways
  std::string_view reply;
  std::shared_ptr<const void> storage;  // keeps `reply` valid
};

// The replies of the shards that are not lost. It points into `results`.
inline std::vector<ScanReply> RepliesOf(const std::vector<ShardResult>& results) {
  std::vector<ScanReply> replies;
  for (const ShardResult& result : results) {
    if (!result.lost) replies.push_back({{&result.shard, 1}, result.reply});
  }
  return replies;
}

// What one round asks of the shards, which is the same for all of them.
struct ShardRequests {
  std::string bytes;
  uint32_t shards = 1;
};

// One batch's requests to all shards of one generation. Frames that wait to be sent point into
// `requests`, so a round may live on after `done`.
class SearchRound {
 public:
  using Done = std::function<void(std::vector<ShardResult>)>;

  // `done` runs once, on a network thread, by `give_up` at the latest.
  SearchRound(GenerationKey key, ShardRequests requests, Instant give_up, bool audit, Done done)
      : key(std::move(key)),
        requests(std::move(requests)),
        give_up(give_up),
        audit(audit),
        results_(this->requests.shards),
        unsettled_(results_.size()),
        done_(std::move(done)) {}

  // Call once for each shard, from any thread. Returns whether that was the last.
  bool Settle(uint32_t shard, ShardResult result) {
    results_[shard] = std::move(result);
    results_[shard].shard = shard;
    if (--unsettled_ > 0) return false;
    std::exchange(done_, nullptr)(std::move(results_));
    return true;
  }

  const GenerationKey key;
  const ShardRequests requests;
  const Instant give_up;
  const bool audit;
  const Instant planned = BootClock::now();

 private:
  std::vector<ShardResult> results_;
  std::atomic<size_t> unsettled_;
  Done done_;
};

// Rounds of one generation that leave together, in one frame for each shard.
struct Wave {
  std::vector<std::shared_ptr<SearchRound>> rounds;
  Instant left;
  // Picks the replicas. Gateways whose clocks agree have the same turn at the same time.
  uint64_t turn = 0;
  bool on_beat = false;  // other busy gateways' waves leave at the same moment
};

}  // namespace genpin
