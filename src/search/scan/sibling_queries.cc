#include "search/scan/sibling_queries.h"

#include "base/request_limits.h"
#include "search/math/kernels.h"

namespace genpin {

std::optional<SiblingQueries> SiblingQueries::Parse(const Sections& sections, size_t queries) {
  SiblingQueries siblings;
  for (auto [first, bytes] : sections.Entries(SectionId::kSiblings)) {
    siblings.members_.resize(queries);
    SiblingHits hits{};
    if (!Consume(bytes, &hits) || hits > SiblingHits::kAll) return std::nullopt;
    const size_t size = bytes.size() / sizeof(float);
    if (bytes.size() % sizeof(float) != 0 || size > kMaxRequestVectors || first + size > queries)
      return std::nullopt;
    for (Member& member : std::span(siblings.members_).subspan(first, size)) {
      if (member.size != 0) return std::nullopt;
      member = {first, static_cast<uint8_t>(size), hits};
      Consume(bytes, &member.scale);
      if (!(member.scale >= 0 && member.scale <= 1)) return std::nullopt;
    }
  }
  return siblings;
}

void SiblingQueries::Spread(std::span<std::unique_ptr<ScanSelection>> selections) const {
  // Backwards, so that the first is copied before it is changed.
  for (size_t query = members_.size(); query-- > 0;) {
    const Member& member = members_[query];
    if (!Has(query) || selections[member.first] == nullptr) continue;
    if (query != member.first) selections[query] = std::make_unique<ScanSelection>(*selections[member.first]);
    for (Tier& tier : selections[query]->tiers) tier.floor = ToOwnUnit(tier.floor, member.scale);
  }
}

bool SiblingQueries::Keeps(size_t query, const float* vectors, Floats row, Hit& hit, ScoreOf score_of) const {
  const Member& own = members_[query];
  size_t best = query;
  float highest = ToCommonUnit(hit.score, own.scale);
  for (size_t other = own.first; other < own.first + own.size; ++other) {
    if (other == query) continue;
    const float product = Score(vectors + (other * row.size()), row);
    const float score = ToCommonUnit(score_of ? (*score_of)(other, product) : product, members_[other].scale);
    if (other < best ? score < highest : score <= highest) continue;
    if (own.hits == SiblingHits::kHighest) return false;
    best = other;
    highest = score;
  }
  if (best == query) return true;
  hit.has_value = true;
  hit.value = std::bit_cast<int64_t>(Outscored{highest, static_cast<uint32_t>(best - own.first)});
  return true;
}

}  // namespace genpin
