// The loose sieve for the tiles that have few pairs. It passes the same as the kernel, from each item's own
// codes.
#pragma once

#include <array>
#include <cstdint>
#include <span>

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

  struct Waiting {
    const int8_t* weights;
    uint32_t place;
    uint16_t query;
    int16_t bar;  // which the sum of weight times code must reach
  };

 private:
  static constexpr size_t kMost = 256;

  SureTests& next_;
  const LaneTiles* tiles_ = nullptr;
  size_t axes_ = 0;
  size_t size_ = 0;
  std::array<Waiting, kMost> waiting_;
};

}  // namespace genpin
