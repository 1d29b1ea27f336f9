#pragma once

#include <boost/asio/compose.hpp>

#include "base/clock.h"
#include "io/net/socket.h"

namespace genpin::net {

// A socket that knows when the bytes that it read reached the machine, and so how long they waited in
// the kernel for a busy thread. It is an Asio stream, and may lie under TLS.
// NOLINTBEGIN(readability-identifier-naming)
class StampedSocket {
 public:
  using executor_type = Executor;
  using lowest_layer_type = Socket::lowest_layer_type;

  // The kernel stamps packets for sockets that a Listener accepted. Without `stamped`, reads save a
  // system call, and arrived() means nothing.
  explicit StampedSocket(Socket socket, bool stamped = true)
      : socket_(std::move(socket)), stamped_(stamped) {}

  // Of the last byte read. The kernel merges small packets, and keeps the later time.
  Instant arrived() const { return arrived_; }
  // Since when every read has left more to read, if the last one did. Such a backlog may reach into the
  // sender, where nothing stamps it.
  Instant backlog_since() const { return backlog_since_; }

  Socket& socket() { return socket_; }
  lowest_layer_type& lowest_layer() { return socket_.lowest_layer(); }
  executor_type get_executor() { return socket_.get_executor(); }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    const boost::asio::mutable_buffer buffer = *boost::asio::buffer_sequence_begin(buffers);
    if (!stamped_ || buffer.size() == 0)
      return socket_.async_read_some(buffer, std::forward<Handler>(handler));
    auto read = [this, buffer, waited = false](auto& self, boost::system::error_code error = {}) mutable {
      if (std::exchange(waited, true)) {
        const size_t bytes = error ? 0 : Receive(buffer, error);
        if (error != boost::asio::error::would_block) return self.complete(error, bytes);
      }
      socket_.async_wait(Socket::wait_read, std::move(self));
    };
    boost::asio::async_compose<Handler, void(boost::system::error_code, size_t)>(std::move(read), handler,
                                                                                 socket_);
  }

 private:
  size_t Receive(boost::asio::mutable_buffer buffer, boost::system::error_code& error);

  Socket socket_;
  const bool stamped_;
  Instant arrived_;
  Instant backlog_since_ = Instant::max();
};
// NOLINTEND(readability-identifier-naming)

}  // namespace genpin::net
