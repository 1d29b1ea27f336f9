#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "absl/hash/hash.h"
#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "roles/node/node.h"
#include "rollout/record/takedown_log.h"
#include "search/scan/shard.h"

namespace genpin {

// One shard of one generation, and what a replica keeps beside it. Thread-safe.
class ServedShard : public Resident {
 public:
  using Mask = std::shared_ptr<const std::vector<Bits>>;

  explicit ServedShard(std::unique_ptr<Shard> data) : data_(std::move(data)) {}

  // A Loader, but for the takedowns.
  static absl::StatusOr<std::unique_ptr<Resident>> Load(const LocalGeneration& files,
                                                        const Takedowns& takedowns);

  const Shard& data() const { return *data_; }

  // The newest mask of that version of the takedown list, or of one of the `subsets` before it. Null if it
  // has no such mask, or `check` shows that the version is another list here.
  Mask MaskFor(uint64_t takedown_version, uint32_t subsets = 0, uint32_t check = 0) const;
  // Whether the caller is the first to learn of this version, and so is to call Hide.
  bool ClaimHiding(uint64_t takedown_version, std::string_view digest = "") const {
    const size_t claim = Claim(takedown_version, digest);
    return claimed_.exchange(claim) != claim;
  }
  // Walks all items, unless a later version has been claimed.
  void Hide(const Takedowns& takedowns) const;

 private:
  struct Kept {
    uint64_t version = 0;
    uint32_t check = 0;
    Mask mask;
  };

  // A number may come to stand for another list, if this node's store was a copy.
  static size_t Claim(uint64_t version, std::string_view digest) { return absl::HashOf(version, digest); }

  const std::unique_ptr<const Shard> data_;
  mutable std::atomic<size_t> claimed_ = Claim(0, "");
  mutable absl::Mutex mutex_;
  // The newest first. Gateways learn of a version at different moments, so a few earlier ones are kept too.
  mutable std::deque<Kept> masks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
