// The controller role. It is not on the request path: without it, serving goes on and rollouts wait.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "io/tls/security.h"
#include "roles/controller/placement/fetch_plan.h"
#include "roles/controller/placement/placement.h"

namespace genpin {

struct ControllerOptions {
  std::string name;
  std::vector<std::string> etcd;
  std::string store;
  std::string listen;        // HTTP
  std::string items_listen;  // gRPC; may be empty
  Security security;
  uint32_t shards = 0;  // these two create the cluster; 0 joins whatever exists
  uint32_t replicas = 0;
  uint32_t row_width = kDefaultRowWidth;
  StoreCap store_cap;
  // Called once, on a thread of the controller's, if it must not go on.
  std::function<void(const absl::Status&)> give_up = [](const absl::Status&) {};
};

class Controller {
 public:
  // Fails for options that contradict the cluster. Otherwise it waits out etcd and the store in the
  // background.
  static absl::StatusOr<std::unique_ptr<Controller>> Start(const ControllerOptions& options);
  // Hands the lead to a standby.
  virtual ~Controller() = default;
};

}  // namespace genpin
