// The random hyperplanes of one index. An item's signature says on which side of each its residual lies.
// A query picks those that it is farthest from, where an item close to it nearly always agrees with it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "absl/status/statusor.h"
#include "genpin/internal/index.pb.h"
#include "search/format/limits.h"
#include "search/math/matrix.h"

namespace genpin {

// One bit for each item of a tile.
struct alignas(64) Bits {
  std::array<uint64_t, kTileItems / 64> words{};
};

// A query's hyperplanes come in steps: 8 that it is on the positive side of, then 8 on the negative.
// A look reads the first few steps.
inline constexpr size_t kStepPlanes = 16;
inline constexpr size_t kMostSteps = 16;

struct Picks {
  std::array<uint16_t, kMostSteps * kStepPlanes> planes{};  // farthest first, on each side
  float inverse_length = 0;                                 // of the mapped query
};

// Immutable and thread-safe.
class Hyperplanes {
 public:
  static absl::StatusOr<Hyperplanes> Make(size_t dim, uint64_t seed, const pb::SearchSettings& settings);

  // Rounding can flip a sign as if an item's cosine were lower by this much, at most.
  static float CosineSlack(size_t dim);

  size_t dim() const { return normals_.cols(); }

  // The residuals in the space where signatures are taken.
  RowMajor<double> Map(const RowMajor<double>& residuals) const;

  // Fills `columns`, one for each hyperplane, for up to kTileItems mapped residuals of length 1 or 0.
  void Sign(const Matrix& directions, std::span<Bits> columns) const;

  // One for each row of `queries`, none of which is zero.
  void Pick(MatrixView queries, std::span<Picks> picks) const;

 private:
  Hyperplanes() = default;

  Matrix normals_;  // [kHyperplanes, dim]
  PackedMatrix<double> packed_normals_;
  // Both are empty for the identity.
  PackedMatrix<double> residual_map_;
  PackedMatrix<double> query_map_;
};

}  // namespace genpin
