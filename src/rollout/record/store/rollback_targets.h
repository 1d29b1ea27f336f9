// Which generations can be rolled back to. The store's clean-up keeps exactly these.
#pragma once

#include <cstddef>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/manifest/generation.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// The files of this many served models stay for rollback, the serving one among them. Generations with
// the same files are one model, whatever else their manifests say.
inline constexpr size_t kModelsKept = 4;

// The serving generation comes first, and then older ones. Of each model there is the generation that
// served last, and any other among the last StoreLayout::kNumbersKept. `markers` are in the store's order.
// So that bad models cannot push out every good one, there are up to two more that no rollback has undone:
// the last good one, however long ago, and the last of another training run.
absl::StatusOr<std::vector<GenerationKey>> RollbackTargets(const StoreLayout& catalog,
                                                           const std::vector<Fence>& markers);

}  // namespace genpin
