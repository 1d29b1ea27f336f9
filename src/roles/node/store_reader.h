// Reads the fence from the store when etcd does not supply it, and a gateway's takedown list.
// It has its own thread, so that a hanging store never delays etcd's rounds, nor the other way.
#pragma once

#include <atomic>
#include <thread>

#include "roles/node/context.h"

namespace genpin {

class StoreReader {
 public:
  explicit StoreReader(NodeContext& node);

  // Reads the fence soon, even if none is due. Thread-safe.
  void LookAgain();

 private:
  void Run(const std::stop_token& stop);
  absl::Status ReadFence();
  absl::Status CatchUpOnTakedowns();

  NodeContext& node_;
  std::atomic<bool> look_again_ = false;
  std::jthread thread_;
};

}  // namespace genpin
