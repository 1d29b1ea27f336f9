// The client's link on gRPC's own library. It takes the place of client/grpc_link.cc at link time.
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "absl/synchronization/mutex.h"
#include "absl/time/clock.h"
#include "client/grpc_link.h"

namespace genpin {
namespace {

absl::Status StatusOf(const grpc::Status& status) {
  if (status.ok()) return absl::UnavailableError("the gateway ended the call without an answer");
  return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
}

grpc::ByteBuffer BufferOf(const std::string& bytes) {
  const grpc::Slice slice(bytes);
  return {&slice, 1};
}

template <typename Message>
bool Parse(grpc::ByteBuffer& bytes, Message& message) {
  return grpc::SerializationTraits<Message>::Deserialize(&bytes, &message).ok();
}

// One stream, which is not opened again when it ends.
class Stream final : public grpc::ClientBidiReactor<grpc::ByteBuffer, grpc::ByteBuffer> {
 public:
  Stream(grpc::GenericStub& stub, const LinkReports& reports) : reports_(reports) {
    stub.PrepareBidiStreamingCall(&context_, "/genpin.v1.Candidates/StreamCandidates", {}, this);
    StartRead(&incoming_);
    StartCall();
  }

  void Add(const std::vector<Attempt>& attempts) {
    absl::ReleasableMutexLock lock(mutex_);
    for (const Attempt& attempt : attempts) attempt.AppendToBatch(unsent_);
    if (std::exchange(writing_, true)) return;
    lock.Release();
    OnWriteDone(true);
  }

  void Close() {
    context_.TryCancel();
    const absl::MutexLock lock(mutex_, absl::Condition(&done_));
  }

 private:
  void OnWriteDone(bool ok) override {
    absl::ReleasableMutexLock lock(mutex_);
    writing_ = !ok || !unsent_.empty();
    if (!ok || !writing_) return;
    outgoing_ = BufferOf(unsent_);
    unsent_.clear();
    lock.Release();
    StartWrite(&outgoing_);
  }

  void OnReadDone(bool ok) override {
    if (!ok || !Parse(incoming_, outcomes_)) return;
    for (v1::CandidatesResponse& response : *outcomes_.mutable_responses())
      reports_.answered(response.tag(), response);
    for (const v1::Refusal& refusal : outcomes_.refusals())
      reports_.failed(refusal.tag(), genpin::StatusOf(refusal));
    StartRead(&incoming_);
  }

  void OnDone(const grpc::Status& /*status*/) override {
    const absl::MutexLock lock(mutex_);
    done_ = true;
  }

  const LinkReports& reports_;
  grpc::ClientContext context_;
  grpc::ByteBuffer incoming_;
  grpc::ByteBuffer outgoing_;
  v1::ResponseBatch outcomes_;
  absl::Mutex mutex_;
  std::string unsent_ ABSL_GUARDED_BY(mutex_);
  bool writing_ ABSL_GUARDED_BY(mutex_) = false;
  bool done_ ABSL_GUARDED_BY(mutex_) = false;
};

std::shared_ptr<grpc::Channel> Dial(const Endpoint& gateway) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return grpc::CreateCustomChannel(gateway.Dialled().ToString(), grpc::InsecureChannelCredentials(),
                                   arguments);
}

class LibraryLink final : public Link {
 public:
  LibraryLink(const Endpoint& gateway, ClientOptions::Transport transport, LinkReports reports)
      : reports_(std::move(reports)), stub_(Dial(gateway)) {
    if (transport == ClientOptions::Transport::kStream) stream_.emplace(stub_, reports_);
  }

  void Send(std::vector<Attempt> attempts) override {
    if (stream_) return stream_->Add(attempts);
    for (const Attempt& attempt : attempts) Call(attempt);
  }

  void Close() override {
    if (stream_) stream_->Close();
    while (calls_ > 0) absl::SleepFor(absl::Milliseconds(1));
  }

 private:
  void Call(const Attempt& attempt) {
    struct State {
      grpc::ClientContext context;
      grpc::ByteBuffer request;
      grpc::ByteBuffer reply;
    };
    const auto call = std::make_shared<State>();
    std::string bytes;
    attempt.AppendRequest(bytes);
    call->request = BufferOf(bytes);
    call->context.set_deadline(std::chrono::system_clock::now() +
                               std::chrono::milliseconds(attempt.timeout_ms));
    ++calls_;
    stub_.UnaryCall(&call->context, "/genpin.v1.Candidates/GetCandidates", {}, &call->request, &call->reply,
                    [this, call, tag = attempt.tag](const grpc::Status& status) {
                      v1::CandidatesResponse response;
                      status.ok() && Parse(call->reply, response) ? reports_.answered(tag, response)
                                                                  : reports_.failed(tag, StatusOf(status));
                      --calls_;
                    });
  }

  const LinkReports reports_;
  grpc::GenericStub stub_;
  std::optional<Stream> stream_;
  std::atomic<size_t> calls_ = 0;
};

}  // namespace

// NOLINTNEXTLINE(performance-unnecessary-value-param)
std::unique_ptr<Link> MakeGrpcLink(Endpoint gateway, TlsContext /*tls*/, ClientOptions::Transport transport,
                                   LinkReports reports) {
  return std::make_unique<LibraryLink>(gateway, transport, std::move(reports));
}

}  // namespace genpin
