#include "rollout/items/added_batches.h"

#include <algorithm>

#include "base/status.h"

namespace genpin {

absl::Status VisitBatches(const ItemLog& log, const pb::ItemStream& stream, uint64_t after, uint64_t through,
                          absl::FunctionRef<void(const pb::ItemBatch&, uint64_t)> visit) {
  after = std::max(after, stream.trimmed());
  if (after >= through) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::vector<SegmentName> names, log.ListSegments(stream, after));
  std::erase_if(names, [&](const SegmentName& name) {
    return (name.is_pack() ? name.previous_position : name.position) > through;
  });
  return log.ReadSegments(stream, names, [&](const pb::ItemSegment& segment) {
    for (const pb::ItemBatch& batch : segment.batches()) {
      const uint64_t position = PositionOf(segment, batch);
      if (after < position && position <= through) visit(batch, position);
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<bool> VisitWhatIsLeft(const ItemLog& log, const pb::ItemStream& stream, uint64_t after,
                                     uint64_t through,
                                     absl::FunctionRef<void(const pb::ItemBatch&, uint64_t)> visit) {
  absl::Status whole = VisitBatches(log, stream, after, through, visit);
  if (whole.ok()) return true;
  if (!IsLost(whole)) return whole;
  ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log.ListStored(stream.training_run()));
  for (const SegmentName& name : names) {
    const absl::StatusOr<pb::ItemSegment> segment = log.ReadSegment(stream.training_run(), name);
    if (IsLost(segment.status())) continue;
    RETURN_IF_ERROR(segment.status());
    for (const pb::ItemBatch& batch : segment->batches()) {
      if (const uint64_t own = PositionOf(*segment, batch); after < own && own <= through) visit(batch, own);
    }
  }
  return false;
}

}  // namespace genpin
