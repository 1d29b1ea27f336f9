#include "frontend/streams.h"

#include <optional>

#include "absl/strings/str_cat.h"
#include "frontend/outbox.h"
#include "google/protobuf/arena.h"

namespace genpin {
namespace {

// A stream that exceeds one of these is not read, so flow control holds its client back. They are
// wide enough that overload reaches the source, which refuses early, instead of queueing unseen.
constexpr size_t kMaxUnanswered = 16'384;
constexpr size_t kMaxUnansweredBytes = size_t{32} << 20;
constexpr size_t kMaxUnwrittenBytes = size_t{16} << 20;

// Beyond this in all streams together, those whose clients have stopped reading are cancelled.
constexpr size_t kMaxUnwrittenBytesInAll = size_t{1} << 30;
constexpr size_t kStalledBytes = size_t{1} << 20;
constexpr size_t kMaxStreams = 4096;

grpc::Status Stopping() {
  return {grpc::UNAVAILABLE, "the gateway is stopping; send the unanswered requests to another"};
}

}  // namespace

// Lives while gRPC holds one of its operations or the source one of its batches.
class Streams::Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(Streams& streams, RpcQueue& queue) : live_(queue), streams_(streams) {}
  ~Stream() {
    streams_.unwritten_bytes_ -= outbox_.bytes();
    streams_.Forget(this);
  }

  void Await() {
    RpcQueue& queue = live_.queue();
    queue.service.RequestStreamCandidates(&context_, &transport_, queue.completions.get(),
                                          queue.completions.get(), Begin(read_, &Stream::OnArrival));
  }

  // Stops reading. The stream ends with `status` once all that was read is answered.
  void Close(const grpc::Status& status) {
    Update([&] {
      if (!ending_) ending_ = status;
    });
  }

  // Queues outcomes. `requests` and `request_bytes` leave the stream's window.
  void Send(std::vector<Parcel> parcels, size_t requests, size_t request_bytes) {
    bool stalled = false;
    Update([&] {
      unanswered_ -= requests;
      unanswered_bytes_ -= request_bytes;
      stalled = outbox_.bytes() > kStalledBytes && streams_.unwritten_bytes_ > kMaxUnwrittenBytesInAll;
      ended_ |= stalled;
      if (ended_) return;
      for (Parcel& parcel : parcels) {
        streams_.unwritten_bytes_ += parcel.bytes.size();
        outbox_.Push(std::move(parcel));
      }
    });
    if (stalled) context_.TryCancel();
  }

 private:
  struct Operation final : Completion {
    void OnDone(bool ok) override {
      const std::shared_ptr<Stream> holder = std::move(stream);
      (holder.get()->*handler)(ok);
    }

    std::shared_ptr<Stream> stream;
    void (Stream::*handler)(bool) = nullptr;
  };

  // The operations to start after a change of state.
  struct Steps {
    std::vector<Parcel> write;
    bool read = false;
    std::optional<grpc::Status> finish;
  };

  Completion* Begin(Operation& operation, void (Stream::*handler)(bool)) {
    operation.stream = shared_from_this();
    operation.handler = handler;
    return &operation;
  }

  // Applies `change` under the lock, and calls gRPC outside it, since a write may reach the socket.
  void Update(absl::FunctionRef<void()> change) {
    Steps steps;
    {
      const absl::MutexLock lock(mutex_);
      change();
      steps = NextSteps();
    }
    if (steps.read) transport_.Read(&incoming_, Begin(read_, &Stream::OnRead));
    if (!steps.write.empty()) transport_.Write(Join(std::move(steps.write)), Begin(write_, &Stream::OnWrite));
    if (steps.finish) transport_.Finish(*steps.finish, Begin(write_, &Stream::OnWrite));
  }

  Steps NextSteps() {
    Steps steps;
    if (ended_) return steps;
    if (!writing_ && !outbox_.empty()) {
      const size_t before = outbox_.bytes();
      steps.write = outbox_.TakeMessage();
      streams_.unwritten_bytes_ -= before - outbox_.bytes();
      writing_ = true;
    }
    const bool has_room = unanswered_ < kMaxUnanswered && unanswered_bytes_ < kMaxUnansweredBytes &&
                          outbox_.bytes() < kMaxUnwrittenBytes;
    if (!reading_ && !ending_ && has_room) steps.read = reading_ = true;
    if (ending_ && !writing_ && unanswered_ == 0) {
      steps.finish = ending_;
      ended_ = true;
    }
    return steps;
  }

  void OnArrival(bool ok) {
    if (!ok) return;
    streams_.Await(live_.queue());
    const grpc::Status admitted = streams_.Admit(shared_from_this());
    if (!admitted.ok()) return Close(admitted);
    Update([] {});
  }

  void OnRead(bool ok);

  void OnWrite(bool ok) {
    Update([&] {
      writing_ = false;
      ended_ |= !ok;
    });
  }

  LiveCall live_;
  Streams& streams_;
  grpc::ServerContext context_;
  grpc::ServerAsyncReaderWriter<grpc::ByteBuffer, grpc::ByteBuffer> transport_{&context_};
  grpc::ByteBuffer incoming_;
  Operation read_;
  Operation write_;

  absl::Mutex mutex_;  // guards all below
  Outbox outbox_;
  size_t unanswered_ = 0;
  size_t unanswered_bytes_ = 0;
  bool reading_ = false;
  bool writing_ = false;
  std::optional<grpc::Status> ending_;
  bool ended_ = false;  // finished or broken: no further operation may start
};

// One message of a stream.
class Streams::Batch final : public Call {
 public:
  Batch(std::shared_ptr<Stream> stream, size_t bytes)
      : stream_(std::move(stream)), bytes_(bytes), arena_(ArenaFor(bytes)) {}

  grpc::Status Parse(grpc::ByteBuffer& message) {
    if (!grpc::SerializationTraits<v1::RequestBatch>::Deserialize(&message, batch_).ok()) {
      return {grpc::INVALID_ARGUMENT, "a message of the stream is not a RequestBatch"};
    }
    if (requests().size() > kMaxUnanswered) {
      return {grpc::INVALID_ARGUMENT, absl::StrCat("a RequestBatch holds at most ", kMaxUnanswered,
                                                   " requests; split it into several")};
    }
    unanswered_ = requests().size();
    return grpc::Status::OK;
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

  std::shared_ptr<Stream> stream_;
  size_t bytes_;
  google::protobuf::Arena arena_;
  v1::RequestBatch* batch_ = google::protobuf::Arena::Create<v1::RequestBatch>(&arena_);
  std::atomic<size_t> unanswered_ = 0;
};

void Streams::Stream::OnRead(bool ok) {
  if (!ok) return Close(grpc::Status::OK);
  const size_t bytes = incoming_.Length();
  const auto batch = std::make_shared<Batch>(shared_from_this(), bytes);
  batch->arrived = BootClock::now();
  batch->deadline = DeadlineOf(context_);
  if (const grpc::Status parsed = batch->Parse(incoming_); !parsed.ok()) return Close(parsed);

  bool accepted = false;
  Update([&] {
    reading_ = false;
    accepted = !ended_ && !batch->requests().empty();
    if (!accepted) return;
    unanswered_ += batch->requests().size();
    unanswered_bytes_ += bytes;
  });
  if (accepted) live_.queue().source.Submit(batch);
}

void Streams::Await(RpcQueue& queue) { std::make_shared<Stream>(*this, queue)->Await(); }

void Streams::Drain() {
  std::vector<std::shared_ptr<Stream>> streams;
  {
    const absl::MutexLock lock(mutex_);
    draining_ = true;
    for (const auto& [key, stream] : open_) streams.push_back(stream.lock());
  }
  for (const std::shared_ptr<Stream>& stream : streams) {
    if (stream) stream->Close(Stopping());
  }
}

grpc::Status Streams::Admit(const std::shared_ptr<Stream>& stream) {
  const absl::MutexLock lock(mutex_);
  if (draining_) return Stopping();
  if (open_.size() >= kMaxStreams) {
    return {grpc::RESOURCE_EXHAUSTED, "the gateway has too many streams; send more requests on each"};
  }
  open_.emplace(stream.get(), stream);
  return grpc::Status::OK;
}

void Streams::Forget(const Stream* stream) {
  const absl::MutexLock lock(mutex_);
  open_.erase(stream);
}

}  // namespace genpin
