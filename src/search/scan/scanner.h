// The scan. For each tile of a shard and each query, items pass four tests, each dearer and rarer:
//   1. a look at some of their codes, which loses an item above the threshold only by bad luck, unless
//      so many would pass that it is cheaper to go without;
//   2. the sieve, which does likewise with all of their codes, unless too few are left for it to pay;
//   3. a hard bound, from their residuals at 8 bits;
//   4. their score, from their float32 vectors.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "search/scan/scan_job.h"
#include "search/scan/shard.h"

namespace genpin {

struct ScanStats {
  uint64_t tiles = 0;   // that had a visitor
  uint64_t visits = 0;  // of a query to a tile
  uint64_t lines = 0;   // of codes, that those read
  uint64_t sweeps = 0;  // visits that scored all rows at 8 bits, in place of a look
  uint64_t turns = 0;   // of a tile's codes, for the sieve
  uint64_t sieved = 0;  // pairs
  uint64_t rows = 0;    // scored at 8 bits after those tests
  uint64_t exact = 0;   // scored from their vectors

  ScanStats& operator+=(const ScanStats& other);
  // In proportion to the time that this takes on an undisturbed core. Rollouts compare generations by it.
  double work(size_t dim) const;
};

// One thread's working memory, of at most a few megabytes.
class Scanner {
 public:
  Scanner();
  ~Scanner();

  // Scans `runs` runs from `first_run` for all of `jobs` at once, and adds the hits to them. A run's memory
  // is read once, so the more queries, the cheaper each is. `hidden` is from Shard::Hide, or empty.
  ScanStats Scan(const Shard& shard, size_t first_run, size_t runs, std::span<ScanJob* const> jobs,
                 std::span<const Bits> hidden = {});

 private:
  class Pipeline;
  std::unique_ptr<Pipeline> pipeline_;
};

}  // namespace genpin
