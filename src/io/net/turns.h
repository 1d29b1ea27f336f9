#pragma once

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <functional>

#include "base/clock.h"
#include "io/net/timer.h"

namespace genpin::net {

// A queue for work that may hold an event loop for milliseconds, such as parsing a large message. The loop
// serves its sockets between such tasks. A request takes several rounds of the loop, so a long task is
// followed by a pause, or each round would wait for another. Used on the loop's thread only.
class Turns {
 public:
  // Input of this size, or compressed input, waits for a turn.
  static constexpr size_t kLargeInputBytes = 256 << 10;

  // A connection should have one task here at a time.
  void Add(boost::asio::io_context& loop, std::function<void()> task) {
    tasks_.push_back(std::move(task));
    if (tasks_.size() == 1) RunSoon(loop);
  }

 private:
  void RunSoon(boost::asio::io_context& loop) {
    const auto run = [this, &loop] { Run(loop); };
    const Instant now = BootClock::now();
    now < pause_end_ ? RunAfter(loop, pause_end_ - now, run) : boost::asio::post(loop, run);
  }

  void Run(boost::asio::io_context& loop) {
    constexpr std::chrono::milliseconds kSlice(1), kLong(5), kLongestPause(100);
    const Instant began = BootClock::now();
    Instant now = began;
    for (; !tasks_.empty() && now < began + kSlice; now = BootClock::now()) {
      tasks_.front()();
      tasks_.pop_front();
    }
    // Bounded, since the process may have stood still.
    if (now - began > kLong) pause_end_ = now + std::min<Duration>(now - began, kLongestPause);
    if (!tasks_.empty()) RunSoon(loop);
  }

  Instant pause_end_;
  std::deque<std::function<void()>> tasks_;
};

}  // namespace genpin::net
