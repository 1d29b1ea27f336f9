#pragma once

#include <atomic>
#include <list>
#include <memory>

#include "io/http/server.h"
#include "io/net/listener.h"
#include "io/tls/asio.h"

namespace genpin {

// What all threads of one server share.
struct HttpSite {
  HttpRoutes routes;
  TlsContext tls;
  std::atomic<bool> draining = false;
  std::atomic<size_t> body_bytes = 0;  // reserved for requests that are being read or answered
};

// One thread's event loop and connections. Shared, because a late HttpReply may hold it briefly.
class HttpWorker final : public net::Worker, public std::enable_shared_from_this<HttpWorker> {
 public:
  HttpWorker(std::shared_ptr<HttpSite> site, size_t max_connections)
      : site_(std::move(site)), max_connections_(max_connections) {}

  boost::asio::io_context& loop() override { return loop_; }
  void Serve(net::Socket socket) override;
  void Drain(std::chrono::milliseconds elapsed) override;
  size_t connections() const override { return connections_; }

 private:
  template <typename Stream>
  class Connection;

  std::shared_ptr<HttpSite> site_;
  size_t max_connections_;
  size_t connections_ = 0;
  std::list<net::Socket*> idle_;     // waiting for a request, longest first
  boost::asio::io_context loop_{1};  // last: it owns the connections, which refer to the above
};

}  // namespace genpin
