#include "roles/gateway/gateway.h"

#include <algorithm>
#include <optional>
#include <thread>
#include <utility>

#include "base/pause.h"
#include "base/status.h"
#include "base/threads.h"
#include "io/tls/asio.h"
#include "roles/gateway/api/frontend.h"
#include "roles/gateway/api/standstills.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/overload/port_shedder.h"
#include "roles/gateway/request/request_path.h"
#include "roles/gateway/trial/live_trial.h"
#include "roles/node/loading/memory.h"
#include "rollout/record/lineup.h"
#include "tower/process/session.h"
#include "tower/process/spawn.h"

namespace genpin {
namespace {

// How soon requests follow a change in the memory that they may take.
constexpr Duration kRoomInterval = std::chrono::milliseconds(100);

// Each lane sends frames of its own to every replica, so there are no more than it takes to copy the bytes.
size_t LaneCount() { return std::min<size_t>((CoreCount() + 7) / 8, 4); }

// Of the calling thread, which is one of a port's.
PortShedder& ThreadShedder() {
  thread_local PortShedder shedder;
  return shedder;
}

// An intake, and the paths that its requests take.
struct Entrance {
  template <typename MakePath>
  Entrance(EventLoop& clock, const Scatter& scatter, GatewayMetrics& metrics, MakePath make_path)
      : intake(clock.io(), {.start =
                                [this](std::vector<Tickets> groups) {
                                  const RequestPath& path = groups.front().front().costly ? costly : ordinary;
                                  Serve(path, std::move(groups));
                                },
                            .shed = [this](Tickets tickets) { Shed(ordinary, std::move(tickets)); },
                            .stalled = [&scatter] { return scatter.stalled(); },
                            .batch_gap = [&scatter] { return scatter.BatchGap(); },
                            .workers = CoreCount(),
                            .show = [&metrics](const Admission& admission) { metrics.Show(admission); }}),
        ordinary(make_path(Priority::kOrdinary, intake)),
        costly(make_path(Priority::kCostly, intake)) {}

  Intake intake;
  const RequestPath ordinary;
  const RequestPath costly;
};

// The threads and the parts that requests pass through.
class Pipeline final : public CandidateSource {
 public:
  Pipeline(Node& node, GatewayMetrics& metrics, boost::asio::ssl::context* tls)
      : node_(node),
        metrics_(metrics),
        scatter_({.replicas = [&node] { return node.replicas(); },
                  .cluster_id = [&node] { return node.cluster_id(); },
                  .tls = tls,
                  .report_unreached = std::bind_front(&Node::ReportUnreached, &node),
                  .standpoint = [&node] { return node.standpoint(); }},
                 LaneCount(), metrics),
        audit_(scatter_, workers_, metrics),
        live_(clock_, scatter_, metrics, std::bind_front(&Pipeline::LivePath, this)),
        mirrored_(clock_, scatter_, trial_metrics_,
                  [this](Priority, Intake& intake) { return TrialPath(intake); }),
        trial_(node, [this](const std::shared_ptr<Call>& call) {
          mirrored_.intake.Add(call, node_.request_life());
        }) {
    RunEvery(clock_.io(), Standstills::kPulse, [this] { standstills_.NoteRunning(BootClock::now()); });
  }

  ~Pipeline() override {
    trial_.Stop();
    clock_.Stop();
    workers_.Stop();
    trial_worker_.Stop();
    scatter_.Stop();
  }

  absl::Status Screen(const Unparsed& message) override {
    const Instant now = BootClock::now();
    const bool admitted = ThreadShedder().Admit(message, now);
    if (!message.single) return absl::OkStatus();
    absl::Status why = WhyTooLate(std::min(message.deadline, message.arrived + node_.request_life()), now);
    if (why.ok() && (!admitted || live_.intake.Refuses(message.sender, now - message.arrived)))
      why = Overload();
    if (!why.ok()) metrics_.CountRefusals(why, 1);
    return why;
  }

  void Submit(std::shared_ptr<Call> call) override {
    if (call->read_before)
      call->doubt = standstills_.Doubt(call->arrived, *call->read_before, BootClock::now());
    trial_.Offer(*call);
    ThreadShedder().NoteLife(live_.intake.Add(call, node_.request_life()));
  }

  // Thread-safe.
  absl::Status Ready() const {
    RETURN_IF_ERROR(node_.Ready());
    if (scatter_.ReachesAReplica()) return absl::OkStatus();
    return absl::UnavailableError("this gateway reaches no replica; see genpin status");
  }

  // Sizes the groups for the dearest tower and catalog that answer. Thread-safe.
  void FollowTower() {
    Duration most{};
    for (const std::shared_ptr<const Resident>& answering : Answering()) {
      const auto& generation = static_cast<const GatewayGeneration&>(*answering);
      const Tower& tower = *generation.tower;
      most = std::max<Duration>(
          most, absl::ToChronoNanoseconds(absl::Seconds(tower.usual_seconds())) +
                    (static_cast<int>(tower.vectors()) * generation.searcher->sample().CutTime()));
    }
    if (most > Duration()) live_.intake.ExpectPlanning(most, scatter_.pooled());
  }

  // For the requests in flight. Thread-safe.
  void LimitMemory(uint64_t bytes) {
    size_t dim = 0;
    size_t width = 0;
    for (const std::shared_ptr<const Resident>& generation : Answering()) {
      const Tower& tower = *static_cast<const GatewayGeneration&>(*generation).tower;
      dim = std::max(dim, tower.dim());
      width = std::max(width, tower.dim() * tower.vectors());
    }
    if (dim == 0) return;
    live_.intake.ExpectDim(dim);
    mirrored_.intake.ExpectDim(dim);
    // A typical request's hits and answer, and a few copies of its vector.
    live_.intake.LimitWindow(bytes / ((4 << 10) + (16 * width)));
  }

  // Every model's serving generation, and the canaries that it can answer from.
  std::vector<std::shared_ptr<const Resident>> Answering() const {
    std::vector<ModelName> models = OtherModels(*node_.lineup());
    models.push_back(ModelName::Default());
    std::vector<std::shared_ptr<const Resident>> generations;
    for (const ModelName& model : models) {
      generations.push_back(node_.Find(node_.FloorOf(model), 0));
      if (const absl::StatusOr<Pin> pin = node_.PinWithoutLease(model); pin.ok())
        generations.push_back(pin->canary);
    }
    std::erase(generations, nullptr);
    return generations;
  }

 private:
  RequestPath LivePath(Priority priority, Intake& intake) {
    return {node_,    [this](const ModelName& model) { return node_.PinFloor(model); },
            intake,   priority,
            scatter_, &audit_,
            metrics_, workers_};
  }

  // Mirrored requests share only the way to the replicas, and wait behind live ones there. They take no
  // worker from them, and show in none of their figures.
  RequestPath TrialPath(Intake& intake) {
    return {node_,          [this](const ModelName&) { return trial_.Pinned(); },
            intake,         Priority::kCostly,
            scatter_,       nullptr,
            trial_metrics_, trial_worker_};
  }

  Node& node_;
  GatewayMetrics& metrics_;
  Standstills standstills_{BootClock::now()};
  EventLoop clock_{"clock"};  // a thread of its own, so that starting a batch does not queue behind work
  Workers workers_{"worker", CoreCount(), /*all=*/true};
  Workers trial_worker_{"trial", 1};
  prometheus::Registry trial_registry_;
  GatewayMetrics trial_metrics_{trial_registry_};
  Scatter scatter_;
  Audit audit_;
  Entrance live_;
  Entrance mirrored_;
  LiveTrial trial_;
};

class RunningGateway final : public Gateway {
 public:
  absl::Status Start(NodeOptions options, Duration slow) {
    metrics_.timings.Configure(options.name, slow);
    RETURN_IF_ERROR(PrepareForTowerHosts());
    options.free_idle_memory = EndIdleTowerProcesses;
    ASSIGN_OR_RETURN(tls_, TlsClientContext(options.security));
    ASSIGN_OR_RETURN(
        node_,
        Node::Start(options, GatewayGeneration::Load, [this] { return metrics_.Report(); }, registry_));
    pipeline_.emplace(*node_, metrics_, tls_.get());
    ASSIGN_OR_RETURN(frontend_, Frontend::Start({.grpc_listen = options.listen,
                                                 .http_listen = options.http_listen,
                                                 .security = options.security,
                                                 .ready = [this] { return pipeline_->Ready(); },
                                                 .memory_limit = MemoryLimit(options.memory_limit)},
                                                *pipeline_, registry_));
    sharing_ = std::jthread([this](const std::stop_token& stop) {
      do {
        ShareRoom(node_->room());
        pipeline_->FollowTower();
      } while (Pause(stop, kRoomInterval));
    });
    return absl::OkStatus();
  }

  ~RunningGateway() override {
    if (node_) node_->Drain();
  }

  bool AnnounceStop() override {
    frontend_->AnnounceStop();
    node_->Drain();
    return !pipeline_->Answering().empty();
  }

 private:
  // What the generations leave goes in equal parts to the towers' runs, the requests in flight and the
  // clients.
  void ShareRoom(MemoryRoom room) {
    const uint64_t part = room.for_requests / 3;
    // Each worker, and the trial, may have a runner of each of two towers.
    LimitTowerRuns(part, 2 * (CoreCount() + Workers::kSpareThreads + 1));
    pipeline_->LimitMemory(part);
    // Connections are closed once they hold half of their budget.
    frontend_->LimitClientMemory(std::min(2 * part, room.limit / 4));
  }

  prometheus::Registry registry_;
  GatewayMetrics metrics_{registry_};
  TlsContext tls_;
  std::unique_ptr<Node> node_;
  std::optional<Pipeline> pipeline_;
  std::unique_ptr<Frontend> frontend_;  // drains while the pipeline still runs
  std::jthread sharing_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Gateway>> Gateway::Start(const NodeOptions& options, Duration slow) {
  AskForShortTurns();
  auto gateway = std::make_unique<RunningGateway>();
  RETURN_IF_ERROR(gateway->Start(options, slow));
  return gateway;
}

}  // namespace genpin
