#include "client/client.h"

#include <future>

#include "client/dispatcher.h"
#include "client/stream_link.h"
#include "client/unary_link.h"
#include "grpcpp/create_channel.h"

namespace genpin {
namespace {

std::shared_ptr<grpc::Channel> OpenChannel(const std::string& address, const ClientOptions& options) {
  grpc::ChannelArguments arguments;
  // Clients in one process get connections of their own, so that more clients carry more load.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1000);
  // Finds a connection whose other end vanished without closing it.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 10'000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  auto channel = grpc::CreateCustomChannel(
      address, options.credentials ? options.credentials : grpc::InsecureChannelCredentials(), arguments);
  channel->GetState(/*try_to_connect=*/true);
  return channel;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Client>> Client::Connect(const ClientOptions& options) {
  if (options.gateways.empty()) return absl::InvalidArgumentError("a client needs at least one gateway");
  return std::make_unique<Dispatcher>(options.gateways, [&](const std::string& address, LinkReports reports) {
    const auto make = options.transport == ClientOptions::Transport::kStream ? MakeStreamLink : MakeUnaryLink;
    return make(OpenChannel(address, options), std::move(reports));
  });
}

absl::StatusOr<v1::CandidatesResponse> Client::Get(v1::CandidatesRequest request) {
  const auto result = std::make_shared<std::promise<absl::StatusOr<v1::CandidatesResponse>>>();
  auto answer = result->get_future();
  std::vector<Query> queries;
  queries.push_back({std::move(request), [result](const Outcome& outcome) {
                       if (!outcome.status.ok()) return result->set_value(outcome.status);
                       result->set_value(std::move(*outcome.response));
                     }});
  Send(std::move(queries));
  return answer.get();
}

}  // namespace genpin
