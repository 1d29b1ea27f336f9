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

class Servers final : public Frontend {
 public:
  Servers(std::function<absl::Status()> ready, CandidateSource& source)
      : ready_(std::move(ready)), source_(source) {}

  absl::Status Start(const FrontendOptions& options, prometheus::Registry& metrics) {
    const size_t threads = std::clamp<size_t>(CoreCount() / 4, 1, 8);
    ASSIGN_OR_RETURN(grpc_, rpc::Serve(options.grpc_listen, options.security, threads, Methods()));
    ASSIGN_OR_RETURN(http_,
                     HttpServer::Start({options.http_listen, options.security, threads}, Routes(metrics)));
    return absl::OkStatus();
  }

  ~Servers() override {
    stopping_ = true;
    if (grpc_) grpc_->Drain();
    if (http_) http_->Drain();
  }

  int grpc_port() const override { return grpc_->port(); }
  int http_port() const override { return http_->port(); }

 private:
  rpc::Methods Methods() {
    rpc::Methods methods;
    methods["/genpin.v1.Candidates/GetCandidates"] = [this] { return MakeUnaryCall(source_); };
    methods["/genpin.v1.Candidates/StreamCandidates"] = [this] { return MakeStreamCall(source_, streams_); };
    health_.AddTo(methods);
    AddReflection(methods);
    return methods;
  }

  HttpRoutes Routes(prometheus::Registry& metrics) {
    HttpRoutes routes = NodeRoutes(metrics, [this] { return Ready(); });
    routes.post["/v1/candidates"] = [this](const std::string& body, HttpReply reply) {
      ServeJsonCall(source_, body, std::move(reply));
    };
    return routes;
  }

  absl::Status Ready() const {
    return stopping_ ? absl::UnavailableError("the gateway is stopping") : ready_();
  }

  const std::function<absl::Status()> ready_;
  CandidateSource& source_;
  std::atomic<bool> stopping_ = false;
  const std::shared_ptr<StreamTotals> streams_ = std::make_shared<StreamTotals>();
  Health health_{[this] { return Ready().ok(); }};
  std::unique_ptr<net::Listener> grpc_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Frontend>> Frontend::Start(FrontendOptions options, CandidateSource& source,
                                                          prometheus::Registry& metrics) {
  auto servers = std::make_unique<Servers>(std::move(options.ready), source);
  RETURN_IF_ERROR(servers->Start(options, metrics));
  return servers;
}

}  // namespace genpin
