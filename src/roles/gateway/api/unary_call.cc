#include "roles/gateway/api/unary_call.h"

#include <atomic>

#include "io/grpc/refusal.h"
#include "roles/gateway/api/answer_room.h"
#include "roles/gateway/api/parsed_message.h"
#include "roles/gateway/api/unsent.h"

namespace genpin {
namespace {

class UnaryCall final : public rpc::ServerCall, public std::enable_shared_from_this<UnaryCall> {
 public:
  UnaryCall(CandidateSource& source, PortMetrics metrics) : source_(source), metrics_(metrics) {}

  void OnMessage(std::string_view message) override {
    if (++messages_ > 1) return;
    absl::Status screened =
        source_.Screen({account().peer(), arrived(), deadline(), backlog_since(), message.size()});
    if (!screened.ok()) return EndUnanswered(std::move(screened));
    request_ = std::make_shared<Request>(weak_from_this(), message.size(), metrics_);
    request_->sender = account().peer();
    request_->arrived = arrived();
    request_->deadline = deadline();
    request_->trace_parent = trace_parent();
    if (absl::Status parsed = request_->Parse(message, account()); !parsed.ok()) Refuse(std::move(parsed));
  }

  void OnInputEnd() override {
    if (state_ == State::kEnded) return;
    if (messages_ != 1) return Refuse(absl::UnimplementedError("a unary call takes exactly one request"));
    source_.Submit(std::move(request_));
    // Pull follows, so a refusal that came at once needed no wake-up.
    State reading = State::kReading;
    state_.compare_exchange_strong(reading, State::kWaiting);
  }

  std::optional<absl::Status> Pull(std::string& out) override {
    if (state_ != State::kEnded) return std::nullopt;
    if (response_.empty()) return status_;
    charge_.Set(0);
    out = std::move(response_);
    if (BootClock::now() <= write_by_) {
      answer_.Sent();
      return absl::OkStatus();
    }
    out.clear();
    answer_.Refused(absl::StatusCode::kDeadlineExceeded);
    return TooLateToSend();
  }

 private:
  enum class State : uint8_t { kReading, kWaiting, kEnded };

  // Apart from the call, so that an answer that waits for a slow client does not keep its request.
  class Request final : public Call {
   public:
    Request(std::weak_ptr<UnaryCall> call, size_t bytes, PortMetrics metrics)
        : call_(std::move(call)), metrics_(metrics), memory_(bytes) {}

    absl::Status Parse(std::string_view message, net::Account& account) {
      return memory_.Parse(message, *request_, account);
    }
    std::span<const v1::CandidatesRequest* const> requests() const override { return {&request_, 1}; }

    void Deliver(v1::ResponseBatch& outcomes, Instant write_by) override {
      if (const std::shared_ptr<UnaryCall> call = call_.lock()) return call->End(outcomes, write_by);
      Unsent(outcomes, metrics_).Refused(absl::StatusCode::kCancelled);
    }

   private:
    std::weak_ptr<UnaryCall> call_;
    const PortMetrics metrics_;
    ParsedMessage memory_;
    v1::CandidatesRequest* const request_ = &memory_.Make<v1::CandidatesRequest>();
  };

  void Refuse(absl::Status why) {
    metrics_.CountRefusal(why.code());
    EndUnanswered(std::move(why));
  }

  void EndUnanswered(absl::Status why) {
    request_ = nullptr;
    status_ = std::move(why);
    state_ = State::kEnded;
    Wake();
  }

  void End(v1::ResponseBatch& outcome, Instant write_by) {
    std::optional<net::Charge> room =
        account().HasRoom() ? RoomForAnswer(account(), outcome.ByteSizeLong()) : std::nullopt;
    if (room) {
      charge_ = *std::move(room);
    } else {
      Withhold(outcome, rpc::NoRoom(), metrics_);
    }
    if (outcome.responses().empty()) {
      status_ = StatusOf(outcome.refusals(0));
    } else {
      rpc::AppendMessage(outcome.responses(0), response_);
      answer_ = Unsent(outcome, metrics_);
      write_by_ = write_by;
    }
    if (state_.exchange(State::kEnded) == State::kWaiting) Wake();
  }

  CandidateSource& source_;
  const PortMetrics metrics_;
  size_t messages_ = 0;
  std::shared_ptr<Request> request_;  // until the input ends
  // Written by whoever ends the call, and read only after that.
  std::string response_;
  net::Charge charge_;
  Unsent answer_;
  Instant write_by_ = Instant::max();
  absl::Status status_;
  std::atomic<State> state_ = State::kReading;
};

}  // namespace

std::shared_ptr<rpc::ServerCall> MakeUnaryCall(CandidateSource& source, PortMetrics metrics) {
  return std::make_shared<UnaryCall>(source, metrics);
}

}  // namespace genpin
