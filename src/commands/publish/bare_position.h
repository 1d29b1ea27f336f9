// A --position that names no cluster may be another's, or from before a restore.
#pragma once

#include "absl/status/status.h"
#include "commands/publish/baseline.h"
#include "search/format/local_index.h"

namespace genpin {

// FAILED_PRECONDITION if the index has such a position, and by it would drop an addition or undo a change of
// attributes. Otherwise it reflects the log up to there, wherever the number came from.
absl::Status CheckBarePosition(const StoreLayout& catalog, const Baseline& baseline, const LocalIndex& index);

}  // namespace genpin
