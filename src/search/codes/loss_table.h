// The bars of loose looks, and the chances that they lose an item. docs/search-proof.md derives them.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "search/codes/chance.h"
#include "search/codes/loss_draws.h"
#include "search/codes/shapes.h"

namespace genpin {

// It depends on the dimension alone. A scan may state its chances if it keeps to this:
//
//  1. An item's `need` is a depth whose cosine it must have to reach the request's threshold, plus the
//     request's extra depth, and at most the last. It depends on nothing but the item and the request.
//  2. The item meets at most one look and the sieve, with the bars of its need or of a greater depth.
//  3. The look's shape is at least `least_shapes` of its need, and is chosen without regard to the rotation.
//     A shape without a counter is taken only where its start is not 0.
//
// It may always pass more items than these tests do.
struct alignas(64) LossTable {
  using ByDepth = std::array<uint8_t, kDepths>;
  // No chance under 37 in so many can be stated, and the tally must admit a whole answer at that.
  static constexpr uint64_t kDraws = 10'000'000;

  // Over 128 dimensions, the first call for one takes two minutes or more of CPU. So an index stores
  // the result.
  static const LossTable& For(size_t dim);
  // That table, from these draws.
  static LossTable From(const LossDraws& draws);
  std::string Bytes() const;
  static absl::StatusOr<LossTable> Parse(std::string_view bytes);

  // For an item that needs one depth and is at another.
  ChanceCode Code(int need, int has) const { return codes[need][has]; }
  // The greatest chance of any item that reaches the threshold, in a request with so much extra depth.
  ChanceCode Worst(int extra_depth) const;

  // For each depth, the cheapest shape that is allowed there, if a pair that passes costs so many lines and
  // ordinary items' cosines spread so far. They ascend.
  ByDepth CheapestShapes(size_t dim, double cosine_spread, double pair_price) const;

  // What the look's counter starts at so as to overflow just past the bar. At 0, every item passes.
  std::array<ByDepth, kShapes.size()> starts{};
  ByDepth cuts{};          // of the sieve
  ByDepth least_shapes{};  // ascending
  std::array<std::array<ChanceCode, kDepths>, kDepths> codes{};
  // The least extra depth that answers of up to 200 can take. Longer ones may bear less. It follows from
  // `codes`, and is 0 in an index from before 0.8.
  uint8_t usual_extra_depth = 0;
};

}  // namespace genpin
