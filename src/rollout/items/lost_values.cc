#include "rollout/items/lost_values.h"

#include <algorithm>
#include <functional>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {

bool LostValues::ArePossible(const Schema& staged, const Schema& serving) {
  const auto is_new = [&](const pb::Attribute& attribute) {
    return std::ranges::none_of(serving, std::bind_front(Alike, attribute));
  };
  const auto is_taken_for_another = [&](const pb::Attribute& attribute) {
    const pb::Attribute* const taken = KnownAttribute(staged, attribute.name());
    return taken != nullptr && taken->name() != attribute.name();
  };
  return std::ranges::any_of(staged, is_new) || std::ranges::any_of(serving, is_taken_for_another);
}

absl::Status LostValues::Read(const pb::ItemStream& stream, uint64_t& read) {
  const auto note = [&](bool is_wrong, int64_t id, absl::flat_hash_set<int64_t>& wrong) {
    if (is_wrong) {
      wrong.insert(id);
    } else if (stream.training_run().empty()) {  // A repeated addition mends nothing.
      wrong.erase(id);
    }
  };
  const auto visit = [&](const pb::ItemSegment& segment) -> absl::Status {
    for (const pb::ItemBatch& batch : segment.batches()) {
      if (PositionOf(segment, batch) <= read) continue;
      ASSIGN_OR_RETURN(const Attributes given, ColumnsOf(batch));
      for (int number = 0; number < index_.attributes_size(); ++number) {
        const std::optional<uint32_t> column = FindColumn(given.schema, index_.attributes(), number);
        const std::optional<Column> kept = ColumnFor(given, index_.attributes(), number);
        if (!column || !kept) continue;
        const bool strays = KnownAttribute(serving_, given.schema[static_cast<int>(*column)].name()) !=
                            KnownAttribute(serving_, index_.attributes(number).name());
        for (int row = 0; row < batch.ids_size(); ++row) {
          note(IsUnreadable((*kept)[row]), batch.ids(row), lost_[number]);
          note(strays, batch.ids(row), strayed_[number]);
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
  for (const auto& [number, ids] : strayed_) {
    if (ids.empty()) continue;
    return absl::StrFormat(
        "would take for \"%s\" what `items set` or `items add` gave %d items in another attribute with an "
        "alike name. Keep both attributes, or publish an export that is later than those writes, with `index "
        "build --position`",
        index_.attributes(static_cast<int>(number)).name(), ids.size());
  }
  return "";
}

}  // namespace genpin
