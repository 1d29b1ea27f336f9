#include "roles/replica/added/log_reader.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "io/store/deadline.h"
#include "roles/node/files/disk_cache.h"
#include "roles/node/loading/allocator.h"
#include "rollout/items/catalog_ids.h"
#include "search/format/attribute_sections.h"
#include "search/format/homes.h"
#include "search/format/shard_ids.h"

namespace genpin {
namespace {

// In an earlier index, the ids whose home is one shard must be gathered from all.
constexpr uint32_t kFormatWithHomes = 4;
constexpr std::chrono::seconds kPatienceWithStore{2};
// What the largest segment takes while it is read, parsed and shelved.
constexpr uint64_t kBytesToFetchOne = 64 << 20;
constexpr uint64_t kCopiesWhileFetching = 4;
constexpr uint64_t kBytesWorthReturning = 512 << 10;

}  // namespace

LogReader::LogReader(std::shared_ptr<SegmentReader> segments, const pb::IndexDescription& index,
                     Path data_dir, std::span<const uint32_t> shelved, std::shared_ptr<MemoryLedger> ledger)
    : segments_(std::move(segments)),
      index_(index),
      data_dir_(std::move(data_dir)),
      ledger_(std::move(ledger)),
      shelf_(std::make_shared<SegmentShelf>(data_dir_, LabelOfAdditions(index, shelved))) {}

void LogReader::FetchOnly(std::span<const uint32_t> shards) {
  if (std::ranges::equal(shards, shelf().shards())) return;
  auto narrow = std::make_shared<const SegmentShelf>(data_dir_, LabelOfAdditions(index_, shards));
  narrow->TakeOver(shelf());
  shelf_ = std::move(narrow);
}

absl::StatusOr<std::vector<SegmentName>> LogReader::ListAdditions(const pb::ItemStream& stream) const {
  return log().ListSegments(stream, index_.position(), {.at_hand = shelf().Names()});
}

// The store's packs are shorter than what the disk has gathered, so they come first.
absl::StatusOr<std::vector<SegmentName>> LogReader::ListChanges(const pb::ItemStream& stream) const {
  {
    const StoreDeadline deadline(kPatienceWithStore);
    if (auto chain = log().ListSegments(stream, 0); chain.ok()) return chain;
  }
  return log().ListSegments(stream, 0, {.at_hand = changes_shelf_.Names()});
}

absl::Status LogReader::Fetch(const pb::ItemStream& stream, std::span<const SegmentName> names,
                              ItemLog::NamedVisitor visit) const {
  const std::string& run = stream.training_run();
  const SegmentShelf shelf = run.empty() ? changes_shelf_ : this->shelf();
  const auto fetch = [&](const SegmentName& name) -> absl::StatusOr<pb::ItemSegment> {
    if (std::optional<pb::ItemSegment> kept = shelf.Read(name.ToString())) return *std::move(kept);
    absl::StatusOr<pb::ItemSegment> segment =
        segments_->Read(run, name, shelf.label().shard_count(), shelf.shards());
    if (segment.ok()) shelf.Write(name.ToString(), *segment);
    return segment;
  };
  uint64_t freed = 0;
  const auto visit_and_count = [&](const SegmentName& name, const pb::ItemSegment& segment) {
    freed += segment.ByteSizeLong();
    return visit(name, segment);
  };
  while (!names.empty()) {
    // What is read needs memory too.
    std::unique_ptr<MemoryEntry> loan = ledger_->Borrow(
        std::min(ledger_->spare() / 2, kBytesToFetchOne * std::min(names.size(), ItemLog::kSegmentsAtOnce)));
    const uint64_t count = std::max<uint64_t>(1, loan->bytes() / kBytesToFetchOne);
    RETURN_IF_ERROR(log().FetchSegments(stream, names.first(count), fetch, visit_and_count,
                                        [&] { return shelf.Names(); }));
    loan.reset();
    names = names.subspan(count);
    if (freed < kBytesWorthReturning) continue;
    freed = 0;
    ReturnFreedMemoryIfShort(ledger_->spare());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<int64_t>> LogReader::ReadCatalog(const std::vector<uint32_t>& shards) const {
  Store& store = log().catalog().store();
  const auto local = [&](std::string_view digest) { return DiskCache(data_dir_).OpenFile(digest); };
  if (index_.format() >= kFormatWithHomes) return ReadCatalogIdsOf(store, index_, shards, local);
  Sha256 catalog;
  for (const pb::FileRef& shard : index_.shards()) catalog.Update(shard.sha256());
  const std::string file = catalog.Finish();
  std::optional<pb::ItemSegment> kept = shelf().Read(file);
  if (!kept) {
    ASSIGN_OR_RETURN(const std::vector<int64_t> ids,
                     ReadCatalogIdsOf(store, index_, shelf().shards(), local));
    kept.emplace().add_batches()->mutable_ids()->Assign(ids.begin(), ids.end());
    shelf().Write(file, *kept);
  }
  std::vector<int64_t> own;
  for (const pb::ItemBatch& batch : kept->batches()) {
    std::ranges::copy_if(batch.ids(), std::back_inserter(own), [&](int64_t id) {
      return std::ranges::binary_search(shards, HomeShard(id, index_.shards_size()));
    });
  }
  return own;
}

absl::StatusOr<std::pair<std::vector<int64_t>, Attributes>> LogReader::ReadExported(uint32_t shard) const {
  const std::string& digest = index_.shards(static_cast<int>(shard)).sha256();
  const DiskCache cache(data_dir_);
  ASSIGN_OR_RETURN(const File file, cache.OpenFile(digest));
  RETURN_IF_ERROR(cache.Verify(digest));  // It removes a damaged one, which the node then fetches again.
  const auto read = [&](uint64_t offset, uint64_t bytes) { return ReadLocalPart(file, offset, bytes); };
  ASSIGN_OR_RETURN(std::vector<int64_t> ids, ReadShardIds(read));
  ASSIGN_OR_RETURN(Attributes attributes, ReadAttributes(read, ids.size()));
  return std::pair(std::move(ids), std::move(attributes));
}

void LogReader::DropPackedChanges(std::span<const SegmentName> read) const {
  if (std::ranges::any_of(read, &SegmentName::is_pack)) changes_shelf_.DropPacked(read);
}

absl::Status LogReader::PackShelvedChanges(const pb::ItemLogHead& head) const {
  const std::set<std::string> shelved = changes_shelf_.Files();
  if (shelved.empty()) return absl::OkStatus();
  const pb::ItemStream& stream = StreamOf(head, "");
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, log().ListSegments(stream, 0));
  for (const SegmentName& name : chain) {
    const std::span pack(&name, 1);
    if (!name.is_pack() || kCopiesWhileFetching * name.bytes > ledger_->spare() ||
        shelved.contains(name.ToString()) || changes_shelf_.PackedBytes(pack) < 2 * name.bytes)
      continue;
    RETURN_IF_ERROR(Fetch(stream, pack, [](const auto&...) { return absl::OkStatus(); }));
    if (changes_shelf_.Read(name.ToString())) changes_shelf_.DropPacked(pack);
  }
  return absl::OkStatus();
}

}  // namespace genpin
