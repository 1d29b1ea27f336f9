#include "search/plan/query_search.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "search/plan/capped_cut.h"
#include "search/plan/forecast.h"
#include "search/plan/ladder.h"
#include "search/plan/own_best.h"

namespace genpin {
namespace {

// How much more a further round asks for.
constexpr uint32_t kGrowth = 4;
// If exclusions leave a threshold this margin, a second round is still rare.
constexpr double kDeviationsAfterExclusions = 2;
// The margin of a threshold usually bears exclusions of this share of the count, which then need no ladder.
constexpr double kUsuallyBorne = 0.05;
// A guess, as a multiple of the count. A wrong one costs another search of the sample.
constexpr double kUsualDepthOfACap = 1.5;

// Without this share of its best items, a query still has the recall that --mean-recall was fitted to.
constexpr double kMostIneligibleOfFitted = 0.1;

// The spare hits of a cap's values make a tally about so much longer.
constexpr double kCrowdingOfSpares = 1.25;

}  // namespace

QuerySearch::QuerySearch(const SearchedCatalog& catalog, const Query& query, Directions directions,
                         bool exact)
    : catalog_(catalog),
      directions_(directions),
      count_(query.count),
      as_fitted_(query.from_tower && query.count <= kLeastAnswer),
      min_per_vector_(directions_.all().size() > 1 ? query.min_per_vector : 0),
      excluded_(query.excluded),
      earlier_(query.earlier),
      // Room for what is dropped here. Replicas may not yet know of the latest takedowns.
      limit_(wanted() + listed() + std::min<size_t>(catalog.takedowns(), kGrowth * wanted())),
      caution_(exact ? Caution::kExact : catalog.searcher.first_caution()) {
  if (query.selection != nullptr && !query.selection->empty())
    selection_.emplace(*query.selection, wanted(), listed(), catalog.takedowns() > 0, earlier_);
  if (min_per_vector_ == 0) return;
  directions_.SeekOwnBest(static_cast<double>(min_per_vector_) / wanted());
  if (caution_ != Caution::kExact) caution_ = Caution::kAnyLook;
}

Sample::Cut QuerySearch::CutAt(Sample::Goal goal, Counted counted) {
  const bool after_exclusions = counted == Counted::kEligible;
  const bool by_list = after_exclusions && listed() > 0;
  size_t met = 0;
  const absl::Cleanup note = [&] {
    if (met > 0) catalog_.searcher.NoteTakedownsMet(met);
  };
  const auto eligible = [&](int64_t id) {
    const bool down = catalog_.TakenDown(id);
    met += down ? 1 : 0;
    return !down && !(by_list && Lists(id));
  };
  const Sample::IdCheck check =
      by_list || catalog_.takedowns() > 0 ? Sample::IdCheck(eligible) : std::nullopt;
  const Sample& sample = catalog_.searcher.sample();
  if (selection_ && counted == Counted::kAll)
    return selection_->UncappedCutAt(sample, goal, directions_, check, catalog_.in_sample.get());
  if (selection_)
    return selection_->CutAt(sample, goal, directions_, check, catalog_.in_sample.get(), after_exclusions);
  return directions_.CutAt(sample, goal, 1, check, catalog_.in_sample.get());
}

std::optional<Sample::Cut> QuerySearch::RungFor(Sample::Goal goal) {
  const Sample& sample = catalog_.searcher.sample();
  const std::optional<Cap> cap = selection_ ? selection_->whole_cap() : std::nullopt;
  const auto search = [&](Sample::Goal deeper) { return CutAt(deeper, Counted::kAll); };
  const auto finds_needed = [&](std::span<const Sample::Find> finds) {
    const auto eligible = [&](int64_t id) { return !Excludes(id); };
    const HeadCount::Goal own{goal.items, kDeviationsAfterExclusions};
    return cap ? FindsUnderCap(finds, own, *cap, sample.attributes().attributes(), eligible)
               : FindsFor(own, finds, eligible);
  };
  const double likely_depth =
      (cap ? kUsualDepthOfACap : 1) + (static_cast<double>(excluded_ids()) / wanted());
  const std::optional<Sample::Cut> rung = FindRung({goal, search, likely_depth, finds_needed});
  if (rung && selection_) selection_->Adopt(sample, *rung);
  return rung;
}

// The share of the tiles was fitted to the tower's vectors, and to their kLeastAnswer best items of the whole
// catalog. Any other items may lie anywhere.
std::optional<Sample::Cut> QuerySearch::FittedCut(Sample::Goal goal) {
  if (!as_fitted_) return std::nullopt;
  const Searcher& searcher = catalog_.searcher;
  const Sample::Cut cut =
      directions_.CutAt(searcher.sample(), goal, searcher.scanned_share(), std::nullopt, nullptr);
  double all = 0;
  double ineligible = 0;
  for (const Sample::Find& find : cut.best) {
    all += find.weight;
    if (Excludes(find.id) || catalog_.TakenDown(find.id)) ineligible += find.weight;
  }
  return ineligible <= kMostIneligibleOfFitted * all ? std::optional(cut) : std::nullopt;
}

bool QuerySearch::Bears(const Sample::Cut& cut, Sample::Goal goal) const {
  if (!excludes_any()) return true;
  HeadCount all;
  HeadCount left;
  for (const Sample::Find& find : cut.best) {
    all.Add(find.weight);
    if (!Excludes(find.id)) left.Add(find.weight);
  }
  // A cap leaves only a share of the finds.
  const bool capped = selection_ && selection_->capped();
  // Of what it skips, a loose round ranks only a few spares.
  const double head = capped && caution_ != Caution::kLoose ? all.estimate() + selection_->tier_hits()
                                                            : wanted() + all.estimate() - left.estimate();
  if (head + FatalFor(wanted()) > kMostFirstHead) return false;
  const double needed = capped ? all.AtLeast(goal.deviations) : goal.items;
  return left.estimate() == all.estimate() || left.AtLeast(kDeviationsAfterExclusions) >= needed;
}

std::optional<uint8_t> QuerySearch::ExtraDepth(const Sample::Cut& cut, uint32_t shards) const {
  const double crowding = selection_ && selection_->capped() && excludes_any() ? kCrowdingOfSpares : 1;
  const Searcher& searcher = catalog_.searcher;
  return ExtraDepthFor(searcher.loss_table(), cut, wanted(), searcher.GroupsIn(shards), crowding);
}

// Exclusions may hold earlier answers, which know something of the seed. So neither the threshold of a first
// round nor its extra depth takes any notice of them, except to choose a rung of the ladder. Where that will
// not do, the query takes the bars for any look.
QueryHeader QuerySearch::Plan(uint32_t shards) {
  const Searcher& searcher = catalog_.searcher;
  const auto header = [&](const Sample::Cut& cut, uint8_t extra_depth) {
    // A tier leaves items out uncounted, so with exclusions a strict round would not know its depth.
    if (caution_ == Caution::kAnyLook && excludes_any() && selection_ && selection_->tiered())
      caution_ = Caution::kExact;
    finds_ = cut.best;
    sent_ = {cut.threshold, selection_ ? selection_->Limit(limit_) : limit_,
             searcher.EndLevelFor(cut.end_level), cut.threshold == kNoThreshold ? Caution::kExact : caution_,
             extra_depth};
    if (caution_ != Caution::kExact) caution_ = Caution::kAnyLook;
    return sent_;
  };
  on_ladder_ = false;
  if (reached_ && selection_ && excludes_any()) selection_->DropTiers();
  if (reached_) return header({.threshold = *std::exchange(reached_, {})}, 0);

  const Sample::Goal goal = searcher.GoalFor(surplus_ * wanted() * searcher.shards() / shards);
  if (searcher.lossy() && !selection_ && caution_ == Caution::kFirstRound) {
    if (const std::optional<Sample::Cut> cut = FittedCut(goal)) return header(*cut, 0);
    caution_ = Caution::kAnyLook;
  }
  const auto climb = [&]() -> std::optional<QueryHeader> {
    const std::optional<Sample::Cut> rung = RungFor(goal);
    if (!rung) return std::nullopt;
    const std::optional<uint8_t> extra =
        ExtraDepthOfRung(searcher.loss_table(), *rung, wanted(), searcher.GroupsIn(shards),
                         static_cast<double>(shards) / searcher.shards());
    on_ladder_ = extra.has_value();
    caution_ = on_ladder_ ? Caution::kLoose : Caution::kAnyLook;
    return header(*rung, extra.value_or(0));
  };
  const bool may_climb = caution_ == Caution::kLoose && wanted() >= kLeastOnLadder && excludes_any();
  const bool climbs_first = may_climb && ((selection_ && selection_->capped()) ||
                                          static_cast<double>(excluded_ids()) > kUsuallyBorne * wanted());
  if (const auto climbed = climbs_first ? climb() : std::nullopt) return *climbed;
  if (caution_ == Caution::kFirstRound || caution_ == Caution::kLoose) {
    const Sample::Cut cut = CutAt(goal, Counted::kCapped);
    const bool bears = Bears(cut, goal);
    if (bears && caution_ == Caution::kFirstRound) return header(cut, 0);
    if (bears && !(selection_ && selection_->replicas_test_seen())) {
      if (const auto extra = ExtraDepth(cut, shards)) return header(cut, *extra);
    }
    caution_ = Caution::kAnyLook;
    if (!excludes_any()) return header(cut, 0);
  }
  if (const auto climbed = may_climb && !climbs_first ? climb() : std::nullopt) return *climbed;
  return header(CutAt(goal, Counted::kEligible), 0);
}

bool QuerySearch::Choose(std::vector<Hit>& hits, Certificate& certificate) {
  if (selection_) selection_->FetchSeen();
  KeepBest(hits, hits.size());
  std::optional<SelectionPlan::Capping> capping;
  if (selection_ && selection_->capped()) capping.emplace(*selection_);
  size_t kept = 0;
  for (size_t i = 0; i < hits.size() && kept < wanted(); ++i) {
    const Hit hit = hits[i];
    const bool in_catalog = !catalog_.TakenDown(hit.id);
    const bool eligible = in_catalog && !Excludes(hit.id);
    if (capping ? capping->Admits(hit, eligible) : eligible) {
      certificate.Take(hits[kept++] = hit);
    } else if (in_catalog && excludes_any()) {
      certificate.PassOver(hit);
    }
    if (capping && capping->unsure()) return false;
  }
  hits.resize(kept);
  return true;
}

std::optional<Setback> QuerySearch::Settle(std::span<std::string_view> replies, uint32_t shards,
                                           std::vector<Hit>& hits) {
  hits.clear();
  if (min_per_vector_ == 0) return Certify(hits, directions_.Gather(replies, hits), shards, nullptr);
  const auto taken_down = [this](int64_t id) { return catalog_.TakenDown(id); };
  const auto excluded = [this](int64_t id) { return Excludes(id); };
  OwnBest own_best;
  const Extent extent =
      own_best.Gather(directions_.sent(), {min_per_vector_, taken_down, excluded}, replies, hits);
  const std::optional<Setback> setback = Certify(hits, extent, shards, &own_best);
  if (!setback) std::move(own_best).Compose(hits, count_);
  return setback;
}

// Every reply holds all that it found above its threshold. So above the highest threshold only lost items are
// lacking, and the certificate bounds the chance that those are many.
std::optional<Setback> QuerySearch::Certify(std::vector<Hit>& hits, const Extent& extent, uint32_t shards,
                                            const OwnBest* own_best) {
  RoundTerms terms{.caution = sent_.caution,
                   .exclusions = excludes_any(),
                   .most_head = most_head_,
                   .passed_over = extent.passed_over,
                   .earlier = earlier_};
  most_head_ /= 2;
  if (sent_.caution == Caution::kLoose) {
    terms.groups = catalog_.searcher.GroupsIn(shards);
    terms.worst = catalog_.searcher.loss_table().Worst(sent_.extra_depth);
    terms.on_ladder = on_ladder_;
  }
  Certificate certificate(terms, count_, selection_ ? selection_->cap() : 0);
  std::erase_if(hits, [&](const Hit& hit) { return !(hit.score >= extent.threshold); });
  if (!Choose(hits, certificate)) return Setback::kLimit;

  // With no threshold, nothing was looked at or no shard answered.
  if (extent.threshold != kNoThreshold) {
    std::optional<Setback> lack = own_best == nullptr ? std::nullopt : own_best->setback();
    if (hits.size() < wanted())
      lack = extent.threshold > sent_.threshold ? Setback::kLimit : Setback::kFewHits;
    if (lack == Setback::kLimit) limit_ = std::min<uint64_t>(uint64_t{limit_} * kGrowth, UINT32_MAX);
    if (lack == Setback::kFewHits) surplus_ *= kGrowth;
    if (lack) return lack;
    if (own_best != nullptr) own_best->AddTo(certificate);
    if (!certificate.Shallow() || !certificate.Tallies()) {
      reached_ = hits.back().score;
      if (sent_.caution == Caution::kAnyLook) caution_ = Caution::kExact;
      return certificate.Shallow() ? Setback::kTally : Setback::kDepth;
    }
  }
  if (selection_ && !selection_->TiersHold(hits)) {
    surplus_ *= kGrowth;
    return Setback::kFewHits;
  }
  hits.resize(std::min<size_t>(hits.size(), count_));
  return std::nullopt;
}

}  // namespace genpin
