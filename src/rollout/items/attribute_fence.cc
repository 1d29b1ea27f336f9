#include "rollout/items/attribute_fence.h"

#include "base/status.h"

namespace genpin {

absl::Status FenceAttributes(Operator& cluster, uint64_t position, const WaitCallback& on_wait) {
  const auto fence = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const TakedownOutcome outcome, cluster.RequireItemPosition(position, on_wait));
    return cluster.AwaitTakedowns(outcome);
  };
  const absl::Status status = fence();
  if (status.ok()) return status;
  return absl::UnavailableError(absl::StrCat("the new values are stored at position ", position,
                                             ", but some answers may still go by the old ones, so set them "
                                             "again. They bind through the takedown list, "
                                             "of which: ",
                                             status.message()));
}

}  // namespace genpin
