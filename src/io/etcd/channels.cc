#include "io/etcd/channels.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "absl/synchronization/mutex.h"
#include "base/status.h"
#include "io/net/look_up.h"

namespace genpin {
namespace {

// A receiver that falls this far behind loses its call.
constexpr size_t kMostWaitingBytes = size_t{32} << 20;

// Passes one call's replies from the loop's thread to the caller's.
class Mailbox final : public rpc::ClientCall {
 public:
  explicit Mailbox(Channels::Request request) : request_(std::move(request)) {}

  const std::string& method() const { return request_.method; }

  bool Pull(std::string& out, bool /*going_away*/) override {
    out += std::exchange(request_.messages, {});
    return !request_.stays_open;
  }

  absl::Status OnMessage(std::string_view message) override {
    const absl::MutexLock lock(mutex_);
    waiting_bytes_ += message.size();
    if (outcome_ || waiting_bytes_ > kMostWaitingBytes) return absl::CancelledError();
    messages_.emplace_back(message);
    return absl::OkStatus();
  }

  void OnDone(const absl::Status& status) override {
    const absl::MutexLock lock(mutex_);
    outcome_ = status;
  }

  absl::Status Drain(Duration timeout, Channels::Receiver receive, const std::stop_token& stop) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    const std::stop_callback on_stop(stop,
                                     [this] { OnDone(absl::DeadlineExceededError("no reply in time")); });
    for (;;) {
      absl::ReleasableMutexLock lock(mutex_);
      if (!mutex_.AwaitWithTimeout(absl::Condition(this, &Mailbox::HasNews),
                                   absl::FromChrono(deadline - std::chrono::steady_clock::now()))) {
        return absl::DeadlineExceededError("no reply in time");
      }
      if (messages_.empty()) return *outcome_;
      const std::vector<std::string> messages = std::exchange(messages_, {});
      waiting_bytes_ = 0;
      lock.Release();
      for (const std::string& message : messages) RETURN_IF_ERROR(receive(message));
      if (stop.stop_requested()) return absl::CancelledError();
    }
  }

 private:
  bool HasNews() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return outcome_ || !messages_.empty(); }

  Channels::Request request_;  // the loop's
  absl::Mutex mutex_;
  std::vector<std::string> messages_ ABSL_GUARDED_BY(mutex_);
  size_t waiting_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<absl::Status> outcome_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

Channels::Channels(std::vector<HostPort> servers, TlsContext tls)
    : servers_(std::move(servers)),
      tls_(std::move(tls)),
      connections_(servers_.size()),
      dials_(servers_.size()) {
  // A failover then finds the others' addresses known.
  for (const HostPort& server : servers_) std::ignore = net::LookUp(server.host);
}

Channels::~Channels() { loop_.Stop(); }

absl::Status Channels::Call(size_t server, const Request& request, Duration timeout, Receiver receive,
                            const std::stop_token& stop) {
  const auto mailbox = std::make_shared<Mailbox>(request);
  // The server ends the stream at this deadline, also if we have left it sooner.
  const int64_t timeout_ms =
      std::max<int64_t>(1, std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  loop_.Post([this, server, mailbox, timeout_ms] {
    std::shared_ptr<rpc::ClientConnection>& connection = connections_[server];
    if (connection == nullptr || !connection->TakesCalls()) {
      connection = rpc::ClientConnection::Open(loop_.io(), servers_[server], tls_, Dialing::kNamedHost,
                                               dials_[server]++);
    }
    connection->Begin(mailbox->method(), timeout_ms, mailbox);
  });
  const absl::Cleanup leave = [&] { mailbox->OnDone(absl::CancelledError()); };
  return mailbox->Drain(timeout, receive, stop);
}

void Channels::Close(size_t server) {
  loop_.Post([this, server] {
    if (const auto connection = std::exchange(connections_[server], nullptr)) {
      connection->Close(absl::UnavailableError("another call to it has failed"));
    }
  });
}

}  // namespace genpin
