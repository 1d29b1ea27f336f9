// The lease and the fence of attributes ride on the takedown list, and must outlast the loss of its ids.
#pragma once

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// The terms of the version that `record` has in force, for a writer that cannot read that list. If they are
// lost too, it returns terms that are at least as strict: every change of attributes binds, and the lease has
// ended, if the cluster ever had one. An error may pass, and is never taken for a loss.
absl::StatusOr<pb::TakedownTerms> RecallTerms(const StoreLayout& catalog, const pb::Record& record);

}  // namespace genpin
