#include "rollout/items/lost_values.h"

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {

absl::Status LostValues::Read(const pb::ItemStream& stream, uint64_t& read) {
  const auto visit = [&](const pb::ItemSegment& segment) -> absl::Status {
    for (const pb::ItemBatch& batch : segment.batches()) {
      if (PositionOf(segment, batch) <= read) continue;
      ASSIGN_OR_RETURN(const Attributes given, ColumnsOf(batch));
      for (int number = 0; number < index_.attributes_size(); ++number) {
        const std::optional<Column> kept = ColumnFor(given, index_.attributes(), number);
        for (int row = 0; kept && row < batch.ids_size(); ++row) {
          if (IsUnreadable((*kept)[row])) {
            lost_[number].insert(batch.ids(row));
          } else if (stream.training_run().empty()) {  // A repeated addition mends nothing.
            lost_[number].erase(batch.ids(row));
          }
        }
      }
    }
    read = segment.position();
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log_.ListSegments(stream, read));
  return log_.ReadSegments(stream, names, visit);
}

absl::StatusOr<std::string> LostValues::Describe(const pb::ItemLogHead& head) {
  RETURN_IF_ERROR(Read(StreamOf(head, index_.training_run()), additions_read_));
  RETURN_IF_ERROR(Read(StreamOf(head, ""), changes_read_));
  for (const auto& [number, ids] : lost_) {
    if (ids.empty()) continue;
    const pb::Attribute& attribute = index_.attributes(static_cast<int>(number));
    return absl::StrFormat(
        "has \"%s\" as %s, which cannot hold what `items set` or `items add` gave %d items, so they would "
        "fail every filter on it. Keep the earlier type, or publish an export that has those values, with "
        "`index build "
        "--position`",
        attribute.name(), TypeName(attribute), ids.size());
  }
  return "";
}

}  // namespace genpin
