// The codes and lengths of some items' residuals, from when each is coded until it has its place in a tile.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "search/codes/sieve.h"
#include "search/format/items.h"

namespace genpin {

// Shorter residuals count as this long, so that the logarithm is finite.
inline constexpr double kLeastRadius = 1e-30;

// Threads may code different items at once.
class ItemCodes {
 public:
  static constexpr size_t BytesForAnItem(size_t dim) { return (CodeAxes(dim) / 4) + sizeof(Sums); }

  // For so many of the `items`, which outlive this. An item's residual is from the centroid of its run.
  ItemCodes(const Items& items, size_t count);

  // Codes `some` items. From then on they go by their `numbers`, which are under that count.
  void Add(std::span<const uint32_t> some, std::span<const uint32_t> numbers, const Rotation& rotation);

  // The length of its mapped residual, rounded up.
  float Radius(uint32_t number) const { return sums_[number].radius; }
  // For a tile of those numbers, some of which may be Places::kPadded. `radius` is the greatest.
  void Fill(std::span<const uint32_t> members, float radius, std::span<Codes> codes, Fit* fits) const;

 private:
  // As CodeSums, rounded to the cautious side.
  struct Sums {
    float radius;
    float product;
    float squares;
  };

  const Items& items_;
  const size_t words_each_;
  std::unique_ptr<CodeWord[]> words_;
  std::unique_ptr<Sums[]> sums_;
};

}  // namespace genpin
