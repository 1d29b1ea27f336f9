#include "io/grpc/server.h"

#include <boost/asio/post.hpp>

#include "base/status.h"
#include "io/grpc/server_connection.h"
#include "io/net/wakeups.h"

namespace genpin::rpc {
namespace {

class ServerWorker final : public net::Worker {
 public:
  explicit ServerWorker(std::shared_ptr<Site> site)
      : site_(std::move(site)),
        wakeups_(std::make_shared<Wakeups>([this] { boost::asio::post(loop_, [this] { WakeCalls(); }); })) {}

  ~ServerWorker() override { wakeups_->Close(); }

  boost::asio::io_context& loop() override { return loop_; }
  size_t connections() const override { return connections_.size(); }

  void Serve(net::Socket socket, net::OpenAccount account) override {
    const uint64_t id = ++last_id_;
    const auto connection =
        std::make_shared<ServerConnection>(std::move(socket), std::move(account), *site_, wakeups_, turns_,
                                           id, [this, id] { connections_.erase(id); });
    connections_.emplace(id, connection.get());
    connection->Serve();
  }

  void Drain() override {
    for (const auto& [id, connection] : connections_) connection->Drain();
  }

 private:
  void WakeCalls() {
    for (const auto [connection, stream] : wakeups_->Take()) {
      if (const auto found = connections_.find(connection); found != connections_.end()) {
        found->second->Wake(stream);
      }
    }
  }

  const std::shared_ptr<Site> site_;
  const std::shared_ptr<Wakeups> wakeups_;
  net::Turns turns_;
  absl::flat_hash_map<uint64_t, ServerConnection*> connections_;  // the open ones
  uint64_t last_id_ = 0;
  boost::asio::io_context loop_{1};  // last: it owns the connections, which refer to the above
};

// gRPC clients insist that the handshake agrees on HTTP/2.
int ChooseHttp2(SSL*, const unsigned char** chosen, unsigned char* chosen_size, const unsigned char* offered,
                unsigned offered_size, void*) {
  return nghttp2_select_alpn(chosen, chosen_size, offered, offered_size) == 1 ? SSL_TLSEXT_ERR_OK
                                                                              : SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace

absl::StatusOr<std::unique_ptr<net::Listener>> Serve(const std::string& address, const Security& security,
                                                     size_t threads, Methods methods, Audience audience,
                                                     std::shared_ptr<net::Budget> budget) {
  const auto site = std::make_shared<Site>();
  site->methods = std::move(methods);
  ASSIGN_OR_RETURN(site->tls, TlsServerContext(security, audience));
  if (site->tls) SSL_CTX_set_alpn_select_cb(site->tls->native_handle(), ChooseHttp2, nullptr);
  std::vector<std::shared_ptr<net::Worker>> workers(threads);
  for (auto& worker : workers) worker = std::make_shared<ServerWorker>(site);
  return net::Listener::Start(address, security, std::move(workers), std::move(budget));
}

}  // namespace genpin::rpc
