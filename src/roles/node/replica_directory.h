// A gateway's list of replicas. It must outlast etcd, so a vanished key alone removes nobody.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "genpin/internal/control.pb.h"
#include "genpin/internal/roster.pb.h"
#include "io/etcd/etcd.h"
#include "roles/node/node.h"

namespace genpin {

// Not thread-safe.
class ReplicaDirectory {
 public:
  // Takes changes to the members and to the record, which must come from one watcher.
  void Apply(const std::vector<Etcd::Entry>& changes);
  // Adds those at unknown addresses. They count as replicas of `floor` whose key has vanished, so etcd's word
  // replaces this.
  void Add(const pb::Roster& roster, uint64_t floor);

  // Those that speak our frames, each under a name of its own. `floor` is the highest that the gateway has
  // heard of, from anywhere.
  std::vector<ReplicaEntry> Entries(const pb::ClusterConfig& config, const pb::GenerationRef& floor) const;
  // A shard of the generation that replicas hold, but none that speaks our frames.
  std::optional<uint32_t> OnlyInOtherReleases(uint64_t generation) const;

 private:
  struct Known {
    pb::Member member;
    bool live = true;
  };

  void ForgetTheDeparted();

  std::map<std::string, Known> replicas_;  // by key; those from a roster come last
  uint64_t watched_floor_ = 0;
};

}  // namespace genpin
