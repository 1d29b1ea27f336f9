// A gateway sends an inquiry to every replica, also to those that it has no requests for yet, and reports
// where no reply comes. So no shard is left to a replica that only seems ready. A connection alone proves
// nothing, since a proxy accepts those that it cannot forward.
#pragma once

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <thread>

#include "io/frames/channel.h"
#include "roles/node/context.h"

namespace genpin {

class ReachCheck {
 public:
  explicit ReachCheck(NodeContext& node);
  ~ReachCheck() { io_.stop(); }

 private:
  struct Target {
    Instant due = Instant::min();
    int failures = 0;  // in a row
  };

  void Step();
  void Try(const std::string& address, const std::shared_ptr<Target>& target);

  NodeContext& node_;
  std::map<uint64_t, std::shared_ptr<Target>> targets_;  // by incarnation
  const std::shared_ptr<ByteBudget> budget_ = std::make_shared<ByteBudget>(kMaxBodyBytes);
  boost::asio::io_context io_{1};
  std::jthread thread_;
};

}  // namespace genpin
