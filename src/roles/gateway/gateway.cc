#include "roles/gateway/gateway.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/status.h"
#include "base/threads.h"
#include "io/tls/asio.h"
#include "roles/gateway/api/frontend.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/live_trial.h"
#include "roles/gateway/outcomes.h"
#include "roles/gateway/request_path.h"
#include "roles/node/allocator.h"
#include "roles/node/memory.h"

namespace genpin {
namespace {

// Network threads mostly copy frames, which is about a fifth of a gateway's work.
size_t LaneCount() { return std::min<size_t>((CoreCount() + 3) / 4, 4); }

// Admits a call's requests to a path, and refuses those that there is no room for.
void Admit(const RequestPath& path, const std::shared_ptr<Call>& call) {
  std::vector<Ticket> refused = path.intake.Add(call, path.node.request_life());
  if (refused.empty()) return;
  const absl::Status full = Overload();
  Outcomes outcomes(path.intake, path.metrics);
  for (Ticket& ticket : refused) outcomes.Refuse(ticket, full);
}

// The threads and the parts that requests pass through.
class Pipeline final : public CandidateSource {
 public:
  Pipeline(Node& node, GatewayMetrics& metrics, boost::asio::ssl::context* tls, bool hedging)
      : intake_(clock_.io(), pace_,
                [this](std::vector<Ticket> tickets) { Serve(path_, std::move(tickets)); }),
        trial_intake_(clock_.io(), trial_pace_,
                      [this](std::vector<Ticket> tickets) { Serve(trial_path_, std::move(tickets)); }),
        scatter_({.replicas = [&node] { return node.replicas(); },
                  .cluster_id = [&node] { return node.cluster_id(); },
                  .tls = tls,
                  .threads = LaneCount(),
                  .hedging = hedging},
                 clock_.io(), pace_, metrics),
        audit_(scatter_, workers_, metrics),
        path_{node,    [&node] { return node.PinFloor(); }, intake_, pace_, scatter_, &audit_, metrics,
              workers_},
        trial_path_{node,           [this] { return trial_.Pinned(); },
                    trial_intake_,  trial_pace_,
                    scatter_,       nullptr,
                    trial_metrics_, trial_worker_},
        trial_(node, [this](const std::shared_ptr<Call>& call) { Admit(trial_path_, call); }) {}

  ~Pipeline() override {
    trial_.Stop();
    clock_.Stop();
    workers_.Stop();
    trial_worker_.Stop();
    scatter_.Stop();
  }

  void Submit(std::shared_ptr<Call> call) override {
    trial_.Offer(*call);
    Admit(path_, call);
  }

 private:
  EventLoop clock_{"clock"};  // a thread of its own, so that ticks do not queue behind work
  EventLoop workers_{"worker", CoreCount()};
  Pace pace_;
  Intake intake_;
  // Mirrored requests share only the way to the replicas. They take no worker from live ones, and show in
  // none of their figures.
  EventLoop trial_worker_{"trial"};
  prometheus::Registry trial_registry_;
  GatewayMetrics trial_metrics_{trial_registry_};
  Pace trial_pace_;
  Intake trial_intake_;
  Scatter scatter_;
  Audit audit_;
  RequestPath path_;
  RequestPath trial_path_;
  LiveTrial trial_;
};

class RunningGateway final : public Gateway {
 public:
  absl::Status Start(const NodeOptions& options, bool hedging) {
    ASSIGN_OR_RETURN(tls_, TlsClientContext(options.security));
    ASSIGN_OR_RETURN(
        node_,
        Node::Start(options, GatewayGeneration::Load, [this] { return metrics_.Report(); }, registry_));
    pipeline_.emplace(*node_, metrics_, tls_.get(), hedging);
    ASSIGN_OR_RETURN(frontend_,
                     Frontend::Start({.grpc_listen = options.listen,
                                      .http_listen = options.http_listen,
                                      .security = options.security,
                                      .ready = [this] { return node_->Ready(); },
                                      .memory_limit = options.memory_limit != 0 ? options.memory_limit
                                                                                : SystemMemoryLimit()},
                                     *pipeline_, registry_));
    return absl::OkStatus();
  }

  ~RunningGateway() override {
    if (node_) node_->Drain();
  }

 private:
  prometheus::Registry registry_;
  GatewayMetrics metrics_{registry_};
  TlsContext tls_;
  std::unique_ptr<Node> node_;
  std::optional<Pipeline> pipeline_;
  std::unique_ptr<Frontend> frontend_;  // goes first, and drains while the pipeline still runs
};

}  // namespace

absl::StatusOr<std::unique_ptr<Gateway>> Gateway::Start(const NodeOptions& options, bool hedging) {
  PrepareProcessForFrames();
  AskForShortTurns();
  auto gateway = std::make_unique<RunningGateway>();
  RETURN_IF_ERROR(gateway->Start(options, hedging));
  return gateway;
}

}  // namespace genpin
