#include "roles/controller/items/unloaded_run.h"

#include <ranges>

#include "absl/log/log.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/kept_runs.h"
#include "search/format/description.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

// The last few segments are found without a listing, and so have no sizes. They are read, and the others are
// taken to cost as much for each stored byte.
absl::StatusOr<uint64_t> MeasureAdditions(const ItemLog& log, const pb::ItemStream& stream, uint64_t after) {
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, log.ListSegments(stream, after));
  double price = 0;
  double read = 0;
  double unread = 0;
  for (const SegmentName& name : chain | std::views::reverse) {
    if (name.bytes > 0 && read > 0) {
      unread += static_cast<double>(name.bytes);
      continue;
    }
    ASSIGN_OR_RETURN(const pb::ItemSegment segment, log.ReadSegment(stream.training_run(), name));
    for (const pb::ItemBatch& batch : segment.batches()) {
      ASSIGN_OR_RETURN(const Attributes attributes, ColumnsOf(batch));
      price += static_cast<double>(AddedBytes(stream.dim(), batch.ids_size(), attributes));
      read += static_cast<double>(batch.ByteSizeLong());
    }
  }
  return read == 0 ? 0 : static_cast<uint64_t>(price * (read + unread) / read);
}

}  // namespace

UnloadedRun MeasureRun(Etcd& etcd, const ItemLog& log, const ClusterState& state, const pb::ItemLogHead& head,
                       const std::string& run) {
  UnloadedRun measured;
  const auto measure = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const auto kept, ReadKeptGenerations(etcd, log.catalog(), *state.record));
    ASSIGN_OR_RETURN(const KeptGeneration* const newest, FindRun(kept, run));
    measured.id = newest->id;
    for (int shard = 0; shard < newest->index.shards_size(); ++shard)
      measured.bytes += ShardLoadBytes(newest->index, shard);
    ASSIGN_OR_RETURN(const uint64_t added,
                     MeasureAdditions(log, StreamOf(head, run), newest->index.position()));
    measured.bytes += added;
    return absl::OkStatus();
  };
  const absl::Status status = measure();
  LOG_IF(WARNING, !status.ok()) << "cannot tell how much memory a training run would take: "
                                << status.message();
  return measured;
}

}  // namespace genpin
