// What the same loose round has lost under many seeds, beside what its hits state.
#pragma once

#include <map>
#include <vector>

#include "absl/strings/str_format.h"
#include "search/plan/loss_bound.h"

namespace genpin::check {

struct RoundRecord {
  struct Item {
    int chance = -1;  // until it has been found
    uint32_t tried = 0;
    std::vector<uint64_t> lost_by;  // seeds
  };

  std::vector<Item> items;        // by rank
  std::map<uint32_t, int> times;  // that it lost so many of all that reach its threshold
  uint64_t last_seed = 0;
  uint32_t groups = 0;
  ChanceCode worst = 0;
};

// An item's loss rate must not exceed its chance.
inline void PrintRates(const std::vector<const RoundRecord*>& rounds) {
  struct Band {
    double tried = 0;
    std::map<uint64_t, double> lost;  // by seed, since copies are lost together
    double stated = 0;
  };
  std::map<int, Band> bands;
  for (const RoundRecord* const round : rounds) {
    for (const RoundRecord::Item& item : round->items) {
      if (item.tried == 0) continue;
      const int code = item.chance < 0 ? round->worst : item.chance;
      for (Band* const band : {&bands[item.chance < 0 ? 1000 : code / 16 * 16], &bands[2000]}) {
        band->tried += item.tried;
        for (const uint64_t seed : item.lost_by) ++band->lost[seed];
        band->stated += item.tried * ChanceOf(code);
      }
    }
  }
  for (const auto& [code, band] : bands) {
    const std::string name = code == 2000   ? "all"
                             : code == 1000 ? "never found"
                                            : absl::StrFormat("up to %.0e", ChanceOf(code));
    double lost = 0;
    double squares = 0;
    for (const auto [seed, own] : band.lost) {
      lost += own;
      squares += own * own;
    }
    absl::PrintF("  chances %-12s %12.0f tried %9.0f lost %11.1f stated, ratio %.3f +- %.3f\n", name,
                 band.tried, lost, band.stated, lost / band.stated, std::sqrt(squares) / band.stated);
  }
}

// Nor may it lose many at once more often than the tally says. That can be seen at greater limits.
inline void PrintTails(const std::vector<const RoundRecord*>& rounds) {
  for (const double limit : {1e-1, 1e-2, 1e-3, 1e-4}) {
    double allowed = 0;
    int tried = 0;
    int happened = 0;
    for (const RoundRecord* const round : rounds) {
      if (round->times.empty()) continue;
      ChanceCounts counts{};
      for (const RoundRecord::Item& item : round->items)
        counts[item.chance < 0 ? round->worst : item.chance] += item.tried > 0 ? 1 : 0;
      const auto over = [&](uint32_t many) { return RoughLossBound(counts, many, round->groups) > limit; };
      const auto sizes = std::views::iota(1U, 600U);
      const uint32_t many = *std::ranges::partition_point(sizes, over);
      const double bound = RoughLossBound(counts, many, round->groups);
      for (const auto [lost, times] : round->times) {
        tried += times;
        allowed += times * bound;
        happened += lost >= many ? times : 0;
      }
    }
    absl::PrintF("  as many losses as have a tally under %.0e: %d of %d rounds, where it allows %.1f\n",
                 limit, happened, tried, allowed);
  }
}

}  // namespace genpin::check
