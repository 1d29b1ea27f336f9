// Holds the takedown list in memory, and stores it and its marker again if the store loses them, as to a
// retention rule. It reads each version before that is put in force, as gateways do.
#pragma once

#include <optional>

#include "absl/status/status.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

// Not thread-safe. Every controller may run one, since all would write the same.
class TakedownKeeper {
 public:
  explicit TakedownKeeper(StoreLayout catalog) : catalog_(catalog) {}

  // Call often. It asks the store only when the record names a new version, or a check is due.
  // Returns why the list may not be safe in the store, until that is mended.
  absl::Status Keep(const pb::Record& record, Instant now);

  // The last list that it knows to have been in force.
  const Takedowns& list() const { return list_; }
  // These two are about the record that it was last given, and fail with the reason why it could not read.
  absl::StatusOr<Takedowns> ListInForce(const pb::Record& record) const;
  absl::StatusOr<Takedowns> ListOffered(const TakedownKey& offered) const;

 private:
  absl::Status Follow(const TakedownLog& log, const pb::Record& record);
  absl::Status KeepList(const TakedownLog& log, const pb::Record& record, Instant now);
  absl::Status KeepLogShort(const TakedownLog& log, const pb::Record& record);

  StoreLayout catalog_;
  Takedowns list_;
  Takedowns settling_;  // an earlier one, which becomes a checkpoint once it is acknowledged
  std::optional<Takedowns> offered_;
  absl::Status followed_;
  absl::Status checked_;
  Instant next_try_;
  Instant next_listing_;
  Instant next_reading_;
};

}  // namespace genpin
