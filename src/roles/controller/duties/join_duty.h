#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "roles/controller/duties/duty_context.h"

namespace genpin {

// Joins the cluster, or creates it.
class JoinDuty {
 public:
  // As in ControllerOptions.
  struct Options {
    std::string store;
    uint32_t shards = 0;
    uint32_t replicas = 0;
    uint32_t row_width = 0;
  };

  JoinDuty(const DutyContext& context, Options options) : context_(context), options_(std::move(options)) {}

  // Placement and the guard of canaries need no store, so its outage must not leave the cluster without a
  // leader. The duties that do need it check whose it is.
  absl::Status Step();
  // For the thread that calls Step.
  bool joined() const { return joined_; }

 private:
  // Whether etcd shows that this controller has the --store and the --replicas of the last leader.
  bool IsLikeLastLeader() const;

  const DutyContext& context_;
  const Options options_;
  bool joined_ = false;
};

}  // namespace genpin
