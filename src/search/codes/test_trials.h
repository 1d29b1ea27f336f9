// A query and items along random axes, drawn with none of the product's formulas.
#pragma once

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "search/codes/item_kernels.h"
#include "search/codes/look_plan.h"
#include "search/math/matrix.h"

namespace genpin {

// Fills the `codes` of a tile of those residuals.
inline std::vector<CodeSums> EncodeTile(const Rotation& rotation, const RowMajor<double>& residuals,
                                        std::span<Codes> codes) {
  RowMajor<CodeWord> words(residuals.rows(), rotation.axes() / kWordAxes);
  std::vector<CodeSums> sums(residuals.rows());
  rotation.Encode(Flat(residuals), words.data(), sums.data());
  std::vector<const CodeWord*> items;
  for (const auto row : words.rowwise()) items.push_back(row.data());
  TurnCodes(items, codes);
  return sums;
}

// The shortfall of a code of 0 to 3 at a pick.
inline int ShortfallAt(const Look& look, int pick, int code) {
  const int behind = pick % 2 == 0 ? code : 3 - code;
  const int rank = pick / 2;
  return rank < look.ranks[3]   ? 4 * behind
         : rank < look.ranks[2] ? 2 * behind
         : rank < look.ranks[1] ? behind
                                : behind / 2;
}

inline int CodeOf(double coordinate) {
  return (coordinate > -kOuterEdge ? 1 : 0) + (coordinate > 0 ? 1 : 0) + (coordinate > kOuterEdge ? 1 : 0);
}

// The bar that a counter's start stands for.
inline int BarOf(const Look& look, uint8_t start) {
  return start == 0 ? INT_MAX : (1 << look.Digits()) - 1 - start;
}

inline Eigen::VectorXd NormalVector(size_t size, std::mt19937_64& random) {
  std::normal_distribution normal;
  return Eigen::VectorXd::NullaryExpr(static_cast<Eigen::Index>(size), [&] { return normal(random); });
}

class RotatedQuery {
 public:
  explicit RotatedQuery(const Eigen::VectorXd& direction)
      : z_(direction.normalized() * std::sqrt(direction.size())), axes_(CodeAxes(direction.size())) {
    std::iota(axes_.begin(), axes_.end(), 0);
    std::ranges::sort(axes_, {}, [&](int axis) { return z_[axis]; });
  }

  size_t dim() const { return z_.size(); }
  int Axis(int pick) const { return pick % 2 == 0 ? axes_[pick / 2] : axes_[axes_.size() - 1 - (pick / 2)]; }

  std::vector<double> Picked(const Look& look) const {
    std::vector<double> picked(2 * look.ranks[0]);
    for (int pick = 0; pick < std::ssize(picked); ++pick)
      picked[pick] = (pick % 2 == 0 ? -1 : 1) * z_[Axis(pick)];
    return picked;
  }

  int Bar(const LookPlan& plan, size_t look, int level, double share = 1) const {
    const CounterStarts starts = plan.bars(look)->For(Picked(kLooks[look]), share * plan.miss_chance());
    return BarOf(kLooks[look], starts.at(std::min(level - plan.first_level(look), kBarLevels - 1)));
  }

  // The item at `cosine` that leans toward `noise`. For normal noise, it is uniformly random.
  Eigen::VectorXd Item(double cosine, const Eigen::VectorXd& noise) const {
    const Eigen::VectorXd across = (noise - (noise.dot(z_) / z_.squaredNorm() * z_)).normalized() * z_.norm();
    return (cosine * z_) + (std::sqrt(1 - (cosine * cosine)) * across);
  }

  int Shortfall(const Look& look, const Eigen::VectorXd& item) const {
    int sum = 0;
    for (int pick = 0; pick < 2 * look.ranks[0]; ++pick)
      sum += ShortfallAt(look, pick, CodeOf(item[Axis(pick)]));
    return sum;
  }

 private:
  Eigen::VectorXd z_;
  std::vector<int> axes_;
};

// How often a look at `level` loses an item at `cosine`, by plain simulation.
inline double SimulatedMissRate(size_t dim, const LookPlan& plan, size_t look, int level, double cosine) {
  constexpr int kQueries = 2000;
  constexpr int kItems = 10;
  std::mt19937_64 random(1);
  int missed = 0;
  for (int i = 0; i < kQueries; ++i) {
    const RotatedQuery query(NormalVector(RotatedDim(dim), random));
    const int bar = query.Bar(plan, look, level);
    for (int j = 0; j < kItems; ++j)
      missed +=
          query.Shortfall(kLooks[look], query.Item(cosine, NormalVector(query.dim(), random))) > bar ? 1 : 0;
  }
  return static_cast<double>(missed) / (kQueries * kItems);
}

}  // namespace genpin
