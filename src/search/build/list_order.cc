#include "search/build/list_order.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "search/format/groups.h"

namespace genpin {
namespace {

using Points = RowMajor<double>;  // in which no square of a float overflows

// Which of two clusters each point is in, by two means that start from the main axis.
Eigen::ArrayXd Sides(Points points) {
  constexpr int kPowers = 20;
  constexpr int kRounds = 8;
  points.rowwise() -= points.colwise().mean().eval();
  Eigen::VectorXd along = points * points.row(0).normalized().transpose();
  for (int i = 0; i < kPowers; ++i) along = (points * (points.transpose() * along).normalized()).normalized();
  for (int i = 0; i < kRounds; ++i) {
    const Eigen::VectorXd one = (along.array() > 0).cast<double>();
    const Eigen::VectorXd other = 1 - one.array();
    if (one.sum() == 0 || other.sum() == 0) break;
    const Eigen::VectorXd a = points.transpose() * one / one.sum();
    const Eigen::VectorXd b = points.transpose() * other / other.sum();
    along = (points * (a - b)).array() - ((a.squaredNorm() - b.squaredNorm()) / 2);
  }
  return along;
}

void Halve(const Points& points, std::span<uint32_t> all) {
  std::vector<bool> in_first(points.rows());
  for (std::vector<std::span<uint32_t>> parts{all}; !parts.empty();) {
    const std::span some = parts.back();
    parts.pop_back();
    if (some.size() <= 2) continue;
    for (size_t i = 0; const double side : Sides(points(some, Eigen::placeholders::all)))
      in_first[some[i++]] = side > 0;
    const size_t second =
        std::ranges::stable_partition(some, [&](uint32_t list) { return in_first[list]; }).size();
    if (second > 0 && second < some.size())
      parts.insert(parts.end(), {some.first(some.size() - second), some.last(second)});
  }
}

// Swaps any two lists that bring their blocks closer together by it.
void TightenBlocks(const Points& points, std::span<uint32_t> order) {
  constexpr int kRounds = 3;
  const size_t whole = order.size() / kBlockLists * kBlockLists;
  Points means = Points::Zero(static_cast<Eigen::Index>(whole / kBlockLists), points.cols());
  const auto mean = [&](size_t i) { return means.row(static_cast<Eigen::Index>(i / kBlockLists)); };
  for (size_t i = 0; i < whole; ++i) mean(i) += points.row(order[i]) / kBlockLists;
  Eigen::RowVectorXd step;
  for (int round = 0; round < kRounds; ++round) {
    for (size_t i = 0; i < whole; ++i) {
      for (size_t j = ((i / kBlockLists) + 1) * kBlockLists; j < whole; ++j) {
        step = (points.row(order[j]) - points.row(order[i])) / kBlockLists;
        if (step.dot(mean(i) - mean(j) + step) <= 0) continue;
        mean(i) += step;
        mean(j) -= step;
        std::swap(order[i], order[j]);
      }
    }
  }
}

}  // namespace

std::vector<uint32_t> OrderLists(const Matrix& centroids) {
  const Points points = centroids.cast<double>();
  std::vector<uint32_t> order(points.rows());
  std::iota(order.begin(), order.end(), 0);
  Halve(points, order);
  TightenBlocks(points, order);
  return order;
}

}  // namespace genpin
