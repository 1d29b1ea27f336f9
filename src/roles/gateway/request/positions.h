// How far the replicas have followed the item log, for requests with a `min_position`.
#pragma once

#include <atomic>
#include <cstdint>

#include "absl/status/status.h"
#include "base/clock.h"
#include "roles/gateway/scatter/round.h"

namespace genpin {

// What all shards that answered have reached.
uint64_t PositionOf(const RoundResult& result);

// For a request that goes by attributes, after a round has ended as kBehind this position.
absl::Status BehindAttributes(uint64_t position);

// A request that comes too early waits at the gateway, where it delays no other. The replicas' latest word
// tells when it is worth a search. Thread-safe.
class SeenPosition {
 public:
  void Note(uint64_t position, Instant now);
  // True too if that word is old, and then this caller's search is to bring a new one.
  bool WorthAsking(uint64_t wanted, Instant now);
  uint64_t position() const { return position_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> position_ = 0;
  std::atomic<Instant> old_from_ = Instant::min();
};

}  // namespace genpin
