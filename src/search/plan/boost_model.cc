#include "search/plan/boost_model.h"

#include <algorithm>
#include <cmath>

#include "search/filter/scan_boosts.h"

namespace genpin {
namespace {

// Each step has half as many items above it as the last.
constexpr int kHalvings = 20;
static_assert(kHalvings + 2 <= kMostBands);
// In fades. A level is raised to the sample's highest if that is so near, which thins the next band's mask.
// As much again is left for values that have risen since the index was built.
constexpr double kNear = 0.5;
// A mask is a little wider than its level, and must still leave out the items that are right on it.
constexpr double kClearance = 1e-9;

// Seconds, for each dimension: of an item that a band looks at, of one that a thin mask passes unseen, and of
// one that reaches the band's threshold, with the pairs that lead to it. And of any band, for each item.
constexpr double kLookTime = 0.3e-12;
constexpr double kUnseenTime = 40e-12;
constexpr double kHitTime = 3e-9;
constexpr double kBandTime = 0.04e-12;

// What one boost gives the items of the sample.
class Amounts {
 public:
  Amounts(const Boost& boost, double passing, const ValueSpread& spread) {
    double without = 1;
    const auto add = [&](double amount, double share) {
      all_.push_back({std::max(amount, boost.LeastLevel()), share});
      without -= share;
    };
    if (!boost.attribute) add(boost.At(1), passing);
    for (const auto& [low, high, share] : boost.attribute ? spread.Of(*boost.attribute) : Bins()) {
      const double first = boost.NumberOf(low);
      const double last = boost.NumberOf(high);
      add(boost.decays() ? boost.At(std::clamp(boost.origin, first, last))
                         : std::max(boost.At(first), boost.At(last)),
          passing * share);
    }
    constexpr double kRounding = 1e-9;
    if (without > kRounding) add(0, without);
    std::ranges::sort(all_, std::greater(), &Amount::most);
  }

  double highest() const { return all_.front().most; }
  // The lowest that at most this share of the items get more than.
  double LevelFor(double share) const {
    size_t i = 0;
    for (double above = 0; i + 1 < all_.size() && (above += all_[i].share) <= share;) ++i;
    return all_[i].most;
  }
  double ShareAbove(double level) const {
    double share = 0;
    for (size_t i = 0; i < all_.size() && all_[i].most > level; ++i) share += all_[i].share;
    return share;
  }

 private:
  using Bins = std::span<const ValueSpread::Bin>;
  struct Amount {
    double most;
    double share;
  };

  std::vector<Amount> all_;  // descending
};

}  // namespace

ProductTail ProductTail::Of(const Sample::Cut& cut, double length, double eligible) {
  ProductTail tail{.eligible = eligible, .threshold = cut.threshold * length};
  double excess = 0;
  for (const Sample::Find& find : cut.best) {
    tail.found += find.weight;
    excess += double{find.weight} * (find.score - cut.threshold);
  }
  if (tail.found > 0) tail.fade = length * excess / tail.found;
  return tail;
}

double ProductTail::Reaching(double product) const {
  if (fade == 0) return product > threshold ? 0 : eligible;
  return std::min(eligible, found * std::exp((threshold - product) / fade));
}

BoostModel::BoostModel(std::span<const Boost> boosts, std::span<const double> passing,
                       const Searcher& searcher, const ProductTail& tail)
    : tail_(tail),
      dim_(static_cast<double>(searcher.dim())),
      items_(searcher.sample().mean_weight() * static_cast<double>(searcher.sample().size())) {
  std::vector<Amounts> amounts;
  for (const Boost& boost : boosts) {
    amounts.emplace_back(boost, passing[amounts.size()], searcher.value_spread());
    highest_sampled_ += amounts.back().highest();
  }
  const double near = kNear * tail.fade / static_cast<double>(boosts.size());
  const auto add_step = [&](const auto& level_of) {
    Step step;
    for (size_t i = 0; i < boosts.size(); ++i) {
      const double level = level_of(i);
      step.levels.push_back(std::min(level + (kClearance * std::abs(level)), boosts[i].Highest()));
      step.bound += step.levels.back();
      step.share_above = std::min(1., step.share_above + amounts[i].ShareAbove(level));
    }
    if (steps_.empty() || step.bound > steps_.back().bound) steps_.push_back(std::move(step));
  };
  for (int halvings = 1; halvings <= kHalvings + 1; ++halvings) {
    add_step([&](size_t i) {
      const double level = amounts[i].LevelFor(halvings > kHalvings ? 0 : std::ldexp(1., -halvings));
      return level + near >= amounts[i].highest() && level != 0 ? amounts[i].highest() + near : level;
    });
  }
  add_step([&](size_t i) { return boosts[i].Highest(); });
}

double BoostModel::ScoreOfRank(double items) const {
  // Each item is taken to have the bound of the step below it, and so does the lower half.
  const auto reaching = [&](double score) {
    double sum = 0;
    double share = 1;
    for (double boost = steps_.front().bound; const Step& step : steps_) {
      sum += (share - step.share_above) * tail_.Reaching(score - boost);
      share = step.share_above;
      boost = step.bound;
    }
    return sum;
  };
  constexpr double kDeepest = 20;  // in fades
  constexpr int kBisections = 12;
  double low = tail_.threshold + steps_.front().bound - (kDeepest * tail_.fade);
  // The bounds may be of any size, so the search goes by step first.
  double high = low;
  for (const Step& step : steps_) {
    high = tail_.threshold + std::min(step.bound, highest_sampled_) + tail_.fade;
    if (reaching(high) < items) break;
    low = high;
  }
  for (int i = 0; i < kBisections; ++i) {
    const double middle = (low + high) / 2;
    (reaching(middle) >= items ? low : high) = middle;
  }
  return low;
}

double BoostModel::SecondsFor(double share, double reaching) const {
  const double looks = std::min(kLookTime * items_, kUnseenTime * share * tail_.eligible);
  return dim_ * ((kBandTime * items_) + looks + (kHitTime * share * reaching));
}

BoostModel::Bands BoostModel::BandsFor(double threshold) const {
  // By step: the cheapest bands that end there, and where the one before the last ends.
  std::vector<double> seconds(steps_.size());
  std::vector<std::optional<size_t>> before(steps_.size());
  for (size_t end = 0; end < steps_.size(); ++end) {
    const double reaching = tail_.Reaching(threshold - steps_[end].bound);
    seconds[end] = SecondsFor(1, reaching);
    for (size_t start = 0; start < end; ++start) {
      const double split = seconds[start] + SecondsFor(steps_[start].share_above, reaching);
      if (split >= seconds[end]) continue;
      seconds[end] = split;
      before[end] = start;
    }
  }
  Bands bands{.seconds = std::max(0., seconds.back() - SecondsFor(1, tail_.found))};
  for (std::optional<size_t> step = before.back(); step; step = before[*step])
    bands.levels.insert(bands.levels.begin(), steps_[*step].levels.begin(), steps_[*step].levels.end());
  return bands;
}

}  // namespace genpin
