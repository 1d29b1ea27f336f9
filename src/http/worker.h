#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <list>
#include <memory>

#include "http/server.h"
#include "security/asio.h"

namespace genpin {

// What all threads of one server share.
struct HttpSite {
  HttpRoutes routes;
  TlsContext tls;
  std::atomic<bool> draining = false;
  std::atomic<size_t> connections = 0;
  std::atomic<size_t> body_bytes = 0;  // reserved for requests that are being read or answered
};

// One thread's event loop and connections. Shared, because a late HttpReply may hold it briefly.
class HttpWorker : public std::enable_shared_from_this<HttpWorker> {
 public:
  // Naming the executor's type spares every operation a type-erased copy of it.
  using Executor = boost::asio::io_context::executor_type;
  using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, Executor>;

  HttpWorker(std::shared_ptr<HttpSite> site, size_t max_connections)
      : site_(std::move(site)), max_connections_(max_connections) {}

  boost::asio::io_context& loop() { return loop_; }

  // Call these on the loop's thread.
  void Serve(Socket socket);
  void CloseIdle();

 private:
  template <typename Stream>
  class Connection;

  std::shared_ptr<HttpSite> site_;
  size_t max_connections_;
  size_t connections_ = 0;
  std::list<Socket*> idle_;          // waiting for a request, longest first
  boost::asio::io_context loop_{1};  // last: it owns the connections, which refer to the above
};

}  // namespace genpin
