#include "search/plan/selection_plan.h"

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "search/plan/capped_cut.h"

namespace genpin {
namespace {

// Replicas may not yet know of the latest takedowns.
constexpr uint32_t kRoomForTakedowns = 8;
constexpr uint32_t kGrowth = 4;
// Every slice of every shard looks each listed value up. Testing the hits is cheaper for a longer list than
// this, unless fewer than one in so many items pass it.
constexpr size_t kMostMaskedValues = 8;
constexpr size_t kMostHitsForEachKept = 4;
// The Bloom filter travels to the replicas if it is smaller than so many bytes for each hit that it drops.
constexpr double kBytesForAHit = 8;
// Seconds, for each dimension of an item that a plain query scans and of one that is scored, and to look a
// value up for the items of one slice. See journal/filters.md.
constexpr double kScanTime = 1.2e-12;
constexpr double kScoreTime = 0.8e-9;
constexpr double kLookUpTime = 25e-9;
constexpr double kSliceItems = 32'768;

bool IsLongBlockList(const Condition& condition) {
  return condition.none_of.size() > kMostMaskedValues && condition.only_blocks();
}

struct ValueCount {
  uint32_t kept = 0;
  uint32_t dropped = 0;
};

absl::flat_hash_map<Value, ValueCount>& CountsByValue() {
  thread_local absl::flat_hash_map<Value, ValueCount> counts;
  return counts;
}

double ItemsOf(const Sample& sample) { return sample.mean_weight() * static_cast<double>(sample.size()); }

uint32_t Saturated(double number) { return static_cast<uint32_t>(std::min<double>(number, UINT32_MAX)); }

}  // namespace

SelectionPlan::SelectionPlan(const Selection& selection, size_t excluded, bool any_taken_down)
    : selection_(selection),
      duties_{.cap_room = static_cast<uint32_t>(excluded + (any_taken_down ? kRoomForTakedowns : 0)),
              .counts_capped = selection.cap && (excluded > 0 || !selection.seen.empty())} {}

Eligibility SelectionPlan::Filtered(const Sample& sample, const Eligibility& eligible) {
  const size_t tiles = eligible.hidden().size();
  std::vector<Bits> hidden(tiles);
  thread_local MaskProgram program;
  thread_local std::vector<uint16_t> shown;
  shown.resize(tiles);
  // Returns how many items are left.
  const auto run_on = [&](std::span<const Bits> base) {
    program.Run(0, base, {hidden.data(), shown.data(), 1});
    program.Start(0, tiles);
    return std::accumulate(shown.begin(), shown.end(), size_t{0});
  };
  program.Start(0, tiles);
  for (const Condition& condition : selection_.filter) {
    if (!IsLongBlockList(condition)) sample.attributes().Compile(condition, program);
  }
  size_t masked = run_on(eligible.hidden());
  size_t left = masked;
  duties_.late = 0;
  for (size_t i = 0; i < selection_.filter.size(); ++i) {
    if (!IsLongBlockList(selection_.filter[i])) continue;
    sample.attributes().Compile(selection_.filter[i], program);
    left = run_on(hidden);
    if (left * kMostHitsForEachKept >= masked) {
      duties_.late |= uint64_t{1} << i;
    } else {
      masked = left;
    }
  }
  unmasked_share_ = static_cast<double>(masked) / static_cast<double>(std::max<size_t>(1, sample.size()));
  late_factor_ = static_cast<double>(1 + masked) / static_cast<double>(1 + left);
  return Eligibility(std::move(hidden));
}

Sample::Cut SelectionPlan::CutAt(const Sample& sample, Sample::Goal goal, std::span<const float> unit,
                                 const PreparedQueries::Query& prepared, Sample::IdCheck check,
                                 const Eligibility* eligible, bool after_seen) {
  Eligibility filtered;
  if (!selection_.filter.empty()) {
    filtered = Filtered(sample, eligible == nullptr ? sample.tiles().every_item() : *eligible);
    eligible = &filtered;
  }
  size_t seen = 0;
  const auto unseen = [&](int64_t id) {
    if (check && !(*check)(id)) return false;
    const bool was_seen = Seen(id);
    seen += was_seen ? 1 : 0;
    return !was_seen;
  };
  // A share of the tiles that was fitted to plain queries says nothing of where these items lie.
  const auto cut_at = [&](Sample::Goal own) {
    return sample.CutAt(own, 1, unit, prepared, after_seen && any_seen() ? unseen : check, eligible);
  };
  const Sample::Cut cut = selection_.cap
                              ? CappedCut(*selection_.cap, sample.attributes().attributes(), goal, cut_at)
                              : cut_at(goal);
  HeadCount found;
  HeadCount found_seen;
  for (const Sample::Find& find : cut.best) {
    found.Add(find.weight);
    if (!after_seen && Seen(find.id)) found_seen.Add(find.weight);
  }
  head_ = cut.threshold == kNoThreshold ? unmasked_share_ * ItemsOf(sample) : late_factor_ * found.estimate();
  if (!any_seen()) return cut;
  const double usual_weight =
      cut.best.empty() ? sample.mean_weight() : found.estimate() / static_cast<double>(cut.best.size());
  seen_hits_ = found_seen.estimate() + (static_cast<double>(seen) * usual_weight);
  duties_.tests_seen =
      cut.threshold == kNoThreshold ||
      (after_seen && seen_hits_ * kBytesForAHit > static_cast<double>(selection_.seen.bitset().size()));
  // A replica that does not know what was seen lets it fill the cap.
  if (!duties_.tests_seen)
    duties_.cap_room = std::max(duties_.cap_room, Saturated(selection_.seen.bitset().size() / kBytesForAHit));
  return cut;
}

uint32_t SelectionPlan::Limit(uint32_t plain) const {
  const double limit = any_seen() && !duties_.tests_seen ? 2 * (plain + seen_hits_) : plain;
  if (!selection_.cap || duties_.cap_room == 0) return Saturated(limit);
  // A replica caps only hits that are over its limit, and a loose round is then in vain.
  return Saturated(std::clamp(2 * head_, kGrowth * limit, kGrowth * kGrowth * limit));
}

ScanPrice SelectionPlan::Price(const Sample& sample, uint32_t shards) const {
  size_t values = 0;
  for (uint64_t late = duties_.late; const Condition& condition : selection_.filter) {
    if ((late & 1U) == 0) values += 1 + condition.any_of.size() + condition.none_of.size();
    late >>= 1U;
  }
  const double slices = std::max<double>(shards, ItemsOf(sample) / kSliceItems);
  const auto dim = static_cast<double>(sample.dim());
  return {(kScoreTime * dim * (head_ + seen_hits_)) + (kLookUpTime * slices * static_cast<double>(values)),
          kScanTime * dim * ItemsOf(sample)};
}

SelectionPlan::Capping::Capping(SelectionPlan& plan) : plan_(plan) {
  CountsByValue().erase(CountsByValue().begin(), CountsByValue().end());
}

bool SelectionPlan::Capping::Admits(const Hit& hit, bool eligible) {
  if (!hit.has_value) return eligible;
  const uint32_t most = plan_.selection_.cap->most;
  uint32_t& room = plan_.duties_.cap_room;
  ValueCount& count = CountsByValue()[hit.value];
  if (count.kept == most) return false;
  ++(eligible ? count.kept : count.dropped);
  // Only a replica that sent this many of a value can have left one out.
  if (count.kept < most && uint64_t{count.kept} + count.dropped >= uint64_t{most} + room) {
    room = Saturated((double{kGrowth} * room) + kRoomForTakedowns);
    unsure_ = true;
  }
  return eligible;
}

}  // namespace genpin
