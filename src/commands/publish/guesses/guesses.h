// Nothing proves that an unsealed export is one checkpoint's, so these guesses look for the commonest
// mistakes. They miss others, and may be wrong. A sealed export meets none of them.
#pragma once

#include <span>
#include <string>

#include "absl/status/status.h"
#include "commands/publish/identity/earlier_runs.h"
#include "commands/publish/publish.h"
#include "commands/publish/quality/quality.h"
#include "commands/publish/tower_checks/tower_trial.h"

namespace genpin {

// What has been read of the new pair, and of earlier ones.
struct Evidence {
  const PublishOptions& options;
  const StoreLayout& catalog;
  const TowerTrial& trial;
  const LocalIndex& index;
  std::span<const int64_t> order;  // its ids, as its input had them
  std::span<const EarlierRun> runs;
  const ExcerptPlan& plan;
  const Appraisal& fresh;
  const Appraisal* serving;  // null if nothing serves, or if its files are lost
  std::string serving_run;
  const Progress& progress;
};

// Refuses what looks like a wrong pair, and names the flag that overrules the guess. A hold would come too
// late, since storing a pair binds its run's name to it. Adds doubts about unwritten parts to the manifest of
// `pair`, which must have been judged, and sentences to its notes. Changes nothing in the store.
absl::Status GuessAtUnsealedPair(const Evidence& evidence, CheckedPair& pair);

}  // namespace genpin
