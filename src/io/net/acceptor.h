#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "absl/status/status.h"

namespace genpin::net {

// A listening port. `on_socket` runs on the one thread that runs `io`, which must stop before this is
// destroyed.
class Acceptor {
 public:
  using OnSocket = std::function<void(boost::asio::ip::tcp::socket)>;

  Acceptor(boost::asio::io_context& io, OnSocket on_socket)
      : on_socket_(std::move(on_socket)), acceptor_(io), pause_(io) {}

  // Call once.
  absl::Status Listen(const std::string& address);
  uint16_t port() const { return port_; }

  // Call on the thread of `io`.
  void Close() { acceptor_.close(); }

 private:
  void Accept();

  const OnSocket on_socket_;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer pause_;
  uint16_t port_ = 0;
};

}  // namespace genpin::net
