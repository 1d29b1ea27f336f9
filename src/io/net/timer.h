#pragma once

#include <boost/asio/basic_waitable_timer.hpp>
#include <boost/asio/io_context.hpp>
#include <memory>
#include <utility>

#include "base/clock.h"

namespace genpin {

using Timer = boost::asio::basic_waitable_timer<BootClock>;

// Calls `action` on a thread of `io` after `delay`, unless `io` stops first.
template <typename Action>
void RunAfter(boost::asio::io_context& io, Duration delay, Action action) {
  auto timer = std::make_shared<Timer>(io, delay);
  timer->async_wait(
      [timer, action = std::move(action)](const boost::system::error_code&) mutable { action(); });
}

// Calls `action` every `period` until `io` stops.
template <typename Action>
void RunEvery(boost::asio::io_context& io, Duration period, Action action) {
  RunAfter(io, period, [&io, period, action = std::move(action)]() mutable {
    action();
    RunEvery(io, period, std::move(action));
  });
}

}  // namespace genpin
