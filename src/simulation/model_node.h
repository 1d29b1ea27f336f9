#pragma once

#include <map>
#include <memory>
#include <string>

#include "roles/node/membership/own_status.h"
#include "roles/node/view/cluster_view.h"
#include "simulation/services.h"

namespace genpin::simulation {

enum class ModelBug : uint8_t {
  kNone,
  kOneRoundForAll,    // reading the markers of `default` renews every model's permit
  kRoutesOnlyInEtcd,  // the store renews a permit without its lineup being read
};

// One life of a gateway, or of a replica of the only shard, in a cluster with several models. It has the real
// ClusterView, Serving and OwnStatus, and feeds them as a node's threads do. It must outlive its process.
class ModelNode {
 public:
  ModelNode(Services& services, const std::shared_ptr<Process>& process, bool gateway, ModelBug bug);

  Process& process() const { return process_; }
  bool gateway() const { return gateway_; }
  const Serving& serving() const { return serving_; }

 private:
  absl::Status Beat();
  absl::Status ReadStore();
  absl::Status FollowTakedowns();
  absl::Status Keep();
  absl::Status KeepModel(const ModelName& model);

  Scheduler& scheduler_;
  Process& process_;
  const bool gateway_;
  const ModelBug bug_;
  const std::unique_ptr<Etcd> etcd_;
  const std::unique_ptr<Store> store_;
  const StoreLayout catalog_{*store_};
  Serving serving_{[this] { return process_.Now(); }};
  Wakeups wakeups_;
  ClusterView view_;
  OwnStatus status_;
  std::map<ModelName, std::map<uint64_t, std::shared_ptr<Resident>>> resident_;
};

}  // namespace genpin::simulation
