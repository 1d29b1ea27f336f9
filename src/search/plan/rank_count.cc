#include "search/plan/rank_count.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "search/codes/rank_messages.h"
#include "search/filter/scan_selection.h"
#include "search/math/kernels.h"

namespace genpin {

CountRequest PlanCount(const Searcher& searcher, const Query& query, int64_t id,
                       std::span<const float> vector, double boost) {
  std::vector<Direction> all(query.vector.size() / searcher.dim());
  std::vector<float> all_units(query.vector.size());
  std::span room(all);
  std::span units(all_units);
  Directions directions(query.vector, searcher.sample(), room, units);
  const bool boosted = query.selection != nullptr && !query.selection->boosts.empty();
  if (boosted) {
    directions.AddBoosts(query.selection->boosts, searcher, query.count);
    directions.SurveyBoosts(searcher.sample());
  }
  RankedItem item{id, kNoThreshold};
  for (Direction& direction : std::span(all).first(directions.all().size())) {
    const float own = Score(direction.unit.data(), vector.data(), vector.size());
    item.score = std::max(item.score, boosted ? BoostedScore(own, direction.length, boost)
                                              : ToCommonUnit(own, direction.scale));
    direction.highest = INFINITY;
  }

  CountRequest request;
  SectionsBuilder sections;
  const QueryHeader header{.threshold = item.score, .limit = 1, .caution = Caution::kExact};
  if (const std::string siblings = directions.Append(header, searcher, request.bytes); !siblings.empty())
    sections.AddEntry(SectionId::kSiblings, {0, siblings});
  if (boosted)
    sections.AddEntry(SectionId::kBoosts, {0, directions.BoostsForReplicas({.threshold = header.threshold})});
  if (query.selection != nullptr) {
    const Selection uncapped{.filter = query.selection->filter, .seen = query.selection->seen};
    if (!uncapped.empty())
      sections.AddEntry(SectionId::kSelection, {0, ScanSelection::Encode(uncapped, {.tests_seen = true})});
  }
  std::string counted;
  Append(counted, &item);
  Append(counted, query.excluded.data(), query.excluded.size());
  sections.AddEntry(SectionId::kCountAhead, {0, counted});
  request.queries = directions.sent().size();
  request.sections = std::move(sections).Build();
  return request;
}

ItemsAhead SumCounts(std::span<const ScanReply> replies, size_t shards) {
  ItemsAhead ahead;
  size_t covered = 0;
  for (const ScanReply& reply : replies) {
    for (auto [query, bytes] : reply.sections.Entries(SectionId::kAhead)) {
      CountedAhead counted;
      if (query != 0 || !Consume(bytes, &counted)) continue;
      ahead.count += counted.items;
      ahead.other_items |= counted.other_takedowns != 0;
      if (counted.items < kMostCounted) covered += reply.shards.size();
    }
  }
  ahead.whole = covered == shards;
  return ahead;
}

}  // namespace genpin
