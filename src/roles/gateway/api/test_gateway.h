// For tests: a frontend on loopback, over a source that echoes each history as its candidates.
#pragma once

#include <atomic>
#include <set>
#include <thread>
#include <vector>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"
#include "absl/synchronization/mutex.h"
#include "roles/gateway/api/frontend.h"
#include "roles/gateway/api/port_metrics.h"

namespace genpin {

// Gives up after 30 s, which only a broken test should reach.
inline bool Eventually(const std::function<bool()>& condition) {
  const Instant limit = BootClock::now() + std::chrono::seconds(30);
  while (!condition() && BootClock::now() < limit) std::this_thread::sleep_for(std::chrono::milliseconds(2));
  return condition();
}

class TestGateway final : public CandidateSource {
 public:
  static constexpr uint64_t kGeneration = 7;

  explicit TestGateway(const Security& security = {}, const std::string& grpc_listen = "127.0.0.1:0") {
    const auto check = [this] { return ready ? absl::OkStatus() : absl::UnavailableError("no permit"); };
    frontend_ = Frontend::Start({grpc_listen, "127.0.0.1:0", security, check}, *this, metrics_).value();
    grpc = absl::StrCat("127.0.0.1:", frontend_->grpc_port());
    http = absl::StrCat("127.0.0.1:", frontend_->http_port());
  }

  absl::Status Screen(const Unparsed& message) override {
    return message.single && shut ? absl::ResourceExhaustedError("shut") : absl::OkStatus();
  }

  void Submit(std::shared_ptr<Call> call) override {
    received += call->requests().size();
    last_deadline = call->deadline;
    const absl::MutexLock lock(mutex_);
    senders_.insert(call->sender.connection);
    connections = senders_.size();
    if (holding_) return held_.push_back(std::move(call));
    Answer(*call);
  }

  // Calls wait from Hold until Release.
  void Hold() {
    const absl::MutexLock lock(mutex_);
    holding_ = true;
  }

  void Release() {
    const absl::MutexLock lock(mutex_);
    holding_ = false;
    for (const std::shared_ptr<Call>& call : std::exchange(held_, {})) Answer(*call);
  }

  void LimitClientMemory(uint64_t bytes) { frontend_->LimitClientMemory(bytes); }
  double Counted(const char* outcome) { return RequestCounter(metrics_, outcome).Value(); }
  void AnnounceStop() { frontend_->AnnounceStop(); }
  void Stop() { frontend_.reset(); }

  std::string grpc;
  std::string http;
  std::atomic<bool> ready = true;
  std::atomic<bool> shut = false;
  std::atomic<bool> too_late = false;  // delivers answers whose time has passed
  std::atomic<absl::StatusCode> refuse_with = absl::StatusCode::kOk;
  std::atomic<size_t> received = 0;
  std::atomic<size_t> connections = 0;  // on which requests have come
  std::atomic<Instant> last_deadline;

 private:
  void Answer(Call& call) const {
    v1::ResponseBatch outcomes;
    for (const v1::CandidatesRequest* request : call.requests()) {
      if (request->min_generation() > kGeneration) {
        v1::Refusal& refusal = *outcomes.add_refusals();
        refusal.set_tag(request->tag());
        refusal.set_code(static_cast<int>(absl::StatusCode::kUnavailable));
        refusal.set_reason(v1::Refusal::MIN_GENERATION);
        continue;
      }
      if (refuse_with != absl::StatusCode::kOk) {
        v1::Refusal& refusal = *outcomes.add_refusals();
        refusal.set_tag(request->tag());
        refusal.set_code(static_cast<int>(refuse_with.load()));
        refusal.set_message("100% “refused”\n");
        continue;
      }
      v1::CandidatesResponse& response = *outcomes.add_responses();
      response.set_generation(kGeneration);
      response.set_tag(request->tag());
      *response.mutable_item_ids() = request->item_ids();
      *response.mutable_scores() = request->weights();
      if (request->count() > 0) response.mutable_item_ids()->Resize(static_cast<int>(request->count()), 0);
      if (request->return_user_vector()) response.add_user_vector(1);
    }
    call.Deliver(outcomes, too_late ? call.arrived - std::chrono::seconds(1) : Instant::max());
  }

  absl::Mutex mutex_;
  bool holding_ = false;
  std::set<uint64_t> senders_;
  std::vector<std::shared_ptr<Call>> held_;
  prometheus::Registry metrics_;
  std::unique_ptr<Frontend> frontend_;
};

}  // namespace genpin
