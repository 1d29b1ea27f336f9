#include "io/http/server.h"

#include "base/status.h"
#include "io/http/worker.h"

namespace genpin {
namespace {

class Server final : public HttpServer {
 public:
  explicit Server(std::unique_ptr<net::Listener> listener) : listener_(std::move(listener)) {}

  int port() const override { return listener_->port(); }
  void Drain() override { listener_->Drain(); }

 private:
  std::unique_ptr<net::Listener> listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpOptions& options, HttpRoutes routes) {
  const auto site = std::make_shared<HttpSite>();
  site->routes = std::move(routes);
  ASSIGN_OR_RETURN(site->tls, TlsServerContext(options.security, Audience::kClients));
  std::vector<std::shared_ptr<net::Worker>> workers(options.threads);
  for (auto& worker : workers) worker = std::make_shared<HttpWorker>(site);
  ASSIGN_OR_RETURN(auto listener, net::Listener::Start(options.listen, options.security, std::move(workers),
                                                       options.budget));
  return std::make_unique<Server>(std::move(listener));
}

}  // namespace genpin
