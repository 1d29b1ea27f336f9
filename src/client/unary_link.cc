#include "client/unary_link.h"

#include <thread>

#include "absl/synchronization/mutex.h"
#include "genpin/v1/candidates.grpc.pb.h"

namespace genpin {
namespace {

class UnaryLink final : public Link {
 public:
  UnaryLink(std::shared_ptr<grpc::Channel> channel, LinkReports reports)
      : stub_(v1::Candidates::NewStub(channel)),
        reports_(std::move(reports)),
        receiver_(&UnaryLink::Receive, this) {}

  void Send(std::span<const AttemptPtr> attempts) override {
    const absl::ReaderMutexLock lock(closing_);
    if (closed_) return;
    for (const AttemptPtr& attempt : attempts) {
      auto* call = new UnaryCall{.tag = attempt->request.tag()};  // Receive deletes it
      call->context.set_deadline(std::chrono::system_clock::now() + (attempt->deadline - BootClock::now()));
      stub_->AsyncGetCandidates(&call->context, attempt->request, &completions_)
          ->Finish(&call->response, &call->status, call);
    }
  }

  // Takes up to a second, in which the calls in flight reach their deadlines.
  void Close() override {
    {
      const absl::MutexLock lock(closing_);
      closed_ = true;
    }
    completions_.Shutdown();
    receiver_.join();
  }

 private:
  struct UnaryCall {
    uint64_t tag;
    grpc::ClientContext context;
    v1::CandidatesResponse response;
    grpc::Status status;
  };

  void Receive() {
    void* tag = nullptr;
    for (bool ok = false; completions_.Next(&tag, &ok);) {
      const std::unique_ptr<UnaryCall> call(static_cast<UnaryCall*>(tag));
      if (call->status.ok()) {
        reports_.answered(call->tag, call->response);
      } else {
        const auto code = static_cast<absl::StatusCode>(call->status.error_code());
        reports_.failed(call->tag, absl::Status(code, call->status.error_message()));
      }
    }
  }

  const std::unique_ptr<v1::Candidates::Stub> stub_;
  const LinkReports reports_;
  grpc::CompletionQueue completions_;
  absl::Mutex closing_;  // no call may start on a queue that has been shut down
  bool closed_ = false;
  std::thread receiver_;
};

}  // namespace

std::unique_ptr<Link> MakeUnaryLink(std::shared_ptr<grpc::Channel> channel, LinkReports reports) {
  return std::make_unique<UnaryLink>(std::move(channel), std::move(reports));
}

}  // namespace genpin
