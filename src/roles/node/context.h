#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "io/tls/asio.h"
#include "roles/node/loading/ledger.h"
#include "roles/node/membership/join_check.h"
#include "roles/node/membership/own_status.h"
#include "roles/node/metrics.h"
#include "roles/node/node.h"
#include "roles/node/view/cluster_view.h"
#include "roles/node/view/serving.h"
#include "roles/node/wakeup.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// What a node's threads share. All of it is thread-safe, and outlives them.
struct NodeContext {
  NodeContext(const NodeOptions& options, const pb::Member& member, const pb::Identity& identity,
              Store& store, prometheus::Registry& registry)
      : options(options),
        catalog(store),
        metrics(registry, gateway()),
        join_check(identity.cluster_id(), options.store),
        view(gateway(), identity, serving, wakeups),
        status(member, view, wakeups.heartbeat) {}

  bool gateway() const { return options.role == NodeOptions::Role::kGateway; }

  const NodeOptions options;
  const TlsContext tls = TlsClientContext(options.security).value_or(nullptr);
  // To watch the files' expiry. This one reads them all.
  const TlsContext watched_tls = TlsServerContext(options.security, Audience::kClients).value_or(tls);
  const StoreLayout catalog;
  const std::shared_ptr<MemoryLedger> ledger = options.ledger ? options.ledger : NewLedger(options);
  NodeMetrics metrics;
  Wakeups wakeups;
  Serving serving;
  JoinCheck join_check;
  ClusterView view;
  OwnStatus status;
  // A gateway's next takedown list, if it has read one, or else the one that it applies.
  std::atomic<std::shared_ptr<const Takedowns>> takedowns_read = std::make_shared<const Takedowns>();
  std::atomic<double> answers_a_second = 0;
  std::atomic<uint64_t> complaints = 0;                   // from peers that got a damaged file from this node
  std::atomic<Instant> reload_expected = Instant::min();  // of a floor that was lost, by then
};

}  // namespace genpin
