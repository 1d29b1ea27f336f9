// Which generations can be rolled back to. The store's clean-up keeps exactly these.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/manifest/generation.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// So many sets of files stay for rollback, and so many training runs, the serving one among them.
inline constexpr size_t kModelsKept = 4;

struct RollbackTarget : GenerationKey {
  std::string training_run;
  bool kept = false;  // by an operator
};

// The serving generation comes first, and then older ones. `markers` are in the store's order. They are:
//
// - those with the last kModelsKept sets of files. Of each set there is the generation that served last, and
//   any other among the last StoreLayout::kNumbersKept;
// - the last kModelsKept sets that were published, so that a rollback pushes out none;
// - the last generation of each of the last kModelsKept training runs, however often a catalog is refreshed;
// - so that bad models cannot push out every good one, a few that no rollback has undone: the last good one,
//   the last that served for each of kServicesKept, the last whose training run had done so over all its
//   refreshes, and the last of another training run;
// - those that an operator keeps.
//
// One that is forgotten and not kept is passed over, unless it serves.
absl::StatusOr<std::vector<RollbackTarget>> RollbackTargets(const StoreLayout& catalog,
                                                            std::vector<Fence> markers);

// What generation `id` was, if it has been the floor. A controller clears a generation before it commits it,
// and may never get that far, so a verdict does not tell.
absl::StatusOr<std::optional<GenerationKey>> FindCommitted(const StoreLayout& catalog,
                                                           const pb::Record& record, uint64_t id);

// An operator's marks on generations that have served. They are empty objects in the store, so they outlast
// etcd. The name of a kept one says all that its marker does, which a clean-up under way may yet delete.
absl::Status MarkKept(const StoreLayout& catalog, const GenerationKey& generation, bool kept);
absl::StatusOr<std::vector<GenerationKey>> ListKept(const StoreLayout& catalog);
absl::Status MarkForgotten(const StoreLayout& catalog, uint64_t id);
absl::StatusOr<std::vector<uint64_t>> ListForgotten(const StoreLayout& catalog);

}  // namespace genpin
