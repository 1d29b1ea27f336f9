// The random axes of one index. An item's codes say roughly where its residual lies along each. A query picks
// those along which it is most extreme, where an item close to it nearly always lies on its side.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/index.pb.h"
#include "search/codes/looks.h"
#include "search/format/limits.h"
#include "search/math/matrix.h"

namespace genpin {

// One bit for each item of a tile.
struct alignas(64) Bits {
  bool operator==(const Bits&) const = default;

  std::array<uint64_t, kTileItems / 64> words{};
};

// A tile's codes along one axis.
struct Codes {
  Bits high;
  Bits low;
};

// An item's codes along 32 axes: their high bits in the lower half, and their low bits in the upper.
using CodeWord = uint64_t;
inline constexpr size_t kWordAxes = 32;

// An item's code vector has -3, -1, 1 or 3 for each code. These are over all axes.
struct CodeSums {
  double product = 0;  // with the coordinates of the item's direction
  double squares = 0;
  double radius = 0;  // the length of its mapped residual
};

// Immutable and thread-safe. It works in double precision, so that no rounding has to be allowed for.
class Rotation {
 public:
  static absl::StatusOr<Rotation> Make(size_t dim, uint64_t seed, const pb::SearchSettings& settings);

  size_t dim() const { return dim_; }
  size_t axes() const { return CodeAxes(dim_); }

  // The residuals in the space where codes are taken.
  RowMajor<double> Map(const RowMajor<double>& residuals) const;

  // Maps and codes some `residuals` [items, dim]. Each gets its `sums`, and axes() / kWordAxes of `words`.
  void Encode(std::span<const double> residuals, CodeWord* words, CodeSums* sums) const;

  // The coordinates of the queries' directions after the map, and the lengths that they have there.
  struct Rotated {
    RowMajor<double> coordinates;
    Eigen::VectorXd lengths;
  };
  Rotated Rotate(MatrixView queries) const;
  // A query over that length, times this, gives the same coordinates. All rotations share the lengths.
  const PackedMatrix<double>& query_axes() const { return query_axes_; }

 private:
  Rotation() = default;

  size_t dim_ = 0;
  // The residuals' map, and then the axes, scaled so that a unit vector's coordinates have variance 1.
  PackedMatrix<double> item_axes_;
  PackedMatrix<double> residual_map_;  // empty for the identity
  PackedMatrix<double> query_axes_;    // the queries' map, and then the axes
};

}  // namespace genpin
