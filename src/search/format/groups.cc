#include "search/format/groups.h"

#include <array>
#include <bit>
#include <random>

namespace genpin {

uint64_t ShuffleSeed(uint64_t seed) { return GroupSeed(seed, UINT32_MAX); }

// The standard lays down what a seed_seq gives, so all machines agree.
uint64_t GroupSeed(uint64_t seed, uint32_t group) {
  std::array<uint32_t, 2> halves{};
  std::seed_seq{static_cast<uint32_t>(seed), static_cast<uint32_t>(seed >> 32U), group}.generate(
      halves.begin(), halves.end());
  return std::bit_cast<uint64_t>(halves);
}

}  // namespace genpin
