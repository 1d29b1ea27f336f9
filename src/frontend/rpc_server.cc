#include "frontend/rpc_server.h"

#include "base/status.h"
#include "frontend/unary_call.h"
#include "grpcpp/ext/proto_server_reflection_plugin.h"
#include "grpcpp/health_check_service_interface.h"
#include "grpcpp/resource_quota.h"
#include "grpcpp/server_builder.h"
#include "security/grpc.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// A call that arrives while none is awaited takes gRPC's slow path, under a lock of the whole server.
constexpr int kAwaitedUnaryCalls = 256;
// A request lives for at most 1 s, so only a client that has stopped reading needs longer.
constexpr auto kDrainTime = 2s;

void SetLimits(grpc::ServerBuilder& builder) {
  builder.SetResourceQuota(grpc::ResourceQuota().Resize(size_t{2} << 30).SetMaxThreads(64));
  builder.AddChannelArgument(GRPC_ARG_MAX_ALLOWED_INCOMING_CONNECTIONS, 16'384);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, 16'384);
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, 10'000);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_IDLE_MS, 300'000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 60'000);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 5'000);
  // Otherwise a second gateway on the same port would start, and take some of the connections.
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
}

void Poll(grpc::CompletionQueue* completions) {
  void* tag = nullptr;
  for (bool ok = false; completions->Next(&tag, &ok);) static_cast<Completion*>(tag)->OnDone(ok);
}

}  // namespace

absl::Status RpcServer::Start(const std::string& listen, const Security& security, CandidateSource& source,
                              size_t threads) {
  RETURN_IF_ERROR(CheckListen(security, listen));
  ASSIGN_OR_RETURN(auto credentials, GrpcServerCredentials(security, Audience::kClients));
  grpc::EnableDefaultHealthCheckService(true);
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();

  grpc::ServerBuilder builder;
  SetLimits(builder);
  builder.AddListeningPort(listen, std::move(credentials), &port_);
  builder.RegisterService(&service_);
  for (size_t i = 0; i < threads; ++i) queues_.emplace_back(service_, source, builder.AddCompletionQueue());
  server_ = builder.BuildAndStart();
  if (!server_) {
    return absl::UnavailableError(
        absl::StrCat("cannot listen for gRPC on ", listen, "; is the port in use?"));
  }

  SetServing(false);
  for (RpcQueue& queue : queues_) {
    for (int i = 0; i < kAwaitedUnaryCalls; ++i) AwaitUnaryCall(queue);
    streams_.Await(queue);
    threads_.emplace_back(Poll, queue.completions.get());
  }
  return absl::OkStatus();
}

RpcServer::~RpcServer() {
  if (server_) {
    streams_.Drain();
    server_->Shutdown(std::chrono::system_clock::now() + kDrainTime);
  }
  for (RpcQueue& queue : queues_) {
    while (queue.live_calls > 0) std::this_thread::sleep_for(1ms);
    queue.completions->Shutdown();
  }
}

void RpcServer::SetServing(bool serving) {
  grpc::HealthCheckServiceInterface& health = *server_->GetHealthCheckService();
  health.SetServingStatus("", serving);
  health.SetServingStatus(v1::Candidates::service_full_name(), serving);
}

}  // namespace genpin
