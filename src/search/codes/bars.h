// How great a shortfall a look must forgive, given the query's picked coordinates. docs/search-proof.md
// derives this.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/looks.h"

namespace genpin {

// No fewer items are searched for. A shorter answer is the head of one this long.
inline constexpr size_t kLeastAnswer = 200;
// That a look loses an item in Caution::kFirstRound. search/plan/certificate.h adds up the budget.
inline constexpr double kGuaranteedMissChance = 3.6e-9;
// Where the choice of a look may depend on the rotation, each look has this share of it.
inline constexpr double kAnyLookShare = 1.1e-12 / kGuaranteedMissChance;
// The sieve may lose an item with this share of a look's chance, besides.
inline constexpr double kSieveShare = 0.05;
// Under Caution::kAnyLook, an item is lost with at most this chance by all the tests that it might meet.
inline constexpr double kStrictChance =
    kGuaranteedMissChance * kAnyLookShare * kLooks.size() * (1 + kSieveShare);

// The free numbers of the bound. Any positive ones keep it true, and good ones make it tight.
struct Tilt {
  double lean = 1;  // of Chernoff's inequality
  // The item's random part is compared with independent normal values. Their mean is a multiple of the
  // query's.
  double mean = 0.1;
  double deviation = 1;
};

// An item's cosine lies between these.
struct Cosines {
  double least;
  double most = 1;
};

// The logarithm of the mean of exp(lean * shortfall) at one pick, where the query's coordinate is `z` or
// more, if the item's random part is normal.
double LogMoment(double z, int high_weight, const Cosines& cosines, const Tilt& tilt);
// The item's random part is uniform on the sphere at right angles to the query. At the picks, its density is
// at most that of the normal values times this factor, and times 1 / sqrt(the share of the query not picked).
double LogFactor(double rotated_dim, const Look& look, const Tilt& tilt);

// The best tilt for a typical query, and the shortfall that it then reaches with at most the chance.
struct Tuning {
  Tilt tilt;
  double shortfall = 0;
};
// The search begins at `near`. Vectors are rotated in `rotated_dim` dimensions.
Tuning Tune(size_t rotated_dim, const Look& look, const Cosines& cosines, double miss_chance,
            const Tilt& near = {});

// A typical query's coordinate of that rank from either end.
double TypicalCoordinate(size_t rotated_dim, double rank);

// The standard deviation of ordinary items' shortfalls. Their cosines are taken for normal.
double ShortfallSpread(size_t rotated_dim, const Look& look, double cosine_spread);

// A look has bars for this many levels, and the last serves for higher ones.
inline constexpr int kBarLevels = 32;

// For each level, what the look's counter starts at so as to overflow just past the bar. At 0, every item
// passes.
using CounterStarts = std::array<uint8_t, kBarLevels>;

// The parts of one look's bound that all queries share.
struct BarTerms {
  static constexpr double kBlurUnit = 1. / 512;
  // By level, what one pick adds to the bar in units of `unit`, and then its blurs. Each is rounded to the
  // cautious side.
  struct alignas(128) OfAPick : std::array<uint16_t, 2 * kBarLevels> {};

  int steps() const { return 4 * steps_per_unit; }

  int steps_per_unit;  // that coordinates are rounded down to
  double rotated_dim;
  Look look;
  float unit;
  std::vector<OfAPick> picks;  // [the logarithm of the pick's high weight, step]
  std::array<float, kBarLevels> inverse_leans{};
  std::array<float, kBarLevels> log_factors{};
  std::array<float, kBarLevels> squared_peaks{};  // times the sum of the blurs
};

// One look's bars for any query. Immutable and thread-safe.
class Bars {
 public:
  static constexpr int kFineSteps = 128;

  // `tilts` are for the levels from `first_level`. Coarser steps give slightly looser bars, from smaller
  // tables.
  Bars(size_t rotated_dim, const Look& look, int first_level, std::span<const Tilt, kBarLevels> tilts,
       int steps_per_unit = kFineSteps);

  // A level's own bound reaches up to the last level, and that one's up to 1. Its bar is the looser of the
  // two.
  static Cosines CosinesOf(int first_level, int i);

  // An item at a level, or above it, exceeds that level's bar with at most `miss_chance`. `picked` are the
  // query's coordinates at its picks, with the low ones negated.
  CounterStarts For(std::span<const double> picked, double miss_chance) const;

 private:
  BarTerms terms_;
};

}  // namespace genpin
