#include "search/plan/selection_plan.h"

#include <algorithm>
#include <utility>

#include "search/plan/capped_cut.h"
#include "search/plan/certificate.h"
#include "search/plan/sample_filtering.h"

namespace genpin {
namespace {

// Replicas may not yet know of the latest takedowns.
constexpr uint32_t kRoomForTakedowns = 8;
constexpr uint32_t kGrowth = 4;
// If so many have too few hits, the added items are unlike their stand-ins.
constexpr int kRoundsWithStandIns = 2;
// Every slice of every shard looks each listed value up. Testing the hits is cheaper for a longer list than
// this, unless fewer than one in so many items pass it.
constexpr size_t kMostMaskedValues = 8;
constexpr size_t kMostHitsForEachKept = 4;
// A filter that leaves less than this makes the search of the sample a more careful one.
constexpr double kThinShare = 0.5;
// Only the visited tiles get masks, unless the sample has fewer than this, or under one in so many items
// passes. A search may then visit most tiles, and masks are cheaper in their order.
constexpr size_t kLeastLazyTiles = 32;
constexpr size_t kMostItemsForEachShown = 20;
// The Bloom filter travels to the replicas if it is smaller than so many bytes for each hit that it drops. By
// bytes alone that would be 1, but it also spares them those hits' scores. See journal/cheaper-planning.md.
constexpr double kBytesForAHit = 8;
// Seconds, for each dimension of an item that a plain query scans and of one that is scored, and to look a
// value up for the items of one slice. See journal/filters.md.
constexpr double kScanTime = 1.2e-12;
constexpr double kScoreTime = 0.8e-9;
constexpr double kLookUpTime = 25e-9;
constexpr double kSliceItems = 32'768;
// A tier takes this share of a plain query's scan, and at least as long as scoring so many items.
constexpr double kTierShare = 0.5;
constexpr double kLeastTierItems = 500;

// Replicas fetch each hit's value of the capped attribute anyway, so that any list of those is cheap to test.
bool MayBeLate(const Condition& condition, const std::optional<Cap>& cap) {
  const bool on_cap = cap && cap->attribute == condition.attribute;
  return condition.none_of.size() > (on_cap ? 0 : kMostMaskedValues) && condition.only_blocks();
}

ByValue<SelectionPlan::Capping::Count>& CountsByValue() {
  thread_local ByValue<SelectionPlan::Capping::Count> counts;
  return counts;
}

double ItemsOf(const Sample& sample) { return sample.mean_weight() * static_cast<double>(sample.size()); }

uint32_t Saturated(double number) { return static_cast<uint32_t>(std::min<double>(number, UINT32_MAX)); }

}  // namespace

SelectionPlan::SelectionPlan(const Selection& selection, const UploadStandIns& stand_ins, size_t wanted,
                             size_t excluded, bool any_taken_down, Earlier earlier)
    : selection_(selection),
      stand_ins_(stand_ins),
      wanted_(wanted),
      earlier_(earlier),
      duties_{.cap_room = static_cast<uint32_t>(excluded + (any_taken_down ? kRoomForTakedowns : 0)),
              .counts_capped = selection.cap && (excluded > 0 || !selection.seen.empty())} {}

const Eligibility& SelectionPlan::Filtered(const Sample& sample, Directions& directions,
                                           const Eligibility* eligible) {
  if (eligible == nullptr) eligible = &sample.tiles().every_item();
  if (!selection_.filter.empty() && !filtered_ && !lazy_) ApplyFilter(sample, *eligible);
  unmasked_share_ = filtered_share_;
  if (filtered_) eligible = &*filtered_;
  directions.SurveyBoosts(sample, {eligible, lazy_.get(), filtered_share_ / late_factor_});
  return *eligible;
}

bool SelectionPlan::AddConditions(auto& mask, const Filter& filter, const Sample& sample, size_t least) {
  size_t masked = 0;
  // A range reads a mask for each of its digits.
  for (const bool ranges : {false, true}) {
    for (const Condition& condition : filter) {
      if (!MayBeLate(condition, selection_.cap) && condition.has_range() == ranges) mask.Add(condition);
    }
    masked = mask.Run();
    if (masked < least) return false;
  }
  size_t left = masked;
  duties_.late = 0;
  for (size_t i = 0; i < selection_.filter.size(); ++i) {
    if (!MayBeLate(selection_.filter[i], selection_.cap)) continue;
    mask.Add(selection_.filter[i]);
    left = mask.Run();
    if (left * kMostHitsForEachKept >= masked && i < kMostLate) {
      duties_.late |= uint64_t{1} << i;
    } else {
      masked = left;
    }
  }
  filtered_share_ =
      std::min(1., static_cast<double>(masked) / static_cast<double>(std::max<size_t>(1, sample.size())));
  late_factor_ = static_cast<double>(1 + masked) / static_cast<double>(1 + left);
  return left >= least;
}

void SelectionPlan::ApplyFilter(const Sample& sample, const Eligibility& eligible) {
  const std::optional<Filter> wider =
      filterings_++ < kRoundsWithStandIns ? stand_ins_.For(selection_.filter) : std::nullopt;
  const Filter& filter = wider ? *wider : selection_.filter;
  const size_t tiles = sample.attributes().tiles();
  // A filter for the newest items rules most tiles out at no cost.
  if (tiles >= kLeastLazyTiles && sample.attributes().NextPossible(filter, 0, tiles) < tiles / 2) {
    lazy_ = std::make_unique<LazyMask>(sample.attributes(), eligible);
    if (AddConditions(*lazy_, filter, sample, sample.size() / kMostItemsForEachShown)) return;
    lazy_.reset();
  }
  SampleFiltering filtering(sample, eligible, filter);
  AddConditions(filtering, filter, sample, 0);
  filtered_ = std::move(filtering).Result();
}

Eligibility SelectionPlan::Without(std::span<const Value> full, const Sample& sample,
                                   const Eligibility& eligible) {
  SampleFiltering filtering(sample, eligible);
  filtering.Add({.attribute = selection_.cap.value_or(Cap()).attribute,
                 .allow_missing = true,
                 .none_of = {full.begin(), full.end()}});
  unmasked_share_ = (lazy_ ? filtered_share_ : late_factor_) * static_cast<double>(filtering.Run()) /
                    static_cast<double>(sample.size());
  return std::move(filtering).Result();
}

Sample::Cut SelectionPlan::CutAt(const Sample& sample, Sample::Goal goal, Directions& directions,
                                 Sample::IdCheck check, const Eligibility* eligible, bool after_seen) {
  FetchSeen();
  eligible = &Filtered(sample, directions, eligible);
  Eligibility without_tiers;
  size_t seen = 0;
  const auto unseen = [&](int64_t id) {
    if (check && !(*check)(id)) return false;
    const bool was_seen = Seen(id);
    seen += was_seen ? 1 : 0;
    return !was_seen;
  };
  bool thinned = IsThin() || (after_seen && any_seen());
  // A share of the tiles that was fitted to plain queries says nothing of where these items lie.
  const auto cut_at = [&](Sample::Goal own, std::span<const Value> full) {
    if (!full.empty()) eligible = &(without_tiers = Without(full, sample, *eligible));
    own.thinned = thinned |= !full.empty();
    own.mask = lazy_.get();
    return directions.CutAt(sample, own, 1, after_seen && any_seen() ? unseen : check, eligible);
  };
  // Tiers that know of exclusions need an exact round. A strict one is cheaper, as deep as it may reach.
  const double tier_items =
      after_seen && duties_.counts_capped
          ? kMostHead / double{kGrowth}
          : std::max(kLeastTierItems, kTierShare * ItemsOf(sample) * kScanTime / kScoreTime);
  auto [cut, tiers, tier_hits] = selection_.cap
                                     ? FindCappedCut({.cap = *selection_.cap,
                                                      .goal = goal,
                                                      .margin = goal.items / static_cast<double>(wanted_),
                                                      .tier_items = tier_items,
                                                      .exclusions = duties_.counts_capped,
                                                      .earlier = earlier_},
                                                     sample.attributes().attributes(), cut_at)
                                     : CappedCut{cut_at(goal, {})};
  duties_.tiers = std::move(tiers);
  tier_hits_ = tier_hits;
  NoteCut(sample, cut, after_seen, seen);
  return cut;
}

Sample::Cut SelectionPlan::UncappedCutAt(const Sample& sample, Sample::Goal goal, Directions& directions,
                                         Sample::IdCheck check, const Eligibility* eligible) {
  FetchSeen();
  eligible = &Filtered(sample, directions, eligible);
  goal.thinned = IsThin();
  goal.mask = lazy_.get();
  return directions.CutAt(sample, goal, 1, check, eligible);
}

void SelectionPlan::Adopt(const Sample& sample, const Sample::Cut& cut) {
  DropTiers();
  tier_hits_ = 0;
  NoteCut(sample, cut, false, 0);
}

bool SelectionPlan::IsThin() const { return unmasked_share_ < kThinShare * late_factor_; }

void SelectionPlan::NoteCut(const Sample& sample, const Sample::Cut& cut, bool after_seen,
                            size_t seen_passed) {
  HeadCount found;
  HeadCount found_seen;
  for (const Sample::Find& find : cut.best) {
    found.Add(find.weight);
    if (!after_seen && Seen(find.id)) found_seen.Add(find.weight);
  }
  head_ = cut.threshold == kNoThreshold ? unmasked_share_ * ItemsOf(sample) : late_factor_ * found.estimate();
  if (!any_seen()) return;
  const double usual_weight =
      cut.best.empty() ? sample.mean_weight() : found.estimate() / static_cast<double>(cut.best.size());
  seen_hits_ = found_seen.estimate() + (static_cast<double>(seen_passed) * usual_weight);
  duties_.tests_seen =
      cut.threshold == kNoThreshold ||
      (after_seen && seen_hits_ * kBytesForAHit > static_cast<double>(selection_.seen.bitset().size()));
  // A replica that does not know what was seen lets it fill the cap.
  if (!duties_.tests_seen)
    duties_.cap_room = std::max(duties_.cap_room, Saturated(selection_.seen.bitset().size() / kBytesForAHit));
}

uint32_t SelectionPlan::Limit(uint32_t plain) const {
  const double limit = any_seen() && !duties_.tests_seen ? 2 * (plain + seen_hits_) : plain;
  if (!selection_.cap || duties_.cap_room == 0) return Saturated(limit);
  // A replica caps only hits that are over its limit, and a loose round is then in vain.
  return Saturated(std::clamp(2 * (head_ + tier_hits_), kGrowth * limit, kGrowth * kGrowth * limit));
}

ScanPrice SelectionPlan::Price(const Sample& sample, uint32_t shards) const {
  size_t values = 0;
  const auto count = [&](const Condition& test) { values += 1 + test.any_of.size() + test.none_of.size(); };
  for (uint64_t late = duties_.late; const Condition& condition : selection_.filter) {
    if ((late & 1U) == 0) ForEachTest({&condition, 1}, count);
    late >>= 1U;
  }
  const double slices = std::max<double>(shards, ItemsOf(sample) / kSliceItems);
  const auto dim = static_cast<double>(sample.dim());
  const double plain = kScanTime * dim * ItemsOf(sample);
  const auto tiers = static_cast<double>(duties_.tiers.size());
  return {(kScoreTime * dim * (head_ + tier_hits_ + seen_hits_)) + (kTierShare * tiers * plain) +
              ((1 + tiers) * kLookUpTime * slices * static_cast<double>(values)),
          plain};
}

bool SelectionPlan::TiersHold(std::span<const Hit> answer) const {
  return std::ranges::all_of(duties_.tiers, [&](const Tier& tier) {
    if (answer.size() == wanted_ && answer.back().score >= tier.floor) return true;
    const auto fills = [&](const Hit& hit) {
      return hit.has_value && hit.score >= tier.floor && std::ranges::binary_search(tier.values, hit.value);
    };
    size_t places = 0;
    for (const Value value : tier.values) places += cap() - earlier_.WithValue(value);
    return std::cmp_equal(std::ranges::count_if(answer, fills), places);
  });
}

SelectionPlan::Capping::Capping(SelectionPlan& plan, size_t hits) : plan_(plan), counts_(CountsByValue()) {
  counts_.Reset(hits);
}

// Only a replica that sent this many of a value can have left one out.
void SelectionPlan::Capping::CheckRoom(Count count) {
  uint32_t& room = plan_.duties_.cap_room;
  if (uint64_t{count.kept} + count.dropped < uint64_t{cap_} + room) return;
  room = Saturated((double{kGrowth} * room) + kRoomForTakedowns);
  unsure_ = true;
}

}  // namespace genpin
