// The loose sieve for the tiles that have few pairs. One item's codes lie in all lines of its tile, and its
// row in a few. So this tests the rows first, and sieves only what is left. The hits are then the kernel's,
// whatever the crowd.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/dealt/sure_tests.h"

namespace genpin {

// One thread's working memory.
class SingleSieve {
 public:
  // `next` outlives this, and gets what passes.
  explicit SingleSieve(SureTests& next) : next_(next) {}

  void Start(const DealtShard& shard, const Crowds& crowds) {
    tiles_ = &shard.tiles();
    queue_.Start(shard, crowds);
  }
  // `pairs` are as in VisitRoom.
  void Add(size_t tile, const Crowds::Placed& crowd, const TilePlan& plan, std::span<const uint32_t> pairs);
  // Call before the crowds are rotated again.
  void Finish();

 private:
  struct Waiting {
    const Crowds::Placed* crowd;
    uint8_t cut;
  };

  SureTests& next_;
  const LaneTiles* tiles_ = nullptr;
  RowQueue queue_;
  std::vector<Waiting> waiting_;  // for each of its pairs
};

}  // namespace genpin
