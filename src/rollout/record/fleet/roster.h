// The replicas' addresses in the store, for gateways that etcd tells nothing. A gateway asks each replica
// what it holds, so addresses are all that it needs to follow shards that move.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "genpin/internal/roster.pb.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/address_book.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// For a cluster that begins anew with an empty etcd. The store may be a copy, whose roster names the replicas
// of a cluster that runs on.
absl::Status DeleteRosters(const StoreLayout& catalog);

// Not thread-safe.
class RosterReader {
 public:
  explicit RosterReader(StoreLayout catalog) : catalog_(catalog) {}

  // The newest, which is empty if there is none. It costs one listing unless it has changed.
  absl::StatusOr<pb::Roster> Read();

 private:
  const StoreLayout catalog_;
  StoredObject object_;  // numbers begin again if the rosters are lost
  pb::Roster roster_;
};

// One for each term of a leader. Not thread-safe.
class RosterKeeper {
 public:
  explicit RosterKeeper(StoreLayout catalog) : catalog_(catalog) {}

  // Stores the live replicas' addresses, and those of the last roster that may still be of use. Deletes all
  // rosters but that and the one before.
  absl::Status Keep(const LiveNodes& nodes, const pb::Record& record, Instant now);

 private:
  absl::Status Store(const pb::Roster& roster) const;

  const StoreLayout catalog_;
  std::optional<AddressBook> book_;
  std::string stored_;
  Instant check_due_;
};

}  // namespace genpin
