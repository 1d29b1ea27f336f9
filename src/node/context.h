#pragma once

#include "control/catalog.h"
#include "node/cluster_view.h"
#include "node/metrics.h"
#include "node/node.h"
#include "node/own_status.h"
#include "node/serving.h"
#include "node/wakeup.h"

namespace genpin {

// What a node's threads share. All of it is thread-safe, and outlives them.
struct NodeContext {
  NodeContext(const NodeOptions& options, const pb::Member& member, const std::string& remembered_cluster,
              Store& store, prometheus::Registry& registry)
      : options(options),
        catalog(store),
        metrics(registry, gateway()),
        view(gateway(), remembered_cluster, serving, wakeups),
        status(member, view, wakeups.heartbeat) {}

  bool gateway() const { return options.role == NodeOptions::Role::kGateway; }

  const NodeOptions options;
  const Catalog catalog;
  NodeMetrics metrics;
  Wakeups wakeups;
  Serving serving;
  ClusterView view;
  OwnStatus status;
};

}  // namespace genpin
