// Reads the fence and the roster from the store when etcd is silent, and the takedown list. Each has
// threads of its own, so that neither delays the other, and a hanging store never delays etcd's rounds.
#pragma once

#include <atomic>
#include <future>
#include <map>
#include <thread>

#include "io/store/hedged_store.h"
#include "roles/node/context.h"
#include "roles/node/view/takedown_follower.h"
#include "rollout/record/fleet/roster.h"

namespace genpin {

// Tells `view` the store's fence of a model beside `default`.
absl::Status ReadFenceOf(const ModelName& model, Store& store, const pb::ClusterConfig& config,
                         ClusterView& view);

class StoreReader {
 public:
  explicit StoreReader(NodeContext& node);

  // Reads the fence soon, even if none is due. Thread-safe.
  void LookAgain();

 private:
  void Run(const std::stop_token& stop);
  absl::Status CheckMayJoin();
  absl::Status ReadFence();
  void BeginOtherFences(const pb::ClusterConfig& config);
  // The outcome of those readings that end within that time.
  absl::Status AwaitOtherFences(Duration patience);
  absl::Status ReadRoster();

  NodeContext& node_;
  HedgedStore store_;
  const StoreLayout catalog_{store_};
  std::atomic<bool> look_again_ = false;
  RosterReader rosters_{catalog_};
  std::future<absl::Status> roster_reading_;
  absl::Status roster_outcome_;
  std::map<ModelName, std::future<absl::Status>> fence_readings_;
  TakedownFollower takedowns_{node_, catalog_};
  std::jthread thread_;
};

}  // namespace genpin
