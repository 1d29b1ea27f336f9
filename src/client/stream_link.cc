#include "client/stream_link.h"

#include <deque>

#include "absl/synchronization/mutex.h"
#include "genpin/v1/candidates.grpc.pb.h"

namespace genpin {
namespace {

constexpr size_t kMessageBytes = size_t{1} << 20;
constexpr size_t kMessageRequests = 1024;

class StreamLink final : public Link {
 public:
  StreamLink(std::shared_ptr<grpc::Channel> channel, LinkReports reports)
      : stub_(v1::Candidates::NewStub(channel)), reports_(std::move(reports)) {}

  void Send(std::span<const AttemptPtr> attempts) override {
    const Instant now = BootClock::now();
    absl::ReleasableMutexLock lock(mutex_);
    if (closed_) return;
    // This bounds the queue when the gateway has stopped reading.
    while (!unsent_.empty() && unsent_.front()->deadline < now) unsent_.pop_front();
    unsent_.insert(unsent_.end(), attempts.begin(), attempts.end());
    if (session_ == nullptr) {
      session_ = new Session(*this);
      ++live_sessions_;
    }
    session_->Advance(lock);
  }

  void Close() override {
    const absl::MutexLock lock(mutex_);
    closed_ = true;
    if (session_ != nullptr) session_->Cancel();
    mutex_.Await(absl::Condition(+[](size_t* sessions) { return *sessions == 0; }, &live_sessions_));
  }

 private:
  // One call. gRPC owns it until OnDone, which a hold delays for as long as Send may start a write.
  class Session final : public grpc::ClientBidiReactor<v1::RequestBatch, v1::ResponseBatch> {
   public:
    explicit Session(StreamLink& link) : link_(link) {
      link_.stub_->async()->StreamCandidates(&context_, this);
      AddHold();
      StartRead(&incoming_);
      StartCall();
    }

    void Cancel() { context_.TryCancel(); }

    // Starts the next write, or lets a broken call end. Takes over the link's lock.
    void Advance(absl::ReleasableMutexLock& lock) {
      if (writing_) return;
      if (broken_) {
        if (std::exchange(released_, true)) return;
        lock.Release();
        return RemoveHold();
      }
      const std::vector<AttemptPtr> attempts = link_.TakeMessage();
      if (attempts.empty()) return;
      writing_ = true;
      lock.Release();
      outgoing_.Clear();
      for (const AttemptPtr& attempt : attempts) *outgoing_.add_requests() = attempt->request;
      StartWrite(&outgoing_);
    }

    void OnWriteDone(bool ok) override {
      absl::ReleasableMutexLock lock(link_.mutex_);
      writing_ = false;
      broken_ |= !ok;
      Advance(lock);
    }

    void OnReadDone(bool ok) override {
      if (!ok) {
        absl::ReleasableMutexLock lock(link_.mutex_);
        broken_ = true;
        return Advance(lock);
      }
      for (v1::CandidatesResponse& response : *incoming_.mutable_responses()) {
        link_.reports_.answered(response.tag(), response);
      }
      for (const v1::Refusal& refusal : incoming_.refusals()) {
        link_.reports_.failed(refusal.tag(), StatusOf(refusal));
      }
      StartRead(&incoming_);
    }

    void OnDone(const grpc::Status& status) override {
      StreamLink& link = link_;
      {
        const absl::MutexLock lock(link.mutex_);
        link.session_ = nullptr;
        link.unsent_.clear();
      }
      link.reports_.all_failed(status.ok() ? absl::UnavailableError("the gateway ended the stream")
                                           : absl::Status(static_cast<absl::StatusCode>(status.error_code()),
                                                          status.error_message()));
      delete this;
      const absl::MutexLock lock(link.mutex_);
      --link.live_sessions_;
    }

   private:
    StreamLink& link_;
    grpc::ClientContext context_;
    v1::RequestBatch outgoing_;
    v1::ResponseBatch incoming_;
    // Guarded by the link's mutex.
    bool writing_ = false;
    bool broken_ = false;
    bool released_ = false;
  };

  // Needs the mutex.
  std::vector<AttemptPtr> TakeMessage() {
    const Instant now = BootClock::now();
    std::vector<AttemptPtr> message;
    for (size_t bytes = 0; !unsent_.empty() && message.size() < kMessageRequests; unsent_.pop_front()) {
      if (unsent_.front()->deadline < now) continue;
      bytes += unsent_.front()->request.ByteSizeLong();
      if (bytes > kMessageBytes && !message.empty()) break;
      message.push_back(std::move(unsent_.front()));
    }
    return message;
  }

  const std::unique_ptr<v1::Candidates::Stub> stub_;
  const LinkReports reports_;

  absl::Mutex mutex_;  // guards all below
  std::deque<AttemptPtr> unsent_;
  Session* session_ = nullptr;
  size_t live_sessions_ = 0;
  bool closed_ = false;
};

}  // namespace

std::unique_ptr<Link> MakeStreamLink(std::shared_ptr<grpc::Channel> channel, LinkReports reports) {
  return std::make_unique<StreamLink>(std::move(channel), std::move(reports));
}

}  // namespace genpin
