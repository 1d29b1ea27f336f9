// k-means that grows by splitting the lists that gain most, so that small topics get lists of their own.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/index/codes.h"

namespace genpin {

// The catalog as 8-bit codes, in the metric to cluster by.
class Points {
 public:
  Points(size_t count, size_t dim, int most = kMaxCode)
      : most_(most), width_(CodeWidth(dim)), codes_(count * width_), rows_(count) {}

  // Thread-safe for distinct points.
  void Set(size_t point, std::span<const float> vector) {
    rows_[point] = Quantize(vector, most_, &codes_[point * width_]);
  }

  const CodeRow& operator[](size_t point) const { return rows_[point]; }
  size_t size() const { return rows_.size(); }
  size_t width() const { return width_; }

 private:
  int most_;
  size_t width_;
  std::vector<int8_t> codes_;
  std::vector<CodeRow> rows_;
};

// Each list's points, ascending. No list is empty.
using Lists = std::vector<std::vector<uint32_t>>;

// Splits lists in two and settles their points, in turn, until there are about `count`. `on_step` gets
// the number so far.
void Grow(const Points& points, size_t count, Lists& lists, absl::FunctionRef<void(size_t)> on_step);

// Moves each point to the nearest centroid among those near its own. Tiny lists are dissolved.
void Reassign(const Points& points, Lists& lists);

// Moves the points that fit their list worst to the nearest centroid of all. A point that is far from
// its topic does not have that among its centroid's neighbours, and would stay where no user looks.
void RehomeMisfits(const Points& points, Lists& lists);

// Makes about `count` more lists of the points that fit worst. A topic that no split has found lies
// spread over many lists, and stands out only once the points that have a topic are set aside.
void GatherMisfits(const Points& points, size_t count, Lists& lists);

// Splits each list that is not one round cloud, the least round first, until there are `most` lists. A search
// takes a list's scores for Gaussian, and would miss a second topic in it whole. The points must vary alike
// in `dimensions` directions.
void SplitMixtures(const Points& points, float dimensions, size_t most, Lists& lists);

// Puts similar lists next to one another.
void OrderBySimilarity(const Points& points, Lists& lists);

}  // namespace genpin
