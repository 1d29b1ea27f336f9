#include "io/http/server.h"

#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "io/http/worker.h"

namespace genpin {
namespace {

class Server final : public HttpServer {
 public:
  Server(std::shared_ptr<HttpSite> site, std::unique_ptr<net::Listener> listener)
      : site_(std::move(site)), listener_(std::move(listener)) {}

  int port() const override { return listener_->port(); }
  void RenewConnections() override { site_->renewing = true; }
  void Drain() override { listener_->Drain(); }

 private:
  std::shared_ptr<HttpSite> site_;
  std::unique_ptr<net::Listener> listener_;
};

HttpRender WithExpiry(HttpRender metrics, TlsContext tls) {
  return [metrics = std::move(metrics), tls = std::move(tls)] {
    constexpr std::string_view kName = "genpin_certificate_expiry_timestamp_seconds";
    HttpResponse response = metrics();
    absl::StrAppend(&response.body, "# HELP ", kName,
                    " When the certificate in use, or its authority, expires.\n# TYPE ", kName, " gauge\n",
                    kName, " ", absl::ToUnixSeconds(ExpiryOf(*tls)), "\n");
    return response;
  };
}

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpOptions& options, HttpRoutes routes) {
  const auto site = std::make_shared<HttpSite>();
  site->routes = std::move(routes);
  ASSIGN_OR_RETURN(site->tls, TlsServerContext(options.security, Audience::kClients));
  if (const auto metrics = site->routes.get.find("/metrics");
      site->tls && metrics != site->routes.get.end()) {
    metrics->second = WithExpiry(metrics->second, site->tls);
  }
  std::vector<std::shared_ptr<net::Worker>> workers(options.threads);
  for (auto& worker : workers) worker = std::make_shared<HttpWorker>(site);
  ASSIGN_OR_RETURN(auto listener, net::Listener::Start(options.listen, options.security, std::move(workers),
                                                       options.budget));
  return std::make_unique<Server>(site, std::move(listener));
}

}  // namespace genpin
