#include "client/grpc_link.h"

#include <deque>

#include "absl/container/flat_hash_set.h"
#include "io/grpc/client_connection.h"
#include "io/net/event_loop.h"
#include "io/net/timer.h"

namespace genpin {
namespace {

constexpr size_t kMessageBytes = size_t{1} << 20;
constexpr size_t kMessageRequests = 256;  // a gateway serves a larger batch behind other requests
// HTTP/2 sends all waiting headers before any data, so of many more calls none would arrive whole in time.
constexpr size_t kMostUnwrittenCalls = 256;

// A balancer sends only new connections elsewhere, so one that has served nothing for so long is replaced.
constexpr Duration kLongestInVain = std::chrono::seconds(3);
// So is one that was dialled by name, at this age, since its gateway may have left the name.
constexpr Duration kLifeOfALookUp = std::chrono::seconds(5);
// A request that is sent sooner may expire in the handshake, which says nothing of the connection.
constexpr Duration kLongestHandshake = std::chrono::seconds(1);
// Every request on a replaced connection has ended by then.
constexpr Duration kLastCalls = std::chrono::seconds(2);

// The newest attempts leave first, so that a backlog delays only itself. This bounds it.
void DropExpired(std::deque<Attempt>& unsent) {
  const Instant now = BootClock::now();
  while (!unsent.empty() && unsent.front().deadline < now) unsent.pop_front();
}

absl::Status Unreadable() { return absl::UnknownError("the gateway's reply is not a message of the API"); }

// What became of a request that a call left unanswered.
absl::Status Unanswered(const absl::Status& call_status) {
  return call_status.ok() ? absl::UnavailableError("the gateway ended the call without an answer")
                          : call_status;
}

class UnaryCall final : public rpc::ClientCall {
 public:
  // `on_left` is called once it no longer waits for the transport.
  UnaryCall(Attempt attempt, const LinkReports& reports, std::function<void()> on_left)
      : attempt_(std::move(attempt)), reports_(reports), on_left_(std::move(on_left)) {}

  bool Pull(std::string& out, bool /*going_away*/) override {
    Leave();
    rpc::AppendPrefix(attempt_.RequestBytes(), out);
    attempt_.AppendRequest(out);
    return true;
  }

  absl::Status OnMessage(std::string_view message) override {
    return response_.emplace().ParseFromString(message) ? absl::OkStatus() : Unreadable();
  }

  void OnDone(const absl::Status& status) override {
    Leave();
    if (status.ok() && response_) return reports_.answered(attempt_.tag, *response_);
    if (BootClock::now() <= attempt_.deadline) reports_.failed(attempt_.tag, Unanswered(status));
  }

 private:
  void Leave() {
    if (on_left_) std::exchange(on_left_, nullptr)();
  }

  const Attempt attempt_;
  const LinkReports& reports_;
  std::function<void()> on_left_;
  std::optional<v1::CandidatesResponse> response_;
};

// Attempts that wait for the transport share the next message.
class StreamCall final : public rpc::ClientCall {
 public:
  explicit StreamCall(const LinkReports& reports) : reports_(reports) {}

  void Add(std::vector<Attempt> attempts) {
    DropExpired(unsent_);
    std::ranges::move(attempts, std::back_inserter(unsent_));
  }

  bool ended() const { return ended_; }

  bool Pull(std::string& out, bool going_away) override {
    DropExpired(unsent_);
    outgoing_.clear();
    for (size_t count = 0; !unsent_.empty() && count < kMessageRequests; ++count, unsent_.pop_back()) {
      const Attempt& attempt = unsent_.back();
      if (count > 0 && outgoing_.size() + attempt.RequestBytes() > kMessageBytes) break;
      attempt.AppendToBatch(outgoing_);
      unanswered_.insert(attempt.tag);
    }
    if (!outgoing_.empty()) {
      rpc::AppendPrefix(outgoing_.size(), out);
      out += outgoing_;
    }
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
    for (const Attempt& attempt : unsent_) reports_.failed(attempt.tag, why);
  }

 private:
  const LinkReports& reports_;
  std::deque<Attempt> unsent_;
  absl::flat_hash_set<uint64_t> unanswered_;
  // Kept between messages, for their memory.
  std::string outgoing_;
  v1::ResponseBatch incoming_;
  bool ended_ = false;
};

class GrpcLink final : public Link {
 public:
  GrpcLink(Endpoint gateway, TlsContext tls, ClientOptions::Transport transport, LinkReports reports)
      : gateway_(std::move(gateway)),
        tls_(std::move(tls)),
        transport_(transport),
        reports_(Watched(std::move(reports))) {
    if (!gateway_.address.empty()) loop_.Post([this] { Connect(); });
  }

  void Send(std::vector<Attempt> attempts) override {
    loop_.Post([this, attempts = std::move(attempts)]() mutable {
      RetireIfStale();
      if (transport_ == ClientOptions::Transport::kStream) return SendOnStream(std::move(attempts));
      std::ranges::move(attempts, std::back_inserter(unsent_));
      BeginCalls();
    });
  }

  void Close() override { loop_.Stop(); }

 private:
  LinkReports Watched(LinkReports reports) {
    return {.answered =
                [this, report = std::move(reports.answered)](uint64_t tag, v1::CandidatesResponse& response) {
                  in_vain_since_.reset();
                  report(tag, response);
                },
            .failed =
                [this, report = std::move(reports.failed)](uint64_t tag, const absl::Status& why) {
                  if (!IsGatewaysFault(why) && !absl::IsDeadlineExceeded(why)) in_vain_since_.reset();
                  report(tag, why);
                }};
  }

  void RetireIfStale() {
    const Instant now = BootClock::now();
    const bool stale = now > in_vain_since_.value_or(now) + kLongestInVain ||
                       (gateway_.address.empty() && now > dialled_ + kLifeOfALookUp);
    if (stale && connection_) {
      RunAfter(loop_.io(), kLastCalls, [old = std::exchange(connection_, nullptr)] {
        old->Close(absl::UnavailableError("the connection was replaced"));
      });
    }
    if (!in_vain_since_ && now > dialled_ + kLongestHandshake) in_vain_since_ = now;
  }

  // A connection that is replaced lives on until its calls have ended.
  void Connect() {
    if (connection_ && connection_->TakesCalls()) return;
    connection_ = rpc::ClientConnection::Open(loop_.io(), gateway_.name, tls_, Dialing::kNamedHost, dials_++,
                                              gateway_.address);
    dialled_ = BootClock::now();
    in_vain_since_.reset();
    stream_call_.reset();
  }

  void SendOnStream(std::vector<Attempt> attempts) {
    Connect();
    const bool open = stream_call_ && !stream_call_->ended();
    if (!open) stream_call_ = std::make_shared<StreamCall>(reports_);
    stream_call_->Add(std::move(attempts));
    if (open) return connection_->Wake(stream_);
    stream_ = connection_->Begin("/genpin.v1.Candidates/StreamCandidates", 0, stream_call_);
  }

  void BeginCalls() {
    const auto on_left = [this] {
      if (unwritten_-- == kMostUnwrittenCalls) loop_.Post([this] { BeginCalls(); });
    };
    for (DropExpired(unsent_); !unsent_.empty() && unwritten_ < kMostUnwrittenCalls; unsent_.pop_back()) {
      Connect();
      ++unwritten_;
      const uint32_t timeout_ms = unsent_.back().timeout_ms;
      connection_->Begin("/genpin.v1.Candidates/GetCandidates", timeout_ms,
                         std::make_shared<UnaryCall>(std::move(unsent_.back()), reports_, on_left));
    }
  }

  const Endpoint gateway_;
  const TlsContext tls_;
  const ClientOptions::Transport transport_;
  const LinkReports reports_;
  EventLoop loop_{"genpin client"};
  // Used on the loop's thread only.
  std::shared_ptr<rpc::ClientConnection> connection_;
  std::shared_ptr<StreamCall> stream_call_;
  std::deque<Attempt> unsent_;  // of unary calls
  size_t unwritten_ = 0;
  int32_t stream_ = 0;
  size_t dials_ = 0;
  Instant dialled_;
  std::optional<Instant> in_vain_since_;  // the first send after the last sound reply
};

}  // namespace

std::unique_ptr<Link> MakeGrpcLink(Endpoint gateway, TlsContext tls, ClientOptions::Transport transport,
                                   LinkReports reports) {
  return std::make_unique<GrpcLink>(std::move(gateway), std::move(tls), transport, std::move(reports));
}

}  // namespace genpin
