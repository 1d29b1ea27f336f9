// How other threads tell a server's thread that answers are ready.
#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "absl/synchronization/mutex.h"

namespace genpin::net {

// What all kinds of Wakeups share. Make one with make_shared. Thread-safe, and may outlive its server.
class Waker : public std::enable_shared_from_this<Waker> {
 public:
  // `notify` must lead to a Take. It is called under the lock, and not again before that.
  explicit Waker(std::function<void()> notify) : notify_(std::move(notify)) {}

  // From now on, Add does nothing.
  void Close();

 protected:
  // At once, if the calling thread has no burst.
  void NotifySoon();

  absl::Mutex mutex_;
  std::function<void()> notify_ ABSL_GUARDED_BY(mutex_);
  bool notified_ ABSL_GUARDED_BY(mutex_) = false;

 private:
  friend class WakeBurst;

  void Notify();
};

// The calls of one server thread that have something to say. A burst of them wakes the thread once.
template <typename Entry>
class Wakeups final : public Waker {
 public:
  using Waker::Waker;

  void Add(Entry entry) {
    absl::ReleasableMutexLock lock(mutex_);
    if (!notify_) return;
    entries_.push_back(std::move(entry));
    lock.Release();
    NotifySoon();
  }

  std::vector<Entry> Take() {
    const absl::MutexLock lock(mutex_);
    notified_ = false;
    return std::exchange(entries_, {});
  }

 private:
  std::vector<Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

// Holds back its thread's wake-ups until it is destroyed. A worker takes microseconds over each answer, so a
// server thread that was woken for each would sleep and write for each too.
class WakeBurst {
 public:
  WakeBurst();
  WakeBurst(const WakeBurst&) = delete;
  WakeBurst& operator=(const WakeBurst&) = delete;
  ~WakeBurst();

 private:
  friend class Waker;

  WakeBurst* const outer_;
  std::vector<std::shared_ptr<Waker>> held_;
};

}  // namespace genpin::net
