#include "search/dealt/step_finder.h"

#include <algorithm>

#include "search/dealt/query_kernels.h"

namespace genpin {
namespace {

constexpr size_t kPiece = 32;

}  // namespace

StepFinder::StepFinder(const Rotation& rotation) : axes_(rotation.axes(), rotation.dim()) {
  for (Eigen::Index axis = 0; axis < axes_.rows(); ++axis) {
    for (Eigen::Index i = 0; i < axes_.cols(); ++i) axes_(axis, i) = rotation.query_axes().At(i, axis);
  }
  for (size_t first = 0; first < rotation.dim(); first += kPiece)
    pieces_.emplace_back(
        axes_.middleCols(first, std::min(kPiece, rotation.dim() - first)).transpose().cast<float>());
  // A term is rounded once with its axis, at most kPiece times within its piece, once for each piece, and
  // twice with the scale. By Cauchy-Schwarz, the terms' sizes add up to at most the product of the two
  // lengths. Two more roundings allow for those of this bound.
  const double share = static_cast<double>(kPiece + pieces_.size() + 5) * 0x1p-24;
  for (const auto axis : axes_.rowwise()) errors_.push_back(static_cast<float>(share * axis.norm()));
}

void StepFinder::Find(std::span<const Query> queries, int16_t* steps) const {
  const size_t dim = axes_.cols();
  const size_t axes = axes_.rows();
  const size_t stride = pieces_[0].stride();
  const size_t piece_stride = queries.size() * stride;
  thread_local std::vector<float> left;
  thread_local hwy::AlignedVector<float> parts;
  thread_local std::vector<uint32_t> doubts;
  left.resize(std::max(left.size(), queries.size() * kPiece));
  parts.resize(std::max(parts.size(), pieces_.size() * piece_stride));
  doubts.clear();
  for (size_t piece = 0; piece < pieces_.size(); ++piece) {
    const size_t size = std::min(kPiece, dim - (piece * kPiece));
    for (float* next = left.data(); const Query& query : queries)
      next = std::copy_n(query.vector + (piece * kPiece), size, next);
    pieces_[piece].Multiply(left.data(), queries.size(), &parts[piece * piece_stride]);
  }
  for (size_t i = 0; i < queries.size(); ++i) {
    // Each rounding of a sum may also underflow.
    constexpr float kLeastError = 1e-6F;
    const auto scale = static_cast<float>(kStepsPerUnit * queries[i].inverse_length);
    std::array<uint64_t, kMostAxes / 64> near{};
    FloorSums({&parts[i * stride], pieces_.size(), piece_stride, scale, errors_, scale * queries[i].length,
               kLeastError},
              &steps[i * axes], near.data());
    for (size_t first = 0; first < axes; first += 64) {
      for (uint64_t rest = near[first / 64]; rest != 0; rest &= rest - 1) {
        const size_t axis = first + std::countr_zero(rest);
        FetchSoon(RowOf(axes_, axis).data(), static_cast<ptrdiff_t>(dim * sizeof(double)));
        doubts.push_back((i * kMostAxes) + axis);
      }
    }
  }
  for (const uint32_t doubt : doubts) {
    const size_t i = doubt / kMostAxes;
    const size_t axis = doubt % kMostAxes;
    steps[(i * axes) + axis] = static_cast<int16_t>(
        StepOf(queries[i].inverse_length * MixedDot(queries[i].vector, RowOf(axes_, axis))));
  }
}

}  // namespace genpin
