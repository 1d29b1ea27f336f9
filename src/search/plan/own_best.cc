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
    if (direction.scale > 0 && !Reserve(own, terms, extent.passed_over) && extent.threshold != kNoThreshold)
      setback_ = cut_short ? Setback::kLimit : Setback::kFewHits;
    std::ranges::copy_if(own, std::back_inserter(hits),
                         [&](const Hit& hit) { return hit.vector == direction.vector; });
    joint = {std::max(joint.threshold, ToCommonUnit(extent.threshold, direction.scale)),
             joint.passed_over + extent.passed_over};
    ++vector;
  }
  return joint;
}

bool OwnBest::Reserve(std::span<const Hit> hits, const Terms& terms, uint64_t passed_over) {
  size_t taken = 0;
  size_t next = 0;
  for (; next < hits.size() && taken < terms.each; ++next) {
    if (terms.excluded(hits[next].id)) continue;
    reserved_.emplace_back(hits[next]).reserved = true;
    ++taken;
  }
  ++rankings_;
  deepest_ = std::max(deepest_, next + passed_over);
  return taken == terms.each;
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
