#include "rollout/conversion/attributes.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string>

#include "absl/container/btree_set.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/stored_schema.h"
#include "search/filter/declaration.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

constexpr uint64_t kAllOfLog = UINT64_MAX;

using BatchVisitor = absl::FunctionRef<void(const pb::ItemBatch&, const Attributes&)>;

absl::Status VisitBatches(const ItemLog& log, const pb::ItemStream& stream, uint64_t after,
                          BatchVisitor visit) {
  ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log.ListSegments(stream, after));
  return log.ReadSegments(stream, names, [&](const pb::ItemSegment& segment) -> absl::Status {
    for (const pb::ItemBatch& batch : segment.batches()) {
      ASSIGN_OR_RETURN(const Attributes columns, ColumnsOf(batch));
      visit(batch, columns);
    }
    return absl::OkStatus();
  });
}

// Each distinct list of the columns that one write has for one name.
absl::StatusOr<std::vector<Schema>> SurveyLog(const ItemLog& log, const pb::ItemLogHead& head,
                                              uint64_t after) {
  std::vector<Schema> writes;
  std::set<std::string> seen;
  const auto note = [&](const pb::ItemBatch&, const Attributes& columns) {
    std::map<std::string, pb::AttributeSchema> by_name;
    for (const pb::Attribute& column : columns.schema) {
      if (!IsNotFor(column, column)) *by_name[PlainName(column.name())].add_attributes() = column;
    }
    for (const pb::AttributeSchema& alike : std::views::values(by_name)) {
      if (seen.insert(alike.SerializeAsString()).second) writes.push_back(alike.attributes());
    }
  };
  for (const pb::ItemStream& stream : head.entry().streams())
    RETURN_IF_ERROR(VisitBatches(log, stream, after, note));
  return writes;
}

// Whether the declared attribute would get the write's values only by taking another spelling for its own.
bool NeedsGuess(const Schema& write, const pb::Attribute& declared) {
  const std::optional<uint32_t> column = FindColumn(write, SchemaOfOne(declared), 0);
  return column && write[static_cast<int>(*column)].name() != declared.name();
}

// A write was logged with the type that it was given, so its type counts only where no generation has a say.
void AddDoubts(const std::vector<Schema>& writes, ClusterSchema& schema) {
  const ClusterSchema by_generations = schema;
  const auto doubt = [&](const Schema& write) {
    for (const pb::Attribute& column : write) {
      const pb::SchemaEntry* const entry = by_generations.Find(column.name());
      const bool is_spelt_so = entry != nullptr && (entry->declared().name() == column.name() ||
                                                    FindAttribute(entry->found(), column.name()));
      if (!is_spelt_so) schema.Doubt(column);
    }
  };
  for (const Schema& write : writes) {
    const pb::SchemaEntry* const entry = schema.Find(write[0].name());
    if (entry == nullptr || (entry->has_declared() && NeedsGuess(write, entry->declared()))) doubt(write);
  }
  // The operator may choose any spelling, and must then have had a word on all others.
  for (const Schema& write : writes) {
    if (!schema.Find(write[0].name())->has_declared()) doubt(write);
  }
}

// The ids for which the attribute gets such a value from a write with those columns, and no later change.
absl::StatusOr<std::vector<int64_t>> FindFaultyValues(
    const ItemLog& log, const pb::ItemLogHead& head, const pb::Attribute& attribute,
    absl::FunctionRef<bool(const Schema&, std::span<const Value>)> is_faulty) {
  const Schema schema = SchemaOfOne(attribute);
  absl::btree_set<int64_t> ids;
  for (const bool changes : {false, true}) {
    const auto note = [&](const pb::ItemBatch& batch, const Attributes& columns) {
      const std::optional<Column> column = ColumnFor(columns, schema, 0);
      for (int row = 0; column && row < batch.ids_size(); ++row) {
        if (is_faulty(columns.schema, (*column)[row])) {
          ids.insert(batch.ids(row));
        } else if (changes) {  // A repeated addition mends nothing.
          ids.erase(batch.ids(row));
        }
      }
    };
    for (const pb::ItemStream& stream : head.entry().streams()) {
      if (stream.training_run().empty() == changes) RETURN_IF_ERROR(VisitBatches(log, stream, 0, note));
    }
  }
  return std::vector(ids.begin(), ids.end());
}

}  // namespace

absl::Status ConvertAttributes(const Conversion& conversion) {
  const StoreLayout& catalog = conversion.catalog;
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept,
                   ReadKeptGenerations(conversion.etcd, catalog.store()));
  const auto adopt = [&](ClusterSchema& schema) {
    schema.Adopt(kept);
    for (const KeptGeneration& generation : kept) {  // A canary counts as staged, but has served.
      const absl::StatusOr<pb::Record>& record = conversion.state.Of(generation.model).record;
      if (record.ok() && record->canary().generation().id() == generation.id)
        schema.Adopt(generation.index.attributes());
    }
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(ClusterSchema schema, ChangeSchema(catalog, adopt));
  // Once at first, and then only what an earlier release may have written since.
  if (const uint64_t surveyed = schema.stored().surveyed();
      conversion.last ? surveyed < kAllOfLog : surveyed == 0) {
    const ItemLog log(catalog);
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, log.ReadHead(conversion.etcd));
    if (head.position() > 0) {
      ASSIGN_OR_RETURN(schema, DoubtByLog(log, head, surveyed, conversion.last));
    }
  }
  std::vector<std::string> doubts;
  for (const pb::SchemaEntry& entry : schema.stored().entries()) {
    // With one form, the first export that agrees settles it.
    if (!entry.has_declared() && entry.found_size() > 1) doubts.push_back(DescribeDoubt(entry));
  }
  return doubts.empty() ? absl::OkStatus() : absl::FailedPreconditionError(absl::StrJoin(doubts, "; and "));
}

absl::StatusOr<ClusterSchema> DoubtByLog(const ItemLog& log, const pb::ItemLogHead& head, uint64_t after,
                                         bool last) {
  ASSIGN_OR_RETURN(const std::vector<Schema> writes, SurveyLog(log, head, after));
  return ChangeSchema(log.catalog(), [&](ClusterSchema& schema) {
    AddDoubts(writes, schema);
    schema.set_surveyed(std::max(last ? kAllOfLog : head.position(), schema.stored().surveyed()));
    return absl::OkStatus();
  });
}

absl::StatusOr<std::vector<int64_t>> FindUnheldValues(const ItemLog& log, const pb::ItemLogHead& head,
                                                      const pb::Attribute& attribute) {
  return FindFaultyValues(log, head, attribute,
                          [](const Schema&, std::span<const Value> values) { return IsUnreadable(values); });
}

absl::StatusOr<std::vector<int64_t>> FindSharedValues(const ItemLog& log, const pb::ItemLogHead& head,
                                                      const pb::Attribute& attribute) {
  const Schema schema = SchemaOfOne(attribute);
  return FindFaultyValues(log, head, attribute, [&](const Schema& write, std::span<const Value>) {
    const pb::Attribute& own = write[static_cast<int>(FindColumn(write, schema, 0).value_or(0))];
    return std::ranges::any_of(write, [&](const pb::Attribute& other) {
      return IsNotFor(attribute, other) && !IsNotFor(other, own) && !IsNotFor(own, other) &&
             !IsNotFor(other, other);
    });
  });
}

}  // namespace genpin
