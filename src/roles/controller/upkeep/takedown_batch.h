#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "rollout/log/log.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

// Makes one version of the takedown list from queued changes. It refuses those that would make the list too
// long, or take a node past its memory limit.
class TakedownBatch final : public LogComposer {
 public:
  // `list` is the one that the record of `state` has in force, or why it cannot be read. Without it, only a
  // whole list can be written. Both must outlive the batch.
  TakedownBatch(StoreLayout catalog, const ClusterState& state, const absl::StatusOr<Takedowns>& list);

  absl::Status Add(std::string change) override;
  bool IsFull() const override;
  bool KnowsStoreIsShared() const override;
  // FAILED_PRECONDITION, in words that complete "waiting for ...", if the version may not be written yet.
  absl::StatusOr<std::string> Finish(uint64_t version) override;

 private:
  const StoreLayout catalog_;
  const ClusterState& state_;
  const absl::StatusOr<Takedowns>& list_;
  IdSet ids_;                           // with the changes so far
  bool whole_ = false;                  // one of those replaced the list
  uint64_t item_position_ = 0;          // the highest that they name
  std::optional<TakedownLease> lease_;  // the last that they name
  size_t named_ = 0;                    // ids, by all of those
};

}  // namespace genpin
