// k-means that grows by splitting the lists that gain most, so that small topics get lists of their own.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/codes.h"

namespace genpin {

// The catalog as 8-bit codes, in the metric to cluster by.
class Points {
 public:
  Points(size_t count, size_t dim) : width_(CodeWidth(dim)), codes_(count * width_), rows_(count) {}

  // Thread-safe for distinct points.
  void Set(size_t point, std::span<const float> vector) {
    rows_[point] = Quantize(vector, &codes_[point * width_]);
  }

  const CodeRow& operator[](size_t point) const { return rows_[point]; }
  size_t size() const { return rows_.size(); }
  size_t width() const { return width_; }

 private:
  size_t width_;
  std::vector<int8_t> codes_;
  std::vector<CodeRow> rows_;
};

// Each list's points, ascending. No list is empty.
using Lists = std::vector<std::vector<uint32_t>>;

// Splits lists in two until there are `count`, or none can be split further.
void Split(const Points& points, size_t count, Lists& lists);

// Moves each point to the nearest centroid among those near its own. Tiny lists are dissolved.
void Reassign(const Points& points, Lists& lists);

// Puts similar lists next to one another.
void OrderBySimilarity(const Points& points, Lists& lists);

}  // namespace genpin
