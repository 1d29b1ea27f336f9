#include "roles/replica/added/added_shards.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "absl/log/log.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/threads.h"
#include "io/store/deadline.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/separations.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

// A reader that is far behind shows its progress in parts of this size, which are quick to build.
constexpr size_t kItemsAtOnce = 1 << 15;
constexpr std::chrono::seconds kPatienceWithStore{2};

}  // namespace

absl::Status ReserveConfirmed(MemoryEntry& entry, uint64_t total) {
  absl::Status status = entry.Reserve(total, MemoryClaim::kConfirmed);
  if (!absl::IsResourceExhausted(status)) return status;
  return absl::ResourceExhaustedError(absl::StrFormat(
      "it has stopped following the item log, since %d MiB of added items and changed attributes would pass "
      "its limit; give the node more memory, or add replicas",
      total >> 20));
}

AddedShards::AddedShards(std::shared_ptr<SegmentReader> reader, std::shared_ptr<const pb::Manifest> manifest,
                         std::vector<uint32_t> shards, Path data_dir, const std::vector<uint32_t>& shelved,
                         std::shared_ptr<MemoryLedger> ledger, const pb::ItemLogEntry& entry,
                         std::shared_ptr<LoggedTexts> texts)
    : manifest_(std::move(manifest)),
      ledger_(std::move(ledger)),
      reader_(std::move(reader), index(), data_dir, shelved.empty() ? shards : shelved, ledger_),
      texts_(std::move(texts)),
      versions_(std::make_unique<ItemVersions>(index(), Separated(index().attributes(), entry), shards,
                                               std::move(data_dir), *texts_)),
      shards_(std::move(shards)),
      changes_(std::make_shared<SharedChanges>(versions_->schema())) {
  reader_.FetchOnly(shards_);
  changes_->Share(*texts_, shards_.size());
}

AddedShards::~AddedShards() { changes_->Share(*texts_, 0); }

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

uint64_t AddedShards::ChangedBytesOf(size_t shards) const {
  return (changes_->bytes() * shards / changes_->shards()) + (own_bytes_ * shards / shards_.size());
}

Growth AddedShards::growth() const {
  const absl::MutexLock lock(mutex_);
  Growth growth{.changed_bytes = ChangedBytesOf(shards_.size()), .position = view_->position};
  for (const auto& part : view_->parts) growth.added_bytes += part->bytes();
  return growth;
}

Growth AddedShards::GrowthOfOneShard() const {
  const absl::MutexLock lock(mutex_);
  Growth growth{.changed_bytes = ChangedBytesOf(1), .position = view_->position};
  growth.shards_together = changes_->shards();
  for (const auto& part : view_->parts) {
    growth.added_bytes += part->bytes() / part->shards().size();
    growth.added_items += part->items().size() / part->shards().size();
  }
  return growth;
}

bool AddedShards::Attach(const ServedShard& shard) {
  const absl::MutexLock lock(advancing_);
  changes_->Read([&](const AttributeChanges& all) {
    all.ApplyTo(shard.data().attributes(), shard.places(), index().position());
  });
  std::erase_if(attached_, [](const Attached& one) { return one.shard.expired(); });
  attached_.push_back({shard.shared_data(), shard.shared_places()});
  ever_attached_.insert(shard.data().number());
  return versions_->HoldsShard(shard.data().number());
}

void AddedShards::LetGo(absl::FunctionRef<bool(uint32_t, uint32_t)> assigned) {
  const absl::MutexLock lock(advancing_);
  if (taken_.size() > 0) return;
  std::vector<bool> stays(index().shards_size());
  for (const Attached& one : attached_) {
    if (const std::shared_ptr<const LoadedShard> shard = one.shard.lock()) stays[shard->number()] = true;
  }
  std::vector<uint32_t> kept = shards();
  for (const uint32_t shard : kept) {
    if (!ever_attached_.contains(shard)) stays[shard] = assigned(index().shards_size(), shard);
  }
  if (std::erase_if(kept, [&](uint32_t shard) { return !stays[shard]; }) == 0 || kept.empty()) return;
  versions_->HoldOnly(kept);
  reader_.FetchOnly(kept);
  changes_->Share(*texts_, kept.size());
  const absl::MutexLock showing(mutex_);
  shards_ = std::move(kept);
}

bool AddedShards::ShareChangesOf(AddedShards& older) {
  const auto state_of = [](AddedShards& one) {
    const absl::MutexLock lock(one.advancing_);
    return std::tuple(
        one.changes_, one.versions_->schema(),
        std::tuple(one.epoch_, one.changes_cursor_.last().ToString(), one.changes_read_.load()));
  };
  auto [changes, schema, read] = state_of(older);
  const auto [own, own_schema, own_read] = state_of(*this);
  if (own == changes) return true;
  if (own_read != read || !std::ranges::equal(own_schema, schema, TakesTheSame)) return false;
  {
    const absl::MutexLock lock(advancing_);
    changes->Share(*texts_, shards().size());
    const absl::MutexLock showing(mutex_);
    changes_ = std::move(changes);
  }
  own->Share(*texts_, 0);  // Scans need `mutex_`, and this may wait for a load.
  for (AddedShards* const one : {this, &older}) one->entry_.Settle(one->growth().bytes());
  return true;
}

absl::Status AddedShards::Advance(const pb::ItemLogHead& head, const Takedowns& takedowns,
                                  const Reserver& reserve) {
  const absl::MutexLock lock(advancing_);
  const absl::Cleanup settle = [&] { entry_.Settle(growth().bytes()); };
  const Schema schema = Separated(index().attributes(), head.entry());
  return std::ranges::equal(schema, versions_->schema(), TakesTheSame)
             ? ReadOn(head, takedowns, reserve)
             : ReadAnew(schema, head, takedowns, reserve);
}

absl::Status AddedShards::ReadAnew(const Schema& schema, const pb::ItemLogHead& head,
                                   const Takedowns& takedowns, const Reserver& reserve) {
  AddedShards anew(reader_.segments(), manifest_, shards(), reader_.data_dir(), shelf().shards(), ledger_,
                   head.entry(), texts_);
  RETURN_IF_ERROR(anew.Advance(head, takedowns, reserve));
  std::vector<std::function<void(const AttributeChanges&)>> corrections;
  for (const Attached& one : attached_) {
    const std::shared_ptr<const LoadedShard> shard = one.shard.lock();
    const std::shared_ptr<const IdPlaces> places = one.places.lock();
    if (!shard || !places) continue;
    ASSIGN_OR_RETURN(auto undo, UndoFor(schema, shard->number(), *places));
    corrections.emplace_back([=, this](const AttributeChanges& all) {
      all.ApplyTo(shard->attributes(), *places, index().position(), undo);
    });
  }
  recent_.ForgetThrough(head.position());
  for (const auto& correct : corrections) anew.changes_->Read(correct);

  const absl::MutexLock its(anew.advancing_);
  epoch_ = anew.epoch_;
  additions_ = anew.additions_;
  taken_ = {};
  versions_.swap(anew.versions_);
  parked_through_ = anew.parked_through_;
  changes_cursor_ = anew.changes_cursor_;
  own_bytes_ = anew.own_bytes_.load();
  std::shared_ptr<const View> view = anew.view();  // the old one is freed after the lock is released
  const absl::MutexLock lock(mutex_);
  changes_.swap(anew.changes_);
  view_.swap(view);
  changes_read_ = anew.changes_read();
  return absl::OkStatus();
}

absl::StatusOr<std::vector<ShardAttributes::Changes>> AddedShards::UndoFor(const Schema& schema,
                                                                           uint32_t shard,
                                                                           const IdPlaces& places) const {
  std::vector<ShardAttributes::Changes> all;
  ASSIGN_OR_RETURN(const auto exported, reader_.ReadExported(shard));
  const auto& [ids, attributes] = exported;
  for (int number = 0; number < schema.size(); ++number) {
    if (TakesTheSame(schema[number], versions_->schema()[number])) continue;
    ShardAttributes::Changes undo;
    ColumnBuilder column;
    changes_->Read([&](const AttributeChanges& changes) {
      for (size_t row = 0; row < ids.size(); ++row) {
        const std::optional<uint32_t> item =
            changes.Has(number, ids[row]) ? places.Find(ids[row]) : std::nullopt;
        if (!item) continue;
        undo.items.push_back(*item);
        column.Add(attributes.columns[number][row]);
      }
    });
    if (undo.items.empty()) continue;
    *undo.attributes.schema.Add() = schema[number];
    undo.attributes.columns.push_back(std::move(column).Build());
    all.push_back(std::move(undo));
  }
  return all;
}

absl::Status AddedShards::ReadOn(const pb::ItemLogHead& head, const Takedowns& takedowns,
                                 const Reserver& reserve) {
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
  absl::Status status = ReadChanges(head, reserve);
  if (!absl::IsResourceExhausted(status)) status.Update(ReadAdditions(head, takedowns, reserve));
  if (additions_.contradicted() || changes_cursor_.contradicted()) status.Update(claim_nothing());
  return status;
}

absl::Status AddedShards::ReadAdditions(const pb::ItemLogHead& head, const Takedowns& takedowns,
                                        const Reserver& reserve) {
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
  uint64_t held = growth().bytes();
  uint64_t unshown = 0;  // bytes
  const auto take = [&](const SegmentName& name, const pb::ItemSegment& segment) -> absl::Status {
    advancing_.AssertHeld();
    for (const pb::ItemBatch& batch : segment.batches()) {
      if (PositionOf(segment, batch) <= std::max(index().position(), stream.trimmed())) continue;
      ASSIGN_OR_RETURN(const Attributes given, ColumnsOf(batch));
      unshown += AddedBytes(index().dim(), batch.ids_size(), given);
      RETURN_IF_ERROR(reserve(entry_, held + unshown));
      RETURN_IF_ERROR(Take(batch, given, PositionOf(segment, batch)));
      // Rows are copied several times on their way into a part.
      if (taken_.size() < kItemsAtOnce && unshown < std::max(ledger_->spare() / 16, kLeastStepBytes))
        continue;
      unshown = 0;
      RETURN_IF_ERROR(show());
      held = growth().bytes();
    }
    additions_.MoveTo(name);
    return absl::OkStatus();
  };
  absl::Status status = unread.empty() ? absl::OkStatus() : ReadCatalog();
  if (status.ok()) status = reader_.Fetch(stream, unread, take);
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
    if (!versions_->Holds(addition.ids(row))) continue;
    Repeat repeat{.ignored = !versions_->WasAddedWith(addition.ids(row), addition.digests(row))};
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
  if (versions_->knows_catalog()) return absl::OkStatus();
  ASSIGN_OR_RETURN(std::vector<int64_t> ids, reader_.ReadCatalog(shards()));
  versions_->SetCatalog(std::move(ids));
  return absl::OkStatus();
}

absl::Status AddedShards::ReadChanges(const pb::ItemLogHead& head, const Reserver& reserve) {
  changes_read_ = std::min(changes_read_.load(), head.position());
  const pb::ItemStream& stream =
      index().attributes().empty() ? pb::ItemStream::default_instance() : StreamOf(head, "");
  ASSIGN_OR_RETURN(StreamCursor::Way way, changes_cursor_.Resume(reader_.log(), stream));
  const bool from_start = !way.unread;
  // A change that the store has lost still holds here, unless a later one replaces it.
  if (from_start) {
    parked_through_ = 0;
    ASSIGN_OR_RETURN(way.unread, reader_.ListChanges(stream));
  }
  std::vector<SegmentName> unread = std::move(way.unread).value_or(std::vector<SegmentName>());
  uint64_t end = head.position();
  // Part of a repeat would set values back, so it is read once it is whole.
  for (; stream.repeat_through() > 0 && !unread.empty() && unread.back().position > stream.repeat_through();
       unread.pop_back())
    end = unread.back().position - 1;
  if (unread.empty()) {
    changes_read_ = end;
    return absl::OkStatus();
  }
  if (from_start && index().position() > 0) {
    const StoreDeadline deadline(kPatienceWithStore);
    ReadCatalog().IgnoreError();  // here it only saves disk
  }
  AttributeChanges later(versions_->schema());
  std::vector<SegmentName> read;
  const absl::Status status = reader_.Fetch(
      stream, unread, [&](const SegmentName& name, const pb::ItemSegment& segment) -> absl::Status {
        advancing_.AssertHeld();
        for (const pb::ItemBatch& batch : segment.batches()) {
          ASSIGN_OR_RETURN(const Attributes attributes, ColumnsOf(batch));
          const uint64_t position = PositionOf(segment, batch);
          if (position <= index().position()) {
            if (position > parked_through_) versions_->Park(batch.ids(), attributes);
            continue;
          }
          RETURN_IF_ERROR(reserve(entry_, growth().bytes() + later.bytes() + ChangedBytes(attributes)));
          recent_.Note(position, batch.ids());
          changes_->KeepTexts(attributes.texts);
          later.Note(position, batch.ids(), attributes);
        }
        parked_through_ = std::max(parked_through_, name.position);
        read.push_back(name);
        return absl::OkStatus();
      });
  StreamCursor reached = changes_cursor_;
  if (!read.empty()) reached.MoveTo(read.back());
  const uint64_t whole = status.ok() ? end : reached.WholeThrough(unread, end);
  const bool past_repeats = stream.repeat_through() == 0 && whole >= stream.repeat_after();
  // Part of a reading counts unless it would set values back, as it may in a repeat. But a pack lacks the
  // values that later ones have replaced, so it must have come as far as the segments that are never packed.
  if (!status.ok() && (!absl::IsUnavailable(status) || !past_repeats ||
                       whole < std::max(changes_read_.load(), changes_->through()) ||
                       whole + 1 < RecentSegmentsOf(stream).front().position))
    return status;
  for (const Attached& one : attached_) {
    const std::shared_ptr<const LoadedShard> shard = one.shard.lock();
    const std::shared_ptr<const IdPlaces> places = one.places.lock();
    if (shard && places) later.ApplyTo(shard->attributes(), *places, index().position());
  }
  for (const std::shared_ptr<const View> now = view(); const auto& part : now->parts)
    later.ApplyTo(part->data().attributes(), part->served()->places(), 0);
  changes_->Absorb(std::move(later), whole);
  changes_->Read([&](const AttributeChanges& all) {
    texts_->Sweep([&](LoggedTexts::Visitor visit) { all.VisitStrings(visit); });
  });
  own_bytes_ = versions_->bytes();
  changes_cursor_ = reached;
  changes_read_ = whole;
  reader_.DropPackedChanges(read);
  return status;
}

absl::StatusOr<std::vector<SegmentName>> AddedShards::ListUnread(const pb::ItemStream& stream) {
  ASSIGN_OR_RETURN(StreamCursor::Way way, additions_.Resume(reader_.log(), stream));
  if (way.unread) return *std::move(way.unread);
  if (way.set_back) {
    LOG(WARNING) << "the item log has been restored, so this replica reads it anew";
    taken_ = {};
    versions_->ForgetAdditions();
    const absl::MutexLock lock(mutex_);
    view_ = std::make_shared<View>();
  }
  return reader_.ListAdditions(stream);
}

absl::Status AddedShards::Take(const pb::ItemBatch& batch, const Attributes& given, uint64_t position) {
  const size_t before = taken_.size();
  absl::Status status = changes_->Read([&](const AttributeChanges& all) {
    advancing_.AssertHeld();
    return versions_->Add(batch, given, all, taken_);
  });
  own_bytes_ = versions_->bytes();
  for (const int64_t& id : std::span(taken_.ids).subspan(before)) recent_.Note(position, {&id, 1});
  return status;
}

absl::Status AddedShards::Show(uint64_t position, const Takedowns& takedowns) {
  std::shared_ptr<const AddedPart> part;
  if (taken_.size() > 0) {
    // Merge changes no part meanwhile.
    const std::shared_ptr<const View> now = view();
    ASSIGN_OR_RETURN(part, BuildAddedPart(*manifest_, shards(), taken_, TailOf(now->parts), takedowns));
    taken_ = {};
  }
  std::shared_ptr<const View> old;  // freed after the lock is released
  const absl::MutexLock lock(mutex_);
  View next{position, view_->parts};
  if (part && !TailOf(next.parts).empty()) next.parts.pop_back();
  if (part) next.parts.push_back(std::move(part));
  old = std::exchange(view_, std::make_shared<View>(std::move(next)));
  return absl::OkStatus();
}

void AddedShards::SettleAttributes(uint64_t most_bytes) {
  std::vector<std::weak_ptr<const LoadedShard>> all;
  {
    const absl::MutexLock lock(advancing_);
    for (const Attached& one : attached_) all.push_back(one.shard);
  }
  for (const std::shared_ptr<const View> now = view(); const auto& part : now->parts)
    all.push_back(part->served()->shared_data());
  for (const auto& one : all) {
    const std::shared_ptr<const LoadedShard> shard = one.lock();
    while (shard && !BackgroundCancelled() && shard->attributes().Settle(most_bytes)) RestInBackground();
  }
}

absl::StatusOr<bool> AddedShards::Merge(const Takedowns& takedowns, uint64_t most_bytes) {
  const std::shared_ptr<const View> before = view();
  const AddedParts merged = WorthRebuilding(before->parts, shards().size(), most_bytes);
  if (merged.empty()) return false;
  ASSIGN_OR_RETURN(std::shared_ptr<const AddedPart> whole,
                   BuildAddedPart(*manifest_, shards(), {}, merged, takedowns));

  const absl::MutexLock no_changes(advancing_);
  if (whole && changes_cursor_.last().position > before->position) {
    changes_->Read([&](const AttributeChanges& all) {
      all.ApplyTo(whole->data().attributes(), whole->served()->places(), before->position);
    });
  }
  const absl::Cleanup settle = [&] { entry_.Settle(growth().bytes()); };
  const absl::MutexLock lock(mutex_);
  View next = *view_;
  const auto found = std::ranges::search(next.parts, merged);
  if (found.empty()) return false;
  const auto place = next.parts.erase(found.begin(), found.end());
  if (whole) next.parts.insert(place, std::move(whole));
  view_ = std::make_shared<View>(std::move(next));
  return true;
}

}  // namespace genpin
