#pragma once

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "net/socket.h"
#include "security/address.h"
#include "security/security.h"

namespace genpin::net {

// One thread's share of a server's connections. All but loop() is called on that thread.
class Worker {
 public:
  virtual ~Worker() = default;

  virtual boost::asio::io_context& loop() = 0;
  virtual void Serve(Socket socket) = 0;
  // Called again and again, with the time since the drain began, until no worker has connections.
  virtual void Drain(std::chrono::milliseconds elapsed) = 0;
  virtual size_t connections() const = 0;
};

// Accepts connections, and deals them in turn to workers, for each of which it runs a thread.
class Listener {
 public:
  // Refuses plain text beyond loopback, unless `security` allows it.
  static absl::StatusOr<std::unique_ptr<Listener>> Start(const std::string& address, const Security& security,
                                                         std::vector<std::shared_ptr<Worker>> workers);
  // Stops the threads, whatever connections remain.
  ~Listener();

  int port() const { return port_; }

  // Stops accepting, and waits for the connections to end, for at most two seconds.
  void Drain();

 private:
  explicit Listener(std::vector<std::shared_ptr<Worker>> workers);

  absl::Status Listen(const HostPort& address);
  void Accept();

  std::vector<std::shared_ptr<Worker>> workers_;
  boost::asio::ip::tcp::acceptor acceptor_;  // on the first worker's loop, as is pause_
  boost::asio::steady_timer pause_;
  std::vector<std::thread> threads_;
  size_t turn_ = 0;
  int port_ = 0;
};

}  // namespace genpin::net
