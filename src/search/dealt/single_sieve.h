// The loose sieve for the tiles that have few pairs. It passes the same as the kernel, from each item's own
// codes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/dealt/sure_tests.h"

namespace genpin {

// One thread's working memory. Pairs wait for a burst, as in SureTests.
class SingleSieve {
 public:
  // `next` outlives this, and gets what passes.
  explicit SingleSieve(SureTests& next) : next_(next) {}

  void Start(const LaneTiles& tiles) { tiles_ = &tiles; }
  // `pairs` are as in VisitRoom.
  void Add(size_t tile, const Crowds::Placed& crowd, const TilePlan& plan, std::span<const uint32_t> pairs);
  // Call before the crowds are rotated again.
  void Finish();

 private:
  struct Waiting {
    const Crowds::Placed* crowd;
    uint32_t place;
    uint8_t query;
    uint8_t cut;
  };

  SureTests& next_;
  const LaneTiles* tiles_ = nullptr;
  std::vector<Waiting> waiting_;
};

}  // namespace genpin
