#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "prometheus/collectable.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// The cluster's gauges, worked out at each scrape. Every controller exports them, leading or not.
class ControllerMetrics final : public prometheus::Collectable {
 public:
  ControllerMetrics(std::function<std::shared_ptr<const ClusterState>()> state, std::function<bool()> leading)
      : state_(std::move(state)), leading_(std::move(leading)) {}

  std::vector<prometheus::MetricFamily> Collect() const override;

 private:
  std::function<std::shared_ptr<const ClusterState>()> state_;
  std::function<bool()> leading_;
};

}  // namespace genpin
