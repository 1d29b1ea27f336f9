#include "mean_bounds.h"

#include <boost/math/special_functions/beta.hpp>
#include <boost/math/special_functions/gamma.hpp>
#include <numbers>
#include <vector>

#include "search/codes/bars.h"
#include "search/codes/descent.h"

namespace genpin {
namespace {

// A query's coordinates count as no more than this.
constexpr int kLastUnit = 4;
constexpr int kTunedEvery = 4;  // depths

double LogGamma(double x) { return boost::math::lgamma(x); }

// The chance that a standard normal value is over x.
double Above(double x) { return std::erfc(x / std::numbers::sqrt2) / 2; }

Cosines CosinesAt(int depth) {
  return {CosineAtDepth(std::max(1, depth)), CosineAtDepth(std::max(0, depth - 1))};
}

// A Tilt, and the deviation of the normal values that stand for the query's coordinates.
struct WideTilt : Tilt {
  double spread = 1;
};

WideTilt Tuned(const WideTilt& near, auto cost) {
  return Descend<WideTilt>(near, {&Tilt::lean, &Tilt::mean, &Tilt::deviation, &WideTilt::spread}, 0.02, cost);
}

// Both bounds put z in `bins` to a unit, and take each at `place` from 0 to 1. Only a place of 0 is a true
// bound.
struct Grid {
  double LeastIn(int bin) const { return static_cast<double>(bin) / bins; }
  double In(int bin) const { return (bin + place) / bins; }

  int bins;
  double place = 0;
};
constexpr Grid kForTuning{8, 0.5};

// With at most `chance`, some choice of picks leaves less than this share of the query.
double LeastUnpicked(size_t dim, const Look& look, double chance) {
  const auto axes = static_cast<double>(CodeAxes(dim));
  const double picks = 2 * look.ranks[0];
  const double choices = std::exp(LogGamma(axes + 1) - LogGamma(picks + 1) - LogGamma(axes - picks + 1));
  return boost::math::ibeta_inv((static_cast<double>(RotatedDim(dim)) - picks) / 2, picks / 2,
                                chance / choices);
}

// The mean over queries of the bound of bars.h. That is a product over the picks, whose factors fall as z
// grows. So its mean on the sphere is at most that for independent normal values, divided by the chance that
// those lie within the sphere.
class LookBound {
 public:
  LookBound(size_t dim, const Look& look, double chance)
      : dim_(static_cast<double>(RotatedDim(dim))), axes_(static_cast<double>(CodeAxes(dim))), look_(look) {
    constexpr double kOddQueries = 0.01;  // of the chance
    const double unpicked = axes_ - (2 * look.ranks[0]);
    // If the picks take shares u and v of the normal law, the others lie between them with a chance of
    // (1 - u - v)^unpicked. Its tangent, exp(-axes (u + v)) times a constant, sets the two ends apart.
    const double log_orders = LogGamma(axes_ + 1) - LogGamma(unpicked + 1) +
                              (unpicked * std::log(unpicked / axes_)) + axes_ - unpicked;
    log_room_ = std::log((1 - kOddQueries) * chance) +
                (std::log(LeastUnpicked(dim, look, kOddQueries * chance)) / 2) - log_orders;
  }

  double At(const Cosines& cosines, const WideTilt& tilt, const Grid& grid) const {
    // By the number of picks at one end, the integral over their values if all lie above the present bin.
    std::array<double, kShapes.back().look.ranks[0] + 1> integrals{1};
    const int ranks = look_.ranks[0];
    double whole = 0;
    double above = 0;
    for (int bin = (kLastUnit * grid.bins) - 1; bin >= -2 * grid.bins; --bin) {
      const double share = (bin == -2 * grid.bins ? 1 : Above(grid.LeastIn(bin) / tilt.spread)) - above;
      double step = 0;
      double before = 1;
      double part = 0;
      for (int rank = 0; rank < ranks; ++rank) {
        if (rank == 0 || look_.HighWeight(rank) != look_.HighWeight(rank - 1))
          step = share * std::exp(LogMoment(grid.In(bin), look_.HighWeight(rank), cosines, tilt));
        // An integral is convex within a bin, so this errs upwards.
        part = step * (before + integrals[rank]) / 2;
        before = std::exchange(integrals[rank + 1], integrals[rank + 1] + part);
      }
      whole += part * std::exp(-axes_ * (above + (grid.place * share)));
      above += share;
    }
    const double inside = boost::math::gamma_p(dim_ / 2, dim_ / 2 / tilt.spread / tilt.spread);
    return (LogFactor(dim_, look_, tilt) + (2 * std::log(whole)) - std::log(inside) - log_room_) / tilt.lean;
  }

 private:
  double dim_;
  double axes_;
  Look look_;
  double log_room_;  // the chance, less what no tilt changes
};

// Chernoff's bound, over so many of the axes as leave the density of the query and the item finite.
class SieveBound {
 public:
  SieveBound(size_t dim, double chance)
      : dim_(static_cast<double>(RotatedDim(dim))), all_coded_(CodeAxes(dim) == RotatedDim(dim)) {
    constexpr double kLeftOut = 6;
    kept_ = all_coded_ ? dim_ - kLeftOut : static_cast<double>(CodeAxes(dim));
    const double rest = dim_ - kept_;
    log_room_ = std::log(chance) - (LogGamma(dim_ / 2) + LogGamma((dim_ - 1) / 2) - LogGamma(rest / 2) -
                                    LogGamma((rest - 1) / 2) + (kept_ * std::log(2 / dim_)) + dim_ +
                                    ((rest - 3) * (std::log((rest - 3) / dim_) - 1)));
  }

  double At(const Cosines& cosines, const WideTilt& tilt, const Grid& grid) const {
    double moment = 0;
    double above = 0;
    for (int bin = (kLastUnit * grid.bins) - 1; bin >= 0; --bin) {
      const double z = grid.LeastIn(bin);
      const double lean = tilt.lean * WeightOf(StepOf(z));
      const double share = (2 * Above(z / tilt.spread)) - above;
      above += share;
      const Tilt own{2 * lean, tilt.mean, tilt.deviation};
      moment += share * std::exp(LogMoment(grid.In(bin), 2, cosines, own) - (3 * lean));
    }
    const double trace = (1 / (tilt.spread * tilt.spread)) +
                         ((1 + (tilt.mean * tilt.mean)) / (tilt.deviation * tilt.deviation));
    const double log_volume = std::log(tilt.spread * tilt.deviation);
    if (all_coded_)
      return dim_ * ((log_room_ / kept_) - std::log(moment) - log_volume - (trace / 2) + 1) / tilt.lean;
    return (log_room_ - (kept_ * std::log(moment)) - ((dim_ - 3) * log_volume) - (dim_ * ((trace / 2) - 1))) /
           tilt.lean;
  }

 private:
  double dim_;
  bool all_coded_;
  double kept_;
  double log_room_;  // the chance, less what the comparison with normal values takes
};

}  // namespace

std::array<double, kDepths> ShortfallBounds(size_t dim, const Look& look, double chance) {
  const LookBound bound(dim, look, chance);
  std::array<double, kDepths> bounds;
  bounds.fill(HUGE_VAL);
  WideTilt tilt;
  // Past the mean shortfall a look would rule out too few.
  for (int depth = 0; depth < kDepths && (depth == 0 || bounds[depth - 1] < look.MeanShortfall()); ++depth) {
    if (depth % kTunedEvery == 0)
      tilt = Tuned(tilt,
                   [&](const WideTilt& other) { return bound.At(CosinesAt(depth + 1), other, {32, 0.5}); });
    // Picks of one step come in any order.
    bounds[depth] = bound.At(CosinesAt(depth), tilt, {kStepsPerUnit});
  }
  return bounds;
}

std::array<double, kDepths> SieveBounds(size_t dim, double chance) {
  const SieveBound bound(dim, chance);
  std::array<double, kDepths> bounds;
  WideTilt tilt{{.lean = 0.15, .mean = 1}};
  for (int depth = kDepths - 1; depth >= 0; --depth) {
    tilt = Tuned(tilt, [&](const WideTilt& other) { return -bound.At(CosinesAt(depth), other, kForTuning); });
    bounds[depth] = bound.At(CosinesAt(depth), tilt, {512});
  }
  return bounds;
}

}  // namespace genpin
