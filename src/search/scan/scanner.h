// The scan. For each run of a shard and each query, items pass three tests, each dearer and rarer:
//   1. a look at their signatures, which loses an item above the threshold only by bad luck, unless
//      so many would pass that it is cheaper to go without;
//   2. a hard bound, from their residuals at 8 bits;
//   3. their score in float32.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/scan/scan_job.h"
#include "search/scan/shard.h"

namespace genpin {

struct ScanStats {
  uint64_t visits = 0;   // of a query to a tile
  uint64_t columns = 0;  // that those read
  uint64_t sweeps = 0;   // visits that scored all rows at 8 bits, in place of a look
  uint64_t rows = 0;     // scored at 8 bits after a look
  uint64_t exact = 0;    // scored in float32

  ScanStats& operator+=(const ScanStats& other);
  // In proportion to the time that this takes on an undisturbed core. Rollouts compare generations by it.
  double work(size_t dim) const;
};

// One thread's working memory, of at most a few megabytes.
class Scanner {
 public:
  Scanner();

  // Scans `runs` runs from `first_run` for all of `jobs` at once, and adds the hits to them. A run's memory
  // is read once, so the more queries, the cheaper each is. `hidden` is from Shard::Hide, or empty.
  ScanStats Scan(const Shard& shard, size_t first_run, size_t runs, std::span<ScanJob* const> jobs,
                 std::span<const Bits> hidden = {});

 private:
  struct Source {
    ScanJob* job;
    uint32_t query;
  };

  void ScanRun(size_t run);
  void AimAt(size_t run);
  void ScanTile(size_t tile);
  size_t Sweep(size_t tile, std::span<const uint64_t> visitors);
  void TestRows();
  void ScoreContenders();

  const Shard* shard_ = nullptr;
  std::span<const Bits> hidden_;
  ScanStats stats_;

  // By query.
  std::vector<Source> sources_;
  std::vector<const ColumnOffset*> columns_;
  std::vector<const float*> vectors_;
  std::vector<const int8_t*> bytes_;
  std::vector<float> centroid_scores_;
  std::vector<float> least_radii_;  // of the tiles that it visits
  std::vector<RowBound> bounds_;
  // What a mapped residual must add to the centroid's score, ascending, and the query that it is for.
  // Only the queries that visit the present tile are left.
  std::vector<uint64_t> needs_;
  QueryBlocks blocks_;  // the first of those, as far as they have been needed

  // A test runs one batch behind the one before it, while its memory is on the way.
  std::vector<Pair> passing_;
  std::vector<Pair> passed_;
  size_t passed_count_ = 0;
  std::vector<int32_t> products_;
  std::vector<Pair> contenders_;
  size_t contender_count_ = 0;
  std::vector<uint64_t> exact_;  // a query above, and an item below
  std::vector<ScanJob::Found> found_;
};

}  // namespace genpin
