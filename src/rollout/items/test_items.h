// What the tests and simulations of the item log share.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "base/sha256.h"
#include "rollout/items/item_log.h"
#include "rollout/manifest/manifest.h"
#include "search/format/homes.h"
#include "testing/memory_store.h"

namespace genpin {

// A store that gives bad replies, and refuses writes.
class UnsoundStore final : public MemoryStore {
 public:
  UnsoundStore() : MemoryStore([this] { return time; }) {}

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    const absl::MutexLock lock(mutex_);
    const auto found = spoilt_.find(key);
    return found != spoilt_.end() && found->second-- > 0 ? sink("spoilt")
                                                         : MemoryStore::Read(key, offset, sink);
  }
  absl::Status Create(std::string_view key, std::string_view content) override {
    return refused && key.starts_with(*refused) ? absl::UnavailableError(key)
                                                : MemoryStore::Create(key, content);
  }

  void SpoilReplies(const std::string& key, int count) {
    const absl::MutexLock lock(mutex_);
    spoilt_[key] = count;
  }
  // What it really has.
  absl::StatusOr<std::string> Stored(std::string_view key) {
    std::string content;
    RETURN_IF_ERROR(MemoryStore::Read(key, 0, [&](std::string_view whole) {
      content = whole;
      return absl::OkStatus();
    }));
    return content;
  }

  absl::Time time;
  std::optional<std::string> refused;  // a prefix

 private:
  absl::Mutex mutex_;
  std::map<std::string, int, std::less<>> spoilt_ ABSL_GUARDED_BY(mutex_);
};

// Adds the item `number` to a run. With the run "", it sets one of so many items to `number`.
inline pb::ItemChange NumberedChange(std::string_view run, int64_t number, int64_t set_items = 1) {
  pb::ItemChange change;
  change.set_training_run(run);
  change.set_dim(run.empty() ? 0 : 1);
  pb::ItemBatch& batch = *change.add_batches();
  batch.add_ids(run.empty() ? number % set_items : number);
  if (!run.empty()) batch.add_vectors(0);
  pb::ItemColumn& column = *batch.add_columns();
  column.mutable_attribute()->set_name("number");
  column.mutable_attribute()->set_type(pb::Attribute::INT64);
  column.add_starts(0);
  column.add_starts(1);
  column.add_values(number);
  return change;
}

// The numbers of such changes, in the stream's order.
inline absl::StatusOr<std::vector<int64_t>> NumbersIn(const ItemLog& log, const pb::ItemStream& stream,
                                                      uint64_t after = 0) {
  ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log.ListSegments(stream, after));
  std::vector<int64_t> numbers;
  RETURN_IF_ERROR(log.ReadSegments(stream, names, [&](const pb::ItemSegment& segment) {
    for (const pb::ItemBatch& batch : segment.batches()) {
      if (PositionOf(segment, batch) > after) numbers.push_back(batch.columns(0).values(0));
    }
    return absl::OkStatus();
  }));
  return numbers;
}

// An index whose one file has nothing but these ids.
inline pb::IndexDescription StoreCatalog(Store& store, const std::set<int64_t>& ids) {
  const std::string homes = HomesSections(std::vector(ids.begin(), ids.end()), 1)[0];
  SectionTable table{.dim = 1, .entries = {{std::string(index_section::kHomes), homes.size()}}};
  std::string file = table.LayOut();
  file.resize(table.entries[0].offset);
  file += homes;
  pb::IndexDescription index;
  index.add_shards()->set_sha256(Sha256Of(file));
  index.mutable_shards(0)->set_name("shard");
  store.Create(StoreLayout::FileKey(Sha256Of(file)), file).IgnoreError();
  return index;
}

// Returns its digest.
inline std::string StoreManifest(const StoreLayout& catalog, const pb::IndexDescription& index) {
  pb::Manifest manifest;
  manifest.set_format(kManifestFormat);
  *manifest.mutable_index() = index;
  *manifest.add_tower_files() = *manifest.mutable_index()->mutable_routing() = index.shards(0);
  return catalog.PutManifest(manifest).value();
}

}  // namespace genpin
