#include "roles/replica/replica.h"

#include <atomic>
#include <optional>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"
#include "base/threads.h"
#include "io/http/node_routes.h"
#include "io/tls/asio.h"
#include "roles/node/loading/allocator.h"
#include "roles/node/loading/ledger.h"
#include "roles/node/loading/memory.h"
#include "roles/replica/added/item_follower.h"
#include "roles/replica/added/repeat_service.h"
#include "roles/replica/added/shelf_sharing.h"
#include "roles/replica/scan_service.h"
#include "rollout/record/peer_methods.h"

namespace genpin {
namespace {

class RunningReplica final : public Replica {
 public:
  absl::Status Start(NodeOptions options) {
    options.free_idle_memory = [this] {
      const absl::MutexLock lock(mutex_);
      if (service_) service_->FreeIdleMemory();
    };
    options.loader_rest = [this](Duration cpu) {
      const absl::MutexLock lock(mutex_);
      return service_ ? LoaderRest(cpu, service_->queueing()) : Duration();
    };
    ledger_ = options.ledger = NewLedger(options);
    options.memory_for_shard = std::bind_front(&ScanBackEnd::MemoryToLoad, &back_end_);
    ASSIGN_OR_RETURN(tls_, TlsServerContext(options.security, Audience::kMembers));
    ASSIGN_OR_RETURN(store_, OpenStore(options.store));
    ASSIGN_OR_RETURN(etcd_, OpenEtcd(options.etcd, options.security));
    options.etcd_client = etcd_;
    ASSIGN_OR_RETURN(TlsContext peer_tls, TlsClientContext(options.security));
    relay_.emplace(ItemLog(StoreLayout(*store_)), ledger_);
    options.peer_methods[kReadSegmentMethod] = [this] { return relay_->NewCall(); };
    shelves_.emplace(options.data_dir);
    options.peer_methods[kReadShelfMethod] = [this] { return shelves_->NewCall(); };
    follower_.emplace(
        *etcd_, StoreLayout(*store_), options.data_dir, std::move(peer_tls),
        std::bind_front(&RunningReplica::takedowns, this), registry_,
        [this](uint64_t position, const absl::Status& problem) {
          if (started_) node_->ReportItemLog(position, problem);
        },
        ledger_,
        [this](uint32_t count, uint32_t shard) { return !started_ || node_->IsAssigned(count, shard); },
        options.loader_rest);
    options.may_return = [this] { return follower_->CheckHasHeardEtcd(); };
    repeats_.emplace(*follower_);
    options.peer_methods[kFindRepeatsMethod] = [this] { return repeats_->NewCall(); };
    ASSIGN_OR_RETURN(node_, Node::Start(options, std::bind_front(&RunningReplica::Load, this),
                                        std::bind_front(&RunningReplica::Report, this), registry_));
    started_ = true;
    absl::ReleasableMutexLock lock(mutex_);
    service_.emplace(
        ScanServiceOptions{.find = [this](uint64_t id, uint32_t shard) { return node_->Find(id, shard); },
                           .floor = [this](uint64_t id) { return node_->FloorBeside(id); },
                           .has_shards = [this] { return node_->has_shards(); },
                           .cluster_id = [this] { return node_->cluster_id(); },
                           .takedowns = [this] { return node_->takedowns(); },
                           .tls = tls_.get(),
                           .back_end = &back_end_,
                           .cores = CoreCount(),
                           .scan_memory = [this] { return ScanMemory(ledger_->listed(), ledger_->limit()); }},
        metrics_);
    lock.Release();
    RETURN_IF_ERROR(service_->Listen(options.listen));
    ASSIGN_OR_RETURN(http_, HttpServer::Start({options.http_listen, options.security},
                                              NodeRoutes(registry_, [this] { return node_->Ready(); })));
    return absl::OkStatus();
  }

  ~RunningReplica() override {
    const absl::Cleanup stop_following = [this] {
      if (follower_) follower_->Stop();
    };
    if (!service_) return;
    node_->Drain();
    service_->Drain();
    const absl::MutexLock lock(mutex_);
    service_.reset();
  }

 private:
  Takedowns takedowns() const { return started_ ? node_->takedowns() : Takedowns(); }

  absl::StatusOr<std::unique_ptr<Resident>> Load(const LocalGeneration& files) {
    ASSIGN_OR_RETURN(std::shared_ptr<AddedShards> added, follower_->Join(files));
    ASSIGN_OR_RETURN(std::unique_ptr<ServedShard> shard, ServedShard::Load(back_end_, files, takedowns()));
    if (!added->Attach(*shard))
      return absl::AbortedError("the shard left this replica and came back while it was loaded");
    shard->added = std::move(added);
    return shard;
  }

  LoadReport Report() {
    follower_->UpdateMetrics();
    relay_->Upkeep();
    return metrics_.latency.Recent();
  }

  const ScanBackEnd& back_end_ = CpuBackEnd();
  prometheus::Registry registry_;
  ReplicaMetrics metrics_{registry_};
  TlsContext tls_;
  std::atomic<bool> started_ = false;  // the loader may be called before `node_` is set
  std::shared_ptr<MemoryLedger> ledger_;
  absl::Mutex mutex_;  // for the node's use of the service, which it outlives
  std::optional<ScanService> service_;
  std::unique_ptr<Store> store_;
  std::shared_ptr<Etcd> etcd_;
  std::optional<SegmentRelay> relay_;
  std::optional<ShelfService> shelves_;
  std::optional<ItemFollower> follower_;
  std::optional<RepeatService> repeats_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Replica>> Replica::Start(const NodeOptions& options) {
  PrepareProcessForScans(MostScanMemory(MemoryLimit(options.memory_limit)));
  auto replica = std::make_unique<RunningReplica>();
  RETURN_IF_ERROR(replica->Start(options));
  return replica;
}

}  // namespace genpin
