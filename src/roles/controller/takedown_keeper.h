// Holds the takedown list in memory, and stores it and its marker again if the store loses them, as to a
// retention rule.
#pragma once

#include "absl/status/status.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/takedown_log.h"

namespace genpin {

// Not thread-safe. Every controller may run one, since all would write the same.
class TakedownKeeper {
 public:
  explicit TakedownKeeper(StoreLayout catalog) : catalog_(catalog) {}

  // Call often. It asks the store only when the record names a new version, or a check is due.
  absl::Status Keep(const pb::Record& record, Instant now);

 private:
  absl::Status KeepMarker(const pb::Record& record) const;
  absl::Status KeepList(const pb::Record& record, Instant now);
  absl::Status CheckOwnStore(const pb::Record& record) const;

  StoreLayout catalog_;
  Takedowns list_;
  Instant next_listing_;
  Instant next_reading_;
};

}  // namespace genpin
