// The part of a query's Selection that a gateway leaves to the replicas, and its bytes in a frame.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "search/filter/selection.h"
#include "search/filter/sorted_values.h"
#include "search/filter/unreadable.h"

namespace genpin {

// Values of the capped attribute that are expected to fill their cap above a score. A reply may lack their
// items below it, which saves scoring all of a user's favourite topic on the way down to the others.
struct Tier {
  bool operator==(const Tier&) const = default;

  float floor;
  std::vector<Value> values;  // ascending, and in no other tier
};
inline constexpr size_t kMostTiers = 7;

// Only the first two change which items a reply may lack.
struct ScanDuties {
  std::vector<Tier> tiers;
  // A replica keeps so many more of each value than the cap, since the gateway may drop some of them.
  uint32_t cap_room = 0;
  bool counts_capped = false;  // those that it does not keep, as passed over
  bool tests_seen = false;     // or else only the gateway does, and the Bloom filter does not travel
  uint64_t late = 0;           // a bit for each BlockList that is tested on hits, and not made into masks
};
// Only so many of a filter's first conditions can be that.
inline constexpr size_t kMostLate = 64;

// A condition that has only `none_of`.
struct BlockList {
  bool Admits(std::span<const Value> own) const {
    if (own.empty()) return allow_missing;
    if (own.size() == 1) return !values.contains(own[0]);
    return !IsUnreadable(own) &&
           std::ranges::none_of(own, [&](Value value) { return values.contains(value); });
  }

  uint32_t attribute;
  bool allow_missing;
  SortedValues values;
};

struct ScanSelection {
  // Empty if replicas have nothing to do.
  static std::string Encode(const Selection& selection, const ScanDuties& duties);
  // Null if `bytes` are malformed, or do not fit `schema`. Keeps no pointer into them.
  static std::optional<ScanSelection> Decode(std::string_view bytes, const Schema& schema);

  // Takes the tiers' values out of `masked`, and returns for each tier the filter that has only its own.
  std::vector<Filter> SplitByTier();

  bool Caps(uint32_t attribute) const { return cap && cap->attribute == attribute; }
  bool tests_hits() const { return !late.empty() || cap || !seen.empty(); }

  // An item must pass both.
  Filter masked;
  std::vector<BlockList> late;
  std::optional<Cap> cap;  // with its room
  std::vector<Tier> tiers;
  bool counts_capped = false;
  std::string seen;  // a BloomFilter's bitset
};

}  // namespace genpin
