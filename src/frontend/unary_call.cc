#include "frontend/unary_call.h"

#include "frontend/outcomes.h"

namespace genpin {
namespace {

class UnaryCall final : public Call, public Completion, public std::enable_shared_from_this<UnaryCall> {
 public:
  explicit UnaryCall(RpcQueue& queue) : live_(queue) {}

  void Await() {
    RpcQueue& queue = live_.queue();
    self_ = shared_from_this();
    queue.service.RequestGetCandidates(&context_, &request_, &writer_, queue.completions.get(),
                                       queue.completions.get(), tag());
  }

  std::span<const v1::CandidatesRequest* const> requests() const override { return {&only_request_, 1}; }

  void Deliver(v1::ResponseBatch& outcomes, Instant write_by) override {
    self_ = shared_from_this();
    RefuseIfLate(outcomes, write_by);
    if (!outcomes.responses().empty()) {
      writer_.Finish(outcomes.responses(0), grpc::Status::OK, tag());
    } else {
      const v1::Refusal& refusal = outcomes.refusals(0);
      writer_.FinishWithError({static_cast<grpc::StatusCode>(refusal.code()), refusal.message()}, tag());
    }
  }

  // Runs when the call arrives, and again when its answer has left.
  void OnDone(bool ok) override {
    const std::shared_ptr<UnaryCall> self = std::move(self_);
    if (!ok || std::exchange(submitted_, true)) return;
    arrived = BootClock::now();
    deadline = DeadlineOf(context_);
    live_.queue().source.Submit(self);
    AwaitUnaryCall(live_.queue());
  }

 private:
  Completion* tag() { return this; }

  LiveCall live_;
  std::shared_ptr<UnaryCall> self_;  // set while gRPC holds the tag
  bool submitted_ = false;
  grpc::ServerContext context_;
  grpc::ServerAsyncResponseWriter<v1::CandidatesResponse> writer_{&context_};
  v1::CandidatesRequest request_;
  const v1::CandidatesRequest* only_request_ = &request_;
};

}  // namespace

void AwaitUnaryCall(RpcQueue& queue) { std::make_shared<UnaryCall>(queue)->Await(); }

}  // namespace genpin
