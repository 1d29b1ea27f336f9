#include "rollout/items/lost_values.h"

#include <map>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/unreadable.h"

namespace genpin {

absl::StatusOr<std::string> DescribeLostValues(const ItemLog& log, const pb::ItemLogHead& head,
                                               const pb::IndexDescription& index) {
  std::map<uint32_t, absl::flat_hash_set<int64_t>> lost;  // by attribute
  const auto visit = [&](const pb::ItemSegment& segment) -> absl::Status {
    for (const pb::ItemBatch& batch : segment.batches()) {
      if (PositionOf(segment, batch) <= index.position()) continue;
      ASSIGN_OR_RETURN(const Attributes given, ColumnsOf(batch));
      const Attributes kept = given.Under(index.attributes(), batch.ids_size());
      for (const pb::Attribute& attribute : given.schema) {
        const std::optional<uint32_t> own = FindAttribute(index.attributes(), attribute.name());
        for (int row = 0; own && row < batch.ids_size(); ++row) {
          lost[*own].erase(batch.ids(row));
          if (IsUnreadable(kept.columns[*own][row])) lost[*own].insert(batch.ids(row));
        }
      }
    }
    return absl::OkStatus();
  };
  for (const std::string& run : {index.training_run(), std::string()}) {
    const pb::ItemStream& stream = StreamOf(head, run);
    ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log.ListSegments(stream, index.position()));
    RETURN_IF_ERROR(log.ReadSegments(stream, names, visit));
  }
  for (const auto& [number, ids] : lost) {
    if (ids.empty()) continue;
    const pb::Attribute& attribute = index.attributes(static_cast<int>(number));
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
