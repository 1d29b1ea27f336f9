// When each replica last spoke to any lane of a gateway. Lanes dial on their own, so without this one would
// leave out the shards of a replica that another has already found to be back.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"

namespace genpin {

// Thread-safe.
class Sightings {
 public:
  using Last = std::atomic<Instant>;

  // All links to one address get the same.
  std::shared_ptr<Last> Of(const std::string& address) {
    const absl::MutexLock lock(mutex_);
    std::erase_if(by_address_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<Last> last = by_address_[address].lock();
    if (last == nullptr) by_address_[address] = last = std::make_shared<Last>();
    return last;
  }

 private:
  absl::Mutex mutex_;
  std::map<std::string, std::weak_ptr<Last>> by_address_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
