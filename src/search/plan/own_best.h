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

// A query with exclusions tallies so many hits of each vector besides those that it reserves. A loose round
// bears as many exclusions for each vector.
inline constexpr uint32_t kSpareOfAVector = 16;

class OwnBest {
 public:
  struct Terms {
    uint32_t count;  // of the answer
    uint32_t each;
    uint32_t spare;
    absl::FunctionRef<bool(int64_t)> taken_down;
    absl::FunctionRef<bool(int64_t)> excluded;
  };

  // As Directions::Gather. A hit that is tallied here, or that the answer has no room for, arrives in `hits`
  // without its chance.
  Extent Gather(std::span<const Direction> directions, const Terms& terms,
                std::span<std::string_view> replies, std::vector<Hit>& hits);

  // If a vector has too few.
  std::optional<Setback> setback() const { return setback_; }
  void AddTo(Certificate& certificate) const { certificate.Reserve(chances_, passed_, spares_suffice_); }
  // Turns the best eligible items into the answer: the reserved ones, and the best of the rest.
  void Compose(std::vector<Hit>& best, size_t count) &&;

 private:
  // Whether it needed no more than these hits, which are best first.
  bool Reserve(std::span<Hit> hits, const Terms& terms, bool cut_short);

  void ForgetUnneeded(std::vector<Hit>& hits, const Terms& terms) const;

  std::vector<Hit> reserved_;
  std::vector<ChanceCode> chances_;
  uint64_t passed_ = 0;  // hits besides those
  bool spares_suffice_ = true;
  std::optional<Setback> setback_;
};

}  // namespace genpin
