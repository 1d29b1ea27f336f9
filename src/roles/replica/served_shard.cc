#include "roles/replica/served_shard.h"

#include <algorithm>
#include <span>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"
#include "roles/replica/added/added_shards.h"

namespace genpin {
namespace {

// Nodes apply at most ten versions a second, so this serves a gateway that is most of a second behind.
constexpr size_t kMasksKept = 8;
// A walk for each of a stream of small changes would take a core. The gateway drops what the last mask lacks.
constexpr Duration kRest = std::chrono::seconds(2);
constexpr size_t kFewIds = 64;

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
  for (const auto& [version, own_check, mask, vouched] : masks_) {
    if (version == takedown_version && check != 0 && own_check != 0 && check != own_check) break;
    if (version <= takedown_version && takedown_version - version <= (vouched ? subsets : 0)) return mask;
  }
  return nullptr;
}

ServedShard::Mask ServedShard::MaskFor(const Restoration& list) const {
  {
    const absl::MutexLock lock(mutex_);
    for (const auto& kept : derived_) {
      if (kept.version == list.version && kept.check == list.check) return kept.mask;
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
  derived_.emplace_front(list.version, list.check, mask);
  if (derived_.size() > kMasksKept) derived_.pop_back();
  return mask;
}

bool ServedShard::ClaimHiding(const Takedowns& takedowns, Instant now) const {
  if (claimed_ || hidden_ == Claim(takedowns.version, takedowns.digest)) return false;
  const uint64_t since =
      takedowns.restored ? takedowns.restored->since : takedowns.version - takedowns.subsets;
  const absl::MutexLock lock(mutex_);
  const bool serves = !masks_.empty() && masks_.front().vouched && since <= masks_.front().version &&
                      masks_.front().version < takedowns.version &&
                      takedowns.ids->size() <= walked_ids_ + kFewIds;
  return (!serves || now >= walked_ + kRest) && !claimed_.exchange(true);
}

void ServedShard::Hide(const Takedowns& takedowns) const {
  const absl::Cleanup release = [this] { claimed_ = false; };
  const size_t claim = Claim(takedowns.version, takedowns.digest);
  if (hidden_.exchange(claim) == claim || takedowns.ids == nullptr) return;
  auto mask = std::make_shared<const Eligibility>(
      data_->Hide([&](int64_t id) { return takedowns.ids->contains(id); }));
  const absl::MutexLock lock(mutex_);
  std::erase_if(masks_, [&](const auto& kept) { return kept.version >= takedowns.version; });
  // A small takedown leaves most shards as they were.
  if (!masks_.empty() && *masks_.front().mask == *mask) mask = masks_.front().mask;
  masks_.emplace_front(takedowns.version, takedowns.Check(), std::move(mask), takedowns.vouched);
  if (masks_.size() > kMasksKept) masks_.pop_back();
  walked_ = BootClock::now();
  walked_ids_ = takedowns.ids->size();
}

}  // namespace genpin
