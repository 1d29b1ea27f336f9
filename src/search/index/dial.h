#pragma once

#include <atomic>
#include <cstddef>

#include "absl/synchronization/mutex.h"

namespace genpin {

// A level of effort that follows how often first rounds fail for want of it. It rises within a few
// hundred queries when traffic turns harder than the sample was, and falls slowly. Thread-safe.
class Dial {
 public:
  explicit Dial(int highest) : highest_(highest) {}

  int level() const { return level_.load(std::memory_order_relaxed); }

  // Of `queries` that were planned at `level`, `failures` needed a second round.
  void Note(int level, size_t queries, size_t failures);

 private:
  const int highest_;
  std::atomic<int> level_ = 0;
  absl::Mutex mutex_;
  size_t queries_ = 0;
  size_t failures_ = 0;
};

}  // namespace genpin
