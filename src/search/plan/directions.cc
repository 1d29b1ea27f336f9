#include "search/plan/directions.h"

#include <algorithm>
#include <cfloat>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/log/check.h"
#include "base/request_limits.h"

namespace genpin {
namespace {

Sample::Find InCommonUnit(Sample::Find find, float scale) {
  find.score = ToCommonUnit(find.score, scale);
  find.slack *= scale;
  find.given *= scale;
  find.reach *= scale;
  return find;
}

}  // namespace

Extent GatherHits(std::span<std::string_view> replies, std::vector<Hit>& hits) {
  Extent extent;
  for (std::string_view& reply : replies) {
    const Extent own = ConsumeHits(reply, hits);
    extent = {std::max(extent.threshold, own.threshold), extent.passed_over + own.passed_over};
  }
  return extent;
}

Directions::Directions(std::span<const float> vectors, const Sample& sample, std::span<Direction>& room,
                       std::span<float>& units)
    : several_vectors_(vectors.size() > sample.dim()) {
  const MatrixView rows = ViewOf(vectors, sample.dim());
  CHECK_LE(rows.rows(), static_cast<Eigen::Index>(kMaxRequestVectors));
  std::array<double, kMaxRequestVectors> lengths;
  for (uint8_t vector = 0; std::cmp_less(vector, rows.rows()); ++vector) {
    const auto is_same = [&](const Direction& earlier) {
      return rows.row(earlier.vector) == rows.row(vector);
    };
    if (std::ranges::any_of(all_, is_same)) continue;
    const std::span unit = std::exchange(units, units.subspan(sample.dim())).first(sample.dim());
    lengths[vector] = Normalise(RowOf(rows, vector), unit.data());
    // A vector of length 0 scores every item 0, so the best along any direction are a right answer.
    if (lengths[vector] == 0) std::ranges::copy(sample.tie_breaker(), unit.begin());
    length_ = std::max(length_, lengths[vector]);
    all_ = room.first(all_.size() + 1);
    all_.back() = {.unit = unit, .length = lengths[vector], .vector = vector};
  }
  room = room.subspan(all_.size());
  for (Direction& direction : all_) {
    const double own = lengths[direction.vector];
    if (own < length_)
      direction.scale = own == 0 ? 0 : std::max(static_cast<float>(own / length_), FLT_TRUE_MIN);
  }
  if (const auto zero = std::ranges::find(all_, 0, &Direction::scale); zero != all_.end())
    std::rotate(zero, zero + 1, all_.end());
}

void Directions::AddBoosts(std::span<const Boost> boosts, const Searcher& searcher, size_t wanted) {
  if (boosts.empty()) return;
  boosts_ = std::make_shared<BoostPlan>(boosts, searcher, wanted);
  length_ = 1;
  for (Direction& direction : all_) direction.scale = 1;
}

void Directions::SurveyBoosts(const Sample& sample, const BoostPlan::Filtered& filtered) {
  if (boosts_ == nullptr) return;
  const Direction& longest = *std::ranges::max_element(all_, {}, &Direction::length);
  const SampleQueries own =
      longest.prepared == nullptr ? sample.Prepare(ViewOf(longest.unit, sample.dim())) : SampleQueries();
  boosts_->Survey({longest.unit, longest.prepared == nullptr ? &own[0] : longest.prepared, longest.length},
                  filtered);
}

std::string Directions::BoostsForReplicas(const Sample::Cut& cut) {
  if (boosts_ == nullptr) return "";
  std::vector<double> lengths;
  for (const Direction& direction : sent()) lengths.push_back(direction.length);
  return boosts_->ForReplicas(cut, lengths);
}

Sample::Cut Directions::OwnCut(const Direction& direction, const Sample& sample, Sample::Goal goal,
                               float share, Sample::IdCheck check, const Eligibility* eligible) {
  if (boosts_ == nullptr)
    return sample.CutAt(goal, share, direction.unit, *direction.prepared, check, eligible);
  return boosts_->CutAt(goal, {direction.unit, direction.prepared, direction.length}, check, eligible);
}

// Together they reach the goal at a higher score than any does alone, which makes each one's scan cheaper.
Sample::Cut Directions::JointCut(const Sample& sample, Sample::Goal goal, float share, Sample::IdCheck check,
                                 const Eligibility* eligible) {
  thread_local std::vector<Sample::Find> finds;
  finds.clear();
  float threshold = kNoThreshold;
  for (Direction& direction : all_) {
    direction.highest = INFINITY;
    if (direction.scale == 0 && threshold > 0) break;
    const Sample::Cut cut = OwnCut(direction, sample, goal, share, check, eligible);
    direction.alone = cut.threshold;
    direction.end_level = cut.end_level;
    // The tiles that --mean-recall leaves out were fitted to a vector's own threshold.
    if (cut.end_level < kLevels) direction.highest = cut.threshold;
    threshold = std::max(threshold, ToCommonUnit(cut.threshold, direction.scale));
    for (const Sample::Find& find : cut.best) finds.push_back(InCommonUnit(find, direction.scale));
    if (own_share_ == 0 || direction.scale == 0) continue;

    const double items = goal.items * own_share_;
    const std::optional<size_t> enough = FindsFor({items, goal.deviations}, cut.best);
    direction.highest = std::min(direction.highest, enough ? cut.best[*enough - 1].score : cut.threshold);
  }
  std::erase_if(finds, [&](const Sample::Find& find) { return !(find.score >= threshold); });
  std::ranges::sort(finds, std::greater(), &Sample::Find::score);
  absl::flat_hash_set<uint32_t> met(finds.size());
  std::erase_if(finds, [&](const Sample::Find& find) { return !met.insert(find.item).second; });
  if (const std::optional<size_t> enough = FindsFor(goal, finds)) {
    finds.resize(*enough);
    threshold = finds.back().score;
  }
  return {.threshold = threshold, .best = finds};
}

std::string Directions::Append(const QueryHeader& header, const Searcher& searcher, std::string& request) {
  std::string siblings;
  if (all_.size() > 1)
    siblings += static_cast<char>(own_share_ > 0 ? SiblingHits::kAll : SiblingHits::kHighest);
  sent_ = 0;
  for (Direction& direction : all_) {
    // No hit of the others could score as low as a vector of zeros scores it.
    if (direction.scale == 0 && std::ranges::min(sent(), {}, &Direction::sent).sent > 0 &&
        header.threshold > 0)
      break;
    ++sent_;
    QueryHeader own = header;
    if (all_.size() > 1) {
      own.threshold = ToOwnUnit(header.threshold, direction.scale);
      // A vector of zeros scores all items alike, so any that are enough will do.
      if (direction.scale == 0 && header.threshold == 0) own.threshold = direction.alone;
      own.threshold = direction.sent = std::min(own.threshold, direction.highest);
      if (own.threshold == kNoThreshold) own.caution = Caution::kExact;
      if (own.caution != Caution::kExact) own.end_level = searcher.EndLevelFor(direction.end_level);
      genpin::Append(siblings, &direction.scale);
    }
    genpin::Append(request, &own);
    genpin::Append(request, direction.unit.data(), direction.unit.size());
  }
  return siblings;
}

// Each direction brings the items that it scores highest, just as each shard brings its own.
Extent Directions::Gather(std::span<std::string_view> replies, std::vector<Hit>& hits) const {
  if (all_.size() == 1) return GatherHits(replies, hits);
  Extent extent;
  for (const Direction& direction : sent()) {
    const size_t first = hits.size();
    const Extent own = GatherHits(replies, hits);
    for (Hit& hit : std::span(hits).subspan(first)) {
      hit.score = ToCommonUnit(hit.score, direction.scale);
      hit.vector = direction.vector;
    }
    extent = {std::max(extent.threshold, ToCommonUnit(own.threshold, direction.scale)),
              extent.passed_over + own.passed_over};
  }
  return extent;
}

}  // namespace genpin
