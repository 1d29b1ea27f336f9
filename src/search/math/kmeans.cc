#include "search/math/kmeans.h"

#include <algorithm>
#include <array>
#include <limits>
#include <random>

#include "base/threads.h"
#include "search/math/rounded_centroids.h"

namespace genpin {
namespace {

constexpr size_t kRounds = 8;
constexpr size_t kBlock = 96;  // points whose scores are held at once

// Squares of the longest vectors nearly fill a float, and scores add a few of them.
constexpr float kShrink = 1.F / 8;

}  // namespace

Centroids::Centroids(Matrix rows) : rows_(std::move(rows)), origin_(rows_.cols()) {
  for (Eigen::Index column = 0; column < rows_.cols(); ++column) {
    Eigen::VectorXf values = rows_.col(column);
    std::nth_element(values.begin(), values.begin() + (values.size() / 2), values.end());
    origin_[column] = values[values.size() / 2];
  }
  const Matrix centred = (rows_.rowwise() - origin_) * kShrink;
  rounded_ = std::make_shared<const RoundedCentroids>(centred);
  packed_ = PackedMatrix<float>(centred.transpose());
  biases_.assign(packed_.stride(), -std::numeric_limits<float>::infinity());
  for (Eigen::Index i = 0; i < rows_.rows(); ++i) biases_[i] = -centred.row(i).squaredNorm() / 2;
}

Centroids Centroids::Train(MatrixView points, size_t count) {
  std::mt19937_64 random(1);
  const auto any_point = [&] { return points.row(static_cast<Eigen::Index>(random() % points.rows())); };
  Matrix rows(std::clamp<size_t>(count, 1, points.rows()), points.cols());
  for (auto row : rows.rowwise()) row = any_point();
  // A single centroid is the mean at once.
  for (size_t round = 0; round < (rows.rows() == 1 ? 1 : kRounds); ++round) {
    RowMajor<double> sums = RowMajor<double>::Zero(rows.rows(), rows.cols());
    std::vector<double> sizes(rows.rows());
    for (Eigen::Index i = 0; const Nearest& nearest : Centroids(rows).AssignAll(points)) {
      // Eigen's cast goes through the stack, and takes longer than finding the centroid.
      double* const sum = sums.row(nearest.centroid).data();
      std::transform(sum, sum + sums.cols(), points.row(i++).data(), sum, std::plus<double>());
      ++sizes[nearest.centroid];
    }
    for (Eigen::Index i = 0; i < rows.rows(); ++i) {
      if (sizes[i] > 0) {
        rows.row(i) = (sums.row(i) / sizes[i]).cast<float>();
      } else {
        rows.row(i) = any_point();
      }
    }
  }
  return Centroids(std::move(rows));
}

void Centroids::Assign(MatrixView points, std::span<Nearest> out) const {
  Eigen::RowVectorXf residual;
  std::array<uint32_t, kBlock> best;
  std::vector<Eigen::Index> undecided;
  for (size_t first = 0; first < out.size(); first += kBlock) {
    const auto block = points.middleRows(first, std::min(kBlock, out.size() - first));
    const Matrix centred = (block.rowwise() - origin_) * kShrink;
    rounded_->Find(centred, std::span(best).first(block.rows()));
    undecided.clear();
    for (Eigen::Index i = 0; i < block.rows(); ++i) {
      if (best[i] == RoundedCentroids::kUndecided) undecided.push_back(i);
    }
    const Matrix scores = Times(Matrix(centred(undecided, Eigen::placeholders::all)), packed_);
    for (size_t row = 0; const Eigen::Index i : undecided)
      best[i] = BestWithBias(RowOf(scores, row++), biases_.data());
    for (Eigen::Index i = 0; i < block.rows(); ++i) {
      residual = block.row(i) - rows_.row(best[i]);
      out[first + i] = {best[i], static_cast<float>(Normalise(Flat(residual), residual.data()))};
    }
  }
}

std::vector<Nearest> Centroids::AssignAll(MatrixView points) const {
  constexpr size_t kChunk = 32 * kBlock;
  std::vector<Nearest> all(points.rows());
  ParallelFor((all.size() + kChunk - 1) / kChunk, [&](size_t chunk) {
    const size_t first = chunk * kChunk;
    const size_t size = std::min(kChunk, all.size() - first);
    Assign(ViewOf(Flat(points).subspan(first * points.cols(), size * points.cols()), points.cols()),
           std::span(all).subspan(first, size));
  });
  return all;
}

}  // namespace genpin
