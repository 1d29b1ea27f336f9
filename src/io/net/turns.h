#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <functional>

#include "base/clock.h"

namespace genpin::net {

// A queue for work that may hold an event loop for milliseconds, such as parsing a large message. The loop
// serves its sockets between such tasks, so however many wait, ordinary requests wait for one at most.
// Used on the loop's thread only.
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
    boost::asio::post(loop, [this, &loop] {
      const Instant end = BootClock::now() + std::chrono::milliseconds(1);
      while (!tasks_.empty() && BootClock::now() < end) {
        tasks_.front()();
        tasks_.pop_front();
      }
      if (!tasks_.empty()) RunSoon(loop);
    });
  }

  std::deque<std::function<void()>> tasks_;
};

}  // namespace genpin::net
