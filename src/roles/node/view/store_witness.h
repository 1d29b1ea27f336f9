// A node's part in telling the store from a copy. See rollout/record/store/identity.h.
#pragma once

#include <thread>

#include "io/etcd/etcd.h"
#include "roles/node/context.h"

namespace genpin {

// Tells `view` the store's address, and whether the store lists it. OK unless that cannot be told.
absl::Status ReadOwnAddress(const StoreLayout& catalog, ClusterView& view);

// Looks for the tokens that the record names, and asks the leader to record an address that it lacks.
class StoreWitness {
 public:
  StoreWitness(NodeContext& node, Etcd& etcd);

 private:
  void Run(const std::stop_token& stop);
  absl::Status Look();
  absl::Status AskIfUnlisted(const std::stop_token& stop);

  NodeContext& node_;
  Etcd& etcd_;
  Instant next_ask_;
  std::jthread thread_;
};

}  // namespace genpin
