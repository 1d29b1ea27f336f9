// The memory of large HTTP bodies and gRPC messages while they arrive. It is reserved before it is read into,
// in steps, so that a slow body holds only about what it has sent.
//
// 1. A body gets its next step only while all that it still lacks is free. So one of them can always finish,
//    and they never wait for each other in a circle.
// 2. The others wait unread: first those of the machine that holds least, and of those the fastest senders.
// 3. For the first of them, bodies that do not fill their step in time are refused. So is one that has waited
//    for three seconds.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <string>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"

namespace genpin::net {

class Account;
class Upload;

// All uploads of one budget.
class Uploads {
 public:
  explicit Uploads(std::function<Instant()> clock) : clock_(std::move(clock)) {}

  size_t bytes() const { return bytes_; }

 private:
  friend class Upload;

  const std::function<Instant()> clock_;
  absl::Mutex mutex_;
  std::list<Upload*> all_ ABSL_GUARDED_BY(mutex_);  // by the time of their last step
  Instant reviewed_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> bytes_ = 0;  // written under the mutex
};

// One body's reservation, which lasts until this is destroyed. Make, use and destroy it on its connection's
// thread, and keep it until the body's buffer is freed. The account must outlive it.
class Upload {
 public:
  enum class State : uint8_t { kReading, kWaiting, kRefused };

  // A body of up to this size takes a few reads at most, and needs no reservation.
  static constexpr size_t kSmallBytes = 64 << 10;
  // The most that one read may add to the buffer.
  static constexpr size_t kReadBytes = 32 << 10;
  static constexpr std::chrono::milliseconds kAskAgain{25};

  // `length` is the most that the body can take. `on_change` runs on the connection's thread, while this
  // lives, when a wait has ended or the body has been refused.
  Upload(Account& account, size_t length, std::function<void()> on_change);
  Upload(const Upload&) = delete;
  Upload& operator=(const Upload&) = delete;
  ~Upload();

  // Call before each read. With kReading, `buffer` has room for it. With kWaiting, read nothing, and call
  // again on a change or after kAskAgain. kRefused is final: tell the client, and free the buffer and this.
  State MakeRoom(std::string& buffer);

  State state() const { return state_; }
  size_t bytes() const { return held_; }

 private:
  size_t lacking() const { return length_ - held_; }
  size_t Free() const;
  void TakeStep(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(uploads_.mutex_);
  void Review(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(uploads_.mutex_);
  void Notify() const;

  Account& account_;
  Uploads& uploads_;
  const uint64_t machine_;
  const size_t length_;
  const std::shared_ptr<std::function<void()>> on_change_;
  // All of these are written under the mutex of `uploads_`.
  std::list<Upload*>::iterator place_;
  std::atomic<State> state_ = State::kReading;
  std::atomic<size_t> held_ = 0;
  size_t wanted_ = 0;
  Instant stepped_;
  Instant asked_;
  Duration sending_{};  // how long its client has taken over all of its steps
};

}  // namespace genpin::net
