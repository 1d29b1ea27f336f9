// One TCP connection that carries frames both ways, in plain text or under mutual TLS.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "absl/status/status.h"
#include "base/clock.h"
#include "io/frames/frame.h"

namespace genpin {

// Bytes that channels may still hold, in received frames and in frames waiting to be sent. A channel
// that would overdraw it closes.
using ByteBudget = std::atomic<int64_t>;

struct ChannelOptions {
  boost::asio::ssl::context* tls = nullptr;  // null means plain text; must outlive the channel
  std::shared_ptr<ByteBudget> budget;
  // Neither is called from within Send or Close, nor after the channel has closed.
  std::function<void(Frame)> on_frame;
  std::function<void(const absl::Status&)> on_close;
};

// But for Send, use it only on the one thread that runs its io_context. It lives until it closes. The first
// frame in each direction must be tiny, so that a stranger is turned away before it can claim any memory.
class Channel {
 public:
  static std::shared_ptr<Channel> Connect(boost::asio::io_context& io, const std::string& address,
                                          ChannelOptions options);
  static std::shared_ptr<Channel> Accept(boost::asio::ip::tcp::socket socket, ChannelOptions options);
  virtual ~Channel() = default;

  // Any thread may call this, and at once: frames wait for the connection. Does nothing on a closed channel.
  virtual void Send(Frame frame) = 0;
  virtual void Close() = 0;

  // Whether it is connected to this same machine, so that its bytes cross no network.
  virtual bool local() const = 0;
  // Since when the peer has owed us its first frame, or the rest of one that it began.
  virtual std::optional<Instant> owed_since() const = 0;
};

}  // namespace genpin
