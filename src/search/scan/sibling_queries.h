// Which queries of a ScanJob are the vectors of one request, and what that means for their hits.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "io/sections/sections.h"
#include "search/codes/siblings.h"
#include "search/filter/scan_selection.h"
#include "search/math/floats.h"

namespace genpin {

// Immutable and thread-safe.
class SiblingQueries {
 public:
  // Null if the section is malformed.
  static std::optional<SiblingQueries> Parse(const Sections& sections, size_t queries);

  bool any() const { return !members_.empty(); }
  bool Has(size_t query) const { return !members_.empty() && members_[query].size > 1; }
  // The query itself included.
  size_t CountOf(size_t query) const { return Has(query) ? members_[query].size : 1; }
  size_t FirstOf(size_t query) const { return Has(query) ? members_[query].first : query; }
  float ScaleOf(size_t query) const { return Has(query) ? members_[query].scale : 1; }

  // Gives each sibling the first one's selection, in its own unit.
  void Spread(std::span<std::unique_ptr<ScanSelection>> selections) const;

  // Whether a sibling is to keep a hit, which it may mark as Outscored. `vectors` are those of all queries.
  // `score_of` gives a sibling's score in its own unit, if that is not just its product.
  using ScoreOf = std::optional<absl::FunctionRef<float(size_t query, float product)>>;
  bool Keeps(size_t query, const float* vectors, Floats row, Hit& hit, ScoreOf score_of = {}) const;

 private:
  struct Member {
    uint32_t first = 0;
    uint8_t size = 0;
    SiblingHits hits = SiblingHits::kHighest;
    float scale = 1;
  };

  std::vector<Member> members_;  // by query, or empty
};

}  // namespace genpin
