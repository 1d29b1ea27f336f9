// Which attributes requests filter or cap by. A generation that lacks one of them is held.
#pragma once

#include <map>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"

namespace genpin {

// Thread-safe.
class AttributeUse {
 public:
  // Long enough for a rare caller, and shorter than the time between two generations.
  static constexpr std::chrono::hours kMemory{1};

  // `name` is in a generation's schema, so there are few.
  void Note(std::string_view name, Instant now) {
    const absl::MutexLock lock(mutex_);
    const auto known = last_.find(name);
    (known == last_.end() ? last_[std::string(name)] : known->second) = now;
  }

  std::vector<std::string> Recent(Instant now) {
    const absl::MutexLock lock(mutex_);
    std::erase_if(last_, [&](const auto& entry) { return now - entry.second > kMemory; });
    const auto names = std::views::keys(last_);
    return {names.begin(), names.end()};
  }

 private:
  absl::Mutex mutex_;
  std::map<std::string, Instant, std::less<>> last_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
