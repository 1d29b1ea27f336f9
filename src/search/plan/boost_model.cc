#include "search/plan/boost_model.h"

#include <algorithm>
#include <boost/math/distributions/normal.hpp>
#include <cmath>
#include <numbers>

#include "search/filter/scan_boosts.h"

namespace genpin {
namespace {

// Each step has half as many items above it as the last.
constexpr int kHalvings = 20;
// One more has only this share of the tiles above it, as a boost for the newest items may.
constexpr double kFewTiles = 1. / 16;
static_assert(kHalvings + 3 <= kMostBands);
// In fades. A level is raised to the sample's highest if that is so near, which thins the next band's mask.
constexpr double kNear = 0.5;
// Likewise, it then goes so much further, for values that have risen since the index was built.
constexpr double kRoomToRise = 0.05;
// A mask is a little wider than its level, and must still leave out the items that are right on it.
constexpr double kClearance = 1e-9;

// A band's seconds for each dimension: for each group, for each item of the tiles that it visits, more for
// those if it has as many hits as a plain query, and for each hit with the pairs that lead to it.
constexpr double kGroupTime = 15e-9;
constexpr double kVisitTime = 0.5e-12;
constexpr double kLookTime = 0.7e-12;
constexpr double kHitTime = 3e-9;
// Looks take the longer by this power of the hits.
constexpr double kLookGrowth = 0.35;

// What one boost gives the items of the sample.
class Amounts {
 public:
  Amounts(const Boost& boost, double passing, const ValueSpread& spread)
      : spread_(spread),
        bare_{boost.weight, {}, boost.attribute, boost.of_floats, boost.origin, boost.half_life},
        least_(boost.LeastLevel()) {
    double without = 1;
    const auto add = [&](double amount, double share) {
      all_.push_back({std::max(amount, least_), share});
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
  // The share that a scan for those visits. Only a least value rules tiles out before it has a mask.
  double TilesAbove(double level) const {
    if (!bare_.attribute) return level >= highest() ? 0 : 1;
    const std::optional<Filter> above = bare_.Above(level);
    if (!above) return 0;
    if (above->empty() || above->front().allow_missing) return 1;
    return spread_.TilesReaching(above->front().attribute, above->front().min);
  }
  double LevelOfFewTiles() const {
    if (!bare_.attribute || bare_.weight < 0) return highest();
    const Value peak = spread_.PeakOfShare(*bare_.attribute, kFewTiles);
    return peak == INT64_MIN ? highest() : std::max(least_, bare_.At(bare_.NumberOf(peak)));
  }

 private:
  using Bins = std::span<const ValueSpread::Bin>;
  struct Amount {
    double most;
    double share;
  };

  const ValueSpread& spread_;
  Boost bare_;  // without its `when`
  double least_;
  std::vector<Amount> all_;  // descending
};

}  // namespace

ProductTail::ProductTail(const Fit& fit) : fit_(fit) {
  constexpr double kLargestShare = 0.4;
  fit_.eligible = std::max(fit.eligible, fit.found / kLargestShare);
  const double share = fit.found / fit_.eligible;
  const double lead = -quantile(boost::math::normal(), share);
  deviation_ = fit.fade * pdf(boost::math::normal(), lead) / share;
  mean_ = fit.threshold - (lead * deviation_);
}

ProductTail ProductTail::Of(const Sample::Cut& cut, double length, double eligible) {
  double found = 0;
  double excess = 0;
  for (const Sample::Find& find : cut.best) {
    found += find.weight;
    excess += double{find.weight} * (find.score - cut.threshold);
  }
  return ProductTail({eligible, found, cut.threshold * length, length * excess / found});
}

double ProductTail::Reaching(double product) const {
  if (deviation_ <= 0) return product > fit_.threshold ? 0 : fit_.eligible;
  return fit_.eligible / 2 * std::erfc((product - mean_) / deviation_ / std::numbers::sqrt2);
}

BoostModel::BoostModel(std::span<const Boost> boosts, std::span<const double> passing,
                       const Searcher& searcher, const ProductTail& tail)
    : tail_(tail),
      dim_(static_cast<double>(searcher.dim())),
      items_(searcher.sample().mean_weight() * static_cast<double>(searcher.sample().size())),
      groups_(std::max(searcher.shards(), searcher.GroupsIn(searcher.shards()))) {
  std::vector<Amounts> amounts;
  for (const Boost& boost : boosts) {
    amounts.emplace_back(boost, passing[amounts.size()], searcher.value_spread());
    highest_sampled_ += amounts.back().highest();
  }
  const double fade = tail.fit().fade / static_cast<double>(boosts.size());
  const auto add_step = [&](const auto& level_of) {
    Step& step = steps_.emplace_back();
    for (size_t i = 0; i < boosts.size(); ++i) {
      double level = level_of(amounts[i]);
      const double top = amounts[i].highest();
      if (level >= top || (level + (kNear * fade) >= top && level != 0)) level = top + (kRoomToRise * fade);
      level = std::min(level + (kClearance * std::abs(level)), boosts[i].Highest());
      step.levels.push_back(level);
      step.bound += level;
      step.share_above = std::min(1., step.share_above + amounts[i].ShareAbove(level));
      step.tiles_above = std::min(1., step.tiles_above + amounts[i].TilesAbove(level));
    }
  };
  for (int halvings = 1; halvings <= kHalvings + 1; ++halvings)
    add_step([&](const Amounts& own) {
      return own.LevelFor(halvings > kHalvings ? 0 : std::ldexp(1., -halvings));
    });
  add_step([](const Amounts& own) { return own.LevelOfFewTiles(); });
  Step& last = steps_.emplace_back();
  for (const Boost& boost : boosts) last.bound += last.levels.emplace_back(boost.Highest());
  std::ranges::stable_sort(steps_, {}, &Step::bound);
  steps_.erase(std::ranges::unique(steps_, {}, &Step::bound).begin(), steps_.end());
}

double BoostModel::ScoreOfRank(double items) const {
  // Each item is taken to have the bound of the step below it, and so does the lower half.
  const auto reaching = [&](double score) {
    double sum = 0;
    double share = 1;
    for (double boost = steps_.front().bound; const Step& step : steps_) {
      sum += std::max(0., share - step.share_above) * tail_.Reaching(score - boost);
      share = std::min(share, step.share_above);
      boost = step.bound;
    }
    return sum;
  };
  constexpr double kDeepest = 20;  // in fades
  constexpr int kBisections = 12;
  double low = tail_.fit().threshold + steps_.front().bound - (kDeepest * tail_.fit().fade);
  // The bounds may be of any size, so the search goes by step first.
  double high = low;
  for (const Step& step : steps_) {
    high = tail_.fit().threshold + std::min(step.bound, highest_sampled_) + tail_.fit().fade;
    if (reaching(high) < items) break;
    low = high;
  }
  for (int i = 0; i < kBisections; ++i) {
    const double middle = (low + high) / 2;
    (reaching(middle) >= items ? low : high) = middle;
  }
  return low;
}

double BoostModel::SecondsFor(double tiles, double hits) const {
  const double looks = tiles == 0 ? 0 : kLookTime * std::pow(hits / tiles / tail_.fit().found, kLookGrowth);
  return dim_ * ((kGroupTime * groups_) + (tiles * items_ * (kVisitTime + looks)) + (kHitTime * hits));
}

BoostModel::Bands BoostModel::BandsFor(double threshold, const std::optional<ProductTail>& nearby) const {
  // The cheapest bands that end at a step, and the last of them.
  struct Way {
    double seconds;
    double hits;
    std::optional<size_t> start;
  };
  std::vector<Way> ways;
  for (const Step& end : steps_) {
    const double product = threshold - end.bound;
    const double reaching = std::max(tail_.Reaching(product), nearby ? nearby->Reaching(product) : 0);
    Way best{SecondsFor(1, reaching), reaching};
    for (size_t start = 0; start < ways.size(); ++start) {
      if (ways[start].seconds >= best.seconds) continue;
      const double hits = steps_[start].share_above * reaching;
      const double seconds = ways[start].seconds + SecondsFor(steps_[start].tiles_above, hits);
      if (seconds < best.seconds) best = {seconds, hits, start};
    }
    ways.push_back(best);
  }
  Bands bands{.hits = {ways.back().hits},
              .seconds = std::max(0., ways.back().seconds - SecondsFor(1, tail_.fit().found))};
  for (std::optional<size_t> step = ways.back().start; step; step = ways[*step].start) {
    bands.levels.insert(bands.levels.begin(), steps_[*step].levels.begin(), steps_[*step].levels.end());
    bands.hits.insert(bands.hits.begin(), ways[*step].hits);
  }
  return bands;
}

}  // namespace genpin
