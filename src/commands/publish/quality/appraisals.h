// Puts the same requests to an export and to the serving generation, in one pass over each catalog.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "absl/status/statusor.h"
#include "base/progress.h"
#include "commands/publish/baseline.h"
#include "commands/publish/quality/quality.h"
#include "rollout/record/store/store_layout.h"
#include "search/format/items.h"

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

class Appraiser {
 public:
  // `tower` and the number of `items` are the export's. `holdout` may be empty. All must outlive this.
  Appraiser(const Tower& tower, uint64_t items, const Baseline& baseline,
            std::span<const v1::CandidatesRequest> sample, std::span<const v1::CandidatesRequest> holdout);
  ~Appraiser();

  // Call for each of the export's shards. Thread-safe.
  void Add(const Items& shard);
  // The serving catalog counts with its additions up to the export's `position`, since the hold for
  // `fresh-gap` looks after the later ones. Call it once. It may run beside the calls of Add.
  void ReadServing(const StoreLayout& catalog, uint64_t position, const Progress& progress);
  // Has the error of that, if any.
  absl::StatusOr<Appraisals> Finish() &&;

 private:
  class Ids;
  class Side;

  const Tower& tower_;
  const Baseline& baseline_;
  std::span<const v1::CandidatesRequest> sample_;
  std::span<const v1::CandidatesRequest> holdout_;
  Appraisals all_;
  std::unique_ptr<Side> fresh_;
  absl::Status read_;  // of the serving generation
  std::unique_ptr<Ids> serving_ids_;
};

}  // namespace genpin
