#pragma once

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstddef>
#include <stdexcept>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

namespace genpin {

// An io_context with threads that run it.
class EventLoop {
 public:
  // `name` (at most 15 characters) shows in profiles. Throws, as std::thread does, if they cannot start or
  // there are no descriptors for the loop. Sockets and timers can then be made without an exception.
  explicit EventLoop(const char* name, size_t threads = 1)
      : name_(name), io_(threads == 1 ? BOOST_ASIO_CONCURRENCY_HINT_1 : BOOST_ASIO_CONCURRENCY_HINT_DEFAULT) {
    std::ignore = boost::asio::steady_timer(io_);  // Asio opens its descriptors for the first one.
    if (GrowTo(threads) == threads) return;
    Stop();
    throw std::runtime_error("cannot start threads; raise the limit on processes");
  }
  ~EventLoop() { Stop(); }

  boost::asio::io_context& io() { return io_; }

  // Returns how many of `threads` there are, which is fewer if the system has none to spare.
  size_t GrowTo(size_t threads) {
    try {
      while (threads_.size() < threads) {
        pthread_setname_np(threads_.emplace_back([this] { io_.run(); }).native_handle(), name_);
      }
    } catch (const std::system_error&) {
      return threads_.size();
    }
    return threads;
  }

  template <typename Task>
  void Post(Task task) {
    boost::asio::post(io_, std::move(task));
  }

  // Waits for the running tasks. The others never run, and are destroyed with the loop.
  void Stop() {
    io_.stop();
    threads_.clear();
  }

 private:
  const char* name_;
  boost::asio::io_context io_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{io_.get_executor()};
  std::vector<std::jthread> threads_;
};

}  // namespace genpin
