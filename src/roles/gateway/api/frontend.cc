#include "roles/gateway/api/frontend.h"

#include <algorithm>

#include "base/status.h"
#include "base/threads.h"
#include "io/grpc/server.h"
#include "io/http/node_routes.h"
#include "roles/gateway/api/health.h"
#include "roles/gateway/api/json_call.h"
#include "roles/gateway/api/reflection.h"
#include "roles/gateway/api/stream_call.h"
#include "roles/gateway/api/unary_call.h"

namespace genpin {
namespace {

constexpr uint64_t kLeastForClients = 32 << 20;

// One for both ports, since they share the process's memory and descriptors.
std::shared_ptr<net::Budget> MakeBudget(const FrontendOptions& frontend, PortMetrics metrics) {
  net::Budget::Options options{.on_refusal = std::bind_front(&PortMetrics::CountRefusal, metrics),
                               .on_eviction = std::bind_front(&PortMetrics::CountEviction, metrics)};
  // The most that a connection takes besides its charges.
  const size_t connection_bytes = frontend.security.tls() ? 160 << 10 : 64 << 10;
  const uint64_t quarter = std::max<uint64_t>(frontend.memory_limit / 4, kLeastForClients);
  options.connections = std::min<uint64_t>(options.connections, quarter / connection_bytes);
  const std::shared_ptr<net::Budget> budget = net::Budget::Make(std::move(options));
  budget->AllowOnly(quarter);
  return budget;
}

class Servers final : public Frontend {
 public:
  Servers(const FrontendOptions& options, CandidateSource& source, prometheus::Registry& registry)
      : ready_(options.ready), source_(source), metrics_(registry), budget_(MakeBudget(options, metrics_)) {}

  absl::Status Start(const FrontendOptions& options, prometheus::Registry& registry) {
    // Under overload these do most of the work, since even a refused call must be read and answered.
    const size_t threads = std::clamp<size_t>(CoreCount() / 2, 1, 8);
    ASSIGN_OR_RETURN(grpc_, rpc::Serve(options.grpc_listen, options.security, threads, Methods(),
                                       Audience::kClients, budget_));
    ASSIGN_OR_RETURN(http_, HttpServer::Start({options.http_listen, options.security, threads, budget_},
                                              Routes(registry)));
    return absl::OkStatus();
  }

  ~Servers() override {
    stopping_ = true;
    if (http_) http_->RenewConnections();
    if (grpc_) grpc_->Drain();
    if (http_) http_->Drain();
  }

  void AnnounceStop() override {
    stopping_ = true;
    http_->RenewConnections();
  }

  void LimitClientMemory(uint64_t bytes) override { budget_->AllowOnly(std::max(bytes, kLeastForClients)); }
  int grpc_port() const override { return grpc_->port(); }
  int http_port() const override { return http_->port(); }

 private:
  rpc::Methods Methods() {
    rpc::Methods methods;
    methods["/genpin.v1.Candidates/GetCandidates"] = [this] { return MakeUnaryCall(source_, metrics_); };
    methods["/genpin.v1.Candidates/StreamCandidates"] = [this] { return MakeStreamCall(source_, metrics_); };
    health_.AddTo(methods);
    AddReflection(methods);
    return methods;
  }

  HttpRoutes Routes(prometheus::Registry& registry) {
    HttpRoutes routes = NodeRoutes(registry, [this] { return Ready(); });
    routes.get["/metrics"] = [this, render = routes.get["/metrics"]] {
      metrics_.Show(*budget_);
      return render();
    };
    routes.post["/v1/candidates"] = [this](const HttpRequest& request, HttpReply reply) {
      ServeJsonCall(source_, metrics_, request, std::move(reply));
    };
    routes.refuse = JsonRefusal;
    return routes;
  }

  absl::Status Ready() const {
    return stopping_ ? absl::UnavailableError("the gateway is stopping") : ready_();
  }

  const std::function<absl::Status()> ready_;
  CandidateSource& source_;
  std::atomic<bool> stopping_ = false;
  const PortMetrics metrics_;
  const std::shared_ptr<net::Budget> budget_;
  Health health_{[this] { return Ready().ok(); }};
  std::unique_ptr<net::Listener> grpc_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Frontend>> Frontend::Start(const FrontendOptions& options,
                                                          CandidateSource& source,
                                                          prometheus::Registry& metrics) {
  auto servers = std::make_unique<Servers>(options, source, metrics);
  RETURN_IF_ERROR(servers->Start(options, metrics));
  return servers;
}

}  // namespace genpin
