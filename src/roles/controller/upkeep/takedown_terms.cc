#include "roles/controller/upkeep/takedown_terms.h"

#include <algorithm>

#include "absl/time/clock.h"
#include "base/status.h"
#include "rollout/items/item_log.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

absl::StatusOr<pb::TakedownTerms> RecallTerms(const StoreLayout& catalog, const pb::Record& record) {
  const pb::TakedownTerms& copied = record.takedown_terms();
  if (copied.version() == record.takedowns()) return copied;
  const TakedownLog log(catalog, record.config().cluster_id());
  ASSIGN_OR_RETURN(pb::TakedownTerms terms, log.NewestTerms(TakedownsInForce(record)));
  if (terms.version() == record.takedowns()) return terms;

  ASSIGN_OR_RETURN(const bool leased, catalog.HasReached(Milestone::kLeased));
  if (leased || terms.lease_until() != 0 || copied.lease_until() != 0)
    terms.set_lease_until(absl::ToUnixSeconds(absl::Now()));
  const absl::StatusOr<pb::ItemLogHead> head = ItemLog(catalog).ReadNewest();
  if (!IsLost(head.status())) RETURN_IF_ERROR(head.status());
  const uint64_t last_change = head.ok() ? LastSegmentOf(StreamOf(*head, "")).position : 0;
  terms.set_item_position(std::max({terms.item_position(), copied.item_position(), last_change}));
  return terms;
}

}  // namespace genpin
