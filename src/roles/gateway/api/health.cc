#include "roles/gateway/api/health.h"

#include "base/pause.h"
#include "genpin/internal/health.pb.h"
#include "io/grpc/protocol.h"

namespace genpin {

using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;

// A call of Check, or of Watch.
class Health::Probe final : public rpc::ServerCall, public std::enable_shared_from_this<Probe> {
 public:
  Probe(Health& health, bool watch) : health_(health), watch_(watch) {}

  void OnMessage(std::string_view message) override {
    if (std::exchange(asked_, true)) return;
    constexpr size_t kMaxQuestionBytes = 4096;
    HealthCheckRequest request;
    const bool readable = message.size() <= kMaxQuestionBytes && request.ParseFromString(message);
    known_service_ = request.service().empty() || request.service() == "genpin.v1.Candidates";
    if (!readable) {
      ending_ = absl::InvalidArgumentError("the message is not a HealthCheckRequest");
      account().budget().options().on_refusal(ending_->code());
    } else if (watch_) {
      const absl::MutexLock lock(health_.mutex_);
      health_.watchers_.push_back(weak_from_this());
    } else {
      ending_ = State() == HealthCheckResponse::SERVICE_UNKNOWN ? absl::NotFoundError("no such service")
                                                                : absl::OkStatus();
    }
    Wake();
  }

  void OnInputEnd() override {
    if (!asked_) ending_ = absl::InvalidArgumentError("the call has no request");
  }

  void OnDrain() override {
    if (!ending_) ending_ = absl::UnavailableError("the gateway is stopping");
  }

  std::optional<absl::Status> Pull(std::string& out) override {
    if (!asked_ || (ending_ && !ending_->ok())) return ending_;
    if (const auto state = State(); state != reported_.status()) {
      reported_.set_status(state);
      rpc::AppendMessage(reported_, out);
    }
    return ending_;
  }

 private:
  HealthCheckResponse::ServingStatus State() const {
    if (!known_service_) return HealthCheckResponse::SERVICE_UNKNOWN;
    const bool serving = watch_ ? health_.announced_.load() : health_.serving_();
    return serving ? HealthCheckResponse::SERVING : HealthCheckResponse::NOT_SERVING;
  }

  Health& health_;
  const bool watch_;
  bool asked_ = false;
  bool known_service_ = false;
  HealthCheckResponse reported_;
  std::optional<absl::Status> ending_;
};

Health::Health(std::function<bool()> serving)
    : serving_(std::move(serving)), announced_(serving_()), thread_(std::bind_front(&Health::Watch, this)) {}

void Health::AddTo(rpc::Methods& methods) {
  methods["/grpc.health.v1.Health/Check"] = [this] { return std::make_shared<Probe>(*this, false); };
  methods["/grpc.health.v1.Health/Watch"] = [this] { return std::make_shared<Probe>(*this, true); };
}

void Health::Watch(const std::stop_token& stop) {
  while (Pause(stop, std::chrono::milliseconds(100))) {
    const bool serving = serving_();
    const bool changed = announced_.exchange(serving) != serving;
    const absl::MutexLock lock(mutex_);
    std::erase_if(watchers_, [](const std::weak_ptr<rpc::ServerCall>& watcher) { return watcher.expired(); });
    if (!changed) continue;
    for (const std::weak_ptr<rpc::ServerCall>& watcher : watchers_) {
      if (const std::shared_ptr<rpc::ServerCall> call = watcher.lock()) call->Wake();
    }
  }
}

}  // namespace genpin
