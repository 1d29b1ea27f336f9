#include "roles/replica/served_shard.h"

#include <algorithm>
#include <span>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"
#include "roles/replica/added/added_shards.h"
#include "search/filter/tiled/value_places.h"

namespace genpin {
namespace {

// Nodes apply at most ten versions a second, so this serves a gateway that is most of a second behind.
constexpr size_t kMasksKept = 8;

}  // namespace

absl::StatusOr<std::unique_ptr<ServedShard>> ServedShard::Load(const ScanBackEnd& back_end,
                                                               const LocalGeneration& files,
                                                               const Takedowns& takedowns) {
  ASSIGN_OR_RETURN(auto data, back_end.Load(files.manifest->index(), files.manifest->calibration().settings(),
                                            files.shard, files.shard_file));
  auto loaded = std::make_unique<ServedShard>(std::move(data));
  loaded->Hide(takedowns);
  return loaded;
}

Growth ServedShard::growth() const { return added == nullptr ? Growth() : added->GrowthOfOneShard(); }

std::unique_ptr<Resident> ServedShard::Share() const {
  auto twin = std::make_unique<ServedShard>(data_, places_);
  const absl::MutexLock ours(mutex_);
  const absl::MutexLock its(twin->mutex_);
  twin->masks_ = masks_;
  twin->added = added;
  return twin;
}

ServedShard::Mask ServedShard::MaskFor(uint64_t takedown_version, uint32_t subsets, uint32_t check) const {
  const absl::MutexLock lock(mutex_);
  for (const auto& [key, own_check, mask, vouched] : masks_) {
    const uint64_t version = key.version;
    if (version == takedown_version && check != 0 && own_check != 0 && check != own_check) break;
    if (version <= takedown_version && takedown_version - version <= (vouched ? subsets : 0)) return mask;
  }
  return nullptr;
}

ServedShard::Mask ServedShard::MaskFor(const Restoration& list) const {
  {
    const absl::MutexLock lock(mutex_);
    for (const auto& kept : derived_) {
      if (kept.key.version == list.version && kept.check == list.check) return kept.mask;
    }
  }
  Mask mask = MaskFor(list.version, list.subsets, list.check);
  if (mask == nullptr) return nullptr;
  Eligibility less = data_->Show(*mask, [&](int64_t id) { return list.ids.contains(id); });
  const absl::MutexLock lock(mutex_);
  if (!derived_.empty() && *derived_.front().mask == less) {
    mask = derived_.front().mask;
  } else if (*mask != less) {
    mask = std::make_shared<const Eligibility>(std::move(less));
  }
  derived_.emplace_front(TakedownKey{list.version}, list.check, mask);
  if (derived_.size() > kMasksKept) derived_.pop_back();
  return mask;
}

bool ServedShard::ClaimHiding(const Takedowns& takedowns) const {
  return hidden_ != Claim(takedowns.version, takedowns.digest) && !claimed_.exchange(true);
}

ServedShard::Mask ServedShard::Amend(const Mask& earlier, std::span<const int64_t> ids,
                                     const IdSet& list) const {
  std::vector<Bits> hidden;  // a copy, once one differs
  for (const int64_t id : ids) {
    const std::optional<uint32_t> place = places_->FindPlace(id);
    if (!place) continue;
    const size_t tile = *place / kTileItems;
    if (earlier->Admits(tile, *place % kTileItems) != list.contains(id)) continue;
    if (hidden.empty()) hidden.assign(earlier->hidden().begin(), earlier->hidden().end());
    list.contains(id) ? Mark(hidden[tile], *place) : Unmark(hidden[tile], *place);
  }
  return hidden.empty() ? earlier : std::make_shared<const Eligibility>(std::move(hidden));
}

ServedShard::Mask ServedShard::MakeMask(const Takedowns& takedowns) const {
  absl::ReleasableMutexLock lock(mutex_);
  const Kept last = masks_.empty() ? Kept() : masks_.front();
  lock.Release();
  const IdSet& list = *takedowns.ids;
  const auto steps = takedowns.StepsBetween(last.key, takedowns.key());
  if (last.mask != nullptr && !steps.empty() && std::ranges::none_of(steps, &TakedownStep::whole)) {
    std::vector<int64_t> changed;
    for (const auto& step : steps) {
      for (const std::vector<int64_t>* ids : {&step->changes.added, &step->changes.removed})
        changed.insert(changed.end(), ids->begin(), ids->end());
    }
    return Amend(last.mask, changed, list);
  }
  const Mask mask =
      list.size() <= data_->size()
          ? Amend(std::make_shared<const Eligibility>(data_->places().every_item()),
                  IdSet::Cursor(list).Take(list.size()), list)
          : std::make_shared<const Eligibility>(data_->Hide([&](int64_t id) { return list.contains(id); }));
  // A pass is cheaper if all its queries have the very same mask.
  return last.mask != nullptr && *last.mask == *mask ? last.mask : mask;
}

void ServedShard::Hide(const Takedowns& takedowns) const {
  const absl::Cleanup release = [this] { claimed_ = false; };
  const size_t claim = Claim(takedowns.version, takedowns.digest);
  if (hidden_.exchange(claim) == claim || takedowns.ids == nullptr) return;
  Mask mask = MakeMask(takedowns);
  const absl::MutexLock lock(mutex_);
  std::erase_if(masks_, [&](const auto& kept) { return kept.key.version >= takedowns.version; });
  masks_.emplace_front(takedowns.key(), takedowns.Check(), std::move(mask), takedowns.vouched);
  if (masks_.size() > kMasksKept) masks_.pop_back();
}

}  // namespace genpin
