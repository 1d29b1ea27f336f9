// Reads the fence and the roster from the store when etcd is silent, and the takedown list. Each has
// threads of its own, so that neither delays the other, and a hanging store never delays etcd's rounds.
#pragma once

#include <atomic>
#include <thread>

#include "io/store/hedged_store.h"
#include "roles/node/context.h"
#include "roles/node/takedown_follower.h"

namespace genpin {

class StoreReader {
 public:
  explicit StoreReader(NodeContext& node);

  // Reads the fence soon, even if none is due. Thread-safe.
  void LookAgain();

 private:
  void Run(const std::stop_token& stop);
  absl::Status ReadFence();
  absl::Status ReadRoster();

  NodeContext& node_;
  HedgedStore store_;
  const StoreLayout catalog_{store_};
  std::atomic<bool> look_again_ = false;
  uint64_t roster_ = 0;  // the number of the last that was read
  TakedownFollower takedowns_{node_, catalog_};
  std::jthread thread_;
};

}  // namespace genpin
