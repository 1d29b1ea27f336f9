// The scan of a dealt shard. For each tile and each query, items pass four tests, each dearer and rarer:
//   1. a look at some of their codes, unless so many would pass that it is cheaper to sweep the tile;
//   2. the sieve, which reads all of their codes;
//   3. a hard bound, from their residuals at 8 bits;
//   4. their score, from their vectors as exported.
// The first two may lose an item that reaches the threshold. With loose bars, each hit states that chance.
#pragma once

#include <memory>
#include <span>

#include "search/dealt/dealt_shard.h"

namespace genpin {

// One thread's working memory, of at most a few megabytes.
class DealtScanner final : public ScanWorker {
 public:
  DealtScanner();
  ~DealtScanner() override;

  // `shard` is a DealtShard.
  ScanStats Scan(const LoadedShard& shard, size_t first_run, size_t runs,
                 std::span<const ScanReader> readers) override;

 private:
  class Pass;
  std::unique_ptr<Pass> pass_;
};

}  // namespace genpin
