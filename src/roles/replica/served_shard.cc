#include "roles/replica/served_shard.h"

#include <algorithm>
#include <span>

#include "base/status.h"

namespace genpin {
namespace {

// Nodes apply at most ten versions a second, so this serves a gateway that is most of a second behind.
constexpr size_t kMasksKept = 8;

}  // namespace

absl::StatusOr<std::unique_ptr<Resident>> ServedShard::Load(const LocalGeneration& files,
                                                            const Takedowns& takedowns) {
  ASSIGN_OR_RETURN(auto data, Shard::Open(files.manifest.index(), files.manifest.calibration().settings(),
                                          files.shard, files.shard_file));
  auto loaded = std::make_unique<ServedShard>(std::move(data));
  if (loaded->ClaimHiding(takedowns.version, takedowns.digest)) loaded->Hide(takedowns);
  return loaded;
}

ServedShard::Mask ServedShard::MaskFor(uint64_t takedown_version, uint32_t subsets, uint32_t check) const {
  const absl::MutexLock lock(mutex_);
  for (const auto& [version, own_check, mask] : masks_) {
    if (version == takedown_version && check != 0 && own_check != 0 && check != own_check) break;
    if (version <= takedown_version && takedown_version - version <= subsets) return mask;
  }
  return nullptr;
}

void ServedShard::Hide(const Takedowns& takedowns) const {
  if (claimed_ != Claim(takedowns.version, takedowns.digest) || takedowns.ids == nullptr) return;
  auto mask = std::make_shared<const std::vector<Bits>>(
      data_->Hide([&](int64_t id) { return takedowns.ids->contains(id); }));
  const absl::MutexLock lock(mutex_);
  std::erase_if(masks_, [&](const auto& kept) { return kept.version >= takedowns.version; });
  // Frames share a scan only if they share a mask, and a small takedown leaves most shards as they were.
  if (!masks_.empty() &&
      std::ranges::equal(std::as_bytes(std::span(*masks_.front().mask)), std::as_bytes(std::span(*mask))))
    mask = masks_.front().mask;
  masks_.emplace_front(takedowns.version, takedowns.Check(), std::move(mask));
  if (masks_.size() > kMasksKept) masks_.pop_back();
}

}  // namespace genpin
