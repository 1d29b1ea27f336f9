// A hyperplane's distances from the query and from an item are standard normal, with correlation equal to
// their cosine. Say that the query picks its h farthest on one side, and the next lies at distance t. Then
// the picked are independent, each normal beyond t, and the item disagrees with a binomial number of them. So
// the chance of a miss is an integral over the two sides' t of a tail of two binomials.
#include "search/signatures/bars.h"

#include <boost/math/special_functions/erf.hpp>
#include <boost/math/special_functions/owens_t.hpp>
#include <cmath>
#include <map>
#include <numbers>

#include "absl/base/no_destructor.h"
#include "absl/synchronization/mutex.h"

namespace genpin {
namespace {

using InDouble = boost::math::policies::policy<boost::math::policies::promote_double<false>>;

constexpr Eigen::Index kCells = 64;

// The range of one side's t, in cells. Each cell is judged at its nearest t, which is its worst.
class Cells {
 public:
  explicit Cells(int picked) : picked_(picked) {
    // Let u be the normal tail beyond t. The root of u * kHyperplanes is nearly normal with a deviation
    // of 1/2, and leaves this range with a chance under 1e-11.
    const double least = std::max(0., std::sqrt(picked + 1) - 3.5);
    const double width = (std::sqrt(picked + 1) + 3.7 - least) / kCells;
    const Eigen::ArrayXd roots = least + (width * Eigen::ArrayXd::LinSpaced(kCells, 0.5, kCells - 0.5));
    tails_ = (roots + (width / 2)).square() / kHyperplanes;
    nearest_ = tails_.unaryExpr(
        [](double u) { return std::numbers::sqrt2 * boost::math::erfc_inv(2 * u, InDouble()); });

    // The two sides' u are order statistics of one uniform sample, from its two ends.
    const double between = static_cast<double>(kHyperplanes) - (2 * picked) - 2;
    RowMajor<double> chances =
        RowMajor<double>::NullaryExpr(kCells, kCells, [&](Eigen::Index i, Eigen::Index j) {
          return ((2 * picked + 1) * std::log(roots[i] * roots[j])) +
                 (between * std::log1p(-((roots[i] * roots[i]) + (roots[j] * roots[j])) / kHyperplanes));
        });
    chances = (chances.array() - chances.maxCoeff()).exp();
    chances_ = PackedMatrix<double>(chances / chances.sum());
  }

  // The least bar, at most `most`, that an item at `cosine` exceeds with at most `chance`.
  size_t Bar(double cosine, double chance, size_t most) const {
    const RowMajor<double> exactly = Disagreements(cosine);
    RowMajor<double> at_least = exactly;
    for (Eigen::Index count = picked_; count > 0; --count) at_least.row(count - 1) += at_least.row(count);
    const RowMajor<double> other_side = Times(at_least, chances_);
    const auto exceeds = [&](Eigen::Index bar) {
      double sum = 0;
      for (Eigen::Index own = std::max<Eigen::Index>(0, bar + 1 - picked_); own <= picked_; ++own)
        sum += exactly.row(own).dot(other_side.row(std::max<Eigen::Index>(0, bar + 1 - own)));
      return sum;
    };
    while (most > 0 && exceeds(static_cast<Eigen::Index>(most) - 1) <= chance) --most;
    return most;
  }

 private:
  // [count, cell]: the chance of that many disagreements on one side.
  RowMajor<double> Disagreements(double cosine) const {
    constexpr double kRoundingError = 1e-12;
    const double slope = cosine / std::sqrt(1 - (cosine * cosine));
    const Eigen::ArrayXd each =
        0.5 + kRoundingError -
        (nearest_.unaryExpr([&](double t) { return boost::math::owens_t(t, slope, InDouble()); }) / tails_);
    const Eigen::RowVectorXd odds = each / (1 - each);
    RowMajor<double> exactly(picked_ + 1, kCells);
    exactly.row(0) = (1 - each).pow(picked_);
    for (int count = 1; count <= picked_; ++count) {
      constexpr double kFloor = 1e-100;  // denormal numbers are slow
      exactly.row(count) =
          (exactly.row(count - 1).cwiseProduct(odds) * (picked_ + 1 - count) / count).cwiseMax(kFloor);
    }
    return exactly;
  }

  int picked_;
  Eigen::ArrayXd tails_;
  Eigen::ArrayXd nearest_;
  PackedMatrix<double> chances_;  // of each pair of cells
};

}  // namespace

const Bars& Bars::For(double miss_chance) {
  static absl::NoDestructor<absl::Mutex> mutex;
  static absl::NoDestructor<std::map<double, Bars>> known;
  const absl::MutexLock lock(*mutex);
  if (!known->contains(miss_chance)) known->emplace(miss_chance, Bars(miss_chance));
  return known->at(miss_chance);
}

Bars::Bars(double miss_chance) {
  for (size_t look = 0; look < kLookSteps.size(); ++look) {
    size_t bar = bars_[look][0] = kLookSteps[look] * kStepPlanes;  // level 0 has the negative cosines too
    const Cells cells(static_cast<int>(bar / 2));
    for (size_t level = 1; level < kLevels && bar > 0; ++level)
      bar = bars_[look][level] =
          cells.Bar(static_cast<double>(level) / kLevels, miss_chance / kLookSteps.size(), bar);
  }
}

}  // namespace genpin
