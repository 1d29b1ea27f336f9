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

  // While `has_room` gives false, new connections wait in the kernel.
  Acceptor(boost::asio::io_context& io, OnSocket on_socket, std::function<bool()> has_room = nullptr)
      : on_socket_(std::move(on_socket)), has_room_(std::move(has_room)), acceptor_(io), pause_(io) {}

  // Call once.
  absl::Status Listen(const std::string& address);
  uint16_t port() const { return port_; }
  int native_handle() { return acceptor_.native_handle(); }

  // Call on the thread of `io`.
  void Close() { acceptor_.close(); }

 private:
  void Accept();
  bool HasRoom() const { return !has_room_ || has_room_(); }
  void AcceptAfter(std::chrono::milliseconds pause);

  const OnSocket on_socket_;
  const std::function<bool()> has_room_;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer pause_;
  uint16_t port_ = 0;
};

}  // namespace genpin::net
