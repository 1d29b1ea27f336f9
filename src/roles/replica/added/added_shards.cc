#include "roles/replica/added/added_shards.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "roles/node/files/disk_cache.h"
#include "roles/node/loading/allocator.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/catalog_ids.h"
#include "rollout/items/segment_chain.h"
#include "search/filter/spelling.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

constexpr size_t kMasksKept = 16;
// In an earlier index, the ids whose home is one shard must be gathered from all.
constexpr uint32_t kFormatWithHomes = 4;
// A reader that is far behind shows its progress in parts of this size, which are quick to build.
constexpr size_t kItemsAtOnce = 1 << 15;
constexpr std::chrono::seconds kPatienceWithStore{2};
// What the largest segment takes while it is read, parsed and shelved.
constexpr uint64_t kBytesToFetchOne = 64 << 20;
constexpr uint64_t kCopiesWhileFetching = 4;
constexpr uint64_t kBytesWorthReturning = 512 << 10;

uint64_t Less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

bool IsTail(const std::shared_ptr<const AddedPart>& part) { return part->items().size() < kTailItems; }

using Parts = std::span<const std::shared_ptr<const AddedPart>>;

// The last row of parts that pays and has at most so many bytes. Empty if there is none.
Parts WorthMerging(Parts parts, uint64_t most_bytes) {
  if (!parts.empty() && IsTail(parts.back())) parts = parts.first(parts.size() - 1);
  for (; parts.size() > 1; parts = parts.first(parts.size() - 1)) {
    std::vector<size_t> sizes;
    for (uint64_t bytes = 0; const auto& part : parts | std::views::reverse) {
      bytes += part->bytes();
      if (bytes > most_bytes) break;
      sizes.push_back(part->items().size());
    }
    std::ranges::reverse(sizes);
    if (const size_t count = sizes.size() - FirstToMerge(sizes); count > 1) return parts.last(count);
  }
  return {};
}

// A part of more than so many shards, whose items of those have at most so many bytes. Empty if there is
// none.
Parts WorthNarrowing(Parts parts, size_t shards, uint64_t most_bytes) {
  const auto found = std::ranges::find_if(parts, [&](const auto& part) {
    return part->shards().size() > shards && part->bytes() / part->shards().size() * shards <= most_bytes;
  });
  return found == parts.end() ? Parts() : Parts(found, 1);
}

}  // namespace

AddedPart::AddedPart(std::shared_ptr<const Shard> data, std::vector<uint32_t> shards, uint32_t shard_count,
                     const Takedowns& takedowns)
    : data_(std::move(data)),
      served_(std::make_shared<ServedShard>(data_)),
      shards_(std::move(shards)),
      shard_count_(shard_count),
      bytes_(AddedBytes(items().dim, items().size(), items().attributes)) {
  served_->Hide(takedowns);
}

ServedShard::Mask AddedPart::Only(const std::vector<uint32_t>& shards) const {
  const absl::MutexLock lock(mutex_);
  for (const auto& [wanted, mask] : masks_) {
    if (wanted == shards) return mask;
  }
  std::vector<bool> hidden(shard_count_, true);
  for (const uint32_t shard : shards) hidden[shard] = false;
  if (masks_.size() == kMasksKept) masks_.pop_back();
  const auto hide = [&](int64_t id) -> bool { return hidden[HomeShard(id, shard_count_)]; };
  return masks_.emplace_front(shards, std::make_shared<const Eligibility>(data_->Hide(hide))).second;
}

AddedShards::AddedShards(std::shared_ptr<SegmentReader> reader, std::shared_ptr<const pb::Manifest> manifest,
                         std::vector<uint32_t> shards, Path data_dir, const std::vector<uint32_t>& shelved)
    : reader_(std::move(reader)),
      manifest_(std::move(manifest)),
      held_(index().shards_size()),
      data_dir_(std::move(data_dir)),
      shelf_(data_dir_, LabelOfAdditions(index(), shelved.empty() ? shards : shelved)),
      shards_(std::move(shards)) {
  for (const uint32_t shard : shards_) held_[shard] = true;
}

std::shared_ptr<const AddedShards::View> AddedShards::view() const {
  const absl::MutexLock lock(mutex_);
  return view_;
}

std::vector<uint32_t> AddedShards::shards() const {
  const absl::MutexLock lock(mutex_);
  return shards_;
}

size_t AddedShards::items() const {
  size_t items = 0;
  for (const std::shared_ptr<const View> now = view(); const auto& part : now->parts)
    items += part->items().size();
  return items;
}

Growth AddedShards::growth() const {
  const std::shared_ptr<const View> now = view();
  Growth growth{.changed_bytes = changed_bytes_, .position = now->position};
  for (const auto& part : now->parts) growth.added_bytes += part->bytes();
  return growth;
}

Growth AddedShards::GrowthOfOneShard() const {
  const absl::MutexLock lock(mutex_);
  Growth growth{.changed_bytes = changed_bytes_ / shards_.size(), .position = view_->position};
  growth.shards_together = shards_.size();
  for (const auto& part : view_->parts) {
    growth.added_bytes += part->bytes() / part->shards().size();
    growth.added_items += part->items().size() / part->shards().size();
  }
  return growth;
}

bool AddedShards::Attach(const std::shared_ptr<const LoadedShard>& shard,
                         const std::shared_ptr<const IdPlaces>& places) {
  const absl::MutexLock lock(advancing_);
  if (!index().attributes().empty()) changes_.ApplyTo({{&shard->attributes()}}, index().position());
  std::erase_if(attached_, [](const Attached& one) { return one.shard.expired(); });
  attached_.push_back({shard, places});
  ever_attached_.insert(shard->number());
  return held_[shard->number()];
}

void AddedShards::LetGo(absl::FunctionRef<bool(uint32_t, uint32_t)> assigned) {
  const absl::MutexLock lock(advancing_);
  if (taken_.size() > 0) return;
  std::vector<bool> stays(held_.size());
  for (const Attached& one : attached_) {
    if (const std::shared_ptr<const LoadedShard> shard = one.shard.lock()) stays[shard->number()] = true;
  }
  std::vector<uint32_t> kept = shards();
  for (const uint32_t shard : kept) {
    if (!ever_attached_.contains(shard)) stays[shard] = assigned(held_.size(), shard);
  }
  if (std::erase_if(kept, [&](uint32_t shard) { return !stays[shard]; }) == 0 || kept.empty()) return;
  held_.assign(held_.size(), false);
  for (const uint32_t shard : kept) held_[shard] = true;
  absl::erase_if(added_, [&](const auto& one) { return !Holds(one.first); });
  added_.rehash(0);
  const absl::MutexLock showing(mutex_);
  shards_ = std::move(kept);
}

absl::Status AddedShards::Advance(const pb::ItemLogHead& head, const Takedowns& takedowns,
                                  const Allowance& allowance) {
  const absl::MutexLock lock(advancing_);
  // What an error has left over would miss the next changes.
  if (taken_.size() > 0) RETURN_IF_ERROR(Show(view()->position, takedowns));
  const auto claim_nothing = [&] {
    advancing_.AssertHeld();
    changes_read_ = 0;
    return Show(0, takedowns);
  };
  if (std::exchange(epoch_, head.entry().epoch()) != head.entry().epoch()) {
    additions_.BeginEpoch();
    changes_cursor_.BeginEpoch();
    const bool level = additions_.IsLevel(StreamOf(head, index().training_run()), index().position()) &&
                       (index().attributes().empty() || changes_cursor_.IsLevel(StreamOf(head, ""), 0));
    if (!level) RETURN_IF_ERROR(claim_nothing());
  }
  absl::Status status = ReadChanges(head, allowance);
  if (!absl::IsResourceExhausted(status)) status.Update(ReadAdditions(head, takedowns, allowance));
  if (additions_.contradicted() || changes_cursor_.contradicted()) status.Update(claim_nothing());
  return status;
}

absl::Status AddedShards::ReadAdditions(const pb::ItemLogHead& head, const Takedowns& takedowns,
                                        const Allowance& allowance) {
  const pb::ItemStream& stream = StreamOf(head, index().training_run());
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, ListUnread(stream));
  const auto show = [&] {
    advancing_.AssertHeld();
    return Show(std::min(additions_.WholeThrough(chain, head.position()), changes_read_.load()), takedowns);
  };
  // An item must not come before a change that its addition does not undo.
  const std::span unread(
      chain.begin(), changes_read_ == head.position()
                         ? chain.end()
                         : std::ranges::upper_bound(chain, changes_read_.load(), {}, &SegmentName::position));
  if (!unread.empty() && stream.dim() != index().dim())
    return absl::DataLossError("the item log has vectors of another size for this training run");
  const uint64_t before = growth().bytes();
  uint64_t held = before;
  const auto spare = [&] { return Less(allowance.spare, Less(held, before)); };
  uint64_t unshown = 0;  // bytes
  const auto take = [&](const SegmentName& name, const pb::ItemSegment& segment) -> absl::Status {
    advancing_.AssertHeld();
    for (const pb::ItemBatch& batch : segment.batches()) {
      if (PositionOf(segment, batch) <= std::max(index().position(), stream.trimmed())) continue;
      ASSIGN_OR_RETURN(const Attributes given, ColumnsOf(batch));
      unshown += AddedBytes(index().dim(), batch.ids_size(), given);
      if (allowance.reserve) RETURN_IF_ERROR(allowance.reserve(held + unshown));
      RETURN_IF_ERROR(Take(batch, given, PositionOf(segment, batch)));
      // Rows are copied several times on their way into a part.
      if (taken_.size() < kItemsAtOnce && unshown < std::max(spare() / 16, kLeastStepBytes)) continue;
      unshown = 0;
      RETURN_IF_ERROR(show());
      held = growth().bytes();
    }
    additions_.MoveTo(name);
    return absl::OkStatus();
  };
  absl::Status status = unread.empty() ? absl::OkStatus() : ReadCatalog();
  if (status.ok()) status = Fetch(stream, unread, spare, take);
  if (!absl::IsResourceExhausted(status)) status.Update(show());
  return status;
}

std::optional<VectorSketch> AddedShards::FindSketch(const View& now, int64_t id) const {
  const auto find = [&](const LoadedShard& shard, const IdPlaces& places) -> std::optional<VectorSketch> {
    const std::optional<uint32_t> place = places.Find(id);
    if (!place) return std::nullopt;
    std::vector<float> vector(shard.dim());
    shard.CopyVector(*place, vector);
    return SketchOf(vector);
  };
  for (const auto& part : now.parts | std::views::reverse) {
    if (const auto sketch = find(part->data(), part->served()->places())) return sketch;
  }
  for (const Attached& one : attached_) {
    const std::shared_ptr<const LoadedShard> shard = one.shard.lock();
    const std::shared_ptr<const IdPlaces> places = one.places.lock();
    if (const auto sketch = shard && places ? find(*shard, *places) : std::nullopt) return sketch;
  }
  return std::nullopt;
}

void AddedShards::FindRepeats(const pb::FindRepeatsRequest& addition,
                              std::span<std::optional<Repeat>> repeats) {
  if (!advancing_.try_lock()) return;
  const std::shared_ptr<const View> now = view();
  for (int row = 0; now->position >= addition.position() && row < addition.ids_size(); ++row) {
    if (!Holds(addition.ids(row))) continue;
    const auto first = added_.find(addition.ids(row));
    Repeat repeat{.ignored = first == added_.end() || first->second != addition.digests(row)};
    if (const auto own = addition.sketches().empty() ? std::nullopt : FindSketch(*now, addition.ids(row))) {
      VectorSketch given;
      std::copy_n(addition.sketches().data() + (row * given.size()), given.size(), given.begin());
      repeat.vector = AreAlike(*own, given) ? pb::FindRepeatsResponse::SAME : pb::FindRepeatsResponse::OTHER;
    }
    repeats[row] = repeat;
  }
  advancing_.unlock();
}

absl::Status AddedShards::ReadCatalog() {
  if (in_catalog_) return absl::OkStatus();
  const auto local = [&](std::string_view digest) { return DiskCache(data_dir_).OpenFile(digest); };
  if (index().format() >= kFormatWithHomes) {
    ASSIGN_OR_RETURN(in_catalog_, ReadCatalogIdsOf(log_.catalog().store(), index(), shards(), local));
    return absl::OkStatus();
  }
  Sha256 catalog;
  for (const pb::FileRef& shard : index().shards()) catalog.Update(shard.sha256());
  const std::string file = catalog.Finish();
  std::optional<pb::ItemSegment> kept = shelf_.Read(file);
  if (!kept) {
    ASSIGN_OR_RETURN(const std::vector<int64_t> ids,
                     ReadCatalogIdsOf(log_.catalog().store(), index(), shelf_.shards(), local));
    kept.emplace().add_batches()->mutable_ids()->Assign(ids.begin(), ids.end());
    shelf_.Write(file, *kept);
  }
  std::vector<int64_t>& own = in_catalog_.emplace();
  for (const pb::ItemBatch& batch : kept->batches())
    std::ranges::copy_if(batch.ids(), std::back_inserter(own), [&](int64_t id) { return Holds(id); });
  return absl::OkStatus();
}

bool AddedShards::MayBeAdded(int64_t id) const {
  advancing_.AssertHeld();
  return Holds(id) && !(in_catalog_ && std::ranges::binary_search(*in_catalog_, id));
}

absl::Status AddedShards::Fetch(const pb::ItemStream& stream, std::span<const SegmentName> names,
                                absl::FunctionRef<uint64_t()> spare, ItemLog::NamedVisitor visit) const {
  const std::string& run = stream.training_run();
  const SegmentShelf& shelf = run.empty() ? changes_shelf_ : shelf_;
  const auto fetch = [&](const SegmentName& name) -> absl::StatusOr<pb::ItemSegment> {
    if (std::optional<pb::ItemSegment> kept = shelf.Read(name.ToString())) return *std::move(kept);
    absl::StatusOr<pb::ItemSegment> segment =
        reader_->Read(run, name, shelf.label().shard_count(), shelf.shards());
    if (segment.ok()) shelf.Write(name.ToString(), *segment);
    return segment;
  };
  uint64_t freed = 0;
  const auto visit_and_count = [&](const SegmentName& name, const pb::ItemSegment& segment) {
    freed += segment.ByteSizeLong();
    return visit(name, segment);
  };
  // The shelf's other shards are fetched too, though no memory was kept for them.
  const size_t excess = std::max<size_t>(1, shelf.shards().size() / shards().size());
  while (!names.empty()) {
    const uint64_t count = std::clamp<uint64_t>(spare() / excess / kBytesToFetchOne, 1, names.size());
    RETURN_IF_ERROR(log_.FetchSegments(stream, names.first(count), fetch, visit_and_count,
                                       [&] { return shelf.Names(); }));
    names = names.subspan(count);
    if (freed < kBytesWorthReturning) continue;
    freed = 0;
    ReturnFreedMemoryIfShort(spare());
  }
  return absl::OkStatus();
}

// The store's packs are shorter than what the disk has gathered, so they come first.
absl::StatusOr<std::vector<SegmentName>> AddedShards::ListAllChanges(const pb::ItemStream& stream) const {
  {
    const StoreDeadline deadline(kPatienceWithStore);
    if (auto chain = log_.ListSegments(stream, 0); chain.ok()) return chain;
  }
  return log_.ListSegments(stream, 0, {.at_hand = changes_shelf_.Names()});
}

absl::Status AddedShards::PackShelvedChanges(const pb::ItemLogHead& head, uint64_t spare) const {
  const std::set<std::string> shelved = changes_shelf_.Files();
  if (shelved.empty()) return absl::OkStatus();
  const pb::ItemStream& stream = StreamOf(head, "");
  ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, log_.ListSegments(stream, 0));
  for (const SegmentName& name : chain) {
    const std::span pack(&name, 1);
    if (!name.is_pack() || kCopiesWhileFetching * name.bytes > spare || shelved.contains(name.ToString()) ||
        changes_shelf_.PackedBytes(pack) < 2 * name.bytes)
      continue;
    RETURN_IF_ERROR(
        Fetch(stream, pack, [&] { return spare; }, [](const auto&...) { return absl::OkStatus(); }));
    if (changes_shelf_.Read(name.ToString())) changes_shelf_.DropPacked(pack);
  }
  return absl::OkStatus();
}

void AddedShards::Park(std::span<const int64_t> ids, const Attributes& changes) {
  for (int number = 0; number < index().attributes_size(); ++number) {
    const std::optional<Column> column = ColumnFor(changes, index().attributes(), number);
    for (size_t row = 0; column && row < ids.size(); ++row) {
      if (MayBeAdded(ids[row])) parked_.Note(ids[row], number, (*column)[row]);
    }
  }
}

absl::Status AddedShards::ReadChanges(const pb::ItemLogHead& head, const Allowance& allowance) {
  changes_read_ = std::min(changes_read_.load(), head.position());
  const pb::ItemStream& stream =
      index().attributes().empty() ? pb::ItemStream::default_instance() : StreamOf(head, "");
  ASSIGN_OR_RETURN(StreamCursor::Way way, changes_cursor_.Resume(log_, stream));
  const bool from_start = !way.unread;
  // A change that the store has lost still holds here, unless a later one replaces it.
  if (from_start) {
    parked_through_ = 0;
    ASSIGN_OR_RETURN(way.unread, ListAllChanges(stream));
  }
  const std::vector<SegmentName> unread = std::move(way.unread).value_or(std::vector<SegmentName>());
  if (unread.empty()) {
    changes_read_ = head.position();
    return absl::OkStatus();
  }
  if (from_start && index().position() > 0) {
    const StoreDeadline deadline(kPatienceWithStore);
    ReadCatalog().IgnoreError();  // here it only saves disk
  }
  AttributeChanges later(index().attributes());
  std::vector<SegmentName> read;
  const auto spare = [&] { return Less(allowance.spare, later.bytes()); };
  const absl::Status status = Fetch(
      stream, unread, spare, [&](const SegmentName& name, const pb::ItemSegment& segment) -> absl::Status {
        advancing_.AssertHeld();
        for (const pb::ItemBatch& batch : segment.batches()) {
          ASSIGN_OR_RETURN(const Attributes attributes, ColumnsOf(batch));
          const uint64_t position = PositionOf(segment, batch);
          if (position <= index().position()) {
            if (position > parked_through_) Park(batch.ids(), attributes);
            continue;
          }
          if (allowance.reserve)
            RETURN_IF_ERROR(allowance.reserve(growth().bytes() + later.bytes() + ChangedBytes(attributes)));
          recent_.Note(position, batch.ids());
          later.Note(position, batch.ids(), attributes);
        }
        parked_through_ = std::max(parked_through_, name.position);
        read.push_back(name);
        return absl::OkStatus();
      });
  StreamCursor reached = changes_cursor_;
  if (!read.empty()) reached.MoveTo(read.back());
  const uint64_t whole = status.ok() ? head.position() : reached.WholeThrough(unread, head.position());
  // Part of a reading counts unless it would set values back. But a pack lacks the values that later ones
  // have replaced, so it must have come as far as the segments that are never packed.
  if (!status.ok() && (!absl::IsUnavailable(status) || whole < changes_read_ ||
                       whole + 1 < RecentSegmentsOf(stream).front().position))
    return status;
  std::vector<std::shared_ptr<const LoadedShard>> held;
  std::vector<ShardAttributes*> shards;
  for (const auto& one : attached_) {
    if (held.emplace_back(one.shard.lock()) != nullptr) shards.push_back(&held.back()->attributes());
  }
  later.ApplyTo(shards, index().position());
  shards.clear();
  const std::shared_ptr<const View> now = view();
  for (const auto& part : now->parts) shards.push_back(&part->data().attributes());
  later.ApplyTo(shards, 0);
  changes_.Absorb(std::move(later));
  changed_bytes_ = changes_.bytes() + parked_.bytes();
  changes_cursor_ = reached;
  changes_read_ = whole;
  if (std::ranges::any_of(read, &SegmentName::is_pack)) changes_shelf_.DropPacked(read);
  return status;
}

absl::StatusOr<std::vector<SegmentName>> AddedShards::ListUnread(const pb::ItemStream& stream) {
  ASSIGN_OR_RETURN(StreamCursor::Way way, additions_.Resume(log_, stream));
  if (way.unread) return *std::move(way.unread);
  if (way.set_back) {
    LOG(WARNING) << "the item log has been restored, so this replica reads it anew";
    taken_ = {};
    added_.clear();
    const absl::MutexLock lock(mutex_);
    view_ = std::make_shared<View>();
  }
  return log_.ListSegments(stream, index().position(), {.at_hand = shelf_.Names()});
}

absl::Status AddedShards::Take(const pb::ItemBatch& batch, const Attributes& given, uint64_t position) {
  const size_t dim = index().dim();
  taken_.columns.resize(index().attributes_size());
  const std::span<const int64_t> ids = batch.ids();
  const Attributes attributes = given.Under(index().attributes(), ids.size());
  for (size_t row = 0; row < ids.size(); ++row) {
    const int64_t id = ids[row];
    if (!MayBeAdded(id) || added_.contains(id)) continue;
    ASSIGN_OR_RETURN(const ParkedChanges::Values parked, parked_.Find(id));
    added_.emplace(id, DigestOfValues(attributes, row));
    const float* const vector = batch.vectors().data() + (row * dim);
    recent_.Note(position, {&id, 1});
    taken_.ids.push_back(id);
    taken_.vectors.insert(taken_.vectors.end(), vector, vector + dim);
    for (size_t number = 0; number < taken_.columns.size(); ++number) {
      const std::span<const Value> earlier =
          parked.contains(number) ? parked.at(number) : attributes.columns[number][row];
      taken_.columns[number].Add(changes_.ValuesOf(number, id, earlier));
    }
  }
  return absl::OkStatus();
}

absl::Status AddedShards::Show(uint64_t position, const Takedowns& takedowns) {
  std::shared_ptr<const AddedPart> part;
  if (taken_.size() > 0) {
    // Merge changes no part meanwhile.
    const std::shared_ptr<const View> now = view();
    const bool has_tail = !now->parts.empty() && IsTail(now->parts.back());
    ASSIGN_OR_RETURN(part, Build(taken_, Parts(now->parts).last(has_tail ? 1 : 0), takedowns));
    taken_ = {};
  }
  std::shared_ptr<const View> old;  // freed after the lock is released
  const absl::MutexLock lock(mutex_);
  View next{position, view_->parts};
  if (part && !next.parts.empty() && IsTail(next.parts.back())) next.parts.pop_back();
  if (part) next.parts.push_back(std::move(part));
  old = std::exchange(view_, std::make_shared<View>(std::move(next)));
  return absl::OkStatus();
}

absl::StatusOr<bool> AddedShards::Merge(const Takedowns& takedowns, uint64_t most_bytes) {
  const std::shared_ptr<const View> before = view();
  Parts merged = WorthNarrowing(before->parts, shards().size(), most_bytes);
  if (merged.empty()) merged = WorthMerging(before->parts, most_bytes);
  if (merged.empty()) return false;
  ASSIGN_OR_RETURN(std::shared_ptr<const AddedPart> whole, Build({}, merged, takedowns));

  const absl::MutexLock no_changes(advancing_);
  if (whole && changes_cursor_.last().position > before->position)
    changes_.ApplyTo({{&whole->data().attributes()}}, before->position);
  const absl::MutexLock lock(mutex_);
  View next = *view_;
  const auto found = std::ranges::search(next.parts, merged);
  if (found.empty()) return false;
  const auto place = next.parts.erase(found.begin(), found.end());
  if (whole) next.parts.insert(place, std::move(whole));
  view_ = std::make_shared<View>(std::move(next));
  return true;
}

absl::StatusOr<std::shared_ptr<const AddedPart>> AddedShards::Build(AddedRows rows, Parts parts,
                                                                    const Takedowns& takedowns) const {
  std::vector<uint32_t> own = shards();
  const uint32_t count = index().shards_size();
  std::vector<const Shard*> data;
  for (const auto& part : parts) data.push_back(&part->data());
  rows.Append(data, [&](int64_t id) { return std::ranges::binary_search(own, HomeShard(id, count)); });
  if (rows.size() == 0) return nullptr;
  ASSIGN_OR_RETURN(std::shared_ptr<const Codebook> codebook,
                   Codebook::Guaranteed(index().dim(), SeedOf(index()), manifest_->calibration().settings()));
  ASSIGN_OR_RETURN(std::unique_ptr<Shard> part,
                   BuildPart(std::move(rows), index().attributes(), std::move(codebook)));
  return std::make_shared<const AddedPart>(std::move(part), std::move(own), count, takedowns);
}

}  // namespace genpin
