#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <deque>
#include <thread>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "io/frames/frame.h"
#include "io/net/event_loop.h"

namespace genpin {

// Threads that take tasks by priority, and then in order. A task is never interrupted, so those that are not
// ordinary leave the cores that ordinary ones have lately needed, and a spare thread in any case.
// Thread-safe.
class Workers {
 public:
  static constexpr size_t kSpareThreads = 1;

  // How many tasks that are not ordinary run at once, and how each rests, so as to keep within some cores.
  struct Pace {
    static Pace Within(double cores);

    size_t tasks;
    double rest;
  };

  // Throws, as std::thread does, if they cannot start. If the cores are `all` that the process has, what its
  // other threads need counts as ordinary work.
  Workers(const char* name, size_t cores, bool all = false);
  ~Workers() { Stop(); }

  void Post(Priority priority, absl::AnyInvocable<void()> task);
  // For a task that runs no tower and finishes what another began. It goes before the others of its priority,
  // so a burst is answered as it is worked through.
  void PostShort(Priority priority, absl::AnyInvocable<void()> task);

  // How long such a task should sleep for each second that it computes, so as to leave those cores.
  double RestFor(Priority priority) const { return priority == Priority::kOrdinary ? 0 : rest_.load(); }

  // For timers, whose actions must be brief.
  boost::asio::io_context& io() { return loop_.io(); }
  // Waits for the running tasks. The others never run.
  void Stop();

 private:
  using Tasks = std::deque<absl::AnyInvocable<void()>>;

  // Not std::binary_semaphore, which spins and yields before it sleeps.
  struct Bell {
    Bell() { sem_init(&rung, 0, 0); }
    void Ring() { sem_post(&rung); }
    void Await() {
      while (sem_wait(&rung) != 0) continue;
    }

    sem_t rung{};
  };

  enum Queue : uint8_t { kOrdinaryShort, kOrdinary, kShort, kCostly, kAudit, kNone };

  void Add(Queue queue, absl::AnyInvocable<void()> task);
  size_t MostAwake() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  double OtherThreadsCpu();
  void DivideCores(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whose first task may start.
  Queue Next(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The thread that fell asleep last, since its caches are the warmest. The caller rings it without the lock.
  Bell* TakeSleeper() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Work(Bell& own);

  const size_t cores_;
  const bool all_cores_;
  std::vector<clockid_t> clocks_;  // of the threads' CPU
  std::atomic<double> rest_ = 0;
  absl::Mutex mutex_;
  std::array<Tasks, kNone> tasks_ ABSL_GUARDED_BY(mutex_);
  size_t awake_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t running_others_ ABSL_GUARDED_BY(mutex_) = 0;  // costly tasks and audits
  size_t most_others_ ABSL_GUARDED_BY(mutex_) = cores_;
  double needed_ ABSL_GUARDED_BY(mutex_) = 0;  // cores, by ordinary tasks
  Duration ordinary_time_ ABSL_GUARDED_BY(mutex_){};
  double other_threads_cpu_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant counted_from_ ABSL_GUARDED_BY(mutex_) = BootClock::now();
  std::deque<Bell> bells_;
  std::vector<Bell*> asleep_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> stopped_ = false;
  EventLoop loop_;
  std::vector<std::jthread> threads_;
};

}  // namespace genpin
