// A node's half of a rollout. One thread follows what the cluster wants (residency.h), and brings each
// shard in (local_copy.h) or lets it go.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <thread>
#include <vector>

#include "absl/functional/function_ref.h"
#include "roles/node/context.h"
#include "roles/node/data_directory.h"
#include "roles/node/local_copy.h"
#include "roles/node/stall_watch.h"

namespace genpin {

class Keeper {
 public:
  Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader);

  // Any thread may ask.
  MemoryRoom room() const { return {limit_, request_memory_}; }

 private:
  // No longer listed, but requests may still hold it, and until `hidden_at` find it.
  struct Leaving {
    std::shared_ptr<const Resident> generation;
    Instant hidden_at;
  };
  using Copies = std::map<CopyId, LocalCopy>;

  // Does one thing, and returns how long there is nothing more to do.
  Duration Step(const std::stop_token& stop);
  void FollowMemoryLimit();
  void DropLost();
  // A gateway that lacks memory for its floor unloads the staged generation.
  void GiveWayToFloor(const RolloutIds& ids);
  void Follow(const ClusterView::Snapshot& heard);
  std::ranges::subrange<Copies::iterator> CopiesOf(uint64_t id);
  // The generation's most pressing copy, of those that are resident or of those that are not. May be null.
  LocalCopy* NextCopy(uint64_t id, bool resident);
  std::vector<uint64_t> ResidentGenerations() const;
  ResidencyStep NextStep(const ClusterView::Snapshot& heard);
  void MakeRoom(uint64_t id);
  void Drop(absl::FunctionRef<bool(const Copies::value_type&)> unwanted, Duration linger);
  // Frees one that no request holds any more. Returns whether it did.
  bool FreeOne();
  void Work(const LocalCopy& copy, const std::stop_token& stop, absl::FunctionRef<void()> work);
  bool Unfinished() const;
  void CleanDisk(uint64_t before, size_t served_kept) const;

  NodeContext& node_;
  DataDirectory& directory_;
  LocalCopy::Means means_;

  Copies copies_;  // wanted or resident
  std::set<uint64_t> room_made_for_;
  std::vector<Leaving> leaving_;
  Instant rest_until_;
  uint64_t gave_way_to_ = 0;
  const uint64_t first_memory_;  // of the process, with nothing loaded
  std::atomic<uint64_t> limit_ = UINT64_MAX;
  std::atomic<uint64_t> request_memory_ = UINT64_MAX;
  StallWatch stall_watch_;
  std::jthread thread_;
};

}  // namespace genpin
