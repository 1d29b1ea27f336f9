#pragma once

#include <atomic>
#include <list>
#include <memory>

#include "io/http/server.h"
#include "io/net/listener.h"
#include "io/net/turns.h"
#include "io/net/wakeups.h"
#include "io/tls/asio.h"

namespace genpin {

// What all threads of one server share.
struct HttpSite {
  HttpRoutes routes;
  TlsContext tls;
  std::atomic<bool> renewing = false;
  std::atomic<bool> draining = false;
};

// One thread's event loop and connections.
class HttpWorker final : public net::Worker {
 public:
  explicit HttpWorker(std::shared_ptr<HttpSite> site);
  ~HttpWorker() override;

  boost::asio::io_context& loop() override { return loop_; }
  void Serve(net::Socket socket, net::OpenAccount account) override;
  void Drain() override;
  size_t connections() const override { return connections_; }

 private:
  template <typename Stream>
  class Connection;
  struct Reply;

  void PassOnReplies();

  std::shared_ptr<HttpSite> site_;
  const std::shared_ptr<net::Wakeups<Reply>> replies_;
  net::Turns turns_;
  size_t connections_ = 0;
  std::list<net::Socket*> idle_;     // waiting for a request
  boost::asio::io_context loop_{1};  // last: it owns the connections, which refer to the above
};

}  // namespace genpin
