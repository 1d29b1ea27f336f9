#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>

#include "gateway/hedge_policy.h"
#include "gateway/metrics.h"
#include "wire/channel.h"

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
