#include "search/codes/loss_draws.h"

#include <random>

#include "absl/random/gaussian_distribution.h"
#include "base/threads.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/math/matrix.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/loss_draws.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// How often each shortfall came, by shape and depth. The padding spreads the rows over the cache.
using Seen = std::vector<std::array<std::array<uint16_t, 256 + 32>, kDepths>>;
using Sums = std::array<uint16_t, kDepths>;
constexpr int kAxes = kMostAxes;
constexpr size_t kMostRanks = kShapes.back().look.ranks[0];

// One rotation's query z, and an item c z + s w for each cosine c.
class Trial {
 public:
  explicit Trial(size_t dim) : z_(RotatedDim(dim)), w_(RotatedDim(dim)), keys_(CodeAxes(dim)) {
    for (int i = 0; i <= kDepths; ++i) {
      const double cosine = CosineAtDepth(std::max(0, i - 1));
      cosines_[i] = static_cast<float>(cosine);
      sines_[i] = static_cast<float>(std::sqrt(1 - (cosine * cosine)));
    }
  }

  // Adds 1 to `seen` at each test's shortfall.
  void Run(std::mt19937_64& random, Seen& seen) {
    DrawAxes(random);
    Sums lacking{};
    int weights = 0;
    signs_[0] = codes_[0] = {};
    for (size_t pick = 0; pick < keys_.size(); ++pick) {
      const bool high = pick % 2 == 1;
      const int key = keys_[high ? keys_.size() - 1 - (pick / 2) : pick / 2];
      const int axis = key & (kAxes - 1);
      const int step = (key - axis) / kAxes;
      Sums behind = Behind(axis);
      const auto weight = static_cast<uint16_t>(std::abs(WeightOf(step)));
      weights += weight;
      for (int depth = 0; depth < kDepths; ++depth) lacking[depth] += weight * behind[depth];
      if (pick >= 2 * kMostRanks) continue;
      if ((step >= 0) != high) behind.fill(3);
      for (int depth = 0; depth < kDepths; ++depth) {
        signs_[pick + 1][depth] = signs_[pick][depth] + (behind[depth] >> 1U);
        codes_[pick + 1][depth] = codes_[pick][depth] + behind[depth];
      }
    }

    const int unit = CutUnit(keys_.size());
    for (int depth = 0; depth < kDepths; ++depth)
      ++seen[LossDraws::kSieve][depth]
            [255 - std::clamp(((3 * weights) - (2 * lacking[depth])) / unit, 0, 255)];
    for (size_t shape = 0; shape < kShapes.size(); ++shape) {
      const Sums shortfalls = Shortfalls(kShapes[shape].look);
      for (int depth = 0; depth < kDepths; ++depth) ++seen[shape][depth][shortfalls[depth]];
    }
  }

 private:
  void DrawAxes(std::mt19937_64& random) {
    absl::gaussian_distribution<double> normal;
    for (double& value : z_) value = normal(random);
    for (double& value : w_) value = normal(random);
    const double length = std::sqrt(z_.size());
    z_ *= length / z_.norm();
    w_ -= w_.dot(z_) / z_.squaredNorm() * z_;
    w_ *= length / w_.norm();
    for (int axis = 0; axis < std::ssize(keys_); ++axis) keys_[axis] = (StepOf(z_[axis]) * kAxes) + axis;
    hwy::VQSort(keys_.data(), keys_.size(), hwy::SortAscending());
  }

  // By depth, how many codes the item lies behind the best one on the query's side. Between two cosines, a
  // coordinate is at least the lesser of its values at them.
  Sums Behind(int axis) const {
    constexpr float kRounding = 1e-4F;
    const auto z = static_cast<float>(std::abs(z_[axis]) / kOuterEdge);
    const auto w = static_cast<float>((z_[axis] < 0 ? -w_[axis] : w_[axis]) / kOuterEdge);
    const hn::ScalableTag<float> floats;
    const hn::Rebind<uint16_t, decltype(floats)> shorts;
    Sums behind;
    for (size_t depth = 0; depth < kDepths; depth += hn::Lanes(floats)) {
      const auto at = [&](size_t i) HWY_ATTR {
        return hn::MulAdd(hn::LoadU(floats, &cosines_[i]), hn::Set(floats, z),
                          hn::LoadU(floats, &sines_[i]) * hn::Set(floats, w));
      };
      // The edges are a unit apart here, and the highest is at 1.
      const auto units = hn::Set(floats, 2 + kRounding) - hn::Min(at(depth), at(depth + 1));
      hn::StoreU(hn::DemoteTo(shorts, hn::ConvertTo(hn::RebindToSigned<decltype(floats)>(),
                                                    hn::Min(units, hn::Set(floats, 3)))),
                 shorts, &behind[depth]);
    }
    return behind;
  }

  Sums Shortfalls(const Look& look) const {
    const auto at = [&](int digit) { return 2 * look.ranks[digit]; };
    Sums sums;
    for (int depth = 0; depth < kDepths; ++depth) {
      sums[depth] = std::min(255, signs_[at(0)][depth] - signs_[at(1)][depth] + codes_[at(1)][depth] +
                                      codes_[at(2)][depth] + (2 * codes_[at(3)][depth]));
    }
    return sums;
  }

  Eigen::VectorXd z_;
  Eigen::VectorXd w_;
  std::vector<int32_t> keys_;  // a step, and then an axis
  std::array<float, kDepths + 1> cosines_;
  std::array<float, kDepths + 1> sines_;
  // The shortfalls of the first so many picks, by their signs alone and by their whole codes.
  std::array<Sums, (2 * kMostRanks) + 1> signs_;
  std::array<Sums, (2 * kMostRanks) + 1> codes_;
};

// For fewer than 65,536 draws.
void RunTrials(std::mt19937_64& random, LossDraws& some) {
  Trial trial(some.dim);
  Seen seen(some.lost.size());
  for (uint64_t i = 0; i < some.draws; ++i) trial.Run(random, seen);
  for (size_t shape = 0; shape < seen.size(); ++shape) {
    for (int depth = 0; depth < kDepths; ++depth) {
      LossDraws::ByBar& lost = some.lost[shape][depth];
      for (int bar = 254; bar >= 0; --bar) lost[bar] = lost[bar + 1] + seen[shape][depth][bar + 1];
    }
  }
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RunTrials);

LossDraws LossDraws::Draw(size_t dim, uint64_t draws, uint64_t seed) {
  constexpr uint64_t kEach = 50'000;
  LossDraws all{.dim = dim, .draws = draws};
  absl::Mutex mutex;
  ParallelFor((draws + kEach - 1) / kEach, [&](size_t piece) {
    std::seed_seq seeds{seed, seed >> 32U, uint64_t{piece}};
    std::mt19937_64 random(seeds);
    LossDraws some{.dim = dim, .draws = std::min(kEach, draws - (piece * kEach))};
    HWY_DYNAMIC_DISPATCH(RunTrials)(random, some);
    const absl::MutexLock lock(mutex);
    for (size_t shape = 0; shape <= kSieve; ++shape) {
      for (int depth = 0; depth < kDepths; ++depth) {
        LossDraws::ByBar& lost = all.lost[shape][depth];
        std::ranges::transform(lost, some.lost[shape][depth], lost.begin(), std::plus());
      }
    }
  });
  return all;
}

double LossDraws::UpperChance(double losses) const {
  constexpr double kSurprise = 37;
  double low = losses;
  double high = (2 * losses) + 200;
  while (high - low > 1e-3 * high) {
    const double mean = (low + high) / 2;
    (mean - losses + (losses > 0 ? losses * std::log(losses / mean) : 0) < kSurprise ? low : high) = mean;
  }
  return std::min(1., high / static_cast<double>(draws));
}

}  // namespace genpin
#endif
