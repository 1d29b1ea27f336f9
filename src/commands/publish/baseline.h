// What serves now, which an export is compared with.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/id_set.h"
#include "rollout/items/item_log.h"
#include "rollout/items/kept_runs.h"
#include "rollout/items/trimmed_ids.h"
#include "rollout/operator/operator.h"

namespace genpin {

struct Baseline {
  GenerationKey generation;  // of id 0 if nothing serves
  pb::Manifest manifest;     // empty if nothing serves, or if it is lost
  ModelName model;
  pb::ItemLogHead head;
  // These two are empty while the log is.
  std::vector<KeptGeneration> kept;  // of all models
  std::vector<TrimmedIds> trimmed;
  std::shared_ptr<const IdSet> taken_down;
  uint64_t added_in_replicas = 0;  // about so many items
};

// Of the model that `cluster` acts for.
absl::StatusOr<GenerationKey> ReadServingGeneration(Operator& cluster);
absl::StatusOr<Baseline> ReadBaseline(Operator& cluster);

// The additions that it serves, and that an export of this position should have seen, as VisitWhatIsLeft.
absl::StatusOr<bool> VisitServedAdditions(const StoreLayout& catalog, const Baseline& baseline,
                                          uint64_t position,
                                          absl::FunctionRef<void(const pb::ItemBatch&)> visit);
// About how many added items serve that the store has lost.
absl::StatusOr<uint64_t> CountLostAdditions(const StoreLayout& catalog, const Baseline& baseline);
// The serving items with those additions, for when the generation's files are lost. Takedowns still count.
absl::StatusOr<uint64_t> CountWithoutFiles(const StoreLayout& catalog, const Baseline& baseline,
                                           uint64_t position);

}  // namespace genpin
