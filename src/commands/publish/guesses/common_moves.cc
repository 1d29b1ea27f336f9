#include "commands/publish/guesses/common_moves.h"

#include <algorithm>
#include <array>

#include "base/mix.h"
#include "commands/publish/identity/vector_sketch.h"
#include "search/math/matrix.h"

namespace genpin {
namespace {

constexpr size_t kFewestRows = 16;
// Rows that are tried together lie up to so far apart. A stretch has such, and so has one worker's share.
constexpr size_t kMostGap = 16;
constexpr int kMostFits = 32;
constexpr int kMostRefits = 4;
constexpr double kExact = 2e-5;  // of the rows' length
constexpr double kLikeFactors = 0.002;

using Axes = Eigen::ArrayXd;

Axes AxesOf(std::span<const float> row) {
  return Eigen::Map<const Eigen::ArrayXf>(row.data(), std::ssize(row)).cast<double>();
}

// By least squares, for each axis.
class Fit {
 public:
  Fit(std::span<const RowPair> rows, std::span<const size_t> chosen) {
    const Axes zeros = Axes::Zero(std::ssize(rows[0].before));
    Axes before = zeros;
    Axes after = zeros;
    for (const size_t i : chosen) {
      before += AxesOf(rows[i].before);
      after += AxesOf(rows[i].after);
    }
    before /= static_cast<double>(chosen.size());
    after /= static_cast<double>(chosen.size());
    Axes variance = zeros;
    Axes covariance = zeros;
    for (const size_t i : chosen) {
      const Axes from_mean = AxesOf(rows[i].before) - before;
      variance += from_mean.square();
      covariance += from_mean * (AxesOf(rows[i].after) - after);
    }
    factors_ = (variance > 0).select(covariance / variance, 1);
    shift_ = after - (factors_ * before);
  }

  Axes Moved(const RowPair& row) const { return (factors_ * AxesOf(row.before)) + shift_; }
  bool Explains(const RowPair& row) const {
    const Eigen::ArrayXf moved = Moved(row).cast<float>();
    return SameButForRounding(Flat(moved), row.after);
  }
  bool Shrinks() const {
    const double lost = 1 - factors_.mean();
    return lost > kExact &&
           std::sqrt((factors_ - factors_.mean()).square().mean()) < std::min(lost, kLikeFactors);
  }

 private:
  Axes factors_;
  Axes shift_;
};

// Any two rows fit, and so do their copies, such as the one vector of all unknown items.
bool AreDistinct(std::span<const RowPair> rows, const std::array<size_t, 3>& three) {
  return std::ranges::none_of(std::array{0, 1, 2}, [&](size_t i) {
    const RowPair& a = rows[three[i]];
    const RowPair& b = rows[three[(i + 1) % 3]];
    return SameButForRounding(a.before, b.before) || SameButForRounding(a.after, b.after);
  });
}

CommonMove Describe(std::span<const RowPair> rows, std::vector<size_t> chosen) {
  const Fit fit(rows, chosen);
  double after = 0;
  double missed = 0;
  for (const size_t i : chosen) {
    after += AxesOf(rows[i].after).square().sum();
    missed += (fit.Moved(rows[i]) - AxesOf(rows[i].after)).square().sum();
  }
  return {.rows = std::move(chosen), .exact = missed <= kExact * kExact * after, .shrinks = fit.Shrinks()};
}

}  // namespace

std::vector<CommonMove> FindCommonMoves(std::span<const RowPair> rows) {
  std::vector<CommonMove> moves;
  std::vector<bool> taken(rows.size());
  int fits = 0;
  for (size_t first = 0; first < rows.size() && fits < kMostFits; ++first) {
    const size_t gap = 1 + (Mix(first) % kMostGap);
    const std::array three{first, first + gap, first + (2 * gap)};
    if (three[2] >= rows.size() || std::ranges::any_of(three, [&](size_t i) { return taken[i]; })) continue;
    Fit fit(rows, three);
    if (!std::ranges::all_of(three, [&](size_t i) { return fit.Explains(rows[i]); }) ||
        !AreDistinct(rows, three))
      continue;
    ++fits;
    // Three rounded rows give a rough fit.
    std::vector<size_t> explained;
    for (int refits = 0; refits < kMostRefits; ++refits) {
      explained.clear();
      for (size_t i = 0; i < rows.size(); ++i) {
        if (!taken[i] && fit.Explains(rows[i])) explained.push_back(i);
      }
      if (explained.size() <= three.size()) break;
      fit = Fit(rows, explained);
    }
    if (explained.size() < kFewestRows) continue;
    for (const size_t i : explained) taken[i] = true;
    moves.push_back(Describe(rows, std::move(explained)));
  }
  return moves;
}

}  // namespace genpin
