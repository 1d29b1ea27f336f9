// The client in these tests is gRPC's own library, which shares no code with the server.
#include <gmock/gmock.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <set>

#include "genpin/internal/health.grpc.pb.h"
#include "genpin/v1/candidates.grpc.pb.h"
#include "io/tls/certificates.h"
#include "io/tls/tls_files.h"
#include "roles/gateway/api/test_gateway.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;
using testing::ElementsAre;
using Stream = grpc::ClientReaderWriter<v1::RequestBatch, v1::ResponseBatch>;

std::shared_ptr<grpc::ChannelCredentials> Credentials(const Security& security) {
  if (!security.tls()) return grpc::InsecureChannelCredentials();
  const TlsFiles files = TlsFiles::ForCaller(security, {}).value();
  return grpc::SslCredentials({files.trusted, files.key, files.cert});
}

std::shared_ptr<grpc::Channel> Dial(const TestGateway& gateway, const Security& security = {}) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  return grpc::CreateCustomChannel(gateway.grpc, Credentials(security), arguments);
}

// Requests tagged from `first`.
v1::RequestBatch Batch(size_t first, size_t size, uint32_t count = 0) {
  v1::RequestBatch batch;
  for (size_t tag = first; tag < first + size; ++tag) {
    v1::CandidatesRequest& request = *batch.add_requests();
    request.set_tag(tag);
    request.set_count(count);
  }
  return batch;
}

v1::ResponseBatch ReadAll(Stream& stream) {
  v1::ResponseBatch all;
  for (v1::ResponseBatch batch; stream.Read(&batch);) all.MergeFrom(batch);
  return all;
}

class Grpc : public testing::Test {
 protected:
  grpc::Status Get() {
    grpc::ClientContext fresh;
    return stub->GetCandidates(&fresh, request, &response);
  }

  TestGateway gateway;
  std::shared_ptr<grpc::Channel> channel = Dial(gateway);
  std::unique_ptr<v1::Candidates::Stub> stub = v1::Candidates::NewStub(channel);
  grpc::ClientContext context;
  v1::CandidatesRequest request;
  v1::CandidatesResponse response;
};

TEST_F(Grpc, AnswersAUnaryCallAndPassesOnItsDeadline) {
  request.add_item_ids(INT64_MIN);
  request.set_tag(9);
  context.set_deadline(std::chrono::system_clock::now() + 100s);
  ASSERT_TRUE(stub->GetCandidates(&context, request, &response).ok());
  EXPECT_THAT(response.item_ids(), ElementsAre(INT64_MIN));
  EXPECT_EQ(response.tag(), 9);
  EXPECT_NEAR((gateway.last_deadline.load() - BootClock::now()) / 1s, 100, 30);
  ASSERT_TRUE(Get().ok());
  EXPECT_EQ(gateway.last_deadline.load(), Instant::max());
}

TEST_F(Grpc, ARefusalIsTheStatusOfAUnaryCall) {
  gateway.refuse_with = absl::StatusCode::kNotFound;
  const grpc::Status status = Get();
  EXPECT_EQ(status.error_code(), grpc::NOT_FOUND);
  EXPECT_EQ(status.error_message(), "100% “refused”\n");
}

TEST_F(Grpc, ALateAnswerIsNeverSent) {
  gateway.too_late = true;
  EXPECT_EQ(Get().error_code(), grpc::DEADLINE_EXCEEDED);
  const auto stream = stub->StreamCandidates(&context);
  stream->WriteLast(Batch(5, 1), {});
  const v1::ResponseBatch outcomes = ReadAll(*stream);
  EXPECT_EQ(outcomes.responses_size(), 0);
  ASSERT_EQ(outcomes.refusals_size(), 1);
  EXPECT_EQ(outcomes.refusals(0).tag(), 5);
  EXPECT_EQ(outcomes.refusals(0).code(), grpc::DEADLINE_EXCEEDED);
  EXPECT_EQ(gateway.Counted("complete"), 0);
  EXPECT_EQ(gateway.Counted("refused"), 2);
}

TEST_F(Grpc, AnAnswerCountsOnlyIfItsClientIsStillThere) {
  ASSERT_TRUE(Get().ok());
  gateway.Hold();
  const auto stream = stub->StreamCandidates(&context);
  stream->Write(Batch(0, 3));
  ASSERT_TRUE(Eventually([&] { return gateway.received == 4; }));
  gateway.Stop();
  gateway.Release();
  EXPECT_EQ(gateway.Counted("complete"), 1);
  EXPECT_EQ(gateway.Counted("refused"), 3);
}

TEST_F(Grpc, AUnaryCallIsScreenedBeforeItIsParsed) {
  gateway.shut = true;
  EXPECT_EQ(Get().error_code(), grpc::RESOURCE_EXHAUSTED);
  EXPECT_EQ(gateway.received, 0);
}

TEST_F(Grpc, TakesCompressedRequestsButNotHugeOnes) {
  for (const auto algorithm : {GRPC_COMPRESS_NONE, GRPC_COMPRESS_GZIP, GRPC_COMPRESS_DEFLATE}) {
    for (const int ids : {10'000, 1'000'000}) {
      request.mutable_item_ids()->Resize(ids, 3);
      grpc::ClientContext compressed;
      compressed.set_compression_algorithm(algorithm);
      const grpc::Status status = stub->GetCandidates(&compressed, request, &response);
      EXPECT_EQ(status.error_code(), ids == 10'000 ? grpc::OK : grpc::RESOURCE_EXHAUSTED);
      EXPECT_TRUE(!status.ok() || response.item_ids_size() == ids);
    }
  }
}

TEST_F(Grpc, RefusesUnknownMethodsAndUnreadableMessages) {
  const auto call = [&](const std::string& method) {
    const grpc::Slice garbage("\xff\xff\xff");
    const grpc::ByteBuffer in(&garbage, 1);
    grpc::ByteBuffer out;
    grpc::ClientContext raw;
    std::promise<grpc::StatusCode> code;
    grpc::GenericStub(channel).UnaryCall(&raw, method, {}, &in, &out, [&](const grpc::Status& status) {
      code.set_value(status.error_code());
    });
    return code.get_future().get();
  };
  EXPECT_EQ(call("/genpin.v1.Candidates/Other"), grpc::UNIMPLEMENTED);
  EXPECT_EQ(call("/genpin.v1.Candidates/GetCandidates"), grpc::INVALID_ARGUMENT);
  EXPECT_EQ(call("/genpin.v1.Candidates/StreamCandidates"), grpc::INVALID_ARGUMENT);
  EXPECT_TRUE(Get().ok());
}

TEST_F(Grpc, AUnaryCallTakesExactlyOneRequest) {
  const grpc::internal::RpcMethod unary("/genpin.v1.Candidates/GetCandidates",
                                        grpc::internal::RpcMethod::BIDI_STREAMING);
  using Factory = grpc::internal::ClientReaderWriterFactory<v1::CandidatesRequest, v1::CandidatesResponse>;
  for (const int requests : {0, 2}) {
    grpc::ClientContext fresh;
    const std::unique_ptr<grpc::ClientReaderWriter<v1::CandidatesRequest, v1::CandidatesResponse>> call(
        Factory::Create(channel.get(), unary, &fresh));
    for (int i = 0; i < requests; ++i) call->Write(request);
    call->WritesDone();
    EXPECT_FALSE(call->Read(&response));
    EXPECT_EQ(call->Finish().error_code(), grpc::UNIMPLEMENTED);
  }
  EXPECT_EQ(gateway.received, 0);
}

TEST_F(Grpc, AStreamAnswersEachRequestOnceInMessagesThatAClientAccepts) {
  const auto stream = stub->StreamCandidates(&context);
  stream->Write(Batch(0, 1000, 2000));  // 16 MB of answers
  stream->Write({});
  stream->WriteLast(Batch(1000, 5), {});
  const v1::ResponseBatch outcomes = ReadAll(*stream);
  EXPECT_TRUE(stream->Finish().ok());
  std::set<uint64_t> tags;
  for (const v1::CandidatesResponse& answer : outcomes.responses()) tags.insert(answer.tag());
  EXPECT_EQ(outcomes.responses_size(), 1005);
  EXPECT_EQ(tags.size(), 1005);
}

TEST_F(Grpc, AStreamWithManyUnansweredRequestsIsNotRead) {
  gateway.Hold();
  const auto stream = stub->StreamCandidates(&context);
  for (size_t i = 0; i < 40; ++i) stream->Write(Batch(i * 1000, 1000));
  stream->WritesDone();
  ASSERT_TRUE(Eventually([&] { return gateway.received >= 17'000; }));
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(gateway.received, 17'000);
  gateway.Release();
  EXPECT_EQ(ReadAll(*stream).responses_size(), 40'000);
}

TEST_F(Grpc, ASmallGatewayHoldsAStreamOfLargeRequestsBackAndDoesNotEndIt) {
  gateway.LimitClientMemory(128 << 20);
  gateway.Hold();
  const auto stream = stub->StreamCandidates(&context);
  const std::jthread writer([&] {
    v1::RequestBatch batch = Batch(0, 10);
    for (v1::CandidatesRequest& one : *batch.mutable_requests())
      one.mutable_exclude_item_ids()->Resize(10'000, 1);
    for (int i = 0; i < 40; ++i) stream->Write(batch);
    stream->WritesDone();
  });
  ASSERT_TRUE(Eventually([&] { return gateway.received >= 50; }));
  std::this_thread::sleep_for(300ms);  // in which it would read on
  gateway.Release();
  EXPECT_EQ(ReadAll(*stream).responses_size(), 400);
}

TEST_F(Grpc, ASmallGatewayTakesTheLargestBatchesOneAtATime) {
  gateway.LimitClientMemory(64 << 20);
  gateway.Hold();
  const auto stream = stub->StreamCandidates(&context);
  const std::jthread writer([&] {
    v1::RequestBatch batch = Batch(0, 500);
    for (v1::CandidatesRequest& one : *batch.mutable_requests())
      one.mutable_exclude_item_ids()->Resize(1000, 1);
    for (int i = 0; i < 4; ++i) stream->Write(batch);
    stream->WritesDone();
  });
  ASSERT_TRUE(Eventually([&] { return gateway.received >= 500; }));
  std::this_thread::sleep_for(300ms);  // in which the next would end the stream
  gateway.Release();
  EXPECT_EQ(ReadAll(*stream).responses_size(), 2000);
}

TEST_F(Grpc, ASmallGatewayTakesALoneStreamOfBatchesThatGrowMuchWhenParsed) {
  gateway.LimitClientMemory(64 << 20);
  gateway.Hold();
  const auto stream = stub->StreamCandidates(&context);
  const std::jthread writer([&] {
    v1::RequestBatch batch = Batch(0, 6);
    for (v1::CandidatesRequest& one : *batch.mutable_requests()) {
      v1::Feature& tags = (*one.mutable_features())["tags"];
      for (int i = 0; i < 99'000; ++i) tags.add_strings("abcd");
    }
    for (int i = 0; i < 3; ++i) stream->Write(batch);
    stream->WritesDone();
  });
  ASSERT_TRUE(Eventually([&] { return gateway.received >= 6; }));
  std::this_thread::sleep_for(300ms);  // in which the next arrives
  gateway.Release();
  EXPECT_EQ(ReadAll(*stream).responses_size(), 18);
}

TEST_F(Grpc, AClientThatDoesNotReadIsHeldBackAloneAndLosesNothing) {
  const auto stream = stub->StreamCandidates(&context);
  for (size_t i = 0; i < 100; ++i) stream->Write(Batch(i * 100, 100, 2000));  // 160 MB of answers
  stream->WritesDone();
  ASSERT_TRUE(Eventually([&] { return gateway.received >= 1000; }));
  std::this_thread::sleep_for(200ms);
  EXPECT_LT(gateway.received, 5000);
  EXPECT_TRUE(Get().ok());
  size_t answers = 0;
  for (v1::ResponseBatch batch; stream->Read(&batch);) answers += batch.responses_size();
  EXPECT_EQ(answers, 10'000);
}

TEST_F(Grpc, AnswersMayOutliveTheirCallsAndTheServer) {
  gateway.Hold();
  const auto stream = stub->StreamCandidates(&context);
  stream->Write(Batch(0, 3));
  ASSERT_TRUE(Eventually([&] { return gateway.received == 3; }));
  context.TryCancel();
  EXPECT_EQ(stream->Finish().error_code(), grpc::CANCELLED);
  auto unary = std::async([&] { return Get(); });
  ASSERT_TRUE(Eventually([&] { return gateway.received == 4; }));
  gateway.Stop();
  gateway.Release();
  EXPECT_EQ(unary.get().error_code(), grpc::UNAVAILABLE);
}

TEST_F(Grpc, DrainingAnswersWhatIsInFlight) {
  gateway.Hold();
  const auto stream = stub->StreamCandidates(&context);
  stream->Write(Batch(0, 3));
  auto unary = std::async([&] { return Get(); });
  ASSERT_TRUE(Eventually([&] { return gateway.received == 4; }));
  const std::jthread stopping([&] { gateway.Stop(); });
  ASSERT_TRUE(Eventually([&] { return channel->GetState(false) != GRPC_CHANNEL_READY; }));
  gateway.Release();
  EXPECT_TRUE(unary.get().ok());
  EXPECT_EQ(ReadAll(*stream).responses_size(), 3);
  EXPECT_EQ(stream->Finish().error_code(), grpc::UNAVAILABLE);
}

TEST_F(Grpc, HealthFollowsReadiness) {
  const auto health = grpc::health::v1::Health::NewStub(channel);
  HealthCheckRequest question;
  HealthCheckResponse state;
  const auto watch = health->Watch(&context, question);
  ASSERT_TRUE(watch->Read(&state));
  EXPECT_EQ(state.status(), HealthCheckResponse::SERVING);
  gateway.ready = false;
  ASSERT_TRUE(watch->Read(&state));
  EXPECT_EQ(state.status(), HealthCheckResponse::NOT_SERVING);
  context.TryCancel();

  gateway.ready = true;
  grpc::ClientContext known;
  question.set_service("genpin.v1.Candidates");
  ASSERT_TRUE(health->Check(&known, question, &state).ok());
  EXPECT_EQ(state.status(), HealthCheckResponse::SERVING);
  grpc::ClientContext unknown;
  question.set_service("other");
  EXPECT_EQ(health->Check(&unknown, question, &state).error_code(), grpc::NOT_FOUND);
}

TEST_F(Grpc, AGatewayThatIsAboutToStopFailsItsHealthAndStillServes) {
  const auto health = grpc::health::v1::Health::NewStub(channel);
  HealthCheckResponse state;
  const auto watch = health->Watch(&context, {});
  ASSERT_TRUE(watch->Read(&state));
  gateway.AnnounceStop();
  ASSERT_TRUE(watch->Read(&state));
  EXPECT_EQ(state.status(), HealthCheckResponse::NOT_SERVING);
  context.TryCancel();
  grpc::ClientContext later;
  v1::CandidatesResponse answer;
  EXPECT_TRUE(v1::Candidates::NewStub(channel)->GetCandidates(&later, {}, &answer).ok());
}

TEST_F(Grpc, TlsAdmitsOnlyClientsWithACertificate) {
  const Path certs = Path(testing::TempDir()) / absl::StrCat("frontend-certs-", getpid());
  ASSERT_TRUE(MakeCertificates(certs, {.client_certificates = true}).ok());
  const TestGateway secure({.tls_dir = certs / "node"});
  const auto ask = [&](const Security& security) {
    stub = v1::Candidates::NewStub(Dial(secure, security));
    return Get().error_code();
  };
  EXPECT_EQ(ask({.tls_dir = certs / "client"}), grpc::OK);
  EXPECT_EQ(ask({}), grpc::UNAVAILABLE);
  for (const char* name : {"cert.pem", "key.pem"}) std::filesystem::remove(certs / "client" / name);
  EXPECT_EQ(ask({.tls_dir = certs / "client"}), grpc::UNAVAILABLE);
  std::filesystem::remove_all(certs);
}

}  // namespace
}  // namespace genpin
