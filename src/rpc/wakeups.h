#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "absl/synchronization/mutex.h"

namespace genpin::rpc {

// Calls of one server thread that have something to say. A burst of them wakes the thread once.
class Wakeups {
 public:
  struct Entry {
    uint64_t connection;
    int32_t stream;
  };

  // `notify` is called, under the lock, when the list stops being empty.
  explicit Wakeups(std::function<void()> notify) : notify_(std::move(notify)) {}

  void Add(Entry entry) {
    const absl::MutexLock lock(mutex_);
    if (!notify_) return;
    entries_.push_back(entry);
    if (entries_.size() == 1) notify_();
  }

  std::vector<Entry> Take() {
    const absl::MutexLock lock(mutex_);
    return std::exchange(entries_, {});
  }

  // From now on, Add does nothing.
  void Close() {
    const absl::MutexLock lock(mutex_);
    notify_ = nullptr;
  }

 private:
  absl::Mutex mutex_;
  std::function<void()> notify_;
  std::vector<Entry> entries_;
};

}  // namespace genpin::rpc
