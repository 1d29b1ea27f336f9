// Which generations can be rolled back to. The store's clean-up releases the others.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <optional>
#include <set>

#include "absl/status/statusor.h"
#include "rollout/record/store/inventory.h"

namespace genpin {

// So many sets of files stay for rollback, and so many training runs, the serving one among them.
inline constexpr size_t kModelsKept = 4;
// A model that served this long, or that was rolled back to, is taken for a good one.
inline constexpr std::chrono::hours kProvenAge{6};
// The last generation that served for each of these times is kept, so no number of briefer ones pushes it
// out.
inline constexpr std::array<std::chrono::minutes, 3> kServicesKept = {std::chrono::minutes(10),
                                                                      std::chrono::hours(1), kProvenAge};

// The ids of those generations of a model, up to its floor, that are not released and should not be:
//
// - those with the last kModelsKept sets of files. Of each set there is the generation that served last, and
//   any other among the last StoreLayout::kNumbersKept;
// - the last kModelsKept sets that were published, so that a rollback pushes out none;
// - the last generation of each of the last kModelsKept training runs, however often a catalog is refreshed;
// - so that bad models cannot push out every good one, a few that no rollback has undone: the last good one,
//   the last that served for each of kServicesKept, the last whose training run had done so over all its
//   refreshes, and the last of another training run. These are chosen once by the measured times of service,
//   and once more by the dated ones;
// - those that an operator keeps.
std::set<uint64_t> WorthKeeping(const pb::Inventory& inventory, const ModelName& model, uint64_t floor);

// FAILED_PRECONDITION unless the inventory holds on to this manifest for a generation that has served.
absl::Status CheckListed(const pb::Inventory& inventory, const GenerationKey& target);

// What generation `id` was, if it has been the floor. A controller clears a generation before it commits it,
// and may never get that far, so a verdict does not tell.
absl::StatusOr<std::optional<GenerationKey>> FindCommitted(const StoreLayout& catalog,
                                                           const pb::Record& record, uint64_t id);

}  // namespace genpin
