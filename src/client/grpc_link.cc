#include "client/grpc_link.h"

#include <deque>

#include "absl/container/flat_hash_set.h"
#include "net/event_loop.h"
#include "rpc/client_connection.h"

namespace genpin {
namespace {

constexpr size_t kMessageBytes = size_t{1} << 20;
constexpr int kMessageRequests = 1024;

absl::Status Unreadable() { return absl::UnknownError("the gateway's reply is not a message of the API"); }

// What became of a request that a call left unanswered.
absl::Status Unanswered(const absl::Status& call_status) {
  return call_status.ok() ? absl::UnavailableError("the gateway ended the call without an answer")
                          : call_status;
}

class UnaryCall final : public rpc::ClientCall {
 public:
  UnaryCall(AttemptPtr attempt, const LinkReports& reports)
      : attempt_(std::move(attempt)), reports_(reports) {}

  bool Pull(std::string& out, bool /*going_away*/) override {
    // A call without a request is refused at no cost to the gateway.
    if (BootClock::now() <= attempt_->deadline) rpc::AppendMessage(attempt_->request, out);
    return true;
  }

  absl::Status OnMessage(std::string_view message) override {
    return response_.emplace().ParseFromString(message) ? absl::OkStatus() : Unreadable();
  }

  void OnDone(const absl::Status& status) override {
    if (status.ok() && response_) return reports_.answered(attempt_->request.tag(), *response_);
    if (BootClock::now() <= attempt_->deadline) reports_.failed(attempt_->request.tag(), Unanswered(status));
  }

 private:
  const AttemptPtr attempt_;
  const LinkReports& reports_;
  std::optional<v1::CandidatesResponse> response_;
};

// Attempts that wait for the transport share the next message.
class StreamCall final : public rpc::ClientCall {
 public:
  explicit StreamCall(const LinkReports& reports) : reports_(reports) {}

  void Add(std::span<const AttemptPtr> attempts) {
    DropExpired();
    unsent_.insert(unsent_.end(), attempts.begin(), attempts.end());
  }

  bool ended() const { return ended_; }

  bool Pull(std::string& out, bool going_away) override {
    DropExpired();
    outgoing_.Clear();
    for (size_t bytes = 0; !unsent_.empty() && outgoing_.requests_size() < kMessageRequests;
         unsent_.pop_front()) {
      const v1::CandidatesRequest& request = unsent_.front()->request;
      bytes += request.ByteSizeLong();
      if (bytes > kMessageBytes && !outgoing_.requests().empty()) break;
      *outgoing_.add_requests() = request;
      unanswered_.insert(request.tag());
    }
    if (!outgoing_.requests().empty()) rpc::AppendMessage(outgoing_, out);
    return going_away && unsent_.empty();
  }

  absl::Status OnMessage(std::string_view message) override {
    if (!incoming_.ParseFromString(message)) return Unreadable();
    for (v1::CandidatesResponse& response : *incoming_.mutable_responses()) {
      if (unanswered_.erase(response.tag()) != 0) reports_.answered(response.tag(), response);
    }
    for (const v1::Refusal& refusal : incoming_.refusals()) {
      if (unanswered_.erase(refusal.tag()) != 0) reports_.failed(refusal.tag(), StatusOf(refusal));
    }
    return absl::OkStatus();
  }

  void OnDone(const absl::Status& status) override {
    ended_ = true;
    const absl::Status why = Unanswered(status);
    for (const uint64_t tag : unanswered_) reports_.failed(tag, why);
    for (const AttemptPtr& attempt : unsent_) reports_.failed(attempt->request.tag(), why);
  }

 private:
  // This bounds the queue when the gateway has stopped reading.
  void DropExpired() {
    const Instant now = BootClock::now();
    while (!unsent_.empty() && unsent_.front()->deadline < now) unsent_.pop_front();
  }

  const LinkReports& reports_;
  std::deque<AttemptPtr> unsent_;
  absl::flat_hash_set<uint64_t> unanswered_;
  // Kept between messages, for their memory.
  v1::RequestBatch outgoing_;
  v1::ResponseBatch incoming_;
  bool ended_ = false;
};

class GrpcLink final : public Link {
 public:
  GrpcLink(HostPort gateway, TlsContext tls, ClientOptions::Transport transport, LinkReports reports)
      : gateway_(std::move(gateway)),
        tls_(std::move(tls)),
        transport_(transport),
        reports_(std::move(reports)) {
    loop_.Post([this] { Connect(); });
  }

  void Send(std::span<const AttemptPtr> attempts) override {
    loop_.Post([this, copy = std::vector(attempts.begin(), attempts.end())] {
      transport_ == ClientOptions::Transport::kStream ? SendOnStream(copy) : SendAsCalls(copy);
    });
  }

  void Close() override { loop_.Stop(); }

 private:
  // A connection that is replaced lives on until its calls have ended.
  void Connect() {
    if (connection_ && connection_->TakesCalls()) return;
    connection_ = rpc::ClientConnection::Open(loop_.io(), gateway_, tls_);
    stream_call_.reset();
  }

  void SendOnStream(std::span<const AttemptPtr> attempts) {
    Connect();
    const bool open = stream_call_ && !stream_call_->ended();
    if (!open) stream_call_ = std::make_shared<StreamCall>(reports_);
    stream_call_->Add(attempts);
    if (open) return connection_->Wake(stream_);
    stream_ = connection_->Begin("/genpin.v1.Candidates/StreamCandidates", 0, stream_call_);
  }

  void SendAsCalls(std::span<const AttemptPtr> attempts) {
    for (const AttemptPtr& attempt : attempts) {
      Connect();
      connection_->Begin("/genpin.v1.Candidates/GetCandidates", attempt->request.timeout_ms(),
                         std::make_shared<UnaryCall>(attempt, reports_));
    }
  }

  const HostPort gateway_;
  const TlsContext tls_;
  const ClientOptions::Transport transport_;
  const LinkReports reports_;
  EventLoop loop_{"genpin client"};
  // Used on the loop's thread only.
  std::shared_ptr<rpc::ClientConnection> connection_;
  std::shared_ptr<StreamCall> stream_call_;
  int32_t stream_ = 0;
};

}  // namespace

std::unique_ptr<Link> MakeGrpcLink(HostPort gateway, TlsContext tls, ClientOptions::Transport transport,
                                   LinkReports reports) {
  return std::make_unique<GrpcLink>(std::move(gateway), std::move(tls), transport, std::move(reports));
}

}  // namespace genpin
