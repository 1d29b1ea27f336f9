#include "search/cpu/cpu_back_end.h"

#include <optional>

#include "absl/base/no_destructor.h"
#include "search/dealt/dealt_scanner.h"
#include "search/scan/scanner.h"

namespace genpin {
namespace {

// A generation may have shards of both kinds, and the next one may differ. Most workers meet only one.
class EitherScanner final : public ScanWorker {
 public:
  ScanStats Scan(const LoadedShard& shard, size_t first_run, size_t runs,
                 std::span<const ScanReader> readers) override {
    const auto with = [&](auto& scanner) {
      return (scanner ? *scanner : scanner.emplace()).Scan(shard, first_run, runs, readers);
    };
    return dynamic_cast<const DealtShard*>(&shard) != nullptr ? with(dealt_) : with(by_runs_);
  }

 private:
  std::optional<Scanner> by_runs_;
  std::optional<DealtScanner> dealt_;
};

class ProcessorBackEnd final : public ScanBackEnd {
 public:
  LoadMemory MemoryToLoad(const pb::IndexDescription& index, const pb::SearchSettings& settings,
                          uint32_t shard) const override {
    return {ShardLoadBytes(index, settings, shard), ScratchToLoad(index, shard)};
  }
  absl::StatusOr<std::unique_ptr<LoadedShard>> Load(const pb::IndexDescription& index,
                                                    const pb::SearchSettings& settings, uint32_t shard,
                                                    const Path& path) const override {
    if (index.groups() > 0) return DealtShard::Open(index, settings, shard, path);
    return Shard::Open(index, settings, shard, path);
  }

  std::unique_ptr<ScanWorker> NewWorker() const override { return std::make_unique<EitherScanner>(); }
  size_t worker_bytes() const override { return 5 << 18; }
  size_t slice_runs() const override { return DealtShard::kSliceRuns; }
};

}  // namespace

const ScanBackEnd& CpuBackEnd() {
  static const absl::NoDestructor<ProcessorBackEnd> kBackEnd;
  return *kBackEnd;
}

}  // namespace genpin
