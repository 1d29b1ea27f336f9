#pragma once

#include <array>
#include <deque>

#include "absl/functional/any_invocable.h"
#include "absl/synchronization/mutex.h"
#include "io/frames/frame.h"
#include "io/net/event_loop.h"

namespace genpin {

// Threads that take tasks by priority, and then in order. Thread-safe.
class Workers {
 public:
  Workers(const char* name, size_t threads) : loop_(name, threads) {}

  void Post(Priority priority, absl::AnyInvocable<void()> task) {
    {
      const absl::MutexLock lock(mutex_);
      tasks_[static_cast<size_t>(priority)].push_back(std::move(task));
    }
    loop_.Post([this] { Take()(); });
  }

  boost::asio::io_context& io() { return loop_.io(); }
  // Waits for the running tasks. The others never run.
  void Stop() { loop_.Stop(); }

 private:
  absl::AnyInvocable<void()> Take() {
    const absl::MutexLock lock(mutex_);
    auto& queue = *std::ranges::find_if(tasks_, [](const auto& tasks) { return !tasks.empty(); });
    absl::AnyInvocable<void()> task = std::move(queue.front());
    queue.pop_front();
    return task;
  }

  absl::Mutex mutex_;
  std::array<std::deque<absl::AnyInvocable<void()>>, kPriorities> tasks_ ABSL_GUARDED_BY(mutex_);
  EventLoop loop_;
};

}  // namespace genpin
