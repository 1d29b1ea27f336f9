#include "roles/replica/served_shard.h"

#include "base/status.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<Resident>> ServedShard::Load(const LocalGeneration& files,
                                                            const Takedowns& takedowns) {
  ASSIGN_OR_RETURN(auto data, Shard::Open(files.manifest.index(), files.manifest.calibration().settings(),
                                          files.shard, files.shard_file));
  auto loaded = std::make_unique<ServedShard>(std::move(data));
  if (loaded->ClaimHiding(takedowns.version)) loaded->Hide(takedowns);
  return loaded;
}

ServedShard::Mask ServedShard::MaskFor(uint64_t takedown_version) const {
  const absl::MutexLock lock(mutex_);
  for (const auto& [version, mask] : masks_) {
    if (version == takedown_version) return mask;
  }
  return nullptr;
}

void ServedShard::Hide(const Takedowns& takedowns) const {
  if (claimed_ != takedowns.version || takedowns.ids == nullptr) return;
  auto mask = std::make_shared<const std::vector<Bits>>(
      data_->Hide([&](int64_t id) { return takedowns.ids->contains(id); }));
  const absl::MutexLock lock(mutex_);
  masks_[1] = std::exchange(masks_[0], {takedowns.version, std::move(mask)});
}

}  // namespace genpin
