#include "roles/gateway/api/stream_call.h"

#include "absl/strings/str_cat.h"
#include "absl/synchronization/mutex.h"
#include "base/status.h"
#include "roles/gateway/api/outbox.h"
#include "roles/gateway/api/parsed_message.h"
#include "roles/gateway/api/unsent.h"

namespace genpin {
namespace {

// A stream that exceeds one of these is not read, so flow control holds its client back. They are
// wide enough that overload reaches the source, which refuses early, instead of queueing unseen.
constexpr size_t kMaxUnanswered = 16'384;
// Of the clients' memory, for requests and for answers each. A parsed request takes three times its size, and
// a connection is refused at a fifth.
constexpr size_t kSharesOfMemory = 32;

class StreamCall final : public rpc::ServerCall, public std::enable_shared_from_this<StreamCall> {
 public:
  StreamCall(CandidateSource& source, PortMetrics metrics) : source_(source), metrics_(metrics) {}

  bool WantsInput() override {
    const size_t most_bytes = account().budget().allowed() / kSharesOfMemory;
    const absl::MutexLock lock(mutex_);
    // The next message may be of any size, so it waits for those that hold the connection's share.
    if (unanswered_ > 0 && !account().WithinShare()) return false;
    return !ending_ && unanswered_ < kMaxUnanswered && unanswered_bytes_ < most_bytes &&
           outbox_.bytes() < most_bytes;
  }

  void OnMessage(std::string_view message) override;
  void OnInputEnd() override { EndWith(absl::OkStatus()); }
  void OnDrain() override {
    EndWith(absl::UnavailableError("the gateway is stopping; send the unanswered requests to another"));
  }

  std::optional<absl::Status> Pull(std::string& out) override {
    absl::ReleasableMutexLock lock(mutex_);
    std::vector<Parcel> parcels = outbox_.TakeMessage();
    std::optional<absl::Status> status = outbox_.empty() && unanswered_ == 0 ? ending_ : std::nullopt;
    lock.Release();
    if (!parcels.empty()) AppendJoined(std::move(parcels), out);
    return status;
  }

  // Queues outcomes. They and `request_bytes` make room for more input.
  void Send(v1::ResponseBatch& outcomes, Instant write_by, size_t request_bytes) {
    if (!account().HasRoom()) Withhold(outcomes, rpc::NoRoom(), metrics_);
    std::vector<Parcel> parcels = Pack(outcomes, write_by, account(), metrics_);
    {
      const absl::MutexLock lock(mutex_);
      unanswered_ -= outcomes.responses_size() + outcomes.refusals_size();
      unanswered_bytes_ -= request_bytes;
      for (Parcel& parcel : parcels) outbox_.Push(std::move(parcel));
    }
    Wake();
  }

 private:
  // Stops reading. The stream ends once all that was read is answered.
  void EndWith(const absl::Status& status) {
    const absl::MutexLock lock(mutex_);
    if (!ending_) ending_ = status;
  }

  CandidateSource& source_;
  const PortMetrics metrics_;
  Instant last_stamp_, last_read_, read_before_;  // of the last message

  absl::Mutex mutex_;
  Outbox outbox_ ABSL_GUARDED_BY(mutex_);
  size_t unanswered_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t unanswered_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<absl::Status> ending_ ABSL_GUARDED_BY(mutex_);
};

// One message of a stream. It does not keep the stream, so answers to one that has ended take no memory.
class Batch final : public Call {
 public:
  Batch(std::weak_ptr<StreamCall> stream, size_t bytes, PortMetrics metrics)
      : stream_(std::move(stream)), metrics_(metrics), bytes_(bytes), memory_(bytes) {}

  absl::Status Parse(std::string_view message, net::Account& account) {
    RETURN_IF_ERROR(memory_.Parse(message, batch_, account));
    if (requests().size() > kMaxUnanswered) {
      return absl::InvalidArgumentError(
          absl::StrCat("a RequestBatch holds at most ", kMaxUnanswered, " requests; split it into several"));
    }
    unanswered_ = requests().size();
    return absl::OkStatus();
  }

  std::span<const v1::CandidatesRequest* const> requests() const override {
    return {batch_.requests().data(), static_cast<size_t>(batch_.requests_size())};
  }

  void Deliver(v1::ResponseBatch& outcomes, Instant write_by) override {
    const size_t count = outcomes.responses_size() + outcomes.refusals_size();
    if (count == 0) return;
    const bool last = (unanswered_ -= count) == 0;
    if (const std::shared_ptr<StreamCall> stream = stream_.lock())
      return stream->Send(outcomes, write_by, last ? bytes_ : 0);
    Unsent(outcomes, metrics_).Refused(absl::StatusCode::kCancelled);
  }

 private:
  std::weak_ptr<StreamCall> stream_;
  const PortMetrics metrics_;
  size_t bytes_;
  ParsedMessage memory_;
  v1::RequestBatch& batch_ = memory_.Make<v1::RequestBatch>();
  std::atomic<size_t> unanswered_ = 0;
};

void StreamCall::OnMessage(std::string_view message) {
  std::ignore = source_.Screen(
      {.sender = account().peer(), .arrived = arrived(), .bytes = message.size(), .single = false});
  const auto batch = std::make_shared<Batch>(weak_from_this(), message.size(), metrics_);
  batch->sender = account().peer();
  batch->arrived = arrived();
  if (std::exchange(last_stamp_, arrived()) != arrived()) read_before_ = last_read_;
  last_read_ = BootClock::now();
  batch->read_before = read_before_;
  batch->deadline = deadline();
  batch->trace_parent = trace_parent();
  if (const absl::Status parsed = batch->Parse(message, account()); !parsed.ok()) {
    metrics_.CountRefusal(parsed.code());
    EndWith(parsed);
    return Wake();
  }
  if (batch->requests().empty()) return;
  {
    const absl::MutexLock lock(mutex_);
    unanswered_ += batch->requests().size();
    unanswered_bytes_ += message.size();
  }
  source_.Submit(batch);
}

}  // namespace

std::shared_ptr<rpc::ServerCall> MakeStreamCall(CandidateSource& source, PortMetrics metrics) {
  return std::make_shared<StreamCall>(source, metrics);
}

}  // namespace genpin
