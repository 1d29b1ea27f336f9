// A node's half of a rollout. One thread follows what the cluster wants (residency.h), and brings each
// shard in (local_copy.h) or lets it go.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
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
#include "roles/node/loading/right_of_way.h"
#include "roles/node/loading/stall_watch.h"

namespace genpin {

class Keeper {
 public:
  Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader);

  // Any thread may ask.
  MemoryRoom room() const { return {node_.ledger->limit(), node_.ledger->for_requests()}; }

 private:
  // No longer listed, but requests may still hold it, and until `hidden_at` find it.
  struct Leaving {
    std::shared_ptr<const Resident> generation;
    Instant hidden_at;
  };
  using Copies = std::map<CopyId, LocalCopy>;

  // What the node has of one model.
  struct Line {
    std::ranges::subrange<Copies::iterator> CopiesOf(uint64_t id);
    // Those of which any part is.
    std::vector<uint64_t> ResidentGenerations() const;
    // The generation's most pressing copies, of those that are resident or of those that are not.
    std::vector<LocalCopy*> NextCopies(uint64_t id, bool resident, bool resting = false);
    // Makes each copy ready whose manifest is resident under another id, before that can be unloaded.
    void ShareMemory();
    uint64_t ResidentBytes() const;
    // Whether a part of the generation is neither ready, nor has failed.
    bool UnderWay(uint64_t id);
    Rank RankOf(uint64_t id) const;
    RightOfWay::Demand DemandOf(uint64_t id);

    ClusterView::Snapshot heard;  // as of this step
    Copies copies;                // wanted or resident
    std::set<uint64_t> room_made_for;
    uint64_t forgotten = 0;  // the disk has no generation up to this one
  };

  // Does one thing, and returns how long there is nothing more to do.
  Duration Step(const std::stop_token& stop);
  void FollowMemoryLimit();
  void DropLost();
  void FollowModels();
  void Follow(const ModelName& model, Line& line);
  void GiveWay();
  // These two return how long to pause, if they have done something or must wait.
  std::optional<Duration> Load(Line& line, uint64_t id, const std::stop_token& stop);
  std::optional<Duration> Tidy(const ModelName& model, Line& line, const std::stop_token& stop);
  // Takes a step with the first, and with as many more as make up for the walk that found them.
  void Advance(Line& line, const std::vector<LocalCopy*>& due, const std::stop_token& stop);
  ResidencyStep NextStep(Line& line);
  void MakeRoom(Line& line, uint64_t id);
  void Drop(Line& line, absl::FunctionRef<bool(const Copies::value_type&)> unwanted, Duration linger);
  // Frees those that no request holds any more. Returns whether there were any.
  bool FreeUnused();
  void RetryAll();
  void Work(const LocalCopy& copy, const std::stop_token& stop, absl::FunctionRef<void()> work);
  // Until then, another model's files only seem to be unused.
  bool HasHeardOfAll() const;
  bool Unfinished() const;
  std::vector<std::shared_ptr<const Resident>> ServingTowers() const;
  // Until the disk is full, it keeps the shards that have moved away, since they may come back.
  void ReleaseMovedShards() const;
  void CleanDisk(uint64_t before, DiskCache::MayStay may_stay) const;

  NodeContext& node_;
  DataDirectory& directory_;
  LocalCopy::Means means_;

  std::map<ModelName, Line> lines_;
  std::vector<Leaving> leaving_;
  RightOfWay right_of_way_;
  Instant rest_until_;
  uint64_t interrupted_ = 0;     // the urgent generation whose load has made way for a lost floor
  const uint64_t first_memory_;  // of the process, with nothing loaded
  MemoryEntry process_memory_{node_.ledger, MemoryUse::kProcess};
  uint64_t limit_ = 0;  // as of the last step
  QuotaBrake brake_;
  StallWatch stall_watch_;
  std::jthread thread_;
};

}  // namespace genpin
