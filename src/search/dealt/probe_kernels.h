// A probe estimates each item's cosine from the high bits of its codes, and if it passes, from both bits.
// All instruction sets pass the same items.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "search/dealt/strips.h"

namespace genpin {

// What probes read of a query. An item's agreement is the sum of the query's scaled sizes along the axes
// where its sign is the query's.
struct alignas(64) ProbeTerms {
  // Agreements by four bits. Each line of a strip's signs has a line of tables for the low halves of its
  // bytes, and then one for the high halves. After those comes a signed weight for each axis.
  const uint8_t* tables = nullptr;
  // An item's agreement must reach this, plus a rise of `slope` times the cosine that it needs.
  uint16_t base = 0;
  uint16_t least_rise = 0;  // an item with less passes unseen
  float slope = 0;
  // Its sum of weight times code must then reach this, plus a steeper rise.
  int32_t codes_base = 0;
  // A strip is probed if its worth and its list's reach add up to this.
  int16_t least_depth = 0;
  const int16_t* reaches = nullptr;  // by list, and kWindow more
};
// The agreement along so many axes fits a byte.
inline constexpr size_t kProbePiece = 128;
inline constexpr size_t kTableBytesForAnAxis = 5;
// Sets all but the last two. An item passes unless its estimate is too low by `deviations`. `tables` is
// aligned to 64.
ProbeTerms PrepareProbes(std::span<const double> coordinates, size_t rotated_dim, double deviations,
                         uint8_t* tables);

struct Probe {
  uint32_t strip;
  uint16_t query;
  uint16_t rise;  // for a ratio of 256
};
// That for a slope of 1, by the depth of the list's middle size. Past the last, all would pass unseen.
inline constexpr int kLeastRiseDepth = -48;
extern const std::array<float, 3 * kLevels> kRises;
inline float RiseAt(int depth) {
  return kRises[std::clamp<int>(depth - kLeastRiseDepth, 0, kRises.size() - 1)];
}

// Some queries' probes of a few neighbouring lists.
struct ProbeBlock {
  static constexpr size_t kMostLists = 32;

  // Empties it.
  void Reserve(size_t strip_count, size_t queries);

  std::span<Probe> probes;
  std::span<uint32_t> strips;  // each that they read, once

 private:
  // Most of it is never touched.
  std::unique_ptr<Probe[]> probe_room_;
  size_t most_probes_ = 0;
  std::vector<uint32_t> strip_room_;
};

// For up to kMostLists lists, and for the `queries` from `first_query` on.
void ListProbes(const Strips& strips, size_t first_list, size_t end_list, std::span<const ProbeTerms> queries,
                size_t first_query, ProbeBlock& block);

struct ProbedItem {
  uint32_t place;
  uint16_t query;
  uint16_t rise;
};
// Sets `passed` to the items that pass the `probes`. Meanwhile it fetches the `coming` strips.
// Returns how many items took the second test.
size_t RunProbes(const Strips& strips, const LaneTiles& tiles, const ProbeTerms* queries,
                 std::span<const Probe> probes, std::span<const uint32_t> coming,
                 std::vector<ProbedItem>& passed);

}  // namespace genpin
