#include "roles/replica/added/added_shards.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>
#include <thread>

#include "absl/log/check.h"
#include "absl/synchronization/notification.h"
#include "io/grpc/server.h"
#include "io/store/deadline.h"
#include "roles/node/files/disk_cache.h"
#include "roles/replica/added/item_follower.h"
#include "roles/replica/added_counts.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_writer.h"
#include "rollout/items/segment_chain.h"
#include "rollout/items/stored_schema.h"
#include "rollout/record/store/recoveries.h"
#include "search/build/build.h"
#include "search/filter/top_counts.h"
#include "search/filter/unreadable.h"
#include "search/format/description.h"
#include "search/fresh/prices.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

constexpr size_t kDim = 4;
constexpr uint32_t kShards = 4;
constexpr int64_t kCatalog = 100;  // its ids are below this

std::vector<int64_t> Ids(int64_t first, size_t count) {
  std::vector<int64_t> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

Attributes Ratings(size_t items, Value rating, std::string_view name = "rating") {
  ColumnBuilder column;
  for (size_t item = 0; item < items; ++item) column.Add({&rating, 1});
  Attributes attributes{.columns = {std::move(column).Build()}};
  attributes.schema.Add()->set_name(name);
  attributes.schema[0].set_type(pb::Attribute::INT64);
  return attributes;
}

class Catalog final : public ItemSource {
 public:
  size_t dim() const override { return kDim; }
  std::span<const int64_t> ids() const override { return ids_; }
  absl::Status Read(size_t first, size_t count, float* out) const override {
    std::iota(out, out + (count * kDim), static_cast<float>(first * kDim));
    return absl::OkStatus();
  }

 private:
  std::vector<int64_t> ids_ = Ids(0, kCatalog);
};

// The leader takes a step whenever a client sleeps.
class AddedShardsTest : public testing::Test, public Environment {
 protected:
  AddedShardsTest() {
    std::filesystem::create_directories(directory);
    BuildOptions options{.shards = kShards, .training_run = "run"};
    options.attributes = Ratings(kCatalog, 0);
    CHECK_OK(BuildIndex(Catalog(), options, directory, [](auto...) {}));
    *manifest->mutable_index() = ReadIndexDescription(directory).value();
    for (const pb::FileRef& file : manifest->index().shards())
      CHECK_OK(store.Create(StoreLayout::FileKey(file.sha256()), ReadFile(directory / file.name()).value()));
    store.before_read = [this](std::string_view key) {
      segments_read += key.starts_with(ItemLog::kSegments) ? 1 : 0;
    };
  }
  ~AddedShardsTest() override { std::filesystem::remove_all(directory); }

  Instant Now() override { return {}; }
  void Sleep(Duration /*duration*/) override {
    CHECK_OK(writer->Step({}, [](const pb::ItemChange&) { return absl::OkStatus(); }));
  }
  uint64_t Random() override { return ++draws; }

  uint64_t Write(const std::string& run, const std::vector<int64_t>& ids, Value rating,
                 std::string_view name = "rating") {
    pb::ItemChange change;
    change.set_training_run(run);
    change.set_dim(run.empty() ? 0 : kDim);
    pb::ItemBatch& batch = *change.add_batches();
    batch.mutable_ids()->Assign(ids.begin(), ids.end());
    for (size_t i = 0; i < ids.size() * change.dim(); ++i)
      batch.add_vectors(static_cast<float>(++draws % 97));
    SetColumns(Ratings(ids.size(), rating, name), 0, batch);
    return ItemClient(etcd, log.catalog(), *this).Append(change, Instant::max()).value();
  }
  absl::Status Advance(AddedShards& added) { return added.Advance(log.ReadHead(etcd).value(), {}); }
  // After a loss of etcd.
  void Recover() {
    etcd.Restore(0);
    CHECK_OK(NoteRecovery(log.catalog(), Random()));
    writer.emplace(etcd, log.catalog(), *this);
    for (int step = 0; step < 4; ++step) Sleep({});
  }
  void DeleteWhatIsPacked() {
    for (const pb::ItemLogHead head = log.ReadHead(etcd).value();
         const auto& stream : head.entry().streams()) {
      const std::vector<SegmentName> chain = log.ListSegments(stream, 0).value();
      for (const auto stored = log.ListStored(stream.training_run()); const SegmentName& name : *stored) {
        if (Superseding(chain, name) != nullptr)
          CHECK_OK(store.Delete(ItemLog::SegmentPrefix(stream.training_run()) + name.ToString()));
      }
    }
  }
  void Pack() {
    for (const pb::ItemLogHead head = log.ReadHead(etcd).value(); const auto& stream : head.entry().streams())
      CHECK_OK(PackStream(log, stream));
  }

  using Rated = std::multimap<int64_t, Value>;
  static void Collect(const Shard& shard, Rated& rated) {
    const Column column = shard.attributes().Current()->attributes().columns[0];
    for (size_t item = 0; const int64_t id : shard.ids()) rated.emplace(id, column[item++][0]);
  }
  static Rated Held(const AddedShards& added) {
    Rated rated;
    for (const auto view = added.view(); const auto& part : view->parts) Collect(part->data(), rated);
    return rated;
  }
  static Rated Due(const std::vector<int64_t>& ids, Value rating, const std::vector<uint32_t>& shards) {
    Rated rated;
    for (const int64_t id : ids) {
      if (std::ranges::count(shards, HomeShard(id, kShards)) > 0) rated.emplace(id, rating);
    }
    return rated;
  }

  const Path directory = Path(testing::TempDir()) / absl::StrCat("added-shards-", getpid());
  const std::shared_ptr<pb::Manifest> manifest = std::make_shared<pb::Manifest>();
  uint64_t draws = 0;
  std::atomic<int> segments_read = 0;
  MemoryEtcd etcd;
  HookedStore store{absl::UnixEpoch};
  ItemLog log{StoreLayout(store)};
  std::optional<ItemWriter> writer{std::in_place, etcd, log.catalog(), *this};
  const std::shared_ptr<SegmentReader> reader = std::make_shared<SegmentReader>(log, nullptr);
  const std::vector<uint32_t> own = {1, 3};
};

TEST_F(AddedShardsTest, ReplacedValuesLeaveTheDiskWithoutALoad) {
  AddedShards added(reader, manifest, own, directory);
  Write("run", Ids(200, 20), 0);
  for (Value rating = 1; rating <= 60; ++rating) {
    Write("", Ids(200, 20), rating);
    CHECK_OK(Advance(added));
  }
  Pack();
  CHECK_OK(added.PackShelvedChanges(log.ReadHead(etcd).value()));
  EXPECT_LT(SegmentShelf(directory, {}).Names().size(), 20);
  segments_read = 0;
  AddedShards restarted(reader, manifest, own, directory);
  CHECK_OK(Advance(restarted));
  EXPECT_EQ(Held(restarted), Due(Ids(200, 20), 60, own));
  EXPECT_EQ(segments_read, 0);
}

TEST_F(AddedShardsTest, AGatewayThatAsksLearnsHowManyAShardHasOfEachValue) {
  AddedShards added(reader, manifest, own);
  Write("run", Ids(1000, 4000), 1);
  Write("run", Ids(5000, 2000), 2);
  ASSERT_TRUE(Advance(added).ok());
  EXPECT_TRUE(WithAddedCounts({}, {}, &added).all().empty());
  SectionsBuilder request;
  request.AddEntry(SectionId::kAddedCounts, {3, ""});
  const Sections reply = WithAddedCounts({}, std::move(request).Build(), &added);
  const std::vector<QueryEntry> answers = reply.Entries(SectionId::kAddedCounts);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].query, 3);
  std::vector<TopCounts::Entry> entries;
  ASSERT_TRUE(TopCounts::Parse(answers[0].bytes, entries));
  EXPECT_NEAR(TopCounts(entries).AtLeast(0, 2) * kShards, 2000, 400);
  EXPECT_NEAR(TopCounts(entries).AtLeast(0, 1) * kShards, 6000, 400);
}

TEST_F(AddedShardsTest, FindsTheIdsWhoseAttributesAnAdditionDidNotSet) {
  AddedShards added(reader, manifest, {0, 1, 2, 3});
  Write("run", {200}, 1);
  Write("run", {201}, 2);
  ASSERT_EQ(Advance(added), absl::OkStatus());
  const std::vector<int64_t> ids = {kCatalog - 1, 200, 201, 202};
  pb::FindRepeatsRequest addition;
  addition.set_position(Write("run", ids, 2));
  for (const int64_t id : ids) {
    addition.add_ids(id);
    addition.add_digests(DigestOfValues(Ratings(1, 2), 0));
  }
  std::vector<std::optional<AddedShards::Repeat>> repeats(ids.size());
  added.FindRepeats(addition, repeats);
  EXPECT_THAT(repeats, testing::Each(testing::Eq(std::nullopt)));
  ASSERT_EQ(Advance(added), absl::OkStatus());
  added.FindRepeats(addition, repeats);
  const auto ignored = [](bool is) {
    return testing::Optional(testing::Field(&AddedShards::Repeat::ignored, is));
  };
  EXPECT_THAT(repeats, testing::ElementsAre(ignored(true), ignored(true), ignored(false), ignored(false)));
}

TEST_F(AddedShardsTest, HoldsEachNewIdOfItsRunAndItsShardsOnceInFewParts) {
  AddedShards added(reader, manifest, own);
  Write("other", Ids(-1000, 1000), 1);
  for (int64_t first = 0; first < 20'000; first += 200) {
    const uint64_t position = Write("run", Ids(first, 300), 1);
    CHECK_OK(Advance(added));
    ASSERT_EQ(added.view()->position, position);
    while (added.Merge({}).value()) continue;
  }
  EXPECT_EQ(Held(added), Due(Ids(kCatalog, 20'000), 1, own));
  EXPECT_LE(added.view()->parts.size(), 4);
}

TEST_F(AddedShardsTest, AFrameSeesOnlyTheItemsOfItsShardsThatAreNotTakenDown) {
  AddedShards added(reader, manifest, {0, 1, 3});
  Write("run", Ids(200, 3000), 1);
  CHECK_OK(Advance(added));
  const std::shared_ptr<const AddedPart> part = added.view()->parts.at(0);
  for (const int64_t taken_down : {0, 700, 0, 900}) {
    const ServedShard::Mask base = taken_down == 0 ? nullptr
                                                   : std::make_shared<const Eligibility>(part->data().Hide(
                                                         [&](int64_t id) { return id < taken_down; }));
    for (const std::vector<uint32_t>& asked : {own, {0}, {2}, {0, 1, 2}}) {
      EXPECT_EQ(*part->Only(asked, base), part->data().Hide([&](int64_t id) {
        return id < taken_down || std::ranges::count(asked, HomeShard(id, kShards)) == 0;
      }));
    }
    EXPECT_EQ(part->Only({0, 1, 3}, base), base);
  }
}

TEST_F(AddedShardsTest, AShardThatLeavesTakesItsItemsAlong) {
  const auto open = [&](int number) {
    const pb::IndexDescription& index = manifest->index();
    return ServedShard(Shard::Open(index, {}, number, directory / index.shards(number).name()).value());
  };
  AddedShards added(reader, manifest, {0, 1, 2, 3});
  // Shard 0 was unloaded, 1 still answers, 2 was never loaded, and 3 is yet to be.
  const ServedShard loaded = open(1);
  ASSERT_TRUE(added.Attach(open(0)) && added.Attach(loaded));
  Write("run", Ids(200, 3000), 1);
  CHECK_OK(Advance(added));
  Write("run", {Due(Ids(-50, 50), 1, {0}).begin()->first}, 1);
  CHECK_OK(Advance(added));
  const uint64_t each = added.GrowthOfOneShard().added_bytes;
  added.LetGo([](uint32_t, uint32_t shard) { return shard % 3 == 0; });
  EXPECT_EQ(added.shards(), own);
  EXPECT_EQ(added.GrowthOfOneShard().added_bytes, each);
  EXPECT_EQ(added.GrowthOfOneShard().shards_together, own.size());
  EXPECT_FALSE(added.Attach(open(0)));

  Write("", Ids(200, 3000), 2);
  CHECK_OK(Advance(added));
  while (added.Merge({}).value()) continue;
  EXPECT_EQ(Held(added), Due(Ids(200, 3000), 2, own));
  Write("run", Ids(3000, 400), 2);
  CHECK_OK(Advance(added));
  EXPECT_EQ(Held(added), Due(Ids(200, 3200), 2, own));
}

TEST_F(AddedShardsTest, TheItemsOfShardsThatLeftAreNotFetchedAndARestartNeedsNoStore) {
  const Path disk = directory / "data";
  std::filesystem::create_directories(disk);
  AddedShards added(reader, manifest, {0, 1, 2, 3}, disk);
  Write("run", Ids(kCatalog, 400), 1);
  CHECK_OK(Advance(added));
  added.LetGo([](uint32_t, uint32_t shard) { return shard == 0; });
  Write("run", Ids(kCatalog + 400, 400), 1);
  CHECK_OK(Advance(added));
  const pb::ItemSegment fetched = added.shelf().Read(added.shelf().Names().at(1).ToString()).value();
  EXPECT_EQ(fetched.batches(0).ids_size(), std::ssize(Due(Ids(kCatalog + 400, 400), 1, {0})));

  segments_read = 0;
  AddedShards restarted(reader, manifest, {0}, disk);
  CHECK_OK(Advance(restarted));
  EXPECT_EQ(segments_read, 0);
  EXPECT_EQ(Held(restarted), Due(Ids(kCatalog, 800), 1, {0}));
}

TEST_F(AddedShardsTest, NoMoreSegmentsAreFetchedAtOnceThanTheLedgerLendsFor) {
  const auto ledger = std::make_shared<MemoryLedger>();
  ledger->SetLimit(300 << 20);  // half of what is spare has room for two
  AddedShards added(reader, manifest, {0, 1, 2, 3}, {}, {}, ledger);
  for (int64_t segment = 1; segment <= 4; ++segment) Write("run", Ids(segment * kCatalog, 100), 1);
  std::vector<int> read_when_taken;
  segments_read = 0;
  CHECK_OK(added.Advance(log.ReadHead(etcd).value(), {}, [&](MemoryEntry&, uint64_t) {
    read_when_taken.push_back(segments_read);
    return absl::OkStatus();
  }));
  EXPECT_THAT(read_when_taken, testing::ElementsAre(2, 2, 4, 4));
  EXPECT_EQ(ledger->listed(), added.growth().bytes());
}

TEST_F(AddedShardsTest, ConfirmedWritesThatWouldPassTheLimitWaitForMemory) {
  std::shared_ptr<MemoryLedger> ledger;
  ledger = std::make_shared<MemoryLedger>(100'000,
                                          MemoryLedger::Process{.measure = [&] { return ledger->listed(); }});
  AddedShards added(reader, manifest, own, {}, {}, ledger);
  const uint64_t fitting = Write("run", Ids(kCatalog, 100), 1);
  CHECK_OK(Advance(added));
  Write("run", Ids(kCatalog + 100, 2000), 1);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_TRUE(absl::IsResourceExhausted(Advance(added)));
  const uint64_t last = Write("", Ids(kCatalog, 2100), 2);
  EXPECT_TRUE(absl::IsResourceExhausted(Advance(added)));
  EXPECT_EQ(added.view()->position, fitting);
  ledger->SetLimit(1 << 30);
  CHECK_OK(Advance(added));
  EXPECT_EQ(added.view()->position, last);
  EXPECT_EQ(Held(added), Due(Ids(kCatalog, 2100), 2, own));
}

TEST_F(AddedShardsTest, ShardsThatComeApartKeepOneSetOfChanges) {
  const auto ledger = std::make_shared<MemoryLedger>();
  std::optional<AddedShards> first;
  first.emplace(reader, manifest, std::vector<uint32_t>{0}, Path(), std::vector<uint32_t>(), ledger);
  AddedShards later(reader, manifest, {1}, {}, {}, ledger);
  Write("", Ids(0, 300), 2);
  CHECK_OK(Advance(*first));
  const uint64_t once = ledger->listed();
  EXPECT_FALSE(later.ShareChangesOf(*first)) << "it has not read the same";
  CHECK_OK(Advance(later));
  EXPECT_EQ(ledger->listed(), 2 * once);
  ASSERT_TRUE(later.ShareChangesOf(*first));
  EXPECT_EQ(ledger->listed(), once);
  EXPECT_EQ(later.GrowthOfOneShard().shards_together, 2);

  Write("", Ids(200, 100), 3);
  Write("run", Ids(100, 200), 1);
  Rated due = Due(Ids(100, 100), 2, {1});
  due.merge(Due(Ids(200, 100), 3, {1}));
  CHECK_OK(Advance(*first));
  first.reset();
  CHECK_OK(Advance(later));
  EXPECT_EQ(Held(later), due);
  EXPECT_EQ(later.growth().changed_bytes, once);
}

TEST_F(AddedShardsTest, NoMergeTakesMoreThanItIsAllowed) {
  AddedShards added(reader, manifest, own);
  for (int64_t first = kCatalog; first < 40'000; first += 2000) {
    Write("run", Ids(first, 2000), 1);
    CHECK_OK(Advance(added));
  }
  const uint64_t most = added.growth().added_bytes / 4;
  while (added.Merge({}, most).value()) continue;
  for (const auto view = added.view(); const auto& part : view->parts) EXPECT_LE(part->bytes(), most);
  EXPECT_LE(added.view()->parts.size(), 6);
  EXPECT_EQ(Held(added), Due(Ids(kCatalog, 40'000), 1, own));
}

TEST_F(AddedShardsTest, TheValuesOfDepartedIdsLeaveMemoryAndStillHold) {
  manifest->mutable_index()->set_position(Write("", Ids(kCatalog, 600'000), 18));
  AddedShards added(reader, manifest, own, directory);
  CHECK_OK(Advance(added));
  EXPECT_LT(added.growth().bytes(), 8 << 20);
  Write("run", Ids(kCatalog, 1000), 1);
  CHECK_OK(Advance(added));
  EXPECT_EQ(Held(added), Due(Ids(kCatalog, 1000), 18, own));
}

TEST_F(AddedShardsTest, AnExportsPositionHidesWhatCameBeforeButNoAdditionUndoesAChange) {
  Write("run", Ids(200, 50), 1);
  Write("", Ids(0, 10), 5);
  manifest->mutable_index()->set_position(Write("", Ids(300, 50), 5));
  Write("", Ids(10, 10), 6);
  Write("run", Ids(300, 50), 1);
  AddedShards added(reader, manifest, own);
  CHECK_OK(Advance(added));
  EXPECT_EQ(Held(added), Due(Ids(300, 50), 5, own));

  std::vector<std::shared_ptr<const Shard>> shards;
  std::deque<ServedShard> served;
  for (int number = 0; const pb::FileRef& file : manifest->index().shards()) {
    shards.emplace_back(Shard::Open(manifest->index(), {}, number++, directory / file.name()).value());
    added.Attach(served.emplace_back(shards.back()));
  }
  Write("", Ids(20, 330), 7);
  Write("", Ids(30, 70), 8);
  CHECK_OK(Advance(added));
  EXPECT_EQ(Held(added), Due(Ids(300, 50), 7, own));
  Rated catalog;
  for (const auto& shard : shards) Collect(*shard, catalog);
  ASSERT_EQ(catalog.size(), kCatalog);
  for (const auto& [id, rating] : catalog)
    EXPECT_EQ(rating, id < 10 ? 0 : 5 + std::min<Value>(id / 10, 3)) << id;
}

TEST_F(AddedShardsTest, ALongRepeatNeverShowsAValueThatALaterOneReplaces) {
  Write("run", Ids(200, 20), 0);
  const uint64_t first = Write("", Ids(200, 20), 1);
  Write("", Ids(1000, 500'000), 1);  // an entry's worth
  Write("", Ids(200, 20), 2);
  AddedShards added(reader, manifest, own);
  CHECK_OK(Advance(added));
  pb::ItemChange change;
  change.set_repeat_from(first);
  const uint64_t planned = ItemClient(etcd, log.catalog(), *this).Append(change, Instant::max()).value();
  for (int step = 0; step < 3; ++step) {
    Sleep({});
    AddedShards restarted(reader, manifest, own);
    for (AddedShards* const one : {&added, &restarted}) {
      CHECK_OK(Advance(*one));
      EXPECT_EQ(Held(*one), Due(Ids(200, 20), 2, own));
      EXPECT_GE(one->view()->position, planned);
    }
  }
  EXPECT_EQ(added.changes_read(), planned + 2);
}

// B2552. The index has `rating`, and an earlier release has also logged `Rating`.
class SeparationTest : public AddedShardsTest {
 protected:
  static constexpr Value kNone = -1;
  using ById = std::map<int64_t, Value>;

  struct Replica {
    std::unique_ptr<AddedShards> added;
    std::vector<std::shared_ptr<const Shard>> shards;
    std::deque<ServedShard> served;
  };

  Replica Start() {
    Replica replica{
        std::make_unique<AddedShards>(reader, manifest, std::vector<uint32_t>{0, 1, 2, 3}, directory)};
    CHECK_OK(Advance(*replica.added));
    for (int number = 0; const pb::FileRef& file : manifest->index().shards()) {
      CHECK_OK(DiskCache(directory).Write(ReadFile(directory / file.name()).value()));
      replica.shards.emplace_back(
          Shard::Open(manifest->index(), {}, number++, directory / file.name()).value());
      replica.added->Attach(replica.served.emplace_back(replica.shards.back()));
    }
    return replica;
  }
  static ById Served(const Replica& replica) {
    ById all;
    const auto collect = [&](const Shard& shard) {
      const Column column = shard.attributes().Current()->attributes().columns[0];
      for (size_t item = 0; const int64_t id : shard.ids()) {
        const std::span<const Value> values = column[item++];
        CHECK(all.emplace(id, values.empty() ? kNone : values[0]).second);
      }
    };
    for (const auto& shard : replica.shards) collect(*shard);
    for (const auto view = replica.added->view(); const auto& part : view->parts) collect(part->data());
    return all;
  }
  void Settle(bool separate) {
    CHECK_OK(ChangeSchema(log.catalog(), [&](ClusterSchema& schema) {
      Settlement settlement{manifest->index().attributes(0)};
      pb::Attribute other = settlement.attribute;
      other.set_name("Rating");
      if (schema.Find("rating") == nullptr) {
        schema.Doubt(settlement.attribute);
        schema.Doubt(other);
      }
      (separate ? settlement.separate : settlement.same).push_back(other.name());
      return schema.Settle(settlement);
    }));
  }
  uint64_t Tell() {
    pb::ItemChange change;
    change.set_settled(true);
    return ItemClient(etcd, log.catalog(), *this).Append(change, Instant::max()).value();
  }
};

TEST_F(SeparationTest, LoadedAndRestartedShardsHaveJustTheWritesThatTheOperatorCallsTheirOwn) {
  struct Written {
    bool adds, alike;
    std::vector<int64_t> ids;
    uint64_t position;
    Value rating;
  };
  std::vector<Written> writes;
  std::mt19937_64 random(1);
  const auto write = [&](bool adds) {
    Written one{adds, random() % 2 == 0, Ids(static_cast<int64_t>(random() % 300), 1 + (random() % 20))};
    one.rating = static_cast<Value>(writes.size()) + 1;
    one.position = Write(adds ? "run" : "", one.ids, one.rating, one.alike ? "Rating" : "rating");
    writes.push_back(one);
  };
  const auto due = [&](bool separate) {
    ById all;
    for (const int64_t id : Ids(0, kCatalog)) all[id] = 0;
    for (const Written& one : writes) {
      for (const int64_t id : one.adds ? one.ids : Ids(0, 0))
        all.emplace(id, separate && one.alike ? kNone : one.rating);
    }
    for (const Written& one : writes) {
      for (const int64_t id : one.adds || (separate && one.alike) ? Ids(0, 0) : one.ids) {
        if (all.contains(id) && (id >= kCatalog || one.position > manifest->index().position()))
          all[id] = one.rating;
      }
    }
    return all;
  };
  for (int count = 0; count < 20; ++count) write(/*adds=*/false);
  manifest->mutable_index()->set_position(writes.back().position);
  const Replica replica = Start();
  bool separate = false;
  for (int round = 0; round < 6; ++round) {
    SCOPED_TRACE(round);
    for (int count = 0; count < 20; ++count) {
      write(random() % 3 == 0);
      if (random() % 2 == 0) CHECK_OK(Advance(*replica.added));
    }
    CHECK_OK(Advance(*replica.added));
    ASSERT_EQ(Served(replica), due(separate));
    ASSERT_NE(due(true), due(false));
    Pack();
    replica.added->SettleAttributes();
    while (replica.added->Merge({}).value()) continue;
    write(/*adds=*/false);
    separate = !separate;
    Settle(separate);
    const uint64_t position = Tell();
    CHECK_OK(Advance(*replica.added));
    EXPECT_EQ(replica.added->changes_read(), position);
    EXPECT_EQ(replica.added->view()->position, position);
    ASSERT_EQ(Served(replica), due(separate));
    ASSERT_EQ(Served(Start()), due(separate));
  }
}

TEST_F(SeparationTest, AReplicaThatCannotReadAnewClaimsNoLaterPosition) {
  Write("", Ids(0, kCatalog), 5, "Rating");
  const uint64_t before = Write("run", {200}, 6, "Rating");
  const Replica replica = Start();
  const ById old = Served(replica);
  Settle(/*separate=*/true);
  Tell();
  const pb::FileRef& file = manifest->index().shards(2);
  std::string bytes = ReadFile(directory / file.name()).value();
  std::ofstream(directory / "files" / file.sha256()) << bytes << "spoilt";
  EXPECT_TRUE(absl::IsDataLoss(Advance(*replica.added)));
  EXPECT_EQ(Served(replica), old);
  EXPECT_EQ(replica.added->changes_read(), before);
  EXPECT_EQ(replica.added->view()->position, before);
  CHECK_OK(DiskCache(directory).Write(bytes));
  CHECK_OK(Advance(*replica.added));
  for (const auto& [id, rating] : Served(replica)) EXPECT_EQ(rating, id < kCatalog ? 0 : kNone);
}

TEST_F(SeparationTest, ShardsThatHaveYetToReadAnewKeepTheirOwnChanges) {
  Write("", Ids(0, kCatalog), 5, "Rating");
  const Replica older = Start();
  const Replica younger = Start();
  // A separation that comes in the midst of a repeat takes the reading no further.
  pb::ItemLogHead head = log.ReadHead(etcd).value();
  Settle(/*separate=*/true);
  Tell();
  *head.mutable_entry()->mutable_separations() = log.ReadHead(etcd)->entry().separations();
  CHECK_OK(older.added->Advance(head, {}));
  const auto refuse = [](MemoryEntry&, uint64_t) { return absl::ResourceExhaustedError("no memory"); };
  ASSERT_FALSE(younger.added->Advance(head, {}, refuse).ok());
  EXPECT_FALSE(younger.added->ShareChangesOf(*older.added));
  CHECK_OK(younger.added->Advance(head, {}));
  EXPECT_THAT(Served(younger), testing::Each(testing::Pair(testing::_, 0)));
  EXPECT_TRUE(younger.added->ShareChangesOf(*older.added));
}

TEST_F(SeparationTest, ANewLeaderNotesWhatTheLogLacksAndKeepsWhatTheSchemaHasLost) {
  Write("", {7}, 5, "Rating");
  const Replica replica = Start();
  const auto lead_anew = [&] {
    writer.emplace(etcd, log.catalog(), *this);
    for (int step = 0; step < 2; ++step) Sleep({});
    CHECK_OK(Advance(*replica.added));
    return Served(replica).at(7);
  };
  EXPECT_EQ(lead_anew(), 5);
  Settle(/*separate=*/true);
  EXPECT_EQ(lead_anew(), 0);
  for (const auto numbers = log.catalog().ListNumbers(kSchemas); const uint64_t number : *numbers)
    CHECK_OK(store.Delete(StoreLayout::NumberedKey(kSchemas, number)));
  EXPECT_EQ(lead_anew(), 0);
}

TEST_F(AddedShardsTest, AnExportFreesTheChangesThatItReflectsButForIdsThatMayBeAddedHere) {
  Write("", Ids(0, kCatalog), 5);
  manifest->mutable_index()->set_position(Write("", Ids(300, 50), 5));
  Write("", Ids(0, 7), 6);
  Pack();
  AddedShards added(reader, manifest, own);
  CHECK_OK(Advance(added));
  const Rated remembered = Due(Ids(300, 50), 5, own);
  ParkedChanges parked({});
  for (const auto& [id, rating] : remembered) parked.Note(id, 0, {&rating, 1});
  EXPECT_EQ(added.growth().bytes(), (7 * ChangedBytes(1)) + parked.bytes());
  Write("run", Ids(300, 50), 1);
  CHECK_OK(Advance(added));
  EXPECT_EQ(Held(added), remembered);
}

TEST_F(AddedShardsTest, StopsAtALostSegmentAndStartsOverOnlyInANewEpoch) {
  AddedShards added(reader, manifest, own);
  Write("run", Ids(200, 50), 1);
  CHECK_OK(Advance(added));
  Write("run", Ids(300, 50), 1);
  CHECK_OK(store.Delete(store.List(ItemLog::kSegments)->back().key));
  EXPECT_TRUE(absl::IsDataLoss(Advance(added)));
  EXPECT_EQ(added.view()->position, 1);

  for (const auto objects = store.List("default/items/"); const StoredObject& object : *objects)
    CHECK_OK(store.Delete(object.key));
  etcd.Restore(0);
  Write("run", Ids(400, 50), 1);
  EXPECT_THAT(Advance(added).message(), testing::HasSubstr("restart the replica"));
  EXPECT_EQ(added.view()->position, 0);
  EXPECT_EQ(Held(added), Due(Ids(200, 50), 1, own));

  Recover();
  CHECK_OK(Advance(added));
  EXPECT_EQ(Held(added), Due(Ids(400, 50), 1, own));
  // One that has lost nothing costs no reading.
  Recover();
  segments_read = 0;
  CHECK_OK(Advance(added));
  EXPECT_EQ(added.view()->position, log.ReadHead(etcd)->position());
  EXPECT_EQ(segments_read, 0);
}

TEST_F(AddedShardsTest, AReaderThatPacksHaveOvertakenGoesOn) {
  AddedShards added(reader, manifest, own);
  for (int64_t step = 0; step < 64; ++step) {
    Write("run", Ids(kCatalog + (10 * step), 10), 1);
    if (step == 9) CHECK_OK(Advance(added));
  }
  Pack();
  DeleteWhatIsPacked();
  const Reserver watched = [&](MemoryEntry&, uint64_t) {
    EXPECT_GE(added.view()->position, 10);
    return absl::OkStatus();
  };
  EXPECT_EQ(added.Advance(log.ReadHead(etcd).value(), {}, watched), absl::OkStatus());
  EXPECT_EQ(Held(added), Due(Ids(kCatalog, 640), 1, own));
}

TEST_F(AddedShardsTest, RelaysThatAreCutOffFromTheStoreAreOvertakenByOneThatIsNot) {
  Write("run", Ids(200, 500), 1);
  // All but the last to be asked hang. The reader's own store has nothing.
  constexpr int kRelays = 4;
  absl::Notification healed;
  store.before_read = [&](std::string_view key) {
    if (key.starts_with(ItemLog::kSegments) && ++segments_read < kRelays) healed.WaitForNotification();
  };
  std::deque<SegmentRelay> relays;
  std::vector<std::shared_ptr<void>> servers;
  std::vector<std::string> addresses;
  for (int count = 0; count < kRelays; ++count) {
    const auto call = [&relay = relays.emplace_back(log)] { return relay.NewCall(); };
    auto server = rpc::Serve("127.0.0.1:0", {}, 1, {{kReadSegmentMethod, call}}).value();
    addresses.push_back(absl::StrCat("127.0.0.1:", server->port()));
    servers.push_back(std::move(server));
  }
  MemoryStore empty(absl::UnixEpoch);
  SegmentReader through_relays(ItemLog{StoreLayout(empty)}, nullptr);
  through_relays.SetRelays(addresses);
  const pb::ItemLogHead head = log.ReadHead(etcd).value();
  EXPECT_EQ(through_relays.Read("run", LastSegmentOf(StreamOf(head, "run"))).status(), absl::OkStatus());
  healed.Notify();
}

TEST_F(AddedShardsTest, ReplicasShareOneReadingOfTheStoreAndGoOnWithoutTheirRelay) {
  SegmentRelay relay(log);
  auto server =
      rpc::Serve("127.0.0.1:0", {}, 1, {{kReadSegmentMethod, [&] { return relay.NewCall(); }}}).value();
  reader->SetRelays({absl::StrCat("127.0.0.1:", server->port())});
  Write("run", Ids(200, 500), 1);
  Write("", Ids(200, 500), 2);
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    AddedShards added(reader, manifest, {shard});
    CHECK_OK(Advance(added));
    EXPECT_EQ(Held(added), Due(Ids(200, 500), 2, {shard}));
  }
  EXPECT_EQ(segments_read, 2);
  server.reset();
  AddedShards added(reader, manifest, own);
  CHECK_OK(Advance(added));
  EXPECT_EQ(Held(added), Due(Ids(200, 500), 2, own));
}

TEST_F(AddedShardsTest, PacksGiveTheSameItemsAndOnlyTheLastOfEachValue) {
  for (int64_t step = 0; step < 200; ++step) {
    const uint64_t position = Write("run", Ids(1000 + (10 * step), 10), -1);
    if (step == 49) manifest->mutable_index()->set_position(position);
    Write("", Ids(1000 + (5 * step), 1000), step);
  }
  AddedShards unpacked(reader, manifest, own);
  CHECK_OK(Advance(unpacked));
  ASSERT_EQ(Held(unpacked).size(), Due(Ids(1500, 1500), 0, own).size());
  Pack();
  segments_read = 0;
  AddedShards packed(reader, manifest, own);
  CHECK_OK(Advance(packed));
  EXPECT_EQ(Held(packed), Held(unpacked));
  EXPECT_EQ(segments_read, 2 * 17);
  const std::vector<SegmentName> changes = log.ListStored("").value();
  EXPECT_LT(changes.back().bytes, 3 * changes.front().bytes);
}

TEST_F(AddedShardsTest, ARestartNeedsNoStoreUnlessItsDiskLacksMoreThanTheNewestEntry) {
  const Path disk = directory / "disk";
  std::filesystem::create_directories(disk);
  for (const pb::FileRef& file : manifest->index().shards())
    CHECK_OK(DiskCache(disk).Write(ReadFile(directory / file.name()).value()));
  std::filesystem::create_directories(directory / "away");
  const std::unique_ptr<Store> away = OpenStore((directory / "away").string()).value();
  std::filesystem::remove(directory / "away");
  const auto start = [&](Store& its_store) {
    prometheus::Registry registry;
    return ItemFollower(
               etcd, StoreLayout(its_store), disk, nullptr, [] { return Takedowns(); }, registry)
        .Join({.manifest = manifest, .shard = own[0], .shards = own});
  };
  for (int64_t step = 0; step < 80; ++step) {
    Write("run", Ids(10 * step, 10), 1);
    Write("", Ids(0, 800), step);
    if (step == 40) Pack();
  }
  CHECK_OK(start(store));
  const Rated due = Due(Ids(kCatalog, 700), 79, own);
  EXPECT_EQ(Held(*start(*away).value()), due);
  const uint64_t newest = Write("run", Ids(800, 100), 79);
  EXPECT_EQ(start(*away).value()->view()->position, newest - 1);
  EXPECT_EQ(Held(*start(*away).value()), due);
  Write("run", Ids(900, 100), 79);
  EXPECT_FALSE(start(*away).ok());

  const Path shelf = start(store).value()->shelf().directory();
  std::filesystem::resize_file(std::filesystem::directory_iterator(shelf)->path(), 66);
  EXPECT_EQ(Held(*start(store).value()), Due(Ids(kCatalog, 900), 79, own));
  EXPECT_EQ(start(*away).value()->view()->position, newest + 1);
}

// Another store's content, but for the segments from some position on, and perhaps its listings.
class FailingStore final : public MemoryStore {
 public:
  explicit FailingStore(Store& sound) : MemoryStore(absl::UnixEpoch), sound_(sound) {}

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    const auto name = SegmentName::Parse(key.substr(key.rfind('/') + 1));
    return name && name->position >= fails_from ? absl::UnavailableError(key)
                                                : sound_.Read(key, offset, sink);
  }
  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    return lists ? sound_.List(prefix) : absl::UnavailableError(prefix);
  }

  uint64_t fails_from = UINT64_MAX;
  bool lists = true;

 private:
  Store& sound_;
};

TEST_F(AddedShardsTest, PartOfARepeatIsNotServedThoughTheStoreWithholdsTheRest) {
  Write("run", Ids(200, 20), 0);
  const uint64_t first = Write("", Ids(200, 20), 1);
  Write("", Ids(1000, 500'000), 1);  // an entry's worth
  Write("", Ids(200, 20), 2);
  FailingStore failing(store);
  AddedShards running(std::make_shared<SegmentReader>(ItemLog{StoreLayout(failing)}, nullptr), manifest, own);
  CHECK_OK(Advance(running));
  const auto repeat_from = [&](uint64_t position) {
    pb::ItemChange change;
    change.set_repeat_from(position);
    return ItemClient(etcd, log.catalog(), *this).Append(change, Instant::max()).value();
  };
  const auto join = [&] {
    prometheus::Registry registry;
    return ItemFollower(
               etcd, StoreLayout(failing), {}, nullptr, [] { return Takedowns(); }, registry)
        .Join({.manifest = manifest, .shard = own[0], .shards = own});
  };
  const auto expect_no_part = [&] {
    EXPECT_TRUE(absl::IsUnavailable(Advance(running)));
    EXPECT_EQ(Held(running), Due(Ids(200, 20), 2, own));
    EXPECT_TRUE(absl::IsUnavailable(join().status()));
  };
  const uint64_t last = failing.fails_from = repeat_from(first) + 2;
  for (int step = 0; step < 2; ++step) Sleep({});
  ASSERT_EQ(log.ReadHead(etcd)->position(), last);
  expect_no_part();
  repeat_from(last);  // The next one hides where that one ended.
  expect_no_part();

  // Beyond a repeat, part of a reading counts again.
  Sleep({});
  failing.fails_from = Write("", Ids(200, 20), 3);
  EXPECT_TRUE(absl::IsUnavailable(Advance(running)));
  EXPECT_EQ(running.changes_read(), failing.fails_from - 1);
  EXPECT_EQ(Held(*join().value()), Due(Ids(200, 20), 2, own));
}

// A replica never claims a position whose writes it lacks.
class ClaimedPositions : public AddedShardsTest, public testing::WithParamInterface<uint32_t> {
 protected:
  struct Written {
    uint64_t position = 0;
    int64_t id = 0;
    Value rating = 0;  // 0 in an addition; changes raise it
  };

  uint64_t Draw(uint64_t below) { return random_() % below; }
  uint64_t End() { return log.ReadHead(etcd).value().position(); }

  void WriteOne() {
    const int64_t id = kCatalog + static_cast<int64_t>(Draw(60));
    const Value rating = Draw(2) == 0 ? 0 : ++highest_rating_;
    written_.push_back({Write(rating == 0 ? "run" : "", {id}, rating), id, rating});
  }

  // As in a backup that took the segments later, or after a leader that died before its entry.
  void LoseEtcdAndTheLastEntries() {
    const uint64_t kept = End() - std::min(1 + Draw(3), End() - 1);
    for (uint64_t position = End(); position > kept; --position)
      CHECK_OK(store.Delete(StoreLayout::NumberedKey(ItemLog::kEntries, position)));
    if (Draw(2) == 0) LoseSegmentsAfter(kept);
    Recover();
    for (uint64_t count = Draw(2) * Draw(6); count > 0; --count) WriteOne();
  }
  // The log then uses their positions again.
  void LoseSegmentsAfter(uint64_t position) {
    for (const auto streams = log.ListAllStored(); const auto& [prefix, names] : *streams) {
      for (const SegmentName& name : names) {
        if (name.position > position) CHECK_OK(store.Delete(prefix + name.ToString()));
      }
    }
    std::erase_if(written_, [&](const Written& one) { return one.position > position; });
  }

  void ExpectTrue(const AddedShards& added) {
    const Rated held = Held(added);
    for (const Written& one : written_) {
      const auto item = held.find(one.id);
      if (one.rating == 0 && one.position <= added.view()->position) {
        EXPECT_TRUE(item != held.end()) << "it lacks " << one.position << " at " << added.view()->position;
      }
      // An item that is shown early still has every change that a gateway may ask for.
      if (item != held.end() && one.position <= std::max(added.view()->position, added.changes_read())) {
        EXPECT_GE(item->second, one.rating) << "it lacks " << one.position << " at " << added.changes_read();
      }
    }
  }

 private:
  std::mt19937 random_{GetParam()};
  std::vector<Written> written_;
  Value highest_rating_ = 0;
};

TEST_P(ClaimedPositions, AreTrueWhateverTheStoreWithholds) {
  const std::vector<uint32_t> all = {0, 1, 2, 3};
  const Path disk = directory / "disk";
  std::filesystem::create_directories(disk);
  FailingStore failing(store);
  AddedShards running(std::make_shared<SegmentReader>(ItemLog{StoreLayout(failing)}, nullptr), manifest, all);
  for (int turn = 0; turn < 25 && !HasFailure(); ++turn) {
    for (uint64_t count = 1 + Draw(Draw(8) == 0 ? 70 : 3); count > 0; --count) WriteOne();
    if (Draw(3) == 0) LoseEtcdAndTheLastEntries();
    if (Draw(4) == 0) Pack();
    if (Draw(8) == 0) DeleteWhatIsPacked();
    failing.fails_from = Draw(2) == 0 ? End() + 1 - std::min(Draw(3), End()) : Draw(End());
    failing.lists = Draw(4) > 0;
    Advance(running).IgnoreError();
    ExpectTrue(running);

    prometheus::Registry registry;
    const auto loaded = ItemFollower(
                            etcd, StoreLayout(failing), Draw(2) == 0 ? disk : Path(), nullptr,
                            [] { return Takedowns(); }, registry)
                            .Join({.manifest = manifest, .shard = 0, .shards = all});
    if (!loaded.ok()) continue;
    EXPECT_GE((*loaded)->view()->position + 1, End());
    ExpectTrue(**loaded);
  }
  failing.fails_from = UINT64_MAX;
  failing.lists = true;
  Advance(running).IgnoreError();
  EXPECT_EQ(Advance(running), absl::OkStatus());
  EXPECT_EQ(running.view()->position, End());
  ExpectTrue(running);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimedPositions, testing::Range(0U, 6U));

TEST_F(AddedShardsTest, WithoutEtcdAReplicaWaitsForASlowStore) {
  class SlowStore final : public MemoryStore {
   public:
    explicit SlowStore(const MemoryStore& content) : MemoryStore(content) {}

    absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
      const bool in_time = StoreDeadline::Current().end > BootClock::now() + std::chrono::minutes(1);
      return in_time ? MemoryStore::List(prefix) : absl::UnavailableError("the listing takes a minute");
    }
  };
  Write("run", Ids(200, 50), 1);
  Write("run", Ids(250, 50), 1);
  SlowStore slow(store);
  etcd.down = true;
  prometheus::Registry registry;
  ItemFollower follower(etcd, StoreLayout(slow), {}, nullptr, [] { return Takedowns(); }, registry);
  EXPECT_EQ(Held(*follower.Join({.manifest = manifest, .shard = own[0], .shards = own}).value()),
            Due(Ids(200, 100), 1, own));
}

TEST_F(AddedShardsTest, WithoutEtcdAReplicaFindsTheFirstAddition) {
  // Unlike the one in memory, this store may be used by several threads.
  std::filesystem::create_directories(directory / "store");
  const std::unique_ptr<Store> shared = OpenStore((directory / "store").string()).value();
  MemoryEtcd cut_off;
  cut_off.down = true;
  prometheus::Registry registry;
  ItemFollower follower(cut_off, StoreLayout(*shared), {}, nullptr, [] { return Takedowns(); }, registry);
  const auto added = follower.Join({.manifest = manifest, .shard = own[0], .shards = own}).value();
  Write("run", Ids(200, 50), 1);
  for (const auto objects = store.List(StoreLayout::kRoot); const StoredObject& object : *objects)
    CHECK_OK(shared->Create(object.key, store.Get(object.key).value()));
  for (const Instant end = BootClock::now() + std::chrono::minutes(2); added->view()->position == 0;) {
    ASSERT_LT(BootClock::now(), end);
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  EXPECT_EQ(Held(*added), Due(Ids(200, 50), 1, own));
}

TEST(AttributeChangesTest, NoReaderSeesOneColumnChangedWithoutTheOther) {
  const auto both = [](size_t items, Value value) {
    Attributes attributes = Ratings(items, value);
    (*attributes.schema.Add() = attributes.schema[0]).set_name("twin");
    attributes.columns.push_back(attributes.columns[0]);
    return attributes;
  };
  const Schema schema = both(1, 0).schema;
  AddedRows rows{Ids(0, 2000), std::vector<float>(2000 * kDim, 1), std::vector<ColumnBuilder>(2)};
  for (const Value id : rows.ids) {
    for (ColumnBuilder& column : rows.columns) column.Add({&id, 1});
  }
  const auto part =
      BuildPart(rows, schema, Codebook::For(kDim, 1, {}, kGuaranteedMissChance).value()).value();
  const IdPlaces places(part->ids(), part->places());
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto index = part->attributes().Current();
      ASSERT_EQ(index->attributes().columns[0][0][0], index->attributes().columns[1][0][0]);
    }
  });
  for (Value value = 1; value <= 300; ++value) {
    AttributeChanges changes(schema);
    changes.Note(value, rows.ids, both(rows.size(), value));
    changes.ApplyTo(part->attributes(), places, 0);
  }
}

TEST(AttributeChangesTest, AValueHoldsUnderEveryTypeThatCanHoldIt) {
  const auto under = [](Value value, pb::Attribute::Type from, pb::Attribute::Type to, bool list = false) {
    Attributes given = Ratings(1, value);
    given.schema[0].set_type(from);
    Schema schema = given.schema;
    schema[0].set_type(to);
    schema[0].set_list(list);
    AttributeChanges changes(schema);
    changes.Note(1, Ids(7, 1), given);
    const std::span values = changes.ValuesOf(0, 7, {&value, 1});
    return std::vector(values.begin(), values.end());
  };
  using Type = pb::Attribute;
  EXPECT_THAT(under(18, Type::INT64, Type::FLOAT), testing::ElementsAre(FloatValue(18)));
  EXPECT_THAT(under(FloatValue(-3), Type::FLOAT, Type::INT64), testing::ElementsAre(-3));
  EXPECT_THAT(under(5, Type::STRING, Type::STRING, /*list=*/true), testing::ElementsAre(5));
  EXPECT_THAT(under(FloatValue(2.5), Type::FLOAT, Type::INT64), testing::ElementsAreArray(kUnreadable));
  EXPECT_THAT(under(18, Type::INT64, Type::STRING), testing::ElementsAreArray(kUnreadable));
}

TEST_F(AddedShardsTest, TheDiskKeepsTheRunsInUseAndTheLatestTwoOthers) {
  const std::string name = SegmentName{1, std::string(64, 'a')}.ToString();
  std::vector shelves = {SegmentShelf(directory, {})};
  for (uint32_t shard = 0; shard < 4; ++shard)
    shelves.emplace_back(directory, LabelOfAdditions(manifest->index(), {&shard, 1}));
  for (auto time = std::filesystem::file_time_type::clock::now(); const SegmentShelf& shelf : shelves) {
    shelf.Write(name, {});
    std::filesystem::last_write_time(shelf.directory(), time += std::chrono::seconds(1));
  }
  SegmentShelf::Clean(directory, {shelves[1].directory()});
  for (size_t i = 0; i < shelves.size(); ++i) EXPECT_EQ(shelves[i].Read(name).has_value(), i != 2) << i;
}

}  // namespace
}  // namespace genpin
