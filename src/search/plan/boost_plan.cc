#include "search/plan/boost_plan.h"

#include <algorithm>
#include <cfloat>
#include <numbers>
#include <utility>

#include "search/filter/scan_boosts.h"
#include "search/plan/sample_filtering.h"

namespace genpin {
namespace {

// The survey finds so many at most. They are enough to show how products fade.
constexpr double kSurveyedItems = 600;
constexpr double kThinShare = 0.5;
// A band with under this share of a goal's items is not searched in the sample.
constexpr double kNegligibleShare = 0.03;
// The lower half of a cut's finds shows how products fade there. Just below, they do so in this share of
// that.
constexpr size_t kLeastFindsToFit = 16;
constexpr double kFadeBelow = 0.8;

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
  BandSearch(const SampledBoosts& boosts, std::span<const BoostBand> bands, size_t band, double bound,
             const Sample& sample, const BoostPlan::Vector& vector)
      : boosts_(boosts), bands_(bands), band_(band), bound_(bound), sample_(sample), vector_(vector) {}

  // Adds to the `finds` of earlier bands, which meet the goal at `known` unless that is kNoThreshold. Returns
  // the score at which all do, and leaves those that reach it, best first.
  float AddFinds(Sample::Goal goal, float known, Sample::IdCheck check, const Eligibility& eligible,
                 std::vector<Sample::Find>& finds) const {
    const auto handicap = [this](uint32_t item) {
      const double boost = boosts_.Of(item);
      return BandWith(bands_, boost) == band_ ? HandicapOf(boost) : HUGE_VALF;
    };
    goal.handicap = handicap;
    goal.thinned |= band_ > 0;
    if (known != kNoThreshold && vector_.length > 0)
      goal.known = ProductNeeded(known, vector_.length, bound_);
    const Sample::Cut cut = sample_.CutAt(goal, 1, vector_.unit, *vector_.prepared, check, &eligible);
    for (Sample::Find find : cut.best) {
      const double boost = boosts_.Of(find.item);
      const float product = find.score + (HandicapOf(boost) * (1 - (4 * FLT_EPSILON)));
      find.score = BoostedScore(product, vector_.length, boost);
      find.given = BoostedScore(find.given, vector_.length, boost);
      find.reach = BoostedScore(find.reach, vector_.length, 0);
      find.slack = BoostedScore(find.slack, vector_.length, 0);
      if (find.score >= known) finds.push_back(find);
    }
    std::ranges::sort(finds, std::greater(), &Sample::Find::score);
    const std::optional<size_t> enough = FindsFor(goal, finds);
    if (enough) finds.resize(*enough);
    return (enough || (known == kNoThreshold && cut.threshold != kNoThreshold)) && !finds.empty()
               ? finds.back().score
               : known;
  }

 private:
  // The product of a vector of zeros only breaks ties.
  float HandicapOf(double boost) const {
    constexpr double kHighest = 1e30;
    const double length = vector_.length > 0 ? vector_.length : (FLT_EPSILON * std::abs(bound_)) + FLT_MIN;
    return static_cast<float>(std::clamp((bound_ - boost) / length, 0., kHighest));
  }

  const SampledBoosts& boosts_;
  std::span<const BoostBand> bands_;
  size_t band_;
  double bound_;
  const Sample& sample_;
  const BoostPlan::Vector& vector_;
};

}  // namespace

SampledBoosts::SampledBoosts(std::span<const Boost> boosts, const Sample& sample)
    : boosts_(boosts),
      sample_(sample),
      conditional_(std::ranges::any_of(boosts, [](const Boost& boost) { return !boost.when.empty(); })) {}

double SampledBoosts::Of(uint32_t item) const {
  const auto compute = [&] { return BoostOf(boosts_, sample_.attributes().attributes(), item).value_or(0); };
  if (!conditional_) return compute();
  const auto [known, is_new] = known_.try_emplace(item);
  if (is_new) known->second = compute();
  return known->second;
}

void BoostPlan::Survey(const Vector& longest, const Filtered& filtered) {
  if (std::exchange(surveyed_, true)) return;
  const Sample& sample = searcher_.sample();
  Sample::Goal goal = searcher_.GoalFor(std::min(kSurveyedItems, static_cast<double>(wanted_)));
  goal.thinned = filtered.share < kThinShare;
  goal.mask = filtered.mask;
  const Sample::Cut cut =
      sample.CutAt(goal, 1, longest.unit, *longest.prepared, std::nullopt, filtered.eligible);
  if (cut.threshold == kNoThreshold || cut.best.empty()) return;
  const auto sampled = static_cast<double>(sample.size());
  const ProductTail tail =
      ProductTail::Of(cut, longest.length, filtered.share * sampled * sample.mean_weight());
  std::vector<double> passing;
  for (const Boost& boost : boosts_) {
    const auto count = [&] { return Passing(boost.when, sample, sample.tiles().every_item()).second; };
    passing.push_back(boost.when.empty() ? 1 : static_cast<double>(count()) / sampled);
  }
  model_.emplace(boosts_, passing, searcher_, tail);
}

Sample::Cut BoostPlan::CutAt(Sample::Goal goal, const Vector& vector, Sample::IdCheck check,
                             const Eligibility* eligible) const {
  if (!model_) return {};
  const Sample& sample = searcher_.sample();
  if (eligible == nullptr) eligible = &sample.tiles().every_item();
  const BoostModel::Bands likely = model_->BandsFor(model_->ScoreOfRank(goal.items));
  const std::vector<BoostBand> bands = BandsOf(boosts_, likely.levels);
  thread_local std::vector<Sample::Find> finds;
  finds.clear();
  float threshold = kNoThreshold;
  for (size_t band = 0; band < bands.size(); ++band) {
    if (threshold != kNoThreshold && likely.hits[band] < kNegligibleShare * goal.items) continue;
    const double bound = std::min(bands[band].bound, model_->highest_sampled());
    const Filter& mask = bands[band].mask;
    const Eligibility own = mask.empty() ? Eligibility() : Passing(mask, sample, *eligible).first;
    const BandSearch search(sampled_, bands, band, bound, sample, vector);
    threshold = search.AddFinds(goal, threshold, check, mask.empty() ? *eligible : own, finds);
    if (bound == model_->highest_sampled()) break;
  }
  if (threshold != kNoThreshold) NoteSpares(threshold, finds);
  return {.threshold = threshold, .best = finds};
}

BoostModel::Bands BoostPlan::BandsFor(const Sample::Cut& cut) const {
  if (!model_ || cut.threshold == kNoThreshold) return {};
  ProductTail::Fit nearby{.eligible = model_->eligible()};
  double boosts = 0;
  for (const Sample::Find& find : cut.best) {
    nearby.found += find.weight;
    boosts += find.weight * sampled_.Of(find.item);
  }
  if (cut.best.size() < kLeastFindsToFit) return model_->BandsFor(cut.threshold);
  nearby.threshold = cut.best.back().score - (boosts / nearby.found);
  size_t middle = 0;
  for (double above = 0; 2 * (above += cut.best[middle].weight) < nearby.found;) ++middle;
  nearby.fade = kFadeBelow * (double{cut.best[middle].score} - cut.best.back().score) / std::numbers::ln2;
  return model_->BandsFor(cut.threshold, ProductTail(nearby));
}

void BoostPlan::NoteSpares(float threshold, std::span<Sample::Find> finds) const {
  const std::vector<BoostBand> bands =
      BandsOf(boosts_, BandsFor({.threshold = threshold, .best = finds}).levels);
  for (Sample::Find& find : finds) {
    const double boost = sampled_.Of(find.item);
    find.spare = BoostedScore(0, 0, bands[BandWith(bands, boost)].bound - boost);
  }
}

std::string BoostPlan::ForReplicas(const Sample::Cut& cut, std::span<const double> lengths) {
  const BoostModel::Bands bands = BandsFor(cut);
  seconds_ = bands.seconds;
  return ScanBoosts::Encode(boosts_, lengths, bands.levels);
}

}  // namespace genpin
