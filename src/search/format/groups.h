// An index that is dealt at random. Its items lie in groups, each with a rotation of its own and a random
// share of every list, so that like items are seldom lost together (docs/search-proof.md).
#pragma once

#include <cstddef>
#include <cstdint>

#include "search/format/limits.h"

namespace genpin {

// All shards have equally many groups, and together at least this many.
inline constexpr uint32_t kLeastGroups = 64;
// How many a build makes in all. With more, the tally bears looser looks, but each group costs every query a
// rotation. journal/dealt-scan.md has the measurements.
constexpr uint32_t GroupsFor(size_t items, uint32_t shards) {
  const uint32_t least = items < 16'000'000 ? kLeastGroups : 2 * kLeastGroups;
  return (least + shards - 1) / shards * shards;
}

// A tile is made of lanes, each from one list.
inline constexpr size_t kLaneItems = 8;
inline constexpr size_t kTileLanes = kTileItems / kLaneItems;
// Lists are numbered so that each block of this many are alike. A tile mixes neighbours.
inline constexpr size_t kBlockLists = 4;

// The seeds that follow from an index's: one for the shuffle, and one for each group's rotation.
uint64_t ShuffleSeed(uint64_t seed);
uint64_t GroupSeed(uint64_t seed, uint32_t group);

}  // namespace genpin
