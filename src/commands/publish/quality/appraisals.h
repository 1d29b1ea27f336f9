// Puts the same requests to an export and to the serving generation, in one pass over each catalog.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "absl/status/statusor.h"
#include "base/progress.h"
#include "commands/publish/baseline.h"
#include "commands/publish/quality/quality.h"
#include "rollout/record/store/store_layout.h"
#include "search/format/local_index.h"

namespace genpin {

struct CatalogChange {
  uint64_t added = 0;
  uint64_t removed = 0;
};

struct Appraisals {
  struct OfOne {
    Appraisal sample;
    Appraisal holdout;  // of no users if there is none
  };

  ExcerptPlan plan;  // of all four
  OfOne fresh;
  // Both are absent if nothing serves, or if its files are lost.
  std::optional<OfOne> serving;
  std::optional<CatalogChange> change;
  size_t unranked = 0;  // the sample's other requests, such as those with no view to hide
};

// `tower`, `index` and `position` are the export's. The serving catalog counts with its additions up to that
// position, since the hold for `fresh-gap` looks after the later ones. `holdout` may be empty.
absl::StatusOr<Appraisals> AppraiseBoth(const Tower& tower, const LocalIndex& index,
                                        const StoreLayout& catalog, const Baseline& baseline,
                                        uint64_t position, std::span<const v1::CandidatesRequest> sample,
                                        std::span<const v1::CandidatesRequest> holdout,
                                        const Progress& progress);

}  // namespace genpin
