// An index that `index build` puts in the store, so that `publish` need not.
//
// The build leaves a reservation behind, which is named after the index. It keeps the clean-up away until a
// publish takes the files over, or until it expires. A publish that finds none stores the files itself.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/progress.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

absl::Status StoreIndex(const StoreLayout& catalog, const Path& directory, const Progress& progress);

// Returns the files that are still to be stored. Call it under the manifest's own reservation. It ends the
// build's, so that publishing a second time stores every file, and thereby repairs a damaged one.
absl::StatusOr<std::vector<pb::FileRef>> TakeOverStoredIndex(const StoreLayout& catalog,
                                                             const pb::Manifest& manifest);

}  // namespace genpin
