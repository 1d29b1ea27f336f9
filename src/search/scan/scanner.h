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

// One thread's working memory, of at most a few megabytes.
class Scanner final : public ScanWorker {
 public:
  Scanner();
  ~Scanner() override;

  // `shard` is a Shard. A run's memory is read once, so the more queries, the cheaper each is.
  ScanStats Scan(const LoadedShard& shard, size_t first_run, size_t runs,
                 std::span<const ScanReader> readers) override;

 private:
  class Pipeline;
  std::unique_ptr<Pipeline> pipeline_;
};

}  // namespace genpin
