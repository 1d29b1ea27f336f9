#include "roles/replica/added/added_parts.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/status.h"
#include "search/filter/tiled/value_places.h"
#include "search/format/homes.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

constexpr size_t kMasksKept = 16;

bool IsTail(const std::shared_ptr<const AddedPart>& part) { return part->items().size() < kTailItems; }

std::vector<std::vector<uint32_t>> PlacesByShard(const Shard& part, const std::vector<uint32_t>& shards,
                                                 uint32_t shard_count) {
  std::vector<std::vector<uint32_t>> places(shards.size());
  const std::span items = part.places().items();
  for (uint32_t place = 0; place < items.size(); ++place) {
    if (!part.places().every_item().Admits(place / kTileItems, place % kTileItems)) continue;
    const uint32_t home = HomeShard(part.ids()[items[place]], shard_count);
    places[std::ranges::lower_bound(shards, home) - shards.begin()].push_back(place);
  }
  for (std::vector<uint32_t>& own : places) own.shrink_to_fit();
  return places;
}

// The last row of parts that pays and has at most so many bytes. Empty if there is none.
AddedParts WorthMerging(AddedParts parts, uint64_t most_bytes) {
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
AddedParts WorthNarrowing(AddedParts parts, size_t shards, uint64_t most_bytes) {
  const auto found = std::ranges::find_if(parts, [&](const auto& part) {
    return part->shards().size() > shards && part->bytes() / part->shards().size() * shards <= most_bytes;
  });
  return found == parts.end() ? AddedParts() : AddedParts(found, 1);
}

}  // namespace

AddedPart::AddedPart(std::shared_ptr<const Shard> data, std::vector<uint32_t> shards, uint32_t shard_count,
                     const Takedowns& takedowns)
    : data_(std::move(data)),
      served_(std::make_shared<ServedShard>(data_)),
      shards_(std::move(shards)),
      places_(PlacesByShard(*data_, shards_, shard_count)),
      bytes_(AddedBytes(items().dim, items().size(), items().attributes)) {
  served_->Hide(takedowns);
}

ServedShard::Mask AddedPart::Only(const std::vector<uint32_t>& shards, const ServedShard::Mask& base) const {
  if (std::ranges::includes(shards, shards_)) return base;
  const absl::MutexLock lock(mutex_);
  for (const Narrowed& kept : masks_) {
    if (kept.base == base && kept.shards == shards) return kept.mask;
  }
  const std::span before = (base ? *base : data_->places().every_item()).hidden();
  std::vector<Bits> hidden(before.begin(), before.end());
  for (size_t own = 0; own < shards_.size(); ++own) {
    if (std::ranges::binary_search(shards, shards_[own])) continue;
    for (const uint32_t place : places_[own]) Mark(hidden[place / kTileItems], place);
  }
  if (masks_.size() == kMasksKept) masks_.pop_back();
  return masks_.emplace_front(shards, base, std::make_shared<const Eligibility>(std::move(hidden))).mask;
}

AddedParts TailOf(AddedParts parts) { return parts.last(!parts.empty() && IsTail(parts.back()) ? 1 : 0); }

AddedParts WorthRebuilding(AddedParts parts, size_t shards, uint64_t most_bytes) {
  const AddedParts wide = WorthNarrowing(parts, shards, most_bytes);
  return wide.empty() ? WorthMerging(parts, most_bytes) : wide;
}

absl::StatusOr<std::shared_ptr<const AddedPart>> BuildAddedPart(const pb::Manifest& manifest,
                                                                std::vector<uint32_t> shards, AddedRows rows,
                                                                AddedParts parts,
                                                                const Takedowns& takedowns) {
  const uint32_t count = manifest.index().shards_size();
  std::vector<const Shard*> data;
  for (const auto& part : parts) data.push_back(&part->data());
  rows.Append(data, [&](int64_t id) { return std::ranges::binary_search(shards, HomeShard(id, count)); });
  if (rows.size() == 0) return nullptr;
  ASSIGN_OR_RETURN(std::shared_ptr<const Codebook> codebook,
                   Codebook::Guaranteed(manifest.index().dim(), SeedOf(manifest.index()),
                                        manifest.calibration().settings()));
  ASSIGN_OR_RETURN(std::unique_ptr<Shard> part,
                   BuildPart(std::move(rows), manifest.index().attributes(), std::move(codebook)));
  return std::make_shared<const AddedPart>(std::move(part), std::move(shards), count, takedowns);
}

}  // namespace genpin
