#include "commands/publish/undone_changes.h"

#include <algorithm>
#include <optional>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "base/mix.h"
#include "base/status.h"
#include "base/threads.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

// Gives `visit` each value that `counts`, as the schema's type has it.
absl::Status VisitChanges(
    const ItemLog& log, const pb::ItemLogHead& head, const Schema& schema, uint64_t after, uint64_t through,
    ChangeCounts counts,
    absl::FunctionRef<void(int64_t id, int attribute, uint64_t position, std::span<const Value>)> visit) {
  // A log has millions of batches with a few sets of columns, and names are slow to match.
  using Targets = std::vector<std::pair<int, uint32_t>>;  // attributes, each with the column that sets it
  absl::flat_hash_map<std::string, Targets> known;
  std::string columns;
  const auto visit_batch = [&](const pb::ItemBatch& batch, uint64_t position) -> absl::Status {
    columns.clear();
    for (const pb::ItemColumn& column : batch.columns()) {
      absl::StrAppend(&columns, column.attribute().ByteSizeLong(), ":");
      column.attribute().AppendToString(&columns);
    }
    const auto [targets, is_new] = known.try_emplace(columns);
    if (is_new) {
      Schema given;
      for (const pb::ItemColumn& column : batch.columns()) *given.Add() = column.attribute();
      for (int number = 0; number < schema.size(); ++number) {
        if (const auto source = FindColumn(given, schema, number))
          targets->second.emplace_back(number, *source);
      }
    }
    std::optional<Attributes> given;
    for (const auto& [number, source] : targets->second) {
      const auto is_wanted = [&](int64_t id) { return counts(id, number, position); };
      if (std::ranges::none_of(batch.ids(), is_wanted)) continue;
      if (!given) {
        ASSIGN_OR_RETURN(given, ColumnsOf(batch));
      }
      const Column column =
          ConvertedColumn(given->columns[source], given->schema[static_cast<int>(source)], schema[number]);
      for (int row = 0; row < batch.ids_size(); ++row) {
        if (is_wanted(batch.ids(row))) visit(batch.ids(row), number, position, column[row]);
      }
    }
    return absl::OkStatus();
  };
  absl::Status visited;
  RETURN_IF_ERROR(VisitBatches(
      log, StreamOf(head, ""), after, through,
      [&](const pb::ItemBatch& batch, uint64_t position) { visited.Update(visit_batch(batch, position)); }));
  return visited;
}

// Those that the export has, with another value.
LoggedChanges Differing(const LoggedChanges& changes, const Schema& schema, std::span<const Items> shards) {
  absl::flat_hash_set<int64_t> ids;
  for (const auto& [key, change] : changes) ids.insert(key.first);
  LoggedChanges differing;
  absl::Mutex mutex;
  ParallelFor(shards.size(), [&](size_t which) {
    const Items& shard = shards[which];
    for (size_t row = 0; row < shard.size() && !ids.empty(); ++row) {
      if (!ids.contains(shard.ids[row])) continue;
      for (int number = 0; number < schema.size(); ++number) {
        const auto found = changes.find({shard.ids[row], number});
        if (found == changes.end() ||
            found->second.value.Matches(ValueDigest(shard.attributes.columns[number][row]), schema[number]))
          continue;
        const absl::MutexLock lock(mutex);
        differing.insert(*found);
      }
    }
  });
  return differing;
}

}  // namespace

ValueDigest::ValueDigest(std::span<const Value> values) {
  if (values.empty()) return;
  value_ = values[0];
  count_ = 1;
  if (std::ranges::all_of(values, [&](Value one) { return one == value_; })) return;
  uint64_t hash = 0;
  for (const Value member : std::set(values.begin(), values.end())) hash = Mix(hash + Mix(member) + 1);
  value_ = static_cast<Value>(hash);
  count_ = 2;
}

bool ValueDigest::Matches(const ValueDigest& other, const pb::Attribute& attribute) const {
  if (count_ != other.count_) return false;
  if (value_ == other.value_) return true;
  const auto narrowed = [](Value value) { return FloatValue(static_cast<float>(FloatOf(value))); };
  return attribute.type() == pb::Attribute::FLOAT &&
         (narrowed(value_) == other.value_ || narrowed(other.value_) == value_);
}

absl::StatusOr<LoggedChanges> FindUndoneChanges(const ItemLog& log, const pb::ItemLogHead& head,
                                                const pb::IndexDescription& index,
                                                std::span<const Items> shards, ChangeCounts counts) {
  const Schema& schema = index.attributes();
  LoggedChanges changes;
  if (schema.empty()) return changes;
  const auto note = [&](int64_t id, int number, uint64_t position, std::span<const Value> values) {
    // An export that gives the attribute a new type has its own way to say the value.
    if (IsUnreadable(values)) {
      changes.erase({id, number});
    } else {
      changes[{id, number}] = {position, ValueDigest(values)};
    }
  };
  RETURN_IF_ERROR(VisitChanges(log, head, schema, 0, index.position(), counts, note));
  changes = Differing(changes, schema, shards);
  if (changes.empty()) return changes;
  RETURN_IF_ERROR(VisitChanges(
      log, head, schema, index.position(), head.position(),
      [&](int64_t id, int number, uint64_t) { return changes.contains({id, number}); },
      [&](int64_t id, int number, uint64_t, std::span<const Value>) { changes.erase({id, number}); }));
  return changes;
}

}  // namespace genpin
