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
#include "roles/gateway/generation.h"
#include "roles/gateway/overload/port_shedder.h"
#include "roles/gateway/request/request_path.h"
#include "roles/gateway/trial/live_trial.h"
#include "roles/node/loading/memory.h"
#include "tower/process/session.h"
#include "tower/process/spawn.h"

namespace genpin {
namespace {

// A larger call would fill the ordinary window by itself, and every other client would wait behind it.
constexpr size_t kLargestOrdinaryCall = 256;

// How soon requests follow a change in the memory that they may take.
constexpr Duration kRoomInterval = std::chrono::milliseconds(100);

// Each lane sends frames of its own to every replica, so there are no more than it takes to copy the bytes.
size_t LaneCount() { return std::min<size_t>((CoreCount() + 7) / 8, 4); }

// Of the calling thread, which is one of a port's.
PortShedder& ThreadShedder() {
  thread_local PortShedder shedder;
  return shedder;
}

// An intake, and the path that its requests take.
struct Entrance {
  template <typename MakePath>
  Entrance(EventLoop& clock, const Scatter& scatter, LoadGauges* gauges, const Entrance* ahead,
           MakePath make_path)
      : intake(clock.io(),
               {.start = [this](std::vector<Intake::Tickets> groups) { Serve(path, std::move(groups)); },
                .shed = [this](Intake::Tickets tickets) { Shed(path, std::move(tickets)); },
                .stalled = [&scatter] { return scatter.stalled(); },
                .batch_gap = [&scatter] { return scatter.BatchGap(); },
                .workers = CoreCount(),
                .gauges = gauges,
                .ahead = ahead == nullptr ? nullptr : &ahead->intake}),
        path(make_path(intake)) {}

  Intake intake;
  const RequestPath path;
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
        ordinary_(clock_, scatter_, &metrics.ordinary, nullptr,
                  std::bind_front(&Pipeline::LivePath, this, Priority::kOrdinary)),
        costly_(clock_, scatter_, &metrics.costly, &ordinary_,
                std::bind_front(&Pipeline::LivePath, this, Priority::kCostly)),
        mirrored_(clock_, scatter_, nullptr, nullptr, std::bind_front(&Pipeline::TrialPath, this)),
        trial_(node, [this](const std::shared_ptr<Call>& call) { Enter(call, mirrored_, mirrored_); }) {}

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
    if (why.ok() && (!admitted || ordinary_.intake.Refuses(message.sender, now - message.arrived)))
      why = Overload();
    if (!why.ok()) metrics_.CountRefusals(why, 1);
    return why;
  }

  void Submit(std::shared_ptr<Call> call) override {
    trial_.Offer(*call);
    Enter(call, ordinary_, costly_);
  }

  // Sizes the groups for the serving tower. Thread-safe.
  void FollowTower() {
    constexpr absl::Duration kForThreshold = absl::Microseconds(30);
    const std::shared_ptr<const Resident> serving = node_.Find(node_.floor(), 0);
    if (serving == nullptr) return;
    const double tower = static_cast<const GatewayGeneration&>(*serving).tower->usual_seconds();
    ordinary_.intake.ExpectPlanning(absl::ToChronoNanoseconds(absl::Seconds(tower) + kForThreshold));
  }

  // For the requests in flight. Thread-safe.
  void LimitMemory(uint64_t bytes) {
    const std::shared_ptr<const Resident> serving = node_.Find(node_.floor(), 0);
    if (serving == nullptr) return;
    // A typical request's hits and answer, and a few copies of its vector.
    const uint64_t each = (4 << 10) + (16 * static_cast<const GatewayGeneration&>(*serving).searcher->dim());
    ordinary_.intake.LimitWindow(bytes / 3 * 2 / each);
    costly_.intake.LimitWindow(bytes / 3 / each);
  }

 private:
  RequestPath LivePath(Priority priority, Intake& intake) {
    return {
        node_,   [this] { return node_.PinFloor(); }, intake, priority, scatter_, &audit_, &debts_, metrics_,
        workers_};
  }

  // Mirrored requests share only the way to the replicas, and wait behind live ones there. They take no
  // worker from them, and show in none of their figures.
  RequestPath TrialPath(Intake& intake) {
    return {node_,        [this] { return trial_.Pinned(); },
            intake,       Priority::kCostly,
            scatter_,     nullptr,
            nullptr,      trial_metrics_,
            trial_worker_};
  }

  void Enter(const std::shared_ptr<Call>& call, Entrance& ordinary, Entrance& costly) {
    const Duration life = node_.request_life();
    const size_t price = debts_.Price(call->sender, call->arrived);
    const bool all_costly = price > 0 || call->requests().size() > kLargestOrdinaryCall;
    std::array<Intake::Tickets, 2> tickets;
    for (const v1::CandidatesRequest* request : call->requests()) {
      Ticket ticket(call, request, life);
      ticket.work = std::max(ticket.work, price);
      ThreadShedder().NoteLife(ticket.deadline - call->arrived);
      tickets[all_costly || ticket.costly ? 1 : 0].push_back(std::move(ticket));
    }
    ordinary.intake.Add(std::move(tickets[0]));
    costly.intake.Add(std::move(tickets[1]));
  }

  Node& node_;
  GatewayMetrics& metrics_;
  EventLoop clock_{"clock"};  // a thread of its own, so that starting a batch does not queue behind work
  Workers workers_{"worker", CoreCount(), /*all=*/true};
  Workers trial_worker_{"trial", 1};
  prometheus::Registry trial_registry_;
  GatewayMetrics trial_metrics_{trial_registry_};
  Scatter scatter_;
  Audit audit_;
  Debts debts_;
  Entrance ordinary_;
  Entrance costly_;
  Entrance mirrored_;
  LiveTrial trial_;
};

class RunningGateway final : public Gateway {
 public:
  absl::Status Start(NodeOptions options) {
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
                                                 .ready = [this] { return node_->Ready(); },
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
    return node_->Find(node_->floor(), 0) != nullptr;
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

absl::StatusOr<std::unique_ptr<Gateway>> Gateway::Start(const NodeOptions& options) {
  AskForShortTurns();
  auto gateway = std::make_unique<RunningGateway>();
  RETURN_IF_ERROR(gateway->Start(options));
  return gateway;
}

}  // namespace genpin
