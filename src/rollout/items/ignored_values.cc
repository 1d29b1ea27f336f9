#include "rollout/items/ignored_values.h"

#include <algorithm>
#include <bitset>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/catalog_ids.h"
#include "rollout/items/separations.h"
#include "search/filter/spelling.h"
#include "search/format/attribute_sections.h"
#include "search/format/stored_rows.h"

namespace genpin {
namespace {

// Where values come from. An old change is one that the catalog's export reflects.
enum class Source : uint8_t { kNone, kCatalog, kAddition, kOldChange, kChange };

// Takes the sources in the order of the enum.
class Comparison {
 public:
  Comparison(const Schema& schema, std::span<const int64_t> ids, std::span<const VectorSketch> sketches,
             const Attributes& given)
      : sketches_(sketches) {
    Schema served;
    for (size_t number = 0; const pb::Attribute& attribute : schema) {
      if (FindColumn(given.schema, schema, number++)) *served.Add() = attribute;
    }
    given_ = given.Under(served, ids.size());
    for (size_t row = 0; row < ids.size(); ++row) items_[ids[row]].row = row;
  }

  bool Has(int64_t id) const { return items_.contains(id); }
  bool Differs(int64_t id) const { return items_.at(id).differs.any(); }
  bool HasOtherVector(int64_t id) const { return items_.at(id).has_other_vector.value_or(false); }

  void MeetVector(int64_t id, std::span<const float> vector) {
    const auto found = items_.find(id);
    if (found != items_.end() && !found->second.has_other_vector.has_value())
      found->second.has_other_vector = !AreAlike(SketchOf(vector), sketches_[found->second.row]);
  }

  void Meet(Source source, std::span<const int64_t> ids, const Attributes& attributes) {
    const Attributes met = attributes.Under(given_.schema, ids.size());
    const bool is_change = source >= Source::kOldChange;
    for (size_t row = 0; row < ids.size(); ++row) {
      const auto found = items_.find(ids[row]);
      if (found == items_.end()) continue;
      Item& item = found->second;
      if (!is_change && item.origin != Source::kNone) continue;
      if (source == Source::kOldChange && item.origin == Source::kCatalog) continue;
      if (!is_change) item.origin = source;
      for (int number = 0; number < given_.schema.size(); ++number) {
        if (is_change && !FindColumn(attributes.schema, given_.schema, number)) continue;
        item.differs[number] =
            !std::ranges::is_permutation(met.columns[number][row], given_.columns[number][item.row]);
      }
    }
  }

 private:
  struct Item {
    size_t row = 0;
    Source origin = Source::kNone;
    std::bitset<kMostAttributes> differs;
    std::optional<bool> has_other_vector;
  };

  const std::span<const VectorSketch> sketches_;
  Attributes given_;
  absl::flat_hash_map<int64_t, Item> items_;
};

// Those of a shard's vectors whose ids are `wanted`. Format 2 gives none.
absl::Status VisitVectors(std::span<const int64_t> ids, ReadRange read,
                          absl::FunctionRef<bool(int64_t)> wanted,
                          absl::FunctionRef<void(int64_t, std::span<const float>)> visit) {
  constexpr size_t kRowsAtOnce = 256;
  ASSIGN_OR_RETURN(const SectionTable table, SectionTable::Read("a shard", read));
  const std::optional<StoredRows> rows = StoredRows::Of(table);
  for (size_t first = 0; rows && first < ids.size(); first += kRowsAtOnce) {
    const std::span some = ids.subspan(first, std::min(kRowsAtOnce, ids.size() - first));
    if (std::ranges::none_of(some, wanted)) continue;
    ASSIGN_OR_RETURN(const std::vector<float> vectors, rows->Read(read, first, some.size()));
    for (size_t row = 0; row < some.size(); ++row) {
      if (wanted(some[row])) visit(some[row], std::span(vectors).subspan(row * table.dim, table.dim));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<IgnoredValues> FindIgnoredValues(const ItemLog& log, const pb::ItemLogHead& head,
                                                const pb::IndexDescription& index,
                                                std::span<const int64_t> ids,
                                                std::span<const VectorSketch> sketches,
                                                const Attributes& given) {
  Comparison comparison(Separated(index.attributes(), head.entry()), ids, sketches, given);
  const auto is_given = [&](int64_t id) { return comparison.Has(id); };

  absl::Mutex mutex;
  const auto meet_shard = [&](size_t, std::span<const int64_t> held, ReadRange read) -> absl::Status {
    if (std::ranges::none_of(held, is_given)) return absl::OkStatus();
    RETURN_IF_ERROR(VisitVectors(held, read, is_given, [&](int64_t id, std::span<const float> vector) {
      const absl::MutexLock lock(mutex);
      comparison.MeetVector(id, vector);
    }));
    if (given.schema.empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const Attributes attributes, ReadAttributes(read, held.size()));
    const absl::MutexLock lock(mutex);
    comparison.Meet(Source::kCatalog, held, attributes);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(VisitCatalog(log.catalog().store(), index, meet_shard));

  for (const bool additions : {true, false}) {
    if (!additions && given.schema.empty()) break;
    const auto meet_segment = [&](const pb::ItemSegment& segment) -> absl::Status {
      for (const pb::ItemBatch& batch : segment.batches()) {
        const bool old = PositionOf(segment, batch) <= index.position();
        if ((additions && old) || std::ranges::none_of(batch.ids(), is_given)) continue;
        ASSIGN_OR_RETURN(const Attributes attributes, ColumnsOf(batch));
        const Source change = old ? Source::kOldChange : Source::kChange;
        comparison.Meet(additions ? Source::kAddition : change, batch.ids(), attributes);
        const std::span<const float> vectors = batch.vectors();
        for (int row = 0; additions && row < batch.ids_size(); ++row)
          comparison.MeetVector(batch.ids(row), vectors.subspan(size_t{index.dim()} * row, index.dim()));
      }
      return absl::OkStatus();
    };
    const pb::ItemStream& stream = StreamOf(head, additions ? index.training_run() : "");
    if (additions && stream.dim() != index.dim())
      return absl::DataLossError("the item log has vectors of another size");
    ASSIGN_OR_RETURN(const std::vector<SegmentName> names,
                     log.ListSegments(stream, additions ? index.position() : 0));
    RETURN_IF_ERROR(log.ReadSegments(stream, names, meet_segment));
  }

  IgnoredValues ignored;
  for (const int64_t id : ids) {
    if (comparison.HasOtherVector(id)) ignored.vectors.push_back(id);
    if (comparison.Differs(id)) ignored.attributes.push_back(id);
  }
  return ignored;
}

}  // namespace genpin
