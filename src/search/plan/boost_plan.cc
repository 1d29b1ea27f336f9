#include "search/plan/boost_plan.h"

#include <algorithm>
#include <cfloat>
#include <utility>

#include "search/filter/scan_boosts.h"
#include "search/plan/sample_filtering.h"

namespace genpin {
namespace {

// The eligible items that pass a filter, and their number.
std::pair<Eligibility, size_t> Passing(const Filter& filter, const Sample& sample,
                                       const Eligibility& eligible) {
  SampleFiltering filtering(sample, eligible, filter);
  for (const Condition& condition : filter) filtering.Add(condition);
  const size_t count = filtering.Run();
  return {std::move(filtering).Result(), count};
}

// The search of the sample for the items of one band. It goes by products, less what each item's boost lacks
// of the band's bound.
class BandSearch {
 public:
  BandSearch(std::span<const Boost> boosts, std::span<const BoostBand> bands, size_t band, double bound,
             const Sample& sample, const BoostPlan::Vector& vector)
      : boosts_(boosts), bands_(bands), band_(band), bound_(bound), sample_(sample), vector_(vector) {}

  // Returns a score that the new finds reach, if they meet the goal.
  float AddFinds(Sample::Goal goal, Sample::IdCheck check, const Eligibility& eligible,
                 std::vector<Sample::Find>& finds) const {
    const auto handicap = [this](uint32_t item) {
      const double boost = BoostOfItem(item);
      return BandWith(bands_, boost) == band_ ? HandicapOf(boost) : HUGE_VALF;
    };
    goal.handicap = handicap;
    goal.thinned |= band_ > 0;
    const Sample::Cut cut = sample_.CutAt(goal, 1, vector_.unit, *vector_.prepared, check, &eligible);
    float least = HUGE_VALF;
    for (Sample::Find find : cut.best) {
      const double boost = BoostOfItem(find.item);
      const float product = find.score + (HandicapOf(boost) * (1 - (4 * FLT_EPSILON)));
      find.score = BoostedScore(product, vector_.length, boost);
      find.given = BoostedScore(find.given, vector_.length, boost);
      find.reach = BoostedScore(find.reach, vector_.length, 0);
      find.slack = BoostedScore(find.slack, vector_.length, 0);
      finds.push_back(find);
      least = std::min(least, find.score);
    }
    return cut.threshold == kNoThreshold || cut.best.empty() ? kNoThreshold : least;
  }

 private:
  double BoostOfItem(uint32_t item) const {
    return BoostOf(boosts_, sample_.attributes().attributes(), item).value_or(0);
  }

  // The product of a vector of zeros only breaks ties.
  float HandicapOf(double boost) const {
    constexpr double kHighest = 1e30;
    const double length = vector_.length > 0 ? vector_.length : (FLT_EPSILON * std::abs(bound_)) + FLT_MIN;
    return static_cast<float>(std::clamp((bound_ - boost) / length, 0., kHighest));
  }

  std::span<const Boost> boosts_;
  std::span<const BoostBand> bands_;
  size_t band_;
  double bound_;
  const Sample& sample_;
  const BoostPlan::Vector& vector_;
};

}  // namespace

void BoostPlan::Survey(const Vector& longest, const Eligibility* eligible) {
  if (std::exchange(surveyed_, true)) return;
  const Sample& sample = searcher_.sample();
  if (eligible == nullptr) eligible = &sample.tiles().every_item();
  const auto all = static_cast<double>(Passing({}, sample, *eligible).second);
  std::vector<double> passing;
  for (const Boost& boost : boosts_) {
    const auto share = [&] {
      return static_cast<double>(Passing(boost.when, sample, *eligible).second) / all;
    };
    passing.push_back(boost.when.empty() || all == 0 ? 1 : share());
  }
  Sample::Goal goal = searcher_.GoalFor(static_cast<double>(wanted_));
  goal.thinned = 2 * all < static_cast<double>(sample.size());
  const Sample::Cut cut = sample.CutAt(goal, 1, longest.unit, *longest.prepared, std::nullopt, eligible);
  if (cut.threshold == kNoThreshold) return;
  model_.emplace(boosts_, passing, searcher_,
                 ProductTail::Of(cut, longest.length, all * sample.mean_weight()));
}

Sample::Cut BoostPlan::CutAt(Sample::Goal goal, const Vector& vector, Sample::IdCheck check,
                             const Eligibility* eligible) const {
  if (!model_) return {};
  const Sample& sample = searcher_.sample();
  if (eligible == nullptr) eligible = &sample.tiles().every_item();
  const std::vector<BoostBand> bands =
      BandsOf(boosts_, model_->BandsFor(model_->ScoreOfRank(goal.items)).levels);
  thread_local std::vector<Sample::Find> finds;
  finds.clear();
  float threshold = kNoThreshold;
  for (size_t band = 0; band < bands.size(); ++band) {
    const double bound = std::min(bands[band].bound, model_->highest_sampled());
    const Filter& mask = bands[band].mask;
    const Eligibility own = mask.empty() ? Eligibility() : Passing(mask, sample, *eligible).first;
    const BandSearch search(boosts_, bands, band, bound, sample, vector);
    threshold = std::max(threshold, search.AddFinds(goal, check, mask.empty() ? *eligible : own, finds));
    if (bound == model_->highest_sampled()) break;
  }
  std::erase_if(finds, [&](const Sample::Find& find) { return find.score < threshold; });
  std::ranges::sort(finds, std::greater(), &Sample::Find::score);
  if (const std::optional<size_t> enough = FindsFor(goal, finds)) {
    finds.resize(*enough);
    threshold = finds.back().score;
  }
  return {.threshold = threshold, .best = finds};
}

std::string BoostPlan::ForReplicas(float threshold, std::span<const double> lengths) {
  const BoostModel::Bands bands =
      model_ && threshold != kNoThreshold ? model_->BandsFor(threshold) : BoostModel::Bands();
  seconds_ = bands.seconds;
  return ScanBoosts::Encode(boosts_, lengths, bands.levels);
}

}  // namespace genpin
