// What a request adds to its items' inner products, in terms of one generation's schema. See
// journal/boosts.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "search/filter/filter.h"

namespace genpin {

// Of a request and one of its sources together.
inline constexpr size_t kMostBoosts = 8;

struct Boost {
  bool operator==(const Boost&) const = default;

  bool decays() const { return half_life > 0; }
  double NumberOf(Value value) const { return of_floats ? FloatOf(value) : static_cast<double>(value); }
  // For an item that passes `when`, and has that number as its value. It is finite.
  double At(double number) const;
  // No item gets more. It may be infinite.
  double Highest() const;
  // A filter that every item passes which gets more than `level`, as may some others. Null if none can.
  std::optional<Filter> Above(double level) const;
  // That filter passes all items for a level under this.
  double LeastLevel() const;

  float weight = 0;  // finite, and not 0
  Filter when;
  std::optional<uint32_t> attribute;  // of single numbers
  bool of_floats = false;
  double origin = 0;
  double half_life = 0;  // or 0
};
using Boosts = std::vector<Boost>;

// The definition of what boosts add. Null if the item has an unreadable value of one's attribute, and so no
// score at all. That is as under a cap.
std::optional<double> BoostOf(std::span<const Boost> boosts, ItemValues values_of);
inline std::optional<double> BoostOf(std::span<const Boost> boosts, const Attributes& attributes,
                                     size_t item) {
  return BoostOf(boosts, [&](uint32_t attribute) { return attributes.columns[attribute][item]; });
}

// The score of an item that has this `product` with the direction of a vector of that `length`.
float BoostedScore(float product, double length, double boost);
// What an item's product must reach, if its score is to reach `score` with a boost of at most `most`.
float ProductNeeded(float score, double length, double most);

// A band has the items whose boost is over the last band's bound, and at most its own.
struct BoostBand {
  double bound;  // The last band's covers any value that an item could ever be given.
  Filter mask;   // All of its items pass this, and so may those of other bands.
};

// `levels` has one for each boost, for each band but the last. Their sum is its bound. They change only what
// a search costs: whatever they are, each item has one band.
std::vector<BoostBand> BandsOf(std::span<const Boost> boosts, std::span<const double> levels);
// The number of the band that has an item with that boost.
size_t BandWith(std::span<const BoostBand> bands, double boost);

}  // namespace genpin
