#pragma once

#include <chrono>
#include <memory>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "io/net/acceptor.h"
#include "io/net/budget.h"
#include "io/net/socket.h"
#include "io/tls/address.h"
#include "io/tls/security.h"

namespace genpin::net {

// One thread's share of a server's connections. All but loop() is called on that thread.
class Worker {
 public:
  virtual ~Worker() = default;

  virtual boost::asio::io_context& loop() = 0;
  virtual void Serve(Socket socket, OpenAccount account) = 0;
  // Called again and again, until no worker has connections.
  virtual void Drain() = 0;
  virtual size_t connections() const = 0;
};

// Accepts connections, and deals them in turn to workers, for each of which it runs a thread.
class Listener {
 public:
  // Refuses plain text beyond loopback, unless `security` allows it. Without a `budget`, it has a small one.
  static absl::StatusOr<std::unique_ptr<Listener>> Start(const std::string& address, const Security& security,
                                                         std::vector<std::shared_ptr<Worker>> workers,
                                                         std::shared_ptr<Budget> budget);
  // Stops the threads, whatever connections remain.
  ~Listener();

  int port() const { return acceptor_.port(); }

  // Stops accepting, and waits for the connections to end, for at most two seconds.
  void Drain();

 private:
  Listener(std::vector<std::shared_ptr<Worker>> workers, std::shared_ptr<Budget> budget);

  void Admit(boost::asio::ip::tcp::socket accepted);
  void Deal(boost::asio::ip::tcp::socket accepted, const boost::asio::ip::tcp::endpoint& remote);

  const std::shared_ptr<Budget> budget_;
  std::vector<std::shared_ptr<Worker>> workers_;
  Acceptor acceptor_;  // on the first worker's loop
  std::vector<std::thread> threads_;
  size_t turn_ = 0;
  size_t may_park_;  // more connections
};

}  // namespace genpin::net
