#include "search/plan/own_best.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"

namespace genpin {

Extent OwnBest::Gather(std::span<const Direction> directions, const Terms& terms,
                       std::span<std::string_view> replies, std::vector<Hit>& hits) {
  thread_local std::vector<Hit> own;
  Extent joint;
  for (uint32_t vector = 0; const Direction& direction : directions) {
    own.clear();
    const Extent extent = GatherHits(replies, own);
    std::erase_if(
        own, [&](const Hit& hit) { return !(hit.score >= extent.threshold) || terms.taken_down(hit.id); });
    KeepBest(own, own.size());
    for (Hit& hit : own) {
      const Outscored highest = std::exchange(hit.has_value, false)
                                    ? Outscored::Of(hit)
                                    : Outscored{ToCommonUnit(hit.score, direction.scale), vector};
      hit.score = highest.score;
      hit.vector = directions[std::min<size_t>(highest.vector, directions.size() - 1)].vector;
    }
    const bool cut_short = extent.threshold > direction.sent;
    // Any items are the best of a vector of zeros.
    if (direction.scale > 0 && !Reserve(own, terms, cut_short) && extent.threshold != kNoThreshold)
      setback_ = cut_short ? Setback::kLimit : Setback::kFewHits;
    std::ranges::copy_if(own, std::back_inserter(hits),
                         [&](const Hit& hit) { return hit.vector == direction.vector; });
    joint = {std::max(joint.threshold, ToCommonUnit(extent.threshold, direction.scale)),
             joint.passed_over + extent.passed_over};
    ++vector;
  }
  ForgetUnneeded(hits, terms);
  return joint;
}

void OwnBest::ForgetUnneeded(std::vector<Hit>& hits, const Terms& terms) const {
  absl::flat_hash_set<int64_t> answer(terms.count);
  for (const Hit& hit : reserved_) answer.insert(hit.id);
  KeepBest(hits, hits.size());
  for (Hit& hit : hits) {
    if (answer.size() >= terms.count) {
      hit.chance = kNoChance;
    } else if (!terms.excluded(hit.id)) {
      answer.insert(hit.id);
    }
  }
}

bool OwnBest::Reserve(std::span<Hit> hits, const Terms& terms, bool cut_short) {
  const size_t tallied = terms.each + terms.spare;
  size_t taken = 0;
  size_t next = 0;
  for (; next < hits.size() && taken < terms.each; ++next) {
    if (terms.excluded(hits[next].id)) continue;
    reserved_.emplace_back(hits[next]).reserved = true;
    ++taken;
  }
  if (next > tallied) passed_ += next - tallied;
  if (next - taken > terms.spare) spares_suffice_ = false;
  for (Hit& hit : hits.first(std::min(tallied, hits.size())))
    chances_.push_back(std::exchange(hit.chance, kNoChance));
  return taken == terms.each && (!cut_short || hits.size() >= tallied);
}

void OwnBest::Compose(std::vector<Hit>& best, size_t count) && {
  reserved_.insert(reserved_.end(), best.begin(), best.end());
  absl::flat_hash_set<int64_t> met(count);
  best.clear();
  for (const Hit& hit : reserved_) {
    if (best.size() < count && met.insert(hit.id).second) best.push_back(hit);
  }
  KeepBest(best, count);
}

}  // namespace genpin
