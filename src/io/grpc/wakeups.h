#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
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

  void Add(std::span<const Entry> entries);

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

// Holds back the calls that its thread wakes until it is destroyed. A worker takes microseconds over
// each answer, so a server thread that was woken for each would sleep and write for each too.
class WakeBurst {
 public:
  WakeBurst();
  WakeBurst(const WakeBurst&) = delete;
  WakeBurst& operator=(const WakeBurst&) = delete;
  ~WakeBurst();

  // At once, if the calling thread has no burst.
  static void Wake(const std::shared_ptr<Wakeups>& thread, Wakeups::Entry entry);

 private:
  struct Held {
    std::shared_ptr<Wakeups> thread;
    std::vector<Wakeups::Entry> entries;
  };

  WakeBurst* const outer_;
  std::vector<Held> held_;
};

}  // namespace genpin::rpc
