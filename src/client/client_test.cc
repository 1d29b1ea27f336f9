#include "client/client.h"

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>

#include "absl/synchronization/notification.h"
#include "client/dispatcher.h"
#include "client/grpc_link.h"
#include "commands/local_cluster/ports.h"
#include "genpin/v1/candidates.grpc.pb.h"
#include "io/tls/certificates.h"
#include "roles/gateway/api/test_gateway.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using testing::ElementsAre;
using Transport = ClientOptions::Transport;

v1::CandidatesRequest RequestFor(int64_t item) {
  v1::CandidatesRequest request;
  request.add_item_ids(item);
  request.set_tag(42);
  return request;
}

class ClientTest : public testing::TestWithParam<Transport> {
 protected:
  static std::unique_ptr<Client> Connect(std::vector<std::string> gateways, std::string tls_dir = "") {
    return Client::Connect({std::move(gateways), std::move(tls_dir), GetParam()}).value();
  }

  TestGateway first;
  TestGateway second;
};

INSTANTIATE_TEST_SUITE_P(, ClientTest, testing::Values(Transport::kStream, Transport::kUnary));

TEST_P(ClientTest, GivesEachQueryItsOwnAnswerFromAllGateways) {
  const auto client = Connect({first.grpc, second.grpc});
  std::atomic<int> right = 0;
  for (int item = 0; item < 1000;) {
    std::vector<ClientQuery> queries;
    for (const int end = item + 50; item < end; ++item) {
      queries.push_back({RequestFor(item), [&right, item](const Outcome& outcome) {
                           right += outcome.status.ok() && outcome.response->item_ids(0) == item &&
                                    outcome.response->tag() == 42;
                         }});
    }
    client->Send(std::move(queries));
    ASSERT_TRUE(Eventually([&] { return right == item; }));
  }
  EXPECT_EQ(first.received, 500);
  EXPECT_EQ(second.received, 500);
}

TEST_P(ClientTest, RefusesTheAnswerOfAGatewayThatIgnoredAField) {
  const auto client = Connect({first.grpc});
  std::array<v1::CandidatesRequest, 5> requests;
  requests[0].add_filter();
  requests[1].mutable_cap();
  requests[2].set_exclude_bloom("x");
  requests[3].set_min_position(1);
  requests[4].set_routing_id("user-17");
  for (const v1::CandidatesRequest& request : requests)
    EXPECT_EQ(client->Get(request).status().code(), StatusCode::kUnimplemented);
  requests[0].mutable_filter(0)->add_none_of("\xff");
  EXPECT_EQ(client->Get(requests[0]).status().code(), StatusCode::kInvalidArgument);
}

TEST_P(ClientTest, RetriesWhatIsUnavailableButNotOverload) {
  const auto client = Connect({first.grpc, second.grpc});
  first.refuse_with = second.refuse_with = StatusCode::kResourceExhausted;
  EXPECT_EQ(client->Get({}).status(), absl::ResourceExhaustedError("100% “refused”\n"));
  EXPECT_EQ(first.received + second.received, 1);
  first.refuse_with = StatusCode::kUnavailable;
  second.refuse_with = StatusCode::kOk;
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(client->Get({}).ok());
}

TEST_P(ClientTest, ARequestsOwnDemandIsRetriedAndBenchesNoGateway) {
  const TestGateway third;
  const TestGateway fourth;
  const auto client = Connect({first.grpc, second.grpc, third.grpc, fourth.grpc});
  v1::CandidatesRequest request;
  request.set_min_generation(TestGateway::kGeneration + 1);
  EXPECT_EQ(ReasonOf(client->Get(request).status()), v1::Refusal::MIN_GENERATION);
  for (int i = 0; i < 9; ++i) ASSERT_TRUE(client->Get({}).ok());
  EXPECT_THAT((std::vector<size_t>{first.received, second.received, third.received, fourth.received}),
              testing::Each(3));
}

TEST_P(ClientTest, ALostGatewayHidesNoReason) {
  second.Stop();
  const auto client = Connect({first.grpc, second.grpc, second.grpc});
  v1::CandidatesRequest request;
  request.set_min_generation(TestGateway::kGeneration + 1);
  for (int i = 0; i < 6; ++i) EXPECT_EQ(ReasonOf(client->Get(request).status()), v1::Refusal::MIN_GENERATION);
}

TEST_P(ClientTest, AConnectionThatServesNothingIsReplaced) {
  first.refuse_with = StatusCode::kUnavailable;
  second.Hold();
  for (const TestGateway* gateway : {&first, &second}) {
    const auto client = Connect({gateway->grpc});
    EXPECT_TRUE(Eventually([&] { return !client->Get({}).ok() && gateway->connections > 1; }));
  }
  second.Release();
}

TEST_P(ClientTest, ARequestThatIsLostWhileDiallingCostsNoConnection) {
  const auto ignore = [](uint64_t, const auto&) {};
  first.Hold();
  const auto link =
      MakeGrpcLink({HostPort::Parse(first.grpc).value(), "127.0.0.1"}, nullptr, GetParam(), {ignore, ignore});
  const Attempt attempt{.request = std::make_shared<std::string>(), .deadline = BootClock::now() + 1h};
  link->Send({attempt});
  std::this_thread::sleep_for(3200ms);  // longer than a connection may serve nothing
  link->Send({attempt});
  EXPECT_TRUE(Eventually([&] { return first.received == 2; }));
  link->Close();
  first.Release();
  EXPECT_EQ(first.connections, 1);
}

TEST_P(ClientTest, ALinkByNameLooksItUpAgain) {
  const auto ignore = [](uint64_t, const auto&) {};
  const auto link =
      MakeGrpcLink({.name = HostPort::Parse(first.grpc).value()}, nullptr, GetParam(), {ignore, ignore});
  EXPECT_TRUE(Eventually([&] {
    link->Send({{.request = std::make_shared<std::string>(), .deadline = BootClock::now() + 1s}});
    return first.connections > 1;
  }));
  link->Close();
}

TEST(Balancer, ARetryAvoidsThoseThatHaveGivenItsReason) {
  Balancer balancer(6);
  const Instant now = BootClock::now();
  for (const size_t gateway : {0, 1, 2}) balancer.CouldNotMeet(gateway, v1::Refusal::MODEL, now);
  for (int i = 0; i < 20; ++i) EXPECT_GT(balancer.Choose(std::array{size_t{0}}, now, v1::Refusal::MODEL), 2);
}

TEST_P(ClientTest, LosesNothingWhenAGatewayStops) {
  const auto client = Connect({first.grpc, second.grpc});
  std::atomic<bool> stopped = false;
  const std::jthread stopping([&] {
    Eventually([&] { return first.received > 10; });
    first.Stop();
    stopped = true;
  });
  while (!stopped) ASSERT_EQ(client->Get({}).status(), absl::OkStatus());
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(client->Get({}).ok());
}

TEST_P(ClientTest, LosesNoMoreToAGatewayThatStaysSilentAndReturnsToIt) {
  const auto client = Connect({first.grpc, second.grpc});
  first.Hold();
  ASSERT_NE(client->Get({}).ok(), client->Get({}).ok());  // Gateways take turns.
  const size_t lost = first.received;
  ASSERT_TRUE(Eventually([&] {
    EXPECT_EQ(client->Get({}).status(), absl::OkStatus());
    return first.received > lost;
  }));
  first.Release();
  EXPECT_TRUE(Eventually([&] { return client->Get({}).ok() && first.received > lost + 20; }));
}

TEST_P(ClientTest, NamesAGatewayThatIsDownAndReturnsToIt) {
  Ports ports;  // The kernel could give a port of its own choice to another socket meanwhile.
  TestGateway gateway({}, absl::StrCat("127.0.0.1:", ports.Take().value()));
  const auto client = Connect({gateway.grpc});
  ASSERT_TRUE(client->Get({}).ok());
  gateway.Stop();
  const absl::Status down = client->Get({}).status();
  EXPECT_EQ(down.code(), StatusCode::kUnavailable);
  EXPECT_THAT(down.message(), testing::HasSubstr(gateway.grpc));
  const TestGateway again({}, gateway.grpc);
  EXPECT_TRUE(client->Get({}).ok());
}

TEST_P(ClientTest, EndsAQueryOnceAtItsDeadlineOrWhenClosed) {
  auto client = Connect({first.grpc});
  first.Hold();
  v1::CandidatesRequest request;
  request.set_timeout_ms(3'600'000);
  EXPECT_EQ(client->Get(request).status().code(), StatusCode::kDeadlineExceeded);
  std::vector<StatusCode> codes;
  client->Send({{request, [&](const Outcome& outcome) { codes.push_back(outcome.status.code()); }}});
  client.reset();
  EXPECT_THAT(codes, ElementsAre(StatusCode::kCancelled));
  first.Release();
}

TEST_P(ClientTest, TheNewestLeaveFirstAndALaterOneOvertakesTheBacklog) {
  constexpr uint64_t kBacklog = 6000;  // three times what the connection's window holds
  v1::CandidatesRequest request;
  request.mutable_exclude_item_ids()->Resize(2000, 1);
  const auto bytes = std::make_shared<std::string>(request.SerializeAsString());
  const auto attempt = [&](uint64_t tag) {
    return Attempt{.request = bytes, .tag = tag, .deadline = BootClock::now() + 1h};
  };
  std::unique_ptr<Link> link;
  std::vector<uint64_t> order;
  absl::Notification all_ended;
  const auto ended = [&](uint64_t tag, const auto&) {
    if (order.empty()) link->Send({attempt(kBacklog + 1)});
    order.push_back(tag);
    if (order.size() == kBacklog + 1) all_ended.Notify();
  };
  link = MakeGrpcLink({.name = HostPort::Parse(first.grpc).value()}, nullptr, GetParam(), {ended, ended});
  std::vector<Attempt> backlog;
  for (uint64_t tag = 1; tag <= kBacklog; ++tag) backlog.push_back(attempt(tag));
  link->Send(std::move(backlog));
  const bool finished = all_ended.WaitForNotificationWithTimeout(absl::Minutes(2));
  link->Close();
  ASSERT_TRUE(finished);
  const auto place = [&](uint64_t tag) { return std::ranges::find(order, tag) - order.begin(); };
  EXPECT_LT(place(kBacklog), place(kBacklog / 2));
  EXPECT_LT(place(kBacklog / 2), place(1));
  EXPECT_LT(place(kBacklog + 1), place(kBacklog / 6));
}

TEST_P(ClientTest, RefusesAHugeRequestWithoutSendingIt) {
  v1::CandidatesRequest request;
  request.mutable_item_ids()->Resize(1'000'000, 1);
  EXPECT_EQ(Connect({first.grpc})->Get(request).status().code(), StatusCode::kInvalidArgument);
}

TEST_P(ClientTest, RefusesARequestWithBrokenTextAlone) {
  const auto client = Connect({first.grpc});
  std::vector<v1::CandidatesRequest> requests(6);
  requests[0].set_model("caf\xc3");
  (*requests[1].mutable_features())["caf\xc3"].add_ints(1);
  (*requests[2].mutable_features())["place"].add_strings("caf\xc3");
  (*requests[3].mutable_features())["place"].add_strings("café");
  requests[4].set_cluster_id("caf\xc3");
  requests[5].add_query_vectors()->set_training_run("caf\xc3");
  std::vector<StatusCode> codes(requests.size());
  std::atomic<size_t> ended = 0;
  std::vector<ClientQuery> queries;
  queries.reserve(requests.size());
  for (size_t i = 0; i < requests.size(); ++i) {
    queries.push_back(
        {requests[i], [&, i](const Outcome& outcome) { codes[i] = outcome.status.code(), ++ended; }});
  }
  client->Send(std::move(queries));
  ASSERT_TRUE(Eventually([&] { return ended == codes.size(); }));
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  EXPECT_THAT(codes, ElementsAre(kInvalid, kInvalid, kInvalid, StatusCode::kOk, kInvalid, kInvalid));
}

TEST_P(ClientTest, TrustsOnlyItsAuthorityAndTheNamedHost) {
  const Path certs = Path(testing::TempDir()) / absl::StrCat("client-certs-", getpid());
  for (const char* name : {"ours", "theirs"}) ASSERT_TRUE(MakeCertificates(certs / name, {}).ok());
  const TestGateway secure({.tls_dir = certs / "ours/node"});
  EXPECT_EQ(Connect({secure.grpc}, certs / "ours/client")->Get({}).status(), absl::OkStatus());
  EXPECT_FALSE(Connect({secure.grpc}, certs / "theirs/client")->Get({}).ok());
  EXPECT_THAT(Connect({secure.grpc})->Get({}).status().message(), testing::HasSubstr("--tls-dir"));
  const TestGateway unnamed({.tls_dir = certs / "ours/node"}, "127.0.0.2:0");
  const std::string address = "127.0.0.2" + unnamed.grpc.substr(unnamed.grpc.find(':'));
  EXPECT_THAT(Connect({address}, certs / "ours/client")->Get({}).status().message(),
              testing::HasSubstr("verify"));
  std::filesystem::remove_all(certs);
}

// Proxies are built on gRPC's own libraries.
TEST_P(ClientTest, WorksWithAServerOfGrpcItself) {
  class Service final : public v1::Candidates::Service {
    grpc::Status GetCandidates(grpc::ServerContext*, const v1::CandidatesRequest*,
                               v1::CandidatesResponse* response) override {
      response->set_generation(3);
      return grpc::Status::OK;
    }
    grpc::Status StreamCandidates(
        grpc::ServerContext*,
        grpc::ServerReaderWriter<v1::ResponseBatch, v1::RequestBatch>* stream) override {
      for (v1::RequestBatch batch; stream->Read(&batch);) {
        v1::ResponseBatch outcomes;
        outcomes.add_responses()->set_generation(3);
        outcomes.mutable_responses(0)->set_tag(batch.requests(0).tag());
        stream->Write(outcomes);
      }
      return grpc::Status::OK;
    }
  } service;
  int port = 0;
  const auto server = grpc::ServerBuilder()
                          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                          .RegisterService(&service)
                          .BuildAndStart();
  const auto client = Connect({absl::StrCat("127.0.0.1:", port)});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(client->Get({}).value_or(v1::CandidatesResponse()).generation(), 3);
}

TEST(Dispatcher, SurvivesALinkThatCannotBeMadeAndMakesItLater) {
  struct IdleLink final : Link {
    void Send(std::vector<Attempt>) override {}
    void Close() override {}
  };
  std::atomic<int> tries = 0;
  const auto make_link = [&](const Endpoint& endpoint, const LinkReports&) {
    if (endpoint.address == "127.0.0.1" && ++tries < 3) throw std::runtime_error("too many open files");
    return std::make_unique<IdleLink>();
  };
  EXPECT_THAT(Dispatcher::Make({"127.0.0.1:1"}, make_link).status().message(),
              testing::HasSubstr("open files"));
  const auto client = Dispatcher::Make({"localhost:1"}, make_link).value();
  EXPECT_TRUE(Eventually([&] { return tries == 3; }));
}

// As when the client's process is paused, with the answer already in its socket and its timer not yet run.
TEST(Dispatcher, ChecksTheDeadlineAgainOnReceipt) {
  struct LateLink final : Link {
    explicit LateLink(LinkReports to) : reports(std::move(to)) {}
    void Send(std::vector<Attempt> attempts) override {
      std::this_thread::sleep_for(attempts[0].deadline - BootClock::now() + 1ms);
      v1::CandidatesResponse response;
      reports.answered(attempts[0].tag, response);
    }
    void Close() override {}
    LinkReports reports;
  };
  const auto client = Dispatcher::Make({"127.0.0.1:1"}, [](const Endpoint&, LinkReports reports) {
                        return std::make_unique<LateLink>(std::move(reports));
                      }).value();
  v1::CandidatesRequest request;
  request.set_timeout_ms(20);
  // The timer's thread runs the first query's callback, and stays in it.
  std::atomic<bool> finished = false;
  const std::thread::id test_thread = std::this_thread::get_id();
  std::atomic<bool> timer_held = false;
  std::atomic<bool> timer_released = false;
  while (!timer_held) {
    client->Send({{request, [&](const Outcome&) {
                     if (std::this_thread::get_id() == test_thread) return;
                     timer_held = true;
                     Eventually([&] { return finished.load(); });
                     timer_released = true;
                   }}});
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(client->Get(request).status().code(), StatusCode::kDeadlineExceeded);
  finished = true;
  EXPECT_TRUE(Eventually([&] { return timer_released.load(); }));
}

}  // namespace
}  // namespace genpin
