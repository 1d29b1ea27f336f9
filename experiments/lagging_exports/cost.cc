// Times what `publish` and the leader do for the holds `lost-writes` and `fresh-gap`, at the feed's rates of
// writes and with an export every two hours. The store is in memory. See journal/lagging-exports.md.
//
//   lagging_exports_cost ITEMS EARLIER_HOURS IDS_IN_A_CALL
#include <malloc.h>

#include <atomic>
#include <cmath>
#include <fstream>
#include <random>

#include "absl/strings/str_format.h"
#include "commands/publish/lost_writes.h"
#include "commands/publish/test_exports.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "rollout/items/unmended_writes.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

constexpr int kUploadsInASecond = 250;  // 100, and ten times as many for 10 s of each minute
constexpr int kChangesInASecond = 300;
constexpr int kDim = 128;
constexpr int kShards = 64;
constexpr int kAttributes = 6;
constexpr int kChangedAttributes = 2;
constexpr int kHour = 3600;

int64_t IdOf(int64_t item) { return static_cast<int64_t>(Mix(item)); }

pb::Attribute AttributeOf(int number) {
  pb::Attribute attribute;
  attribute.set_name(absl::StrCat("attribute_", number));
  attribute.set_type(pb::Attribute::INT64);
  return attribute;
}

double MemoryMib(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stod(line.substr(field.size() + 1)) / 1024;
  }
  return 0;
}

class CountingStore final : public MemoryStore {
 public:
  CountingStore() : MemoryStore(absl::UnixEpoch) {}
  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return MemoryStore::Read(key, offset, [&](std::string_view piece) {
      if (key.starts_with(ItemLog::kSegments)) log_bytes += piece.size();
      return sink(piece);
    });
  }
  std::atomic<uint64_t> log_bytes = 0;
};

class Feed : public Environment {
 public:
  Feed(int64_t items, int ids_in_a_call)
      : ids_in_a_call_(ids_in_a_call), values_(items * kChangedAttributes) {}

  Instant Now() override { return Instant(); }
  void Sleep(Duration /*duration*/) override {
    const EntryNotes notes{.clock = [this] { return absl::FromUnixSeconds(1'800'000'000 + seconds_); }};
    CHECK_OK(writer_->Step(notes, [](const pb::ItemChange&) { return absl::OkStatus(); }));
  }
  uint64_t Random() override { return random_(); }

  pb::ItemLogHead Head() { return log.ReadHead(*etcd_).value(); }

  void Run(int seconds, bool with_uploads) {
    for (const int end = seconds_ + seconds; seconds_ < end; ++seconds_) {
      if (with_uploads) Upload();
      Change();
      if (seconds_ % 30 != 0) continue;
      const pb::ItemLogHead head = Head();
      etcd_.emplace();  // since each of its calls replays its whole history
      CHECK_OK(etcd_->Run({.writes = {{ItemLog::kHeadKey, head.SerializeAsString()}}}, {}));
      writer_.emplace(*etcd_, log.catalog(), *this);
      for (const pb::ItemStream& stream : head.entry().streams()) CHECK_OK(PackStream(log, stream));
      // What packs replace stays for six hours, but only that of the last hour is read here.
      if (seconds_ % 600 == 0 && trims)
        CHECK_OK(ItemTrimmer(*etcd_, log.catalog(), *this, {}).Sweep([&] { return kept; }));
    }
  }

  std::vector<Items> Snapshot() const {
    std::vector<Items> shards(kShards);
    for (int64_t first = 0; Items& shard : shards) {
      std::vector<int64_t> ids;
      std::vector<ColumnBuilder> columns(kAttributes);
      for (int64_t item = first++; item < items(); item += kShards) {
        ids.push_back(IdOf(item));
        for (int number = 0; number < kAttributes; ++number) {
          const Value value = number < kChangedAttributes ? values_[(item * kChangedAttributes) + number] : 0;
          columns[number].Add({&value, 1});
        }
      }
      shard.ids = shard.Keep(std::move(ids));
      for (int number = 0; number < kAttributes; ++number) {
        *shard.attributes.schema.Add() = AttributeOf(number);
        shard.attributes.columns.push_back(std::move(columns[number]).Build());
      }
    }
    return shards;
  }

  void Time(std::string_view what, const std::function<std::string()>& work) {
    malloc_trim(0);
    std::ofstream("/proc/self/clear_refs") << 5;  // forgets the peak so far
    const double memory = MemoryMib("VmRSS");
    const absl::Time began = absl::Now();
    const clock_t cpu = clock();
    store.log_bytes = 0;
    const std::string outcome = work();
    absl::PrintF("%-32s %6.2f s, CPU %6.2f s, peak %4.0f MiB, %4d MiB of the log: %.90s\n", what,
                 absl::ToDoubleSeconds(absl::Now() - began),
                 static_cast<double>(clock() - cpu) / CLOCKS_PER_SEC, MemoryMib("VmHWM") - memory,
                 store.log_bytes.load() >> 20, outcome);
    std::fflush(stdout);
  }

  CountingStore store;
  const ItemLog log{StoreLayout(store)};
  std::vector<KeptGeneration> kept;
  bool trims = true;

 private:
  int64_t items() const { return std::ssize(values_) / kChangedAttributes; }
  void Append(const pb::ItemChange& change) {
    CHECK_OK(ItemClient(*etcd_, log.catalog(), *this).Append(change, Instant::max()));
  }

  void Upload() {
    pb::ItemChange change;
    change.set_training_run("a");
    change.set_dim(kDim);
    for (int upload = 0; upload < kUploadsInASecond; ++upload) {
      if (upload % ids_in_a_call_ == 0) change.add_batches();
      pb::ItemBatch& batch = *change.mutable_batches()->rbegin();
      batch.add_ids(IdOf(items()));
      batch.mutable_vectors()->Resize(batch.ids_size() * kDim, 1);
      values_.resize(values_.size() + kChangedAttributes);
    }
    Append(change);
  }

  // Half of the changes are of the newest eighth of the items.
  void Change() {
    pb::ItemChange change;
    for (int call = 0; call < kChangesInASecond / ids_in_a_call_; ++call) {
      pb::ItemBatch& batch = *change.add_batches();
      const int number = call % kChangedAttributes;
      ColumnBuilder column;
      for (int one = 0; one < ids_in_a_call_; ++one) {
        const double age = std::pow(std::uniform_real_distribution()(random_), 3);
        const int64_t item = items() - 1 - static_cast<int64_t>(age * static_cast<double>(items()));
        const Value value = values_[(item * kChangedAttributes) + number] = seconds_ + 1;
        batch.add_ids(IdOf(item));
        column.Add({&value, 1});
      }
      Attributes attributes{.columns = {std::move(column).Build()}};
      *attributes.schema.Add() = AttributeOf(number);
      SetColumns(attributes, 0, batch);
    }
    Append(change);
  }

  const int ids_in_a_call_;
  std::vector<int32_t> values_;
  std::mt19937_64 random_{1};
  int seconds_ = 0;
  std::optional<MemoryEtcd> etcd_{std::in_place};
  std::optional<ItemWriter> writer_{std::in_place, *etcd_, log.catalog(), *this};
};

void Measure(int64_t items, int earlier_hours, int ids_in_a_call) {
  const Path scratch = std::filesystem::temp_directory_path() / absl::StrCat("shard-", getpid());
  Feed feed(items, ids_in_a_call);
  feed.Run(earlier_hours * kHour, false);
  KeptGeneration serving{.id = 1, .index = StoreShards(feed.store, feed.Snapshot(), scratch)};
  serving.index.set_training_run("a");
  serving.index.set_position(feed.Head().position());
  feed.kept = {serving};
  feed.Run(kHour, true);
  serving.index.set_latest_position(feed.Head().position());
  const uint64_t at_snapshot = feed.Head().position();
  std::vector<Items> shards = feed.Snapshot();
  feed.trims = false;
  feed.Run(kHour, true);

  KeptGeneration next{
      .id = 2, .role = KeptGeneration::Role::kStaged, .index = StoreShards(feed.store, shards, scratch)};
  next.index.set_training_run("b");
  const Baseline baseline{.head = feed.Head(), .kept = {serving}, .taken_down = std::make_shared<IdSet>()};
  pb::Manifest manifest;
  const auto check = [&](uint64_t position) {
    *manifest.mutable_index() = next.index;
    manifest.mutable_index()->set_position(position);
    *manifest.mutable_lost_writes() =
        FindLostWrites(feed.log.catalog(), "c1", baseline, manifest.index(), shards).value();
    return absl::StrFormat("%d changes and %d uploads lost", manifest.lost_writes().changes(),
                           manifest.lost_writes().uploads());
  };
  feed.Time("publish, an hour behind", [&] { return check(baseline.head.position()); });
  feed.Time("publish, a second behind", [&] { return check(at_snapshot + 2); });
  feed.Time("leader, after an hour's hold", [&] {
    manifest.mutable_lost_writes()->set_checked_at(at_snapshot + 2);
    UnmendedWrites unmended(feed.log, manifest);
    CHECK_OK(unmended.Update(baseline.head));
    return unmended.Describe(IdSet());
  });
  feed.Time("leader, fresh-gap of 70 minutes", [&] {
    next.index.set_position(at_snapshot - 1200);
    ItemGap gap(feed.log, serving, next);
    CHECK_OK(gap.Update(baseline.head));
    return absl::StrCat(gap.CountMissing(IdSet()).value(), " missing");
  });
  shards = feed.Snapshot();
  feed.Time("publish, sound", [&] { return check(baseline.head.position()); });
  feed.Time("publish, sound, with --as-of", [&] { return check(baseline.head.position() - 1200); });
  absl::PrintF("The head has %d bytes, and %d times.\n", baseline.head.ByteSizeLong(),
               baseline.head.entry().times_size());
}

}  // namespace
}  // namespace genpin

int main(int count, char** words) {
  CHECK_EQ(count, 4) << "give ITEMS EARLIER_HOURS IDS_IN_A_CALL";
  genpin::Measure(std::stoll(words[1]), std::stoi(words[2]), std::stoi(words[3]));
}
