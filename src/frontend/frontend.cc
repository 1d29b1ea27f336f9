#include "frontend/frontend.h"

#include <algorithm>
#include <thread>

#include "absl/synchronization/notification.h"
#include "base/status.h"
#include "base/threads.h"
#include "frontend/json_call.h"
#include "frontend/rpc_server.h"
#include "http/node_routes.h"

namespace genpin {
namespace {

constexpr absl::Duration kHealthInterval = absl::Milliseconds(100);

class Servers final : public Frontend {
 public:
  explicit Servers(std::function<absl::Status()> ready) : ready_(std::move(ready)) {}

  absl::Status Start(const FrontendOptions& options, CandidateSource& source, prometheus::Registry& metrics) {
    const size_t threads = std::clamp<size_t>(CoreCount() / 4, 1, 8);
    RETURN_IF_ERROR(rpc_->Start(options.grpc_listen, options.security, source, threads));

    HttpRoutes routes = NodeRoutes(metrics, [this] { return Ready(); });
    routes.post["/v1/candidates"] = [&source](const std::string& body, HttpReply reply) {
      ServeJsonCall(source, body, std::move(reply));
    };
    ASSIGN_OR_RETURN(http_,
                     HttpServer::Start({options.http_listen, options.security, threads}, std::move(routes)));
    health_ = std::thread(&Servers::ReportHealth, this);
    return absl::OkStatus();
  }

  ~Servers() override {
    stopping_.Notify();
    if (!http_) return;
    health_.join();
    rpc_.reset();
    http_->Drain();
  }

  int grpc_port() const override { return rpc_->port(); }
  int http_port() const override { return http_->port(); }

 private:
  absl::Status Ready() const {
    return stopping_.HasBeenNotified() ? absl::UnavailableError("the gateway is stopping") : ready_();
  }

  // gRPC's health service is told the state, and wakes its watchers each time.
  void ReportHealth() {
    bool serving = false;
    for (bool stopped = false; !stopped;) {
      stopped = stopping_.WaitForNotificationWithTimeout(kHealthInterval);
      const bool ready = Ready().ok();
      if (std::exchange(serving, ready) != ready) rpc_->SetServing(ready);
    }
  }

  std::function<absl::Status()> ready_;
  absl::Notification stopping_;
  std::unique_ptr<RpcServer> rpc_ = std::make_unique<RpcServer>();
  std::unique_ptr<HttpServer> http_;
  std::thread health_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Frontend>> Frontend::Start(FrontendOptions options, CandidateSource& source,
                                                          prometheus::Registry& metrics) {
  auto servers = std::make_unique<Servers>(std::move(options.ready));
  RETURN_IF_ERROR(servers->Start(options, source, metrics));
  return servers;
}

}  // namespace genpin
