// An item log with its leader, the warehouse that exports are read from, and the generations of some models.
#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "commands/publish/as_of.h"
#include "commands/publish/lost_writes.h"
#include "commands/publish/test_exports.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {

using Row = std::map<std::string, int64_t>;  // by attribute
using Table = std::map<int64_t, Row>;        // by id

inline Attributes AttributesOf(const Table& table, const std::set<std::string>& names) {
  Attributes attributes;
  for (const std::string& name : names) {
    pb::Attribute& attribute = *attributes.schema.Add();
    attribute.set_name(name);
    attribute.set_type(pb::Attribute::INT64);
    ColumnBuilder column;
    for (const auto& [id, row] : table)
      column.Add(row.contains(name) ? std::span(&row.at(name), 1) : std::span<const Value>());
    attributes.columns.push_back(std::move(column).Build());
  }
  return attributes;
}

struct Snapshot {
  Table table;
  absl::Time time;
  uint64_t position = 0;  // it has seen the log this far, and no further
};

struct Export {
  KeptGeneration generation;
  Snapshot snapshot;
  std::vector<Items> shards;
  uint64_t published_at = 0;
  pb::LostWrites lost;
};

// The leader takes a step whenever a client sleeps.
class Warehouse : public Environment {
 public:
  Warehouse() { ChangeLeader(); }

  Instant Now() override { return Instant() + absl::ToChronoNanoseconds(passed); }
  void Sleep(Duration /*duration*/) override {
    const EntryNotes notes{.clock = [this] { return Time(); }};
    CHECK_OK(writer_->Step(notes, [](const pb::ItemChange&) { return absl::OkStatus(); }));
  }
  uint64_t Random() override { return ++draws_; }

  absl::Time Time() const { return absl::FromUnixSeconds(1'800'000'000) + passed; }
  pb::ItemLogHead Head() { return log.ReadHead(*etcd_).value(); }
  // etcd keeps only the head, since each of its calls replays its whole history.
  void ChangeLeader() {
    const pb::ItemLogHead head = Head();
    etcd_.emplace();
    if (head.position() > 0)
      CHECK_OK(etcd_->Run({.writes = {{ItemLog::kHeadKey, head.SerializeAsString()}}}, {}));
    writer_.emplace(*etcd_, log.catalog(), *this);
  }
  void PackAndTrim() {
    const pb::ItemLogHead head = Head();
    for (const pb::ItemStream& stream : head.entry().streams()) CHECK_OK(PackStream(log, stream));
    CHECK_OK(ItemTrimmer(*etcd_, log.catalog(), *this, {}).Sweep([&] { return Kept(); }));
  }

  // These two write to the log alone, and return the position.
  uint64_t Add(const std::string& run, int64_t id) {
    pb::ItemChange change;
    change.set_training_run(run);
    change.set_dim(1);
    change.add_batches()->add_ids(id);
    change.mutable_batches(0)->add_vectors(1);
    return Append(change);
  }
  uint64_t Set(int64_t id, const Attributes& values) {
    pb::ItemChange change;
    change.add_batches()->add_ids(id);
    SetColumns(values, 0, *change.mutable_batches(0));
    return Append(change);
  }
  uint64_t Set(int64_t id, const std::string& attribute, int64_t value) {
    return Set(id, AttributesOf({{id, {{attribute, value}}}}, {attribute}));
  }

  Snapshot TakeSnapshot() { return {table, Time(), Head().position()}; }

  // What `index build` makes, but for its position or time.
  Export Build(const Snapshot& snapshot, const std::string& run, std::string_view model = "default") {
    Export made{.snapshot = snapshot, .shards = {Items()}};
    std::vector<int64_t> ids;
    for (const auto& [id, row] : snapshot.table) ids.push_back(id);
    made.shards[0].ids = made.shards[0].Keep(std::move(ids));
    made.shards[0].attributes = AttributesOf(snapshot.table, exported_attributes);
    const Path scratch = testing::TempDir() + "genpin-shard-" + std::to_string(getpid());
    made.generation = {.id = ++generations_,
                       .role = KeptGeneration::Role::kStaged,
                       .index = StoreShards(store, made.shards, scratch),
                       .model = ModelName::Parse(model).value()};
    made.generation.index.set_training_run(run);
    return made;
  }

  Baseline BaselineFor(const ModelName& model) {
    const std::vector<int64_t> down(taken_down.begin(), taken_down.end());
    return {.model = model,
            .head = Head(),
            .kept = Kept(),
            .trimmed = ListTrimmedIds(log).value(),
            .taken_down = std::make_shared<IdSet>(down)};
  }

  // As `publish` does.
  const pb::LostWrites& Check(Export& made) {
    const Baseline baseline = BaselineFor(made.generation.model);
    std::vector<std::string> notes;
    ApplyAsOf(baseline, Time(), made.generation.index, notes);
    made.published_at = baseline.head.position();
    made.lost = FindLostWrites(log.catalog(), "c1", baseline, made.generation.index, made.shards).value();
    return made.lost;
  }

  // Also for a rollback. Each model keeps three.
  void Serve(Export made) {
    std::vector<Export>& own = served[made.generation.model];
    std::erase_if(own, [&](const Export& one) { return one.generation.id == made.generation.id; });
    if (!own.empty()) own[0].generation.role = KeptGeneration::Role::kRollbackTarget;
    made.generation.role = KeptGeneration::Role::kServing;
    own.insert(own.begin(), std::move(made));
    if (own.size() > 3) own.pop_back();
  }

  std::vector<KeptGeneration> Kept() const {
    std::vector<KeptGeneration> kept;
    for (const auto& [model, exports] : served) {
      for (const Export& one : exports) kept.push_back(one.generation);
    }
    return kept;
  }

  absl::Duration passed;
  MemoryStore store{absl::UnixEpoch};
  const ItemLog log{StoreLayout(store)};
  Table table;
  std::set<std::string> exported_attributes = {"age"};
  std::set<int64_t> taken_down;
  std::map<ModelName, std::vector<Export>> served;  // the serving one first

 private:
  uint64_t Append(const pb::ItemChange& change) {
    if (++appended_ % 20 == 0) ChangeLeader();
    return ItemClient(*etcd_, log.catalog(), *this).Append(change, Instant::max()).value();
  }

  uint64_t draws_ = 0;
  uint64_t appended_ = 0;
  uint64_t generations_ = 0;
  std::optional<MemoryEtcd> etcd_{std::in_place};
  std::optional<ItemWriter> writer_;
};

}  // namespace genpin
