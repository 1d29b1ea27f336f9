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

}  // namespace genpin
