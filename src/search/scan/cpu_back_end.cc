#include "absl/base/no_destructor.h"
#include "search/scan/back_end.h"
#include "search/scan/scanner.h"

namespace genpin {
namespace {

class ProcessorBackEnd final : public ScanBackEnd {
 public:
  LoadMemory MemoryToLoad(const pb::IndexDescription& index, uint32_t shard) const override {
    return {ShardLoadBytes(index, shard), ScratchToLoad(index, shard)};
  }
  absl::StatusOr<std::unique_ptr<LoadedShard>> Load(const pb::IndexDescription& index,
                                                    const pb::SearchSettings& settings, uint32_t shard,
                                                    const Path& path) const override {
    return Shard::Open(index, settings, shard, path);
  }

  std::unique_ptr<ScanWorker> NewWorker() const override { return std::make_unique<Scanner>(); }
  size_t worker_bytes() const override { return 5 << 18; }
  size_t slice_runs() const override { return 8; }
};

}  // namespace

const ScanBackEnd& CpuBackEnd() {
  static const absl::NoDestructor<ProcessorBackEnd> kBackEnd;
  return *kBackEnd;
}

}  // namespace genpin
