// Draws the gateways' sample, in which items that are often among the best are more likely to be, and so are
// recent ones. That only changes how tight thresholds are: each item has its weight. See
// journal/thresholds.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/build/lists.h"
#include "search/format/items.h"

namespace genpin {

// It sees the catalog twice: Classify for all rows, then Draw, then Collect for all rows. Several threads may
// classify or collect at once.
class WeightedSample {
 public:
  // `even` has the rows of `even_items`, a sample with one chance for all. The last two must outlive this.
  WeightedSample(MatrixView even, std::span<const uint32_t> even_items, const Partition& partition,
                 const Lists& lists);

  void Classify(size_t first, MatrixView rows, std::span<const Nearest> nearest);
  void Draw(size_t count, uint64_t seed);
  void Collect(size_t first, MatrixView rows);

  // The arguments are of the whole catalog. The sample has lists of its own, in which recent items lie apart.
  Items Finish(std::span<const int64_t> ids, const Attributes& attributes) &&;

 private:
  // An item's kind goes by its length, and by its length along its list's centroid.
  using Lengths = std::array<float, 2>;
  static constexpr size_t kGrades = 12;  // of each

  Lengths LengthsOf(std::span<const float> row, const Nearest& nearest) const;
  uint8_t KindOf(const Lengths& lengths) const;
  void CutIntoRuns(Items& sample) const;

  const Partition& partition_;
  const Lists& lists_;
  Matrix directions_;  // of the lists
  std::array<std::array<float, kGrades - 1>, 2> edges_{};
  std::array<float, kGrades * kGrades> rates_{};  // in proportion to each kind's chance of being drawn
  std::vector<uint8_t> kinds_;
  std::vector<uint32_t> chosen_;
  std::vector<float> weights_;
  std::vector<float> rows_;
};

}  // namespace genpin
