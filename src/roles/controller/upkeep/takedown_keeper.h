// Holds the takedown list in memory, and stores it and its marker again if the store loses them, as to a
// retention rule. It reads each version before that is put in force, as gateways do.
#pragma once

#include <optional>

#include "absl/status/status.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/takedowns/takedown_lookahead.h"

namespace genpin {

// Not thread-safe. Every controller may run one, since all would write the same.
class TakedownKeeper {
 public:
  explicit TakedownKeeper(StoreLayout catalog) : catalog_(catalog) {}

  // Call often. It asks the store only when the record names a new version or call, or a check is due.
  // Returns why the list may not be safe in the store, until that is mended.
  absl::Status Keep(const pb::Record& record, Instant now);
  // The last version that it has read, in force or not.
  const TakedownKey& newest() const { return ahead_.newest(); }

 private:
  absl::Status Follow(const TakedownLog& log, const pb::Record& record);
  absl::Status KeepMarker(const pb::Record& record) const;
  absl::Status KeepList(const TakedownLog& log, const pb::Record& record, Instant now);
  absl::Status KeepLogShort(const TakedownLog& log, const pb::Record& record);

  StoreLayout catalog_;
  Takedowns list_;      // the last that it knows to have been in force
  Takedowns settling_;  // an earlier one, which becomes a checkpoint once it is acknowledged
  TakedownLookahead ahead_;
  std::optional<uint64_t> answered_;  // the call
  absl::Status followed_;
  absl::Status checked_;
  Instant next_try_;
  Instant next_listing_;
  Instant next_reading_;
};

}  // namespace genpin
