#include "search/dealt/strict_looks.h"

#include <algorithm>

namespace genpin {

namespace {

// Of a tile for one query.
struct TileLevel {
  TileLevel(const LaneTile& tile, std::span<const uint8_t, kWindow> window) {
    int usual = 0;
    for (const LaneTile::Part& part : tile.parts()) {
      deepest = std::max(deepest, window[part.slot] - part.least_class);
      usual = std::max(usual, window[part.slot] - part.lag);
    }
    // From the last depth on, a window's bytes may have been cut off.
    level = deepest < kDepths - 1 ? kLevels - deepest : -kLevels;
    usual_class = std::min(kLevelsBelow, deepest - usual);
  }

  int deepest = 0;
  int level = 0;  // of its deepest lane
  int usual_class = 0;
};

}  // namespace

float StrictLooks::Cost(const LaneTile& tile, const LookPlan& plan, const Crowd& crowd, size_t i) {
  const TileLevel own(tile, crowd.windows[i]);
  return plan.Cost(own.level + own.usual_class);
}

size_t StrictLooks::Take(const LaneTile& tile, const Bits& hidden, const LookPlan& plan,
                         const Crowds::Placed& crowd, size_t i, Fetching& fetching, Pair* pairs) {
  const std::span window = crowd.windows[i];
  const auto [deepest, level, usual_class] = TileLevel(tile, window);
  // The kernel takes each lane's class below the deepest.
  alignas(Bits) std::array<uint8_t, kTileLanes> classes = tile.classes;
  for (const LaneTile::Part part : tile.parts()) {
    const auto below =
        static_cast<uint8_t>(std::min(kClasses, deepest - window[part.slot] + part.least_class));
    const auto shift = static_cast<uint8_t>(below - part.least_class);
#pragma GCC unroll 1
    for (size_t lane = 0; lane < kTileLanes; ++lane)
      classes[lane] += tile.slots[lane] == part.slot ? shift : 0;
  }
  for (uint8_t& own : classes) own = std::min<uint8_t>(own, kClasses - 1);
  const auto lanes = std::bit_cast<Bits>(classes);
  const CodedTile coded{tile.codes(), &lanes, &hidden, 0, usual_class};
  const CodedQuery* const only = crowds_.StrictOf(crowd.first + i).coded;
  ahead_.stream = fetching.stream;
  const Passed passed = LookAtTile(coded, plan, std::array{level * (1 << kLevelBits)}, &only, ahead_, pairs);
  fetching.stream = ahead_.stream;
  stats_.lines += passed.lines;
  for (Pair& pair : std::span(pairs, passed.pairs)) pair.query = crowd.first + i;
  return passed.pairs;
}

uint16_t StrictLooks::AddAsker(size_t query, float length) {
  const PreparedQueries::Query& prepared = crowds_.StrictOf(query);
  queries_[askers_] = query;
  bytes_[askers_] = prepared.rotated_bytes;
  alongs_[askers_] = prepared.sieve.along;
  acrosses_[askers_] = prepared.sieve.across;
  starts_[askers_] = prepared.sieve.start;
  lengths_[askers_] = length;
  return askers_++;
}

size_t StrictLooks::Sift(const LaneTiles& tiles, size_t number, std::span<Pair> pairs) {
  constexpr uint16_t kUnsieved = UINT16_MAX;
  const LaneTile& tile = tiles.At(number);
  const SievedTile sieved = tiles.Sieved(number);
  FetchSoon(sieved.fits, kTileItems * sizeof(Fit));
  asked_.resize(std::max(asked_.size(), pairs.size() + kPadding));
  size_t kept = 0;
  for (size_t next = 0; next < pairs.size();) {
    size_t count = askers_ = 0;
    while (next < pairs.size() && askers_ + tile.part_count <= kMostQueries) {
      const size_t query = pairs[next].query;
      std::array<uint16_t, kWindow> by_slot;
      for (const LaneTile::Part& part : tile.parts()) {
        const auto length = static_cast<float>(crowds_.NeedOf(query, tile.first_list + part.slot) *
                                               crowds_.members[query].derived->inverse_length);
        by_slot[part.slot] = length > 0 ? AddAsker(query, length) : kUnsieved;
      }
      for (; next < pairs.size() && pairs[next].query == query; ++next) {
        const uint16_t asker = by_slot[tile.slots[pairs[next].item / kLaneItems]];
        if (asker == kUnsieved) {
          pairs[kept++] = pairs[next];
        } else {
          asked_[count++] = {pairs[next].item, asker};
        }
      }
    }
    if (count == 0) continue;
    ++stats_.turns;
    stats_.sieved += count;
    const size_t passed = sieve_.Keep(
        sieved, {askers_, bytes_.data(), alongs_.data(), acrosses_.data(), starts_.data(), lengths_.data()},
        std::span(asked_).first(count), ahead_);
    for (const Pair pair : std::span(asked_).first(passed)) pairs[kept++] = {pair.item, queries_[pair.query]};
  }
  return kept;
}

}  // namespace genpin
