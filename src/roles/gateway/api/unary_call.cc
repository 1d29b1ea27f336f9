#include "roles/gateway/api/unary_call.h"

#include <atomic>

#include "io/grpc/protocol.h"
#include "roles/gateway/api/too_late.h"

namespace genpin {
namespace {

class UnaryCall final : public rpc::ServerCall, public std::enable_shared_from_this<UnaryCall> {
 public:
  explicit UnaryCall(CandidateSource& source) : source_(source) {}

  void OnMessage(std::string_view message) override {
    if (++messages_ > 1) return;
    request_ = std::make_shared<Request>();
    request_->arrived = BootClock::now();
    request_->deadline = deadline();
    if (!request_->Parse(message)) request_ = nullptr;
  }

  void OnInputEnd() override {
    if (messages_ != 1) return End(absl::UnimplementedError("a unary call takes exactly one request"));
    if (!request_) return End(absl::InvalidArgumentError("the message is not a CandidatesRequest"));
    request_->AnswerTo(shared_from_this());
    source_.Submit(std::move(request_));
  }

  std::optional<absl::Status> Pull(std::string& out) override {
    if (!ended_.load(std::memory_order_acquire)) return std::nullopt;
    if (BootClock::now() > write_by_) return TooLateToSend();
    out = std::move(response_);
    return status_;
  }

 private:
  // Apart from the call, so that an answer that waits for a slow client does not keep its request.
  class Request final : public Call {
   public:
    void AnswerTo(std::shared_ptr<UnaryCall> call) { call_ = std::move(call); }
    bool Parse(std::string_view message) { return request_.ParseFromString(message); }
    std::span<const v1::CandidatesRequest* const> requests() const override { return {&only_request_, 1}; }

    void Deliver(v1::ResponseBatch& outcomes, Instant write_by) override {
      if (outcomes.responses().empty()) {
        const v1::Refusal& refusal = outcomes.refusals(0);
        return call_->End({static_cast<absl::StatusCode>(refusal.code()), refusal.message()});
      }
      rpc::AppendMessage(outcomes.responses(0), call_->response_);
      call_->write_by_ = write_by;
      call_->End(absl::OkStatus());
    }

   private:
    std::shared_ptr<UnaryCall> call_;
    v1::CandidatesRequest request_;
    const v1::CandidatesRequest* only_request_ = &request_;
  };

  void End(absl::Status status) {
    status_ = std::move(status);
    ended_.store(true, std::memory_order_release);
    Wake();
  }

  CandidateSource& source_;
  size_t messages_ = 0;
  std::shared_ptr<Request> request_;  // until the input ends
  // Written by whoever ends the call, and read only after `ended_`.
  std::string response_;
  Instant write_by_ = Instant::max();
  absl::Status status_;
  std::atomic<bool> ended_ = false;
};

}  // namespace

std::shared_ptr<rpc::ServerCall> MakeUnaryCall(CandidateSource& source) {
  return std::make_shared<UnaryCall>(source);
}

}  // namespace genpin
