#include "client/client.h"

#include <future>

#include "base/status.h"
#include "client/dispatcher.h"
#include "client/grpc_link.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<Client>> Client::Connect(const ClientOptions& options) {
  ASSIGN_OR_RETURN(const TlsContext tls, TlsClientContext({.tls_dir = options.tls_dir}));
  return Dispatcher::Make(options.gateways,
                          [tls, transport = options.transport](const Endpoint& gateway, LinkReports reports) {
                            return MakeGrpcLink(gateway, tls, transport, std::move(reports));
                          });
}

absl::StatusOr<v1::CandidatesResponse> Client::Get(v1::CandidatesRequest request) {
  const auto result = std::make_shared<std::promise<absl::StatusOr<v1::CandidatesResponse>>>();
  auto answer = result->get_future();
  std::vector<ClientQuery> queries;
  queries.push_back({std::move(request), [result](const Outcome& outcome) {
                       if (!outcome.status.ok()) return result->set_value(outcome.status);
                       result->set_value(std::move(*outcome.response));
                     }});
  Send(std::move(queries));
  return answer.get();
}

}  // namespace genpin
