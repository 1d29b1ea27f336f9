#include "roles/node/node.h"

#include <unistd.h>

#include <array>
#include <thread>
#include <utility>

#include "absl/algorithm/container.h"
#include "base/environment.h"
#include "base/status.h"
#include "base/threads.h"
#include "io/frames/frame.h"
#include "io/tls/address.h"
#include "roles/node/context.h"
#include "roles/node/files/data_directory.h"
#include "roles/node/files/peer.h"
#include "roles/node/loading/keeper.h"
#include "roles/node/membership/heartbeat.h"
#include "roles/node/view/store_reader.h"
#include "roles/node/view/store_witness.h"
#include "roles/node/view/takedown_copy.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/peer_methods.h"
#include "search/format/section_file.h"

namespace genpin {
namespace {

pb::Member NewMember(const NodeOptions& options) {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  const bool gateway = options.role == NodeOptions::Role::kGateway;
  pb::Member member;
  member.set_name(options.name);
  member.set_incarnation(RealEnvironment().Random());
  member.set_role(gateway ? pb::GATEWAY : pb::REPLICA);
  member.set_zone(options.zone);
  member.set_host(options.host.empty() ? host.data() : options.host);
  member.set_address(options.advertise);
  member.set_cores(CoreCount());
  pb::Release& release = *member.mutable_release();
  release.set_version(GENPIN_VERSION);
  release.set_frames(gateway ? kFrameVersion : kOldestFrameVersion);
  release.set_newest_frames(kFrameVersion);
  release.set_record_format(kNewestRecordFormat);
  release.set_oldest_index_format(kOldestIndexFormat);
  release.set_newest_index_format(kIndexFormat);
  return member;
}

// For one thread to call.
std::function<LoadReport()> NotingService(const NodeContext& node, std::function<LoadReport()> report) {
  // A shorter lapse is no reason to leave a gateway out of a trial.
  static constexpr Duration kWhile = std::chrono::seconds(6);
  if (!node.gateway()) return report;
  return [&node, report = std::move(report), served = BootClock::now(),
          first = std::optional<Instant>()]() mutable {
    LoadReport load = report();
    const Instant now = BootClock::now();
    // No rollout may wait for a lease, whose renewal may be queued behind it.
    const auto can_serve = [&](const ModelName& model) { return node.serving.PinWithoutLease(model).ok(); };
    if (absl::c_any_of(node.view.Models(), can_serve)) {
      served = now;
      if (!first) first = now;
    } else {
      first.reset();
    }
    load.refusing = now - served >= kWhile;
    load.just_ready = !load.refusing && now - first.value_or(now) < kClientsReturnWithin;
    return load;
  };
}

}  // namespace

std::shared_ptr<MemoryLedger> NewLedger(const NodeOptions& options) {
  return std::make_shared<MemoryLedger>(MemoryLimit(options.memory_limit),
                                        MemoryLedger::Process{.free_idle = options.free_idle_memory});
}

// Each part uses only those above it, and is destroyed before them.
struct Node::Parts {
  DataDirectory directory;
  DiskCache cache;
  std::unique_ptr<Store> store;
  std::shared_ptr<Etcd> etcd;
  std::unique_ptr<NodeContext> context;
  std::unique_ptr<net::Listener> peer_server;
  std::unique_ptr<Keeper> keeper;
  std::unique_ptr<StoreReader> store_reader;
  std::unique_ptr<StoreWitness> store_witness;
  std::unique_ptr<Heartbeat> heartbeat;
};

absl::StatusOr<std::unique_ptr<Node>> Node::Start(const NodeOptions& options, Loader loader,
                                                  std::function<LoadReport()> report,
                                                  prometheus::Registry& metrics) {
  ASSIGN_OR_RETURN(HostPort peer_address, HostPort::Parse(options.advertise));
  ASSIGN_OR_RETURN(TlsContext peer_tls, TlsClientContext(options.security));
  ASSIGN_OR_RETURN(DataDirectory directory, DataDirectory::Open(options.data_dir));
  auto parts = std::make_unique<Parts>(std::move(directory), DiskCache(options.data_dir));
  ASSIGN_OR_RETURN(parts->store, OpenStore(options.store));
  parts->etcd = options.etcd_client;
  if (parts->etcd == nullptr) {
    ASSIGN_OR_RETURN(parts->etcd, OpenEtcd(options.etcd, options.security));
  }
  parts->context = std::make_unique<NodeContext>(options, NewMember(options), parts->directory.identity(),
                                                 *parts->store, metrics);
  NodeContext& node = *parts->context;

  rpc::Methods methods(options.peer_methods.begin(), options.peer_methods.end());
  methods[kCopyTakedownsMethod] = ServeTakedowns([&node] {
    return std::vector{node.serving.Get(&Serving::Terms::takedowns), *node.takedowns_read.load()};
  });
  ASSIGN_OR_RETURN(parts->peer_server, ServePeers(
                                           options.peer_listen, options.security, parts->cache,
                                           [&node] { return node.status.Read(); },
                                           [&node] {
                                             ++node.complaints;
                                             node.wakeups.keeper.Notify();
                                           },
                                           std::move(methods)));
  peer_address.port = parts->peer_server->port();
  node.status.SetPeerAddress(peer_address.ToString());

  parts->keeper = std::make_unique<Keeper>(Fetch::Sources{node, parts->cache, std::move(peer_tls)},
                                           parts->directory, std::move(loader));
  parts->store_reader = std::make_unique<StoreReader>(node);
  parts->store_witness = std::make_unique<StoreWitness>(node, *parts->etcd);
  parts->heartbeat = std::make_unique<Heartbeat>(node, *parts->etcd, NotingService(node, std::move(report)));
  return std::unique_ptr<Node>(new Node(std::move(parts)));
}

Node::Node(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Node::~Node() = default;

absl::StatusOr<Pin> Node::PinFloor(const ModelName& model) const {
  return parts_->context->serving.PinFloor(model);
}

absl::StatusOr<Pin> Node::PinWithoutLease(const ModelName& model) const {
  return parts_->context->serving.PinWithoutLease(model);
}

std::shared_ptr<const pb::Lineup> Node::lineup() const {
  return parts_->context->serving.Get(&Serving::Terms::lineup);
}

absl::StatusOr<std::shared_ptr<const pb::Lineup>> Node::PinLineup() const {
  return parts_->context->serving.PinLineup();
}

Duration Node::request_life() const { return parts_->context->serving.Get(&Serving::Terms::request_life); }

void Node::HintFloor(uint64_t floor) {
  if (floor <= FloorBeside(floor)) return;
  parts_->heartbeat->LookAgain();
  parts_->store_reader->LookAgain();
}

bool Node::ReloadIfLost(const Resident& generation) {
  if (!parts_->context->serving.Serves(generation.key.id) || generation.Health().ok()) return false;
  parts_->context->wakeups.keeper.Notify();
  return true;
}

bool Node::reloading() const { return BootClock::now() < parts_->context->reload_expected.load(); }

std::optional<Pin> Node::PinTrial(const ModelName& model) const {
  const ClusterView::Snapshot heard = parts_->context->view.Read(model);
  if (!absl::c_linear_search(heard.trial_gateways, parts_->context->status.incarnation()))
    return std::nullopt;
  absl::StatusOr<Pin> pin = PinWithoutLease(model);
  if (!pin.ok()) return std::nullopt;
  pin->generation = Find(heard.ids.staged, 0);
  pin->canary = nullptr;
  pin->canary_id = 0;
  return pin->generation && pin->generation->Health().ok() ? std::optional(*std::move(pin)) : std::nullopt;
}

bool Node::staged_is_rollback(const ModelName& model) const {
  return parts_->context->view.Read(model).staged_is_rollback;
}

void Node::ReportTrial(pb::TrialReport report) { parts_->context->status.SetTrial(std::move(report)); }

std::shared_ptr<const ReplicaList> Node::replicas() const { return parts_->context->serving.replicas(); }

Standpoint Node::standpoint() const {
  const Serving& serving = parts_->context->serving;
  return {serving.Get(&Serving::Terms::rank), BootClock::now() >= serving.Get(&Serving::Terms::list_old_at)};
}

void Node::ReportItemLog(uint64_t position, const absl::Status& problem) {
  parts_->context->status.SetChangesRead(position);
  parts_->context->status.SetProblem(OwnStatus::Concern::kItemLog, problem);
}

void Node::ReportUnreached(const std::vector<uint64_t>& incarnations) {
  parts_->context->status.SetUnreached(incarnations);
}

std::shared_ptr<const Resident> Node::Find(uint64_t generation, uint32_t shard) const {
  return parts_->context->serving.Find(generation, shard);
}

bool Node::has_shards() const { return parts_->context->serving.resident_count() > 0; }

Takedowns Node::takedowns() const { return parts_->context->serving.Get(&Serving::Terms::takedowns); }

bool Node::IsAssigned(uint32_t shard_count, uint32_t shard) const {
  return Holds(*parts_->context->view.ReadShared().assignment, shard_count, shard);
}

MemoryRoom Node::room() const { return parts_->keeper->room(); }

uint64_t Node::FloorOf(const ModelName& model) const { return parts_->context->serving.FloorOf(model); }

uint64_t Node::FloorBeside(uint64_t generation) const {
  return parts_->context->serving.FloorBeside(generation);
}

std::string Node::cluster_id() const { return parts_->context->serving.Get(&Serving::Terms::cluster_id); }

absl::Status Node::Ready() const {
  const pb::NodeStatus status = parts_->context->status.Read();
  const pb::Member& member = status.member();
  if (member.draining()) return absl::UnavailableError("this node is about to stop");
  if (member.cluster_id().empty()) {
    return absl::UnavailableError(absl::StrCat("this node has not joined a cluster yet. ", status.problem()));
  }
  if (FloorOf(ModelName::Default()) != 0 && parts_->context->serving.starting())
    return absl::UnavailableError("this node has not loaded all that serves yet; see genpin status");
  if (parts_->context->gateway()) {
    ASSIGN_OR_RETURN(const Pin pin, PinFloor(ModelName::Default()));
    RETURN_IF_ERROR(pin.generation->Health());
    return parts_->context->view.CheckReplicas();
  }
  const ClusterView::Snapshot heard = parts_->context->view.Read(ModelName::Default());
  const auto& shards = LayoutOf(member.assignment(), heard.ShardCount(heard.fence.floor)).shards();
  const uint64_t floor = heard.fence.floor.id;
  if (floor == 0) return absl::UnavailableError("no generation has been published yet; run genpin publish");
  if (shards.empty()) return absl::UnavailableError("this replica has not been given a shard");
  if (absl::c_all_of(shards, [&](uint32_t shard) { return Find(floor, shard) != nullptr; }))
    return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("this replica has not loaded generation ", floor, " yet; see genpin status"));
}

void Node::Drain() {
  constexpr std::chrono::seconds kTimeToBeSeen{1};
  NodeContext& context = *parts_->context;
  context.status.SetDraining();
  // One that is gone before the controller has seen this counts as lost to the trial.
  const auto tries = [&](const ModelName& model) {
    return absl::c_linear_search(context.view.Read(model).trial_gateways, context.status.incarnation());
  };
  if (absl::c_any_of(context.view.Models(), tries)) std::this_thread::sleep_for(kTimeToBeSeen);
}

}  // namespace genpin
