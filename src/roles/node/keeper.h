// Carries out the residency rules on one low-priority thread: fetch, reserve, load, unload, clean up.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "roles/node/context.h"
#include "roles/node/data_directory.h"
#include "roles/node/fetch.h"

namespace genpin {

class Keeper {
 public:
  Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader);

 private:
  // A generation that is wanted and not yet resident.
  struct Job {
    GenerationKey key;
    pb::GenerationStatus::State state = pb::GenerationStatus::PENDING;
    std::optional<Fetch> fetch;  // the present attempt
    bool made_room = false;
    uint64_t memory = 0;  // known once it has been fetched
    std::string problem;
    Duration backoff{};
    Instant retry_at;
  };

  struct Loaded {
    std::shared_ptr<const Resident> generation;
    uint64_t memory = 0;
    Instant unloaded;
  };

  void Run(const std::stop_token& stop);
  // Does one thing, and returns how long there is nothing more to do.
  Duration Step(const std::stop_token& stop);
  void FollowPlacement(const ClusterView::Snapshot& heard);
  void FollowRollout(const ClusterView::Snapshot& heard);
  std::vector<uint64_t> ResidentIds() const;
  std::vector<uint64_t> Postponed() const;

  absl::Status Advance(Job& job, const std::stop_token& stop);
  absl::Status Load(Job& job);
  absl::Status Reserve(const Job& job) const;
  void Fail(Job& job, const absl::Status& failure);
  void Report(Job& job, pb::GenerationStatus::State state);

  void Unload(uint64_t id);
  // Frees what no request holds any more. Returns whether the rest is worth waiting for.
  bool FreeUnloaded();
  void CleanDisk(uint64_t before, size_t served_kept = DiskCache::kKeptForRollback) const;

  const Fetch::Sources sources_;
  NodeContext& node_;
  DataDirectory& directory_;
  const Loader loader_;
  const uint64_t memory_limit_;

  std::optional<uint32_t> shard_;
  std::map<uint64_t, Job> jobs_;
  std::map<uint64_t, Loaded> resident_;
  std::optional<Instant> unload_at_;
  std::vector<Loaded> unloaded_;  // still held by requests in flight
  std::jthread thread_;
};

}  // namespace genpin
