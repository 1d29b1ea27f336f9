// The leader's part in takedowns. It appends what is queued, offers that version to the gateways, and puts it
// in force once enough of them have read it. RolloutDriver then acknowledges it, as it does a generation.
#pragma once

#include <optional>
#include <string>

#include "roles/controller/upkeep/takedown_keeper.h"
#include "roles/controller/upkeep/takedown_sources.h"
#include "rollout/log/log.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Any number may run at once without harm, and on views of any age. Not thread-safe. What it is given must
// outlive it.
class TakedownWriter {
 public:
  TakedownWriter(Etcd& etcd, StoreLayout catalog, Environment& environment, const TakedownKeeper& keeper);

  // Call often while leading, each time after the keeper has seen the same record, which `state` must have.
  // An error lasts until it is mended, and is one that another controller may not have.
  absl::Status Advance(const ClusterState& state);

 private:
  absl::Status Step(const ClusterState& state);
  bool MayRaiseFormat(const ClusterState& state);
  absl::Status Append(const ClusterState& state);
  absl::Status Offer(const ClusterState& state);
  absl::Status PutInForce(const ClusterState& state);
  absl::Status Rewrite(const ClusterState& state, const pb::Record& record);
  absl::Status ShowObstacle(const ClusterState& state, std::string_view obstacle);

  Etcd& etcd_;
  const StoreLayout catalog_;
  Environment& environment_;
  const TakedownKeeper& keeper_;
  LogWriter log_;
  std::optional<LogWriter::Entry> entry_;
  TakedownKey awaited_;  // the last version that gateways were given time to read
  Instant awaited_since_;
  std::optional<Instant> passed_on_since_;  // when gateways could begin to copy it from one another
  TakedownSources sources_;
  absl::Status outcome_;
  Instant next_append_ = Instant::min();
  Instant next_look_ = Instant::min();  // at the store, while nothing is queued
  Instant last_step_ = Instant::min();
  uint32_t common_format_ = 0;  // the newest that every node can read
  Instant upgraded_since_;
};

}  // namespace genpin
