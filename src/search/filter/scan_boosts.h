// A query's boosts as the replicas get them, and their bytes in SectionId::kBoosts.
//
// The query's threshold, its tiers' floors and its hits' scores are then whole scores, as the client gets
// them, and not those of a direction. Siblings all have the scale 1, and the first one's entry is for all.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/filter/boosts.h"

namespace genpin {

inline constexpr size_t kMostBands = 24;

struct ScanBoosts {
  // `lengths` are those of the siblings' vectors, and `levels` as BandsOf takes them.
  static std::string Encode(std::span<const Boost> boosts, std::span<const double> lengths,
                            std::span<const double> levels);
  // Null if `bytes` are malformed, or do not fit `schema`. Keeps no pointer into them.
  static std::optional<ScanBoosts> Decode(std::string_view bytes, const Schema& schema);

  Boosts boosts;
  std::vector<double> lengths;
  std::vector<BoostBand> bands;
};

}  // namespace genpin
