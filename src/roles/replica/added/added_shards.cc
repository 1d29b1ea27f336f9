#include "roles/replica/added/added_shards.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "rollout/items/catalog_ids.h"

namespace genpin {
namespace {

constexpr size_t kMasksKept = 16;
// A reader that is far behind shows its progress in parts of this size, which are quick to build.
constexpr size_t kItemsAtOnce = 1 << 15;

bool IsTail(const std::shared_ptr<const AddedPart>& part) { return part->items().size() < kTailItems; }

}  // namespace

AddedPart::AddedPart(std::shared_ptr<const Shard> data, uint32_t shard_count, const Takedowns& takedowns)
    : data_(std::move(data)), served_(std::make_shared<ServedShard>(data_)), shard_count_(shard_count) {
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

AddedShards::AddedShards(ItemLog log, std::shared_ptr<const pb::Manifest> manifest,
                         std::vector<uint32_t> shards)
    : log_(log), manifest_(std::move(manifest)), shards_(std::move(shards)), held_(index().shards_size()) {
  for (const uint32_t shard : shards_) held_[shard] = true;
}

std::shared_ptr<const AddedShards::View> AddedShards::view() const {
  const absl::MutexLock lock(mutex_);
  return view_;
}

size_t AddedShards::items() const {
  size_t items = 0;
  for (const std::shared_ptr<const View> now = view(); const auto& part : now->parts)
    items += part->items().size();
  return items;
}

uint64_t AddedShards::bytes() const { return items() * AddedItemBytes(index().dim()); }

absl::Status AddedShards::Advance(const pb::ItemLogHead& head, const Takedowns& takedowns) {
  const absl::MutexLock lock(advancing_);
  const pb::ItemStream& stream = StreamOf(head, index().training_run());
  ASSIGN_OR_RETURN(const std::vector<SegmentName> unread, ListUnread(stream));
  if (!unread.empty() && stream.dim() != index().dim())
    return absl::DataLossError("the item log has vectors of another size for this training run");
  if (!unread.empty() && !in_catalog_) {
    ASSIGN_OR_RETURN(in_catalog_,
                     ReadCatalogIds(log_.catalog().store(), index(), [&](int64_t id) { return Holds(id); }));
  }
  auto next = unread.begin();
  RETURN_IF_ERROR(log_.ReadSegments(stream, unread, [&](const pb::ItemSegment& segment) {
    advancing_.AssertHeld();
    Take(segment);
    last_ = *next++;
    return taken_.size() >= kItemsAtOnce ? Show(last_.position, takedowns) : absl::OkStatus();
  }));
  return Show(head.position(), takedowns);
}

absl::StatusOr<std::vector<SegmentName>> AddedShards::ListUnread(const pb::ItemStream& stream) {
  ASSIGN_OR_RETURN(std::vector<SegmentName> unread,
                   log_.ListSegments(stream, std::max(index().position(), last_.position)));
  const bool continues =
      unread.empty() ? LastSegmentOf(stream).digest == last_.digest : unread.front().Follows(last_);
  if (last_.position <= stream.trimmed() || continues) return unread;
  LOG(WARNING) << "the store's item log has been set back, so this replica reads it anew";
  last_ = {};
  taken_ = {};
  added_.clear();
  const absl::MutexLock lock(mutex_);
  view_ = std::make_shared<View>();
  return absl::AbortedError("the item log has been set back");
}

void AddedShards::Take(const pb::ItemSegment& segment) {
  const size_t dim = index().dim();
  for (const pb::ItemBatch& batch : segment.batches()) {
    for (size_t row = 0; const int64_t id : batch.ids()) {
      const float* const vector = batch.vectors().data() + (row++ * dim);
      if (!Holds(id) || std::ranges::binary_search(*in_catalog_, id) || !added_.insert(id).second) continue;
      taken_.ids.push_back(id);
      taken_.vectors.insert(taken_.vectors.end(), vector, vector + dim);
    }
  }
}

absl::Status AddedShards::Show(uint64_t position, const Takedowns& takedowns) {
  std::shared_ptr<const AddedPart> part;
  if (taken_.size() > 0) {
    AddedRows rows = taken_;
    // Merge leaves the tail alone.
    if (const std::shared_ptr<const View> now = view(); !now->parts.empty() && IsTail(now->parts.back()))
      rows.Append(now->parts.back()->items());
    ASSIGN_OR_RETURN(part, Build(std::move(rows), takedowns));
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

absl::StatusOr<bool> AddedShards::Merge(const Takedowns& takedowns) {
  const std::shared_ptr<const View> before = view();
  std::vector<size_t> sizes;
  for (const auto& part : before->parts) {
    if (!IsTail(part)) sizes.push_back(part->items().size());
  }
  const std::span merged = std::span(before->parts).first(sizes.size()).subspan(FirstToMerge(sizes));
  if (merged.size() < 2) return false;
  AddedRows rows;
  for (const auto& part : merged) rows.Append(part->items());
  ASSIGN_OR_RETURN(std::shared_ptr<const AddedPart> whole, Build(std::move(rows), takedowns));

  const absl::MutexLock lock(mutex_);
  View next = *view_;
  const auto found = std::ranges::search(next.parts, merged);
  if (found.empty()) return false;
  next.parts.insert(next.parts.erase(found.begin(), found.end()), std::move(whole));
  view_ = std::make_shared<View>(std::move(next));
  return true;
}

absl::StatusOr<std::shared_ptr<const AddedPart>> AddedShards::Build(AddedRows rows,
                                                                    const Takedowns& takedowns) const {
  ASSIGN_OR_RETURN(std::shared_ptr<const Codebook> codebook,
                   Codebook::For(index().dim(), SeedOf(index()), manifest_->calibration().settings(),
                                 kGuaranteedMissChance));
  ASSIGN_OR_RETURN(std::unique_ptr<Shard> part,
                   BuildPart(std::move(rows), index().attributes(), std::move(codebook)));
  return std::make_shared<const AddedPart>(std::move(part), held_.size(), takedowns);
}

}  // namespace genpin
