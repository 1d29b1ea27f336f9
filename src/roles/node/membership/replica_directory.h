// A gateway's list of replicas. It must outlast etcd, so a vanished key alone removes nobody.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/roster.pb.h"
#include "io/etcd/etcd.h"
#include "roles/node/node.h"
#include "rollout/record/fleet/address_book.h"

namespace genpin {

// Not thread-safe.
class ReplicaDirectory {
 public:
  // Takes changes to the members and to the record, which must come from one watcher. Says whether the
  // entries may have changed.
  bool Apply(const std::vector<Etcd::Entry>& changes, Instant now);
  // Adds those at unknown addresses, as replicas whose key has vanished. Says whether there were any.
  bool Add(const pb::Roster& roster, Instant now);

  void Follow(const pb::ClusterConfig& config);

  // Those of that cluster that speak our frames. Only entries that have changed are made anew.
  ReplicaList Entries();
  // A shard of the generation that replicas hold, but none that speaks our frames.
  std::optional<uint32_t> OnlyInOtherReleases(uint64_t generation) const;

 private:
  // Null for one that is of no use.
  std::shared_ptr<const ReplicaEntry> EntryOf(const AddressBook::Entry& known) const;

  pb::ClusterConfig config_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<const ReplicaEntry>> made_;  // by the version in the book
  std::map<std::string, pb::Member> members_;                                // by key
  AddressBook book_;
  uint64_t watched_floor_ = 0;
  Instant forget_at_;  // since that walks the whole book
};

}  // namespace genpin
