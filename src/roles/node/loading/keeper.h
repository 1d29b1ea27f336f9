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
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "roles/node/context.h"
#include "roles/node/files/data_directory.h"
#include "roles/node/loading/local_copy.h"
#include "roles/node/loading/quota_brake.h"
#include "roles/node/loading/stall_watch.h"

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
  // A node that lacks memory for its floor unloads the staged generation.
  void GiveWayToFloor(const RolloutIds& ids);
  void Follow(const ClusterView::Snapshot& heard);
  // Makes each copy ready whose manifest is resident under another id, before that can be unloaded.
  void ShareMemory();
  std::ranges::subrange<Copies::iterator> CopiesOf(uint64_t id);
  // The generation's most pressing copies, of those that are resident or of those that are not.
  std::vector<LocalCopy*> NextCopies(uint64_t id, bool resident, bool metered = true);
  // Takes a step with the first, and with as many more as make up for the walk that found them.
  void Advance(const std::vector<LocalCopy*>& due, const std::stop_token& stop);
  std::vector<uint64_t> ResidentGenerations() const;
  ResidencyStep NextStep(const ClusterView::Snapshot& heard);
  void MakeRoom(uint64_t id);
  void Drop(absl::FunctionRef<bool(const Copies::value_type&)> unwanted, Duration linger);
  // Frees those that no request holds any more. Returns whether there were any.
  bool FreeUnused();
  void Work(const LocalCopy& copy, const std::stop_token& stop, absl::FunctionRef<void()> work);
  bool Unfinished() const;
  void CleanDisk(uint64_t before, size_t served_kept) const;

  NodeContext& node_;
  DataDirectory& directory_;
  LocalCopy::Means means_;

  Copies copies_;  // wanted or resident
  std::set<uint64_t> room_made_for_;
  uint64_t forgotten_ = 0;  // the disk has no generation up to this one
  std::vector<Leaving> leaving_;
  Instant rest_until_;
  struct GaveWay {
    std::pair<uint64_t, size_t> to;  // a floor, and how many of its copies were lacking
    Duration patience{};             // before it does so again
    bool helped = false;             // the floor had its memory then
    Instant again_at = Instant::max();
  } gave_way_;
  uint64_t interrupted_ = 0;     // the urgent generation whose load has made way for a lost floor
  const uint64_t first_memory_;  // of the process, with nothing loaded
  std::atomic<uint64_t> limit_ = UINT64_MAX;
  std::atomic<uint64_t> request_memory_ = UINT64_MAX;
  QuotaBrake brake_;
  StallWatch stall_watch_;
  std::jthread thread_;
};

}  // namespace genpin
