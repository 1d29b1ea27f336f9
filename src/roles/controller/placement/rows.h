// Machines that hold the same shards form a set, and a row is one machine of each set. This says which
// shards each set holds, and which set each machine is in. No I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "rollout/record/fleet/standing.h"

namespace genpin {

// Shards in even runs, one for each set.
struct Cut {
  std::vector<uint32_t> ShardsOf(uint32_t set) const;
  uint32_t SetOf(uint32_t shard) const;
  // The set that has exactly these, which are ascending.
  std::optional<uint32_t> Match(std::span<const uint32_t> owned) const;

  uint32_t shards = 1;
  uint32_t sets = 1;  // no more than there are shards
};

// For which aims a machine may change sets.
enum class Moves : uint8_t {
  kNever,
  kBack,  // for copies, and only to a set of which it has shards loaded, or that is deserted
  kForCopies,
  kForLargeGains,  // also for hosts and zones, and for evenness where sets differ by several machines
  kForAny,
};

struct Seat {
  std::string_view host;
  std::string_view zone;
  uint32_t cores = 1;
  std::vector<uint32_t> loaded;  // the shards that it need not fetch, ascending
  std::optional<uint32_t> set;
  Standing standing = Standing::kWorks;  // never kGivenUp
  Moves moves = Moves::kNever;
};

// Gives a set to each machine that has none, and moves the others while that brings these aims nearer,
// the weightiest first: `replicas` members in each set, on as many hosts, in as many zones, cores in
// proportion to shards, and zones evenly.
//
// A move depends on its two sets alone. It must be right whether or not their absent members return, and one
// for the last two aims must gain enough to be worth the copying. A seat whose standing is not kWorks must
// have a set, and must never move.
void FillSets(const Cut& cut, uint32_t replicas, std::vector<Seat>& seats);

}  // namespace genpin
