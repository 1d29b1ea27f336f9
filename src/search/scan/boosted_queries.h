// Which queries of a ScanJob have boosts, and what that means for their scans and their hits.
//
// Each band of such a query is scanned by itself, for the products that could reach the query's threshold
// with the band's bound. It keeps only the hits that are its own. So the back end knows nothing of boosts.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "io/sections/sections.h"
#include "search/filter/scan_boosts.h"
#include "search/scan/sibling_queries.h"

namespace genpin {

// Immutable and thread-safe. All but the first four members are only for a query that it Has.
class BoostedQueries {
 public:
  // Null if the section is malformed.
  static std::optional<BoostedQueries> Parse(const Sections& sections, const SiblingQueries& siblings,
                                             size_t queries, const Schema& schema);

  bool any() const { return !all_.empty(); }
  bool Has(size_t query) const { return any() && members_[query].number != kNone; }
  // A bit for each attribute that BoostIn may read.
  uint64_t attributes() const { return attributes_; }

  std::span<const BoostBand> BandsOf(size_t query) const { return Of(query).bands; }
  // What a product in that band must reach, for the score to reach `score`.
  float ProductFor(size_t query, size_t band, float score) const {
    return ProductNeeded(score, members_[query].length, BandsOf(query)[band].bound);
  }
  // Null if the item is not of that band.
  std::optional<double> BoostIn(size_t query, size_t band, const Attributes& attributes, size_t item) const;
  float ScoreOf(size_t query, float product, double boost) const {
    return BoostedScore(product, members_[query].length, boost);
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  struct Member {
    uint32_t number = kNone;  // in all_
    double length = 0;
  };

  const ScanBoosts& Of(size_t query) const { return all_[members_[query].number]; }

  std::vector<ScanBoosts> all_;
  std::vector<Member> members_;  // by query, or empty
  uint64_t attributes_ = 0;
};

}  // namespace genpin
