#pragma once

#include <cstddef>
#include <cstdint>

namespace genpin {

struct ScanStats {
  uint64_t tiles = 0;      // that had a visitor
  uint64_t visits = 0;     // of a query to a tile
  uint64_t lines = 0;      // of codes, that those read
  uint64_t sweeps = 0;     // visits that scored all rows at 8 bits, in place of a look
  uint64_t turns = 0;      // of a tile's codes, for the sieve
  uint64_t rotations = 0;  // of a query for a group
  uint64_t sieved = 0;     // pairs
  uint64_t rows = 0;       // scored at 8 bits after those tests
  uint64_t exact = 0;      // scored from their vectors

  ScanStats& operator+=(const ScanStats& other);
  // In proportion to the time that this takes on an undisturbed core. Rollouts compare generations by it.
  double work(size_t dim) const;
};

}  // namespace genpin
