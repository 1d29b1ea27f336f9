// Which generations a node unloads when one of an earlier rank lacks memory. No I/O and no clock.
//
// A replica unloads only what is staged. Its copy of a floor or a canary may be a shard's last, so placement
// decides about those (roles/controller/placement/relief.h).
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "rollout/record/fleet/rank.h"

namespace genpin {

class RightOfWay {
 public:
  // What a node wants of one generation.
  struct Demand {
    Rank rank;
    uint64_t bytes = 0;  // without the shards that it is handing over
    uint64_t held = 0;   // bytes that are resident
    size_t resident = 0;
    size_t lacking = 0;
    bool short_of_memory = false;
  };
  struct Yield {
    uint64_t to = 0;
    std::vector<uint64_t> ids;
    // Until then they stay loaded, but are not reported as ready, so that no cutover counts on them.
    bool now = false;
  };

  // A cutover that has counted on a copy is written and heard of within this time.
  static constexpr std::chrono::seconds kNotice{7};

  explicit RightOfWay(bool gateway) : gateway_(gateway) {}

  // Call this in each step, and obey it. Generations take `held` bytes in all, and may take `room`.
  Yield Next(std::vector<Demand> demands, uint64_t held, uint64_t room, Instant now);

 private:
  // How many copies a generation lacked, and how many bytes could not give way to it.
  using Shortage = std::pair<size_t, uint64_t>;
  struct LastTime {
    Shortage shortage;
    Duration patience{};  // before others give way again
    bool helped = false;  // the generation had its memory then
    Instant again_at = Instant::max();
  };

  const bool gateway_;
  std::map<uint64_t, LastTime> last_times_;  // by the generation that others gave way to
  std::map<uint64_t, Instant> noticed_;      // by the one that is to give way
};

}  // namespace genpin
