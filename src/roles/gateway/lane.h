#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>

#include "io/frames/channel.h"
#include "roles/gateway/hedge_policy.h"
#include "roles/gateway/metrics.h"

namespace genpin {

// One network thread's share of the state. Each shard belongs to one lane, so its links and
// exchanges need no locks.
struct ShardLane {
  boost::asio::io_context& io;
  GatewayMetrics& metrics;
  boost::asio::ssl::context* tls;
  std::shared_ptr<ByteBudget> budget;
  bool hedging;
  std::string cluster_id;
  HedgePolicy hedges;
};

}  // namespace genpin
