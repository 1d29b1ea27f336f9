# B448: the thread sanitizer reported false races around `absl::Notification`

**Found by** a run of the sanitizers.

**How it showed.** Two tests of `Workers` failed now and then, one of them within 20 runs.

**Cause.** A wait for what has been notified takes no lock, so the sanitizer saw no order. And with two waiters, one tests the other's condition, which our stand-in for
the mutex read before it told the sanitizer of the lock.

**Fix.** `cmake/sanitizers/thread.cc` shows the order of a notification, and reads a condition's own fields unchecked.

**Test.** `Workers.*` under the thread sanitizer, which then passed 200 runs of 200.

**Cost.** None.
