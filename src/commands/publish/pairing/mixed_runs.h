// A job that is late, or that stops, leaves the previous run's half of the export under the new run's name.
// After warm-started training such a pair passes every statistical check, so each half is compared with the
// runs in the store.
#pragma once

#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "commands/publish/publish.h"
#include "commands/publish/quality/quality.h"
#include "commands/publish/tower_checks/tower_trial.h"

namespace genpin {

struct Lineage {
  std::string same_as;  // the earlier run that had these vectors, and a tower with the same answers
  std::string note;     // what it shares with an earlier run, as a sentence
};

// What has been read of the new pair, and of the serving one.
struct Evidence {
  const TowerTrial& trial;
  const pb::RunRecord& run;
  std::string model_digest;
  std::span<const int64_t> order;  // the ids, as the index's input had them
  const ExcerptPlan& plan;
  const Appraisal& fresh;
  const Appraisal* serving;  // may be null
  std::string serving_run;
};

// Refuses a new tower with an earlier run's vectors, or with part of them, and a tower that has served with
// other vectors, unless the options say that this half is frozen. Changes nothing.
absl::StatusOr<Lineage> CheckOneRun(const PublishOptions& options, const StoreLayout& catalog,
                                    const Evidence& evidence, const Progress& progress);

}  // namespace genpin
