// A replica's port for frames. Connections, their memory and their stalls are all bounded.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "absl/status/status.h"
#include "io/frames/channel.h"
#include "io/net/acceptor.h"

namespace genpin {

// `on_frame` runs on the one thread that runs `io`, which must stop before this is destroyed.
class FrameListener {
 public:
  using OnFrame = std::function<void(const std::shared_ptr<Channel>&, Frame)>;

  FrameListener(boost::asio::io_context& io, boost::asio::ssl::context* tls, OnFrame on_frame);

  // Call once.
  absl::Status Listen(const std::string& address);
  uint16_t port() const { return acceptor_.port(); }

 private:
  void Adopt(boost::asio::ip::tcp::socket socket);
  void CloseStalled(Duration patience);

  boost::asio::io_context& io_;
  boost::asio::ssl::context* const tls_;
  const OnFrame on_frame_;
  const std::shared_ptr<ByteBudget> budget_;
  net::Acceptor acceptor_;
  uint64_t last_number_ = 0;
  std::map<uint64_t, std::shared_ptr<Channel>> channels_;
};

}  // namespace genpin
