#include "search/plan/query_search.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "search/math/ranking.h"
#include "search/plan/capped_cut.h"
#include "search/plan/ladder.h"
#include "search/plan/own_best.h"

namespace genpin {
namespace {

// How much more a further round asks for.
constexpr uint32_t kGrowth = 4;
constexpr double kLeastGrowth = 1.4;
// If exclusions leave a threshold this margin, a second round is still rare.
constexpr double kDeviationsAfterExclusions = 2;
// Likewise for a rung, whose threshold makes less allowance for rounding.
constexpr double kDeviationsOfARung = 2.2;
// The margin of a plain round's extra depth covers so many.
constexpr int kExcludedFindsBorne = 2;
// The margin in a forecast of where an answer ends.
constexpr double kDeviationsOfAHead = 1;
// The margin of a threshold usually bears exclusions of this share of the count, which then need no ladder.
constexpr double kUsuallyBorne = 0.05;
// A guess, as a multiple of the count. A wrong one costs another search of the sample.
constexpr double kUsualDepthOfACap = 1.8;

// If over one find in so many is excluded, what is too deep for the ladder is so for the plain round too.
constexpr ptrdiff_t kFindsForAnExclusion = 4;
// A flight bears one find in so many that is taken down.
constexpr size_t kFindsForATakedown = 50;

// Without this share of its best items, a query still has the recall that --mean-recall was fitted to.
constexpr double kMostIneligibleOfFitted = 0.1;

// A plain loose round with a cap and exclusions asks for so many times its count. It ranks all that the cap
// skips if that makes it at most so many times deeper.
constexpr double kRoomForExclusions = 1.3;
constexpr double kMostDepthRanked = 2.2;
// Or else the spare hits of a cap's values make a tally about so much longer.
constexpr double kCrowdingOfSpares = 1.25;

// The sample cannot show which values earlier sources will fill. Without this margin, a tenth of a feed's
// pages took a second round. See journal/sources.md.
constexpr double kSurplusUnderAUsedCap = 1.3;

// Puts the places of one round's hits that reach its threshold in order. It keeps its memory for the next.
class Sorting {
 public:
  // Those that are excluded stay unranked, unless it `sorts_all`.
  void Sort(std::span<const Hit> hits, float threshold, const Exclusions& exclusions, bool sorts_all) {
    exclusions.FindEach(hits, excluded);
    room_.resize(std::max(room_.size(), 2 * hits.size()));
    uint32_t* const first = room_.data();
    uint32_t* const second = first + hits.size();
    const uint8_t* const flags = excluded.data();
    size_t firsts = 0;
    size_t seconds = 0;
    for (uint32_t i = 0; i < hits.size(); ++i) {
      const auto reaches = static_cast<size_t>(hits[i].score >= threshold);
      const size_t aside = flags[i] & static_cast<size_t>(!sorts_all);
      first[firsts] = second[seconds] = i;
      firsts += reaches & ~aside;
      seconds += reaches & aside;
    }
    unranked = {second, seconds};
    // Ties go by id, so that an answer does not depend on which replicas gave it.
    const std::span order = ranking_.Of(
        std::span(first, firsts), [&](uint32_t i) { return hits[i].score; },
        [&](uint32_t i) { return hits[i].id; });
    ranked.resize(firsts);
    std::ranges::transform(order, ranked.begin(), [&](uint32_t i) { return first[i]; });
  }

  std::vector<uint8_t> excluded;  // by hit
  std::vector<uint32_t> ranked;   // best first
  std::span<const uint32_t> unranked;

 private:
  std::vector<uint32_t> room_;
  Ranking ranking_;
};

}  // namespace

QuerySearch::QuerySearch(const SearchedCatalog& catalog, const Query& query, Directions directions,
                         bool exact)
    : catalog_(catalog),
      directions_(directions),
      count_(query.count),
      as_fitted_(query.from_tower && query.count <= kLeastAnswer),
      min_per_vector_(directions_.all().size() > 1 ? query.min_per_vector : 0),
      exclusions_(query.excluded, query.selection == nullptr ? BloomFilter() : query.selection->seen,
                  query.earlier),
      // Room for what is dropped here. Replicas may not yet know of the latest takedowns.
      limit_(wanted() + exclusions_.listed() + std::min<size_t>(catalog.takedowns(), kGrowth * wanted())),
      caution_(exact ? Caution::kExact : catalog.searcher.first_caution()) {
  if (query.selection != nullptr && !query.selection->empty())
    selection_.emplace(*query.selection, catalog.searcher.stand_ins(), wanted(), exclusions_.listed(),
                       catalog.takedowns() > 0, query.earlier);
  if (selection_) directions_.AddBoosts(query.selection->boosts, catalog.searcher, wanted());
  if (query.earlier.most > 0 && selection_ && selection_->capped()) surplus_ = kSurplusUnderAUsedCap;
  if (min_per_vector_ == 0) return;
  directions_.SeekOwnBest(static_cast<double>(min_per_vector_) / wanted());
  if (caution_ != Caution::kExact) caution_ = Caution::kAnyLook;
}

// Takedowns are seldom among the best, and it is cheaper to look up a cut's finds than all that a search
// meets.
Sample::Cut QuerySearch::CutAt(Sample::Goal goal, Counted counted) {
  if (catalog_.takedowns() == 0 || counted != Counted::kAll) return Search(goal, counted, true);
  const Sample::Cut cut = Search(goal, counted, false);
  for (const Sample::Find& find : cut.best) catalog_.taken_down->Prefetch(find.id);
  const auto down = static_cast<size_t>(
      std::ranges::count_if(cut.best, [&](const Sample::Find& find) { return catalog_.TakenDown(find.id); }));
  if (down > 0) catalog_.searcher.NoteTakedownsMet(down);
  return down * kFindsForATakedown > cut.best.size() ? Search(goal, counted, true) : cut;
}

Sample::Cut QuerySearch::Search(Sample::Goal goal, Counted counted, bool checks_takedowns) {
  const bool after_exclusions = counted == Counted::kEligible;
  const bool by_list = after_exclusions && exclusions_.listed() > 0;
  size_t met = 0;
  const absl::Cleanup note = [&] {
    if (met > 0) catalog_.searcher.NoteTakedownsMet(met);
  };
  const auto eligible = [&](int64_t id) {
    const bool down = catalog_.TakenDown(id);
    met += down ? 1 : 0;
    return !down && !(by_list && exclusions_.Lists(id));
  };
  const Sample::IdCheck check =
      by_list || (checks_takedowns && catalog_.takedowns() > 0) ? Sample::IdCheck(eligible) : std::nullopt;
  const Sample& sample = catalog_.searcher.sample();
  if (selection_ && counted == Counted::kAll)
    return selection_->UncappedCutAt(sample, goal, directions_, check, catalog_.in_sample.get());
  if (selection_)
    return selection_->CutAt(sample, goal, directions_, check, catalog_.in_sample.get(), after_exclusions);
  return directions_.CutAt(sample, goal, 1, check, catalog_.in_sample.get());
}

std::optional<size_t> QuerySearch::FindsNeeded(std::span<const Sample::Find> finds, Sample::Goal goal) const {
  thread_local std::vector<uint8_t> excluded;
  exclusions_.FindEach(finds, excluded);
  const std::optional<Cap> cap = selection_ ? selection_->whole_cap() : std::nullopt;
  if (!cap) return FindsFor(goal, finds, excluded);
  return FindsUnderCap(finds, goal, *cap, catalog_.searcher.sample().attributes().attributes(), excluded);
}

AnswerScope QuerySearch::ScopeOf(uint32_t shards) const {
  const Searcher& searcher = catalog_.searcher;
  return {wanted(), searcher.GroupsIn(shards), static_cast<double>(shards) / searcher.shards()};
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
    if (exclusions_.contains(find.id) || catalog_.TakenDown(find.id)) ineligible += find.weight;
  }
  return ineligible <= kMostIneligibleOfFitted * all ? std::optional(cut) : std::nullopt;
}

bool QuerySearch::Bears(const Sample::Cut& cut, Sample::Goal goal, bool ranks_capped) const {
  if (!exclusions_.any()) return true;
  HeadCount all;
  HeadCount left;
  for (const Sample::Find& find : cut.best) {
    all.Add(find.weight);
    if (!exclusions_.contains(find.id)) left.Add(find.weight);
  }
  const double head = capped() && ranks_capped ? all.estimate() + selection_->tier_hits()
                                               : wanted() + all.estimate() - left.estimate();
  if (head + FatalFor(wanted()) > kMostFirstHead) return false;
  if (left.estimate() == all.estimate()) return true;
  // The finds are then only those of no tier, and the cap leaves only a share of them.
  if (tiered()) return left.AtLeast(kDeviationsAfterExclusions) >= all.AtLeast(goal.deviations);
  // Where a cap skips much and the sample meets exclusions, some value is likely to run out of spares.
  return (ranks_capped || !capped()) && FindsNeeded(cut.best, {{goal.items, kDeviationsAfterExclusions}});
}

// Exclusions may hold earlier answers, which know something of the seed. So they only decide whether this
// round is taken. The proof does allow it to know whether a query with a cap has any.
std::optional<QuerySearch::Round> QuerySearch::PlainRound(Sample::Goal goal, uint32_t shards) {
  const Searcher& searcher = catalog_.searcher;
  const bool crowded = caution_ == Caution::kLoose && capped() && exclusions_.any();
  Sample::Goal own = goal;
  if (crowded) own.items *= kRoomForExclusions;
  Round round{.cut = CutAt(own, Counted::kCapped), .caution = caution_};
  if (caution_ == Caution::kFirstRound)
    return Bears(round.cut, goal, true) ? std::optional(round) : std::nullopt;

  HeadCount all;
  for (const Sample::Find& find : round.cut.best) all.Add(find.weight);
  const double depth = all.AtLeast(goal.deviations) / own.items;
  round.ranks_capped = crowded && !tiered() && depth <= kMostDepthRanked;
  if (!Bears(round.cut, goal, round.ranks_capped) || (selection_ && selection_->replicas_test_seen()))
    return std::nullopt;
  const double crowding = !crowded ? 1 : round.ranks_capped ? std::max(1., depth) : kCrowdingOfSpares;
  const std::optional<uint8_t> extra =
      ExtraDepthFor(searcher.loss_table(), round.cut, wanted(), searcher.GroupsIn(shards), crowding);
  if (!extra) return exclusions_.any() ? std::nullopt : std::optional(Round{round.cut});
  round.extra_depth = *extra;
  if (!round.ranks_capped) return round;
  // Exclusions make its tally longer than that forecast knew.
  const std::span finds = round.cut.best;
  const auto excluded = [&](const Sample::Find& find) { return exclusions_.contains(find.id); };
  if (std::ranges::count_if(finds, excluded) <= kExcludedFindsBorne) return round;
  const size_t head = FindsNeeded(finds, {{goal.items, kDeviationsOfAHead}}).value_or(finds.size());
  if (!LikelyTallies(searcher.loss_table(), {.threshold = round.cut.threshold, .best = finds.first(head)},
                     ScopeOf(shards), *extra))
    return std::nullopt;
  return round;
}

std::optional<QuerySearch::Round> QuerySearch::RoundOnLadder(Sample::Goal goal, uint32_t shards) {
  const Searcher& searcher = catalog_.searcher;
  const auto search = [&](Sample::Goal deeper) { return CutAt(deeper, Counted::kAll); };
  const auto finds_needed = [&](std::span<const Sample::Find> finds) {
    const std::optional<size_t> needed = FindsNeeded(finds, {{goal.items, kDeviationsOfARung}});
    much_excluded_ =
        !needed && kFindsForAnExclusion * std::ranges::count_if(finds, [&](const Sample::Find& find) {
                     return exclusions_.contains(find.id);
                   }) > std::ssize(finds);
    return needed;
  };
  const double likely_depth =
      (capped() ? kUsualDepthOfACap : 1) + (static_cast<double>(exclusions_.size()) / wanted());
  const std::optional<Sample::Cut> rung = FindRung({goal, search, likely_depth, finds_needed});
  if (!rung) return std::nullopt;
  if (selection_) selection_->Adopt(searcher.sample(), *rung);
  const std::optional<uint8_t> extra = ExtraDepthOfRung(searcher.loss_table(), *rung, ScopeOf(shards));
  if (!extra) return Round{*rung};
  return Round{*rung, Caution::kLoose, *extra, /*on_ladder=*/true, /*ranks_capped=*/true};
}

// The cheapest kind that is likely to do. In the end that is one with the bars for any look.
QuerySearch::Round QuerySearch::NextRound(uint32_t shards) {
  const Searcher& searcher = catalog_.searcher;
  const Caution strict = caution_ == Caution::kExact ? Caution::kExact : Caution::kAnyLook;
  if (reached_ && selection_ && exclusions_.any()) selection_->DropTiers();
  if (reached_) return {{.threshold = *std::exchange(reached_, {})}, strict};

  const Sample::Goal goal = searcher.GoalFor(surplus_ * wanted() * searcher.shards() / shards);
  std::optional<Round> round;
  if (searcher.lossy() && !selection_ && caution_ == Caution::kFirstRound) {
    if (const std::optional<Sample::Cut> cut = FittedCut(goal)) round = {*cut, caution_};
  } else if (caution_ != strict) {
    const bool may_climb = caution_ == Caution::kLoose && wanted() >= kLeastOnLadder && exclusions_.any();
    const bool climbs_first = capped() || static_cast<double>(exclusions_.size()) > kUsuallyBorne * wanted();
    if (may_climb && climbs_first) round = RoundOnLadder(goal, shards);
    if (!round && !much_excluded_) round = PlainRound(goal, shards);
    if (!round && may_climb && !climbs_first) round = RoundOnLadder(goal, shards);
  }
  return round ? *round : Round{CutAt(goal, Counted::kEligible), strict};
}

QueryHeader QuerySearch::Plan(uint32_t shards) {
  round_ = NextRound(shards);
  if (selection_) selection_->EndCuts();
  const Sample::Cut& cut = round_.cut;
  // A tier leaves items out uncounted, so with exclusions a strict round would not know its depth.
  if (round_.caution == Caution::kAnyLook && exclusions_.any() && tiered()) round_.caution = Caution::kExact;
  caution_ = round_.caution == Caution::kExact ? Caution::kExact : Caution::kAnyLook;
  // Whether or not the last round was settled, it has had its share of the risk.
  most_head_ = next_most_head_;
  next_most_head_ /= 2;
  sent_ = {cut.threshold, selection_ ? selection_->Limit(limit_) : limit_,
           catalog_.searcher.EndLevelFor(cut.end_level),
           cut.threshold == kNoThreshold ? Caution::kExact : round_.caution, round_.extra_depth};
  return sent_;
}

// Sorting costs most, so excluded hits are left out of it wherever only their number and their chances
// matter.
bool QuerySearch::Choose(std::vector<Hit>& hits, const Extent& extent, Certificate& certificate) {
  thread_local Sorting sorting;
  // A replica counts what it caps, if the query has exclusions.
  const bool maybe_capped = capped() && (extent.passed_over > 0 || !exclusions_.any());
  const bool sorts_all = maybe_capped || certificate.needs_order();
  sorting.Sort(hits, extent.threshold, exclusions_, sorts_all);
  std::optional<SelectionPlan::Capping> capping;
  if (capped()) capping.emplace(*selection_, sorting.ranked.size());
  const IdSet* const taken_down = catalog_.takedowns() > 0 ? catalog_.taken_down.get() : nullptr;
  if (taken_down != nullptr) {
    for (const uint32_t place : sorting.ranked) taken_down->Prefetch(hits[place].id);
  }
  const bool passes_over = exclusions_.any();
  const uint8_t* const excluded = sorting.excluded.data();
  thread_local std::vector<Hit> room;
  room.resize(std::max<size_t>(room.size(), wanted()));
  const std::span answer = std::span(room).first(wanted());
  size_t kept = 0;
  for (const uint32_t place : sorting.ranked) {
    const Hit& hit = hits[place];
    const bool in_catalog = taken_down == nullptr || !taken_down->contains(hit.id);
    const bool eligible = in_catalog && excluded[place] == 0;
    if (capping ? capping->Admits(hit, eligible, maybe_capped) : eligible) {
      certificate.Take(answer[kept++] = hit);
    } else if (in_catalog && passes_over) {
      certificate.PassOver(hit);
    }
    if (capping && capping->unsure()) return false;
    if (kept == answer.size()) break;
  }
  certificate.PassOverAll(hits, sorting.unranked, answer.first(kept));
  hits.assign(answer.data(), answer.data() + kept);
  return true;
}

std::optional<Setback> QuerySearch::Settle(std::span<std::string_view> replies, uint32_t shards,
                                           std::vector<Hit>& hits) {
  hits.clear();
  exclusions_.Fetch();
  if (min_per_vector_ == 0) return Certify(hits, directions_.Gather(replies, hits), shards, nullptr);
  const auto taken_down = [this](int64_t id) { return catalog_.TakenDown(id); };
  const auto excluded = [this](int64_t id) { return exclusions_.contains(id); };
  OwnBest own_best;
  const Extent extent =
      own_best.Gather(directions_.sent(), {min_per_vector_, taken_down, excluded}, replies, hits);
  const std::optional<Setback> setback = Certify(hits, extent, shards, &own_best);
  if (!setback) std::move(own_best).Compose(hits, count_);
  return setback;
}

// A first round mostly falls short by a few hits. A further one is strict, and costs the more the deeper it
// goes.
double QuerySearch::GrowthAfter(size_t found) const {
  if (most_head_ < kMostHead || min_per_vector_ > 0) return kGrowth;
  return std::min<double>(kGrowth, kLeastGrowth * wanted() / static_cast<double>(std::max<size_t>(1, found)));
}

// Every reply holds all that it found above its threshold. So above the highest threshold only lost items are
// lacking, and the certificate bounds the chance that those are many.
std::optional<Setback> QuerySearch::Certify(std::vector<Hit>& hits, const Extent& extent, uint32_t shards,
                                            const OwnBest* own_best) {
  RoundTerms terms{.caution = sent_.caution,
                   .exclusions = exclusions_.any(),
                   .most_head = most_head_,
                   .passed_over = extent.passed_over,
                   .earlier = exclusions_.earlier()};
  if (sent_.caution == Caution::kLoose) {
    terms.groups = catalog_.searcher.GroupsIn(shards);
    terms.worst = catalog_.searcher.loss_table().Worst(sent_.extra_depth);
    terms.on_ladder = round_.on_ladder;
    terms.ranks_capped = round_.ranks_capped;
  }
  Certificate certificate(terms, count_, selection_ ? selection_->cap() : 0);
  if (!Choose(hits, extent, certificate)) return Setback::kLimit;

  // With no threshold, nothing was looked at or no shard answered.
  if (extent.threshold != kNoThreshold) {
    std::optional<Setback> lack = own_best == nullptr ? std::nullopt : own_best->setback();
    if (hits.size() < wanted())
      lack = extent.threshold > sent_.threshold ? Setback::kLimit : Setback::kFewHits;
    if (lack == Setback::kLimit) limit_ = std::min<uint64_t>(uint64_t{limit_} * kGrowth, UINT32_MAX);
    if (lack == Setback::kFewHits) surplus_ *= GrowthAfter(hits.size());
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
