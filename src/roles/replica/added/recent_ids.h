// The ids that the item log has lately added or changed. The live audit searches later than the answer that
// it judges, and must not count those as misses.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <span>
#include <string>

#include "absl/synchronization/mutex.h"

namespace genpin {

// Thread-safe.
class RecentIds {
 public:
  static constexpr size_t kMost = 1 << 16;

  // Call before a scan can see the change.
  void Note(uint64_t position, std::span<const int64_t> ids) {
    const absl::MutexLock lock(mutex_);
    // One too many, so that the position counts as forgotten.
    for (const int64_t id : ids.last(std::min(ids.size(), kMost + 1))) noted_.emplace_back(position, id);
    for (; noted_.size() > kMost; noted_.pop_front()) forgotten_ = std::max(forgotten_, noted_.front().first);
  }

  // For a change to any number of ids.
  void ForgetThrough(uint64_t position) {
    const absl::MutexLock lock(mutex_);
    forgotten_ = std::max(forgotten_, position);
  }

  // Appends those after `position`, as int64. False if it has forgotten some.
  bool AppendSince(uint64_t position, std::string& bytes) const {
    const absl::MutexLock lock(mutex_);
    if (position < forgotten_) return false;
    for (const auto& [at, id] : noted_) {
      if (at > position) bytes.append(reinterpret_cast<const char*>(&id), sizeof id);
    }
    return true;
  }

 private:
  mutable absl::Mutex mutex_;
  std::deque<std::pair<uint64_t, int64_t>> noted_ ABSL_GUARDED_BY(mutex_);
  uint64_t forgotten_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace genpin
