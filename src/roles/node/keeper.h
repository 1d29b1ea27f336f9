// A node's half of a rollout. One thread follows what the cluster wants (residency.h), and brings each
// generation in (local_copy.h) or lets it go.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/threads.h"
#include "roles/node/context.h"
#include "roles/node/data_directory.h"
#include "roles/node/local_copy.h"

namespace genpin {

class Keeper {
 public:
  Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader);

 private:
  // Unloaded, and still held by requests in flight.
  struct Leaving {
    std::shared_ptr<const Resident> generation;
    Instant since;
  };

  // Does one thing, and returns how long there is nothing more to do.
  Duration Step(const std::stop_token& stop);
  void FollowPlacement(const ClusterView::Snapshot& heard);
  void FollowRollout(const ClusterView::Snapshot& heard);
  ResidencyStep NextStep(const ClusterView::Snapshot& heard) const;
  Duration UnloadSoon(uint64_t id);
  void Drop(uint64_t id);
  // Frees what no request holds any more. Returns whether the rest is worth waiting for.
  bool FreeLeaving();
  void Work(bool urgent, absl::FunctionRef<void()> work);
  bool Unfinished() const;
  void CleanDisk(uint64_t before, size_t served_kept) const;

  NodeContext& node_;
  DataDirectory& directory_;
  const LocalCopy::Means means_;

  std::optional<uint32_t> shard_;
  std::map<uint64_t, LocalCopy> copies_;  // wanted or resident, by generation
  std::optional<Instant> unload_at_;
  std::vector<Leaving> leaving_;
  SpareCpu spare_cpu_;
  std::jthread thread_;
};

}  // namespace genpin
