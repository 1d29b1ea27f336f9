// A probe estimates each item's cosine from the high bits of its codes, and if any item of the strip passes,
// from both bits. All instruction sets pass the same items.
#pragma once

#include <cstdint>
#include <span>

#include "search/dealt/strips.h"

namespace genpin {

// What a probe reads of a query. An item's agreement in a plane is the sum of the query's scaled sizes along
// the axes where its bit is on the query's side.
struct alignas(32) ProbeTerms {
  // Agreements by four bits. Each line of a plane has a line of tables for the low halves of its bytes, and
  // then one for the high halves.
  const uint8_t* tables = nullptr;
  // The agreement of the high plane must reach the first, plus a rise of `slope` times the cosine that the
  // item needs. Twice that agreement and the low plane's must then reach the second, plus a steeper rise.
  std::array<uint16_t, 2> bases{};
  float slope = 0;
  uint16_t least_rise = 0;  // an item with less passes unseen
};
// The agreement along so many axes fits a byte.
inline constexpr size_t kProbePiece = 128;
inline constexpr size_t kTableBytesForAnAxis = 4;
// An item passes unless its estimate is too low by `deviations`. `tables` is aligned to 64.
ProbeTerms PrepareProbes(std::span<const double> coordinates, size_t rotated_dim, double deviations,
                         uint8_t* tables);

struct Probe {
  uint32_t strip;
  uint16_t query;
  uint16_t rise;  // for each Ratios::kUnit, in 16ths
};
// That for a slope of 1, by the depth of the list's middle size. Past the last, all would pass unseen.
inline constexpr int kLeastRiseDepth = -48;
extern const std::array<float, 3 * kLevels> kRises;
inline float RiseAt(int depth) {
  return kRises[std::clamp<int>(depth - kLeastRiseDepth, 0, kRises.size() - 1)];
}

struct ProbedLists {
  size_t first;
  size_t end;
  const int16_t* reaches;  // by list, and kWindow more
  int least_depth;         // that a worth and the reach must add up to
  float slope;
  uint16_t query;
};
// Writes a probe for each strip that is worth one, and returns how many. `probes` has room for all strips of
// those lists, and kWindow more.
size_t ListProbes(const Strips& strips, const ProbedLists& lists, Probe* probes);

// Moves to the front the probes that some item passes, and returns how many. For each, `passed` gets a bit
// for each such item.
size_t RunProbes(const Strips& strips, const ProbeTerms* queries, std::span<Probe> probes, uint16_t* passed);

}  // namespace genpin
