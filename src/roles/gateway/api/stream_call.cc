#include "roles/gateway/api/stream_call.h"

#include "absl/strings/str_cat.h"
#include "absl/synchronization/mutex.h"
#include "google/protobuf/arena.h"
#include "roles/gateway/api/outbox.h"

namespace genpin {
namespace {

// A stream that exceeds one of these is not read, so flow control holds its client back. They are
// wide enough that overload reaches the source, which refuses early, instead of queueing unseen.
constexpr size_t kMaxUnanswered = 16'384;
constexpr size_t kMaxUnansweredBytes = size_t{32} << 20;
constexpr size_t kMaxUnwrittenBytes = size_t{16} << 20;

// Beyond this in all streams together, those whose clients have stopped reading are ended.
constexpr size_t kMaxUnwrittenBytesInAll = size_t{1} << 30;
constexpr size_t kStalledBytes = 256 << 10;
constexpr size_t kMaxStreams = 8192;

class StreamCall final : public rpc::ServerCall, public std::enable_shared_from_this<StreamCall> {
 public:
  StreamCall(CandidateSource& source, std::shared_ptr<StreamTotals> totals)
      : source_(source), totals_(std::move(totals)) {
    if (++totals_->streams > kMaxStreams) {
      ending_ = absl::ResourceExhaustedError("the gateway has too many streams; send more requests on each");
    }
  }

  ~StreamCall() override {
    --totals_->streams;
    totals_->unwritten_bytes -= outbox_.bytes();
  }

  bool WantsInput() override {
    const absl::MutexLock lock(mutex_);
    return !ending_ && unanswered_ < kMaxUnanswered && unanswered_bytes_ < kMaxUnansweredBytes &&
           outbox_.bytes() < kMaxUnwrittenBytes;
  }

  void OnMessage(std::string_view message) override;
  void OnInputEnd() override { EndWith(absl::OkStatus()); }
  void OnDrain() override {
    EndWith(absl::UnavailableError("the gateway is stopping; send the unanswered requests to another"));
  }

  std::optional<absl::Status> Pull(std::string& out) override {
    absl::ReleasableMutexLock lock(mutex_);
    const size_t before = outbox_.bytes();
    std::vector<Parcel> parcels = outbox_.TakeMessage();
    totals_->unwritten_bytes -= before - outbox_.bytes();
    std::optional<absl::Status> status = outbox_.empty() && unanswered_ == 0 ? ending_ : std::nullopt;
    lock.Release();
    if (!parcels.empty()) AppendJoined(std::move(parcels), out);
    return status;
  }

  // Queues the outcomes of `requests`. They and `request_bytes` make room for more input.
  void Send(std::vector<Parcel> parcels, size_t requests, size_t request_bytes) {
    {
      const absl::MutexLock lock(mutex_);
      unanswered_ -= requests;
      unanswered_bytes_ -= request_bytes;
      if (outbox_.bytes() > kStalledBytes && totals_->unwritten_bytes > kMaxUnwrittenBytesInAll) {
        ending_ =
            absl::ResourceExhaustedError("the client reads its answers too slowly, and some were dropped");
        totals_->unwritten_bytes -= std::exchange(outbox_, {}).bytes();
        parcels.clear();
      }
      for (Parcel& parcel : parcels) {
        totals_->unwritten_bytes += parcel.bytes.size();
        outbox_.Push(std::move(parcel));
      }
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
  const std::shared_ptr<StreamTotals> totals_;

  absl::Mutex mutex_;  // guards all below
  Outbox outbox_;
  size_t unanswered_ = 0;
  size_t unanswered_bytes_ = 0;
  std::optional<absl::Status> ending_;
};

// One message of a stream.
class Batch final : public Call {
 public:
  Batch(std::shared_ptr<StreamCall> stream, size_t bytes)
      : stream_(std::move(stream)), bytes_(bytes), arena_(ArenaFor(bytes)) {}

  absl::Status Parse(std::string_view message) {
    if (!batch_->ParseFromString(message)) {
      return absl::InvalidArgumentError("a message of the stream is not a RequestBatch");
    }
    if (requests().size() > kMaxUnanswered) {
      return absl::InvalidArgumentError(
          absl::StrCat("a RequestBatch holds at most ", kMaxUnanswered, " requests; split it into several"));
    }
    unanswered_ = requests().size();
    return absl::OkStatus();
  }

  std::span<const v1::CandidatesRequest* const> requests() const override {
    return {batch_->requests().data(), static_cast<size_t>(batch_->requests_size())};
  }

  void Deliver(v1::ResponseBatch& outcomes, Instant write_by) override {
    const size_t count = outcomes.responses_size() + outcomes.refusals_size();
    if (count == 0) return;
    const bool last = (unanswered_ -= count) == 0;
    stream_->Send(Pack(outcomes, write_by), count, last ? bytes_ : 0);
  }

 private:
  // One block usually holds the whole parsed message.
  static google::protobuf::ArenaOptions ArenaFor(size_t bytes) {
    google::protobuf::ArenaOptions options;
    options.start_block_size = options.max_block_size = 1024 + (2 * bytes);
    return options;
  }

  std::shared_ptr<StreamCall> stream_;
  size_t bytes_;
  google::protobuf::Arena arena_;
  v1::RequestBatch* batch_ = google::protobuf::Arena::Create<v1::RequestBatch>(&arena_);
  std::atomic<size_t> unanswered_ = 0;
};

void StreamCall::OnMessage(std::string_view message) {
  const auto batch = std::make_shared<Batch>(shared_from_this(), message.size());
  batch->arrived = BootClock::now();
  batch->deadline = deadline();
  if (const absl::Status parsed = batch->Parse(message); !parsed.ok()) {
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

std::shared_ptr<rpc::ServerCall> MakeStreamCall(CandidateSource& source,
                                                std::shared_ptr<StreamTotals> totals) {
  return std::make_shared<StreamCall>(source, std::move(totals));
}

}  // namespace genpin
