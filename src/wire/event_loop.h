#pragma once

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <cstddef>
#include <thread>
#include <utility>
#include <vector>

namespace genpin {

// An io_context with threads that run it.
class EventLoop {
 public:
  // `name` (at most 15 characters) shows in profiles.
  explicit EventLoop(const char* name, size_t threads = 1) : io_(static_cast<int>(threads)) {
    for (size_t i = 0; i < threads; ++i) {
      pthread_setname_np(threads_.emplace_back([this] { io_.run(); }).native_handle(), name);
    }
  }
  ~EventLoop() { Stop(); }

  boost::asio::io_context& io() { return io_; }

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
  boost::asio::io_context io_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{io_.get_executor()};
  std::vector<std::jthread> threads_;
};

}  // namespace genpin
