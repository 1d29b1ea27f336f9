// Linked into every program that is built with TSan, which cannot see into the prebuilt Abseil and would
// report a race on all that an absl::Mutex guards. These definitions stand in front of the library's, and
// tell TSan of each lock and unlock.
#include <dlfcn.h>
#include <sanitizer/tsan_interface.h>

#include <csignal>

#include "absl/base/internal/spinlock_wait.h"
#include "absl/synchronization/mutex.h"
#include "absl/synchronization/notification.h"

// The AWS SDK does not join its threads.
extern "C" const char* __tsan_default_suppressions() { return "thread:aws_thread_launch"; }

extern "C" const char* __tsan_default_options() {
  return "halt_on_error=1:ignore_noninstrumented_modules=1:allow_addr2line=1";
}

extern "C" decltype(sigaction) __sigaction, __interceptor_sigaction;

// TSan holds a timer's signal back until instrumented code runs, which a tower's endless loop never does. So
// the kernel delivers that one itself.
extern "C" int sigaction(int signal, const struct sigaction* action, struct sigaction* before) noexcept {
  return (signal == SIGPROF ? __sigaction : __interceptor_sigaction)(signal, action, before);
}

namespace {

using absl::Condition;
using absl::Mutex;
using absl::synchronization_internal::KernelTimeout;

// The library's definition of the function that calls this.
template <typename Function>
[[gnu::noinline]] Function* Hidden() {
  Dl_info caller{};
  dladdr(__builtin_return_address(0), &caller);
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, caller.dli_sname));
}

// Abseil tests a condition on any thread, with the mutex held in a way that does not pass through here.
struct SeenCondition {
  Mutex* mutex;
  const Condition& condition;

  // Unchecked, since one waiter may test another's condition, and has to read `mutex` to be ordered after it.
  [[clang::no_sanitize("thread")]] static bool Holds(void* self) {
    const auto& [mutex, condition] = *static_cast<SeenCondition*>(self);
    __tsan_acquire(mutex);
    const bool holds = condition.Eval();
    __tsan_release(mutex);
    return holds;
  }
};

bool Acquired(Mutex* mutex, bool result) {
  __tsan_acquire(mutex);
  return result;
}

}  // namespace

void Mutex::lock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  static auto* const real = Hidden<void(Mutex*)>();
  real(this);
  __tsan_acquire(this);
}

void Mutex::lock_shared() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  static auto* const real = Hidden<void(Mutex*)>();
  real(this);
  __tsan_acquire(this);
}

bool Mutex::try_lock() {
  static auto* const real = Hidden<bool(Mutex*)>();
  return real(this) && Acquired(this, true);
}

bool Mutex::try_lock_shared() {
  static auto* const real = Hidden<bool(Mutex*)>();
  return real(this) && Acquired(this, true);
}

void Mutex::unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  static auto* const real = Hidden<void(Mutex*)>();
  __tsan_release(this);
  real(this);
}

void Mutex::unlock_shared() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  static auto* const real = Hidden<void(Mutex*)>();
  __tsan_release(this);
  real(this);
}

bool Mutex::LockWhenCommon(const Condition& cond, KernelTimeout t, bool write) {
  static auto* const real = Hidden<bool(Mutex*, const Condition&, KernelTimeout, bool)>();
  SeenCondition seen{this, cond};
  __tsan_release(this);  // so that other threads may read `seen`
  return Acquired(this, real(this, Condition(&SeenCondition::Holds, static_cast<void*>(&seen)), t, write));
}

bool Mutex::AwaitCommon(const Condition& cond, KernelTimeout t) {
  static auto* const real = Hidden<bool(Mutex*, const Condition&, KernelTimeout)>();
  SeenCondition seen{this, cond};
  __tsan_release(this);
  return Acquired(this, real(this, Condition(&SeenCondition::Holds, static_cast<void*>(&seen)), t));
}

bool absl::CondVar::WaitCommon(Mutex* mutex, KernelTimeout t) {
  static auto* const real = Hidden<bool(CondVar*, Mutex*, KernelTimeout)>();
  __tsan_release(mutex);
  return Acquired(mutex, real(this, mutex, t));
}

// A wait for what has been notified takes no lock.
void absl::Notification::Notify() {
  static auto* const real = Hidden<void(Notification*)>();
  __tsan_release(&notified_yet_);
  real(this);
}

void absl::Notification::WaitForNotification() const {
  static auto* const real = Hidden<void(const Notification*)>();
  real(this);
  (void)HasBeenNotified();  // an acquiring load, which TSan sees
}

// Where absl::call_once waits for the thread that came first.
uint32_t absl::base_internal::SpinLockWait(std::atomic<uint32_t>* word, int count,
                                           const SpinLockWaitTransition transitions[], SchedulingMode mode) {
  static auto* const real =
      Hidden<uint32_t(std::atomic<uint32_t>*, int, const SpinLockWaitTransition*, SchedulingMode)>();
  const uint32_t before = real(word, count, transitions, mode);
  __tsan_acquire(word);
  return before;
}
