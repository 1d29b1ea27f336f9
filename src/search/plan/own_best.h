// The part of one round's answer that `min_per_vector` reserves: each vector's own best items.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/plan/certificate.h"
#include "search/plan/directions.h"
#include "search/plan/setback.h"

namespace genpin {

// Not for loose rounds: one item may lead several rankings, so its loss can cost many places.
class OwnBest {
 public:
  struct Terms {
    uint32_t each;
    absl::FunctionRef<bool(int64_t)> taken_down;
    absl::FunctionRef<bool(int64_t)> excluded;
  };

  // As Directions::Gather.
  Extent Gather(std::span<const Direction> directions, const Terms& terms,
                std::span<std::string_view> replies, std::vector<Hit>& hits);

  // If a vector has too few.
  std::optional<Setback> setback() const { return setback_; }
  void AddTo(Certificate& certificate) const { certificate.Reserve(rankings_, deepest_); }
  // Turns the best eligible items into the answer: the reserved ones, and the best of the rest.
  void Compose(std::vector<Hit>& best, size_t count) &&;

 private:
  // Whether it needed no more than these hits, which are best first.
  bool Reserve(std::span<const Hit> hits, const Terms& terms, uint64_t passed_over);

  std::vector<Hit> reserved_;
  uint32_t rankings_ = 0;
  uint64_t deepest_ = 0;  // the most items that one has down to its last reserved one
  std::optional<Setback> setback_;
};

}  // namespace genpin
