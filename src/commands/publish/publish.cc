#include "commands/publish/publish.h"

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/publish/artifacts.h"
#include "commands/publish/known_answers.h"
#include "commands/publish/mixed_runs.h"
#include "commands/publish/run_names.h"
#include "commands/publish/tower_trial.h"
#include "rollout/manifest/manifest.h"
#include "search/fit/fit.h"
#include "search/format/local_index.h"
#include "search/tower/ports.h"

namespace genpin {
namespace {

template <typename... Args>
absl::Status Refuse(const absl::FormatSpec<Args...>& format, const Args&... args) {
  return absl::FailedPreconditionError(absl::StrFormat(format, args...));
}

std::string Describe(const Affinity& affinity) {
  std::string text = absl::StrFormat("a user's own items score above random items %.0f%% of the time",
                                     100 * affinity.over_random);
  if (affinity.over_others)
    absl::StrAppendFormat(&text, ", and above other users' items %.0f%%", 100 * *affinity.over_others);
  return text;
}

bool IsWeak(const Affinity& affinity) {
  return std::min(affinity.over_random, affinity.over_others.value_or(1)) < kLeastAffinity;
}

absl::Status CheckAffinity(const PublishOptions& options, const Affinity& affinity) {
  constexpr std::string_view kOverride = "or give --allow-weak-pair if the model is meant to be so";
  if (options.allow_weak_pair) return absl::OkStatus();
  if (affinity.users == 0) {
    return Refuse("no item in %s is in index %s, so the pair cannot be checked; use the same ids in both, %s",
                  options.histories.string(), options.index.string(), kOverride);
  }
  if (IsWeak(affinity)) {
    return Refuse(
        "tower %s and index %s do not belong together: %s, where chance is 50%% and a pair needs %.0f%%; "
        "export both from one checkpoint, with the ids in the vectors' order, %s",
        options.tower.string(), options.index.string(), Describe(affinity), 100 * kLeastAffinity, kOverride);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<CheckedPair> CheckPair(const PublishOptions& options, const StoreLayout& catalog,
                                      const Progress& progress) {
  CheckedPair pair;
  pb::Manifest& manifest = pair.manifest;
  ASSIGN_OR_RETURN(*manifest.mutable_index(), ReadIndexDescription(options.index));
  manifest.set_format(kManifestFormat);
  manifest.set_training_run(manifest.index().training_run());
  progress("Trying the tower", 0);
  ASSIGN_OR_RETURN(TowerTrial trial, TryTower(options, manifest));
  progress("Trying the tower", 1);
  ASSIGN_OR_RETURN(pair.sources,
                   ChecksumFiles(options.tower.parent_path(), options.index, manifest, progress));

  progress("Checking the pair", 0);
  ASSIGN_OR_RETURN(const std::unique_ptr<LocalIndex> index, LocalIndex::Open(options.index));
  pair.affinity = MeasureAffinity(*index, trial.requests, trial.vectors);
  RETURN_IF_ERROR(CheckAffinity(options, pair.affinity));
  pair.run = DescribeRun(manifest, *index);
  manifest.set_pair_digest(PairDigest(pair.run));
  RETURN_IF_ERROR(CheckRunName(catalog, pair.run, manifest.index(), progress));
  ASSIGN_OR_RETURN(pair.inherited, CheckOneRun(options, catalog, *trial.tower, trial.requests, pair.run));
  AddKnownAnswers(*trial.tower, pair.run.sketch(), trial.requests, manifest);
  trial.tower.reset();  // the fit needs the memory
  progress("Checking the pair", 0.5);
  // The operator has said that a weak pair is meant to be so.
  if (!IsWeak(pair.affinity))
    *manifest.mutable_quality() = MeasureQuality(*index, pair.run.sketch(), trial.held_out);
  progress("Checking the pair", 1);
  ASSIGN_OR_RETURN(*manifest.mutable_calibration(),
                   FitSearch(options.index, trial.vectors, options.search, progress));
  return pair;
}

std::string Report(const CheckedPair& pair) {
  const pb::Manifest& manifest = pair.manifest;
  const pb::Calibration& calibration = manifest.calibration();
  std::string text =
      absl::StrFormat("Training run \"%s\": %d items of %d dimensions.\n", manifest.training_run(),
                      manifest.index().items(), manifest.index().dim());
  absl::StrAppendFormat(&text, "Tower: %s. It takes %d MiB to load.\n", DescribePorts(manifest.tower_ports()),
                        TowerLoadBytes(manifest) >> 20);
  if (pair.affinity.users > 0) absl::StrAppendFormat(&text, "Pairing: %s.\n", Describe(pair.affinity));
  if (!pair.inherited.empty()) absl::StrAppend(&text, pair.inherited, "\n");
  if (calibration.settings().mean_recall() > 0) {
    absl::StrAppendFormat(
        &text, "For a mean recall of %g, a request scans %.0f%% of the catalog. No answer has a floor.\n",
        calibration.settings().mean_recall(), 100 * calibration.settings().scanned_share());
  }
  if (calibration.settings().exact()) text += "Every request scans the whole catalog.\n";
  absl::StrAppendFormat(
      &text, "Expected CPU for a request, in microseconds: tower %.0f, plan and merge %.0f, scan %.0f.",
      manifest.tower_cpu_us(), calibration.gateway_cpu_us(), calibration.replica_cpu_us());
  return text;
}

absl::StatusOr<StoredPair> StorePair(const StoreLayout& catalog, const CheckedPair& pair,
                                     const Progress& progress) {
  ASSIGN_OR_RETURN(Reservation reservation, Reservation::Make(catalog, pair.manifest));
  RETURN_IF_ERROR(UploadFiles(catalog, pair.manifest, pair.sources, progress));
  RETURN_IF_ERROR(RecordRun(catalog, pair.run));
  ASSIGN_OR_RETURN(std::string digest, catalog.PutManifest(pair.manifest));
  return StoredPair{std::move(digest), std::move(reservation)};
}

}  // namespace genpin
