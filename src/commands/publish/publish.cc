#include "commands/publish/publish.h"

#include <algorithm>
#include <atomic>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/publish/artifacts.h"
#include "commands/publish/index_directory.h"
#include "commands/publish/pairing/mixed_runs.h"
#include "commands/publish/pairing/run_names.h"
#include "commands/publish/pairing/untrained_rows.h"
#include "commands/publish/quality/judgement.h"
#include "commands/publish/stored_model.h"
#include "commands/publish/tower_checks/known_answers.h"
#include "commands/publish/tower_checks/tower_trial.h"
#include "rollout/manifest/manifest.h"
#include "search/build/build.h"
#include "search/fit/fit.h"
#include "search/format/local_index.h"
#include "tower/ports.h"
#include "tower/process/session.h"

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
  if (affinity.too_few) {
    return Refuse(
        "only %d requests in %s have an item of index %s, too few to show that the pair belongs together; "
        "give about 10,000 real requests, %s",
        affinity.users, options.histories.string(), options.index.string(), kOverride);
  }
  if (affinity.by_luck) {
    return Refuse(
        "tower %s and index %s do not belong together: %s, which an unrelated tower may reach by luck, and "
        "their "
        "axes do not agree; export both from one checkpoint, %s",
        options.tower.string(), options.index.string(), Describe(affinity), kOverride);
  }
  return absl::OkStatus();
}

absl::Status CheckInStep(const PublishOptions& options, int shift) {
  if (shift == 0) return absl::OkStatus();
  return Refuse(
      "tower %s and index %s do not belong together: users' own items score clearly higher with the vectors "
      "%d row%s %s, so the ids are out of step with them; export only the rows that have an id, not those "
      "for "
      "padding or unknown ids, or give --allow-weak-pair if the model is meant to be so",
      options.tower.string(), options.index.string(), std::abs(shift), std::abs(shift) == 1 ? "" : "s",
      shift > 0 ? "further on" : "earlier");
}

bool IsZero(std::span<const float> vector) {
  return std::ranges::all_of(vector, [](float value) { return value == 0; });
}

// For an index from before 0.4.0, whose build did not count them.
pb::ZeroRows ZeroRowsOf(const LocalIndex& index, std::span<const int64_t> order) {
  absl::flat_hash_set<int64_t> zeros;
  for (const Items& shard : index.shards()) {
    for (size_t item = 0; item < shard.size(); ++item) {
      if (IsZero(shard.Row(item))) zeros.insert(shard.ids[item]);
    }
  }
  std::vector<uint8_t> is_zero(order.size());
  std::ranges::transform(order, is_zero.begin(), [&](int64_t id) { return zeros.contains(id); });
  return CountZeroRows(is_zero);
}

bool GivesNewUsersZeros(const Tower& tower, const v1::CandidatesRequest& any) {
  const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(tower.Shorten(any, 0));
  return vector.ok() && IsZero(*vector);
}

// A sample may be the trainer's own rows, padded as the tower takes them. Where the padding id is a real
// item, it does no harm to go by the view before.
void DropPadding(TowerTrial& trial) {
  const Tower& tower = *trial.tower;
  std::atomic<bool> dropped = false;
  ParallelFor(trial.requests.size(), [&](size_t i) {
    v1::CandidatesRequest& request = trial.requests[i];
    int views = request.item_ids_size();
    while (views > 1 && request.item_ids(views - 1) == tower.ports().padding_id()) --views;
    if (!request.weights().empty() || views == request.item_ids_size()) return;
    v1::CandidatesRequest bare = tower.WithoutNewest(request, request.item_ids_size() - views);
    // The padding may have pushed views out of a tower of fixed length.
    const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(bare);
    if (!vector.ok()) return;
    std::ranges::copy(*vector, std::span(trial.vectors).subspan(i * vector->size()).begin());
    request = std::move(bare);
    dropped = true;
  });
  if (dropped) trial.held_out = HoldOutNewest(tower, trial.requests);
}

// Empty if nothing serves, or if it is lost.
absl::StatusOr<pb::Manifest> ReadServing(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  Fence fence;
  for (const Fence& marker : markers) fence.Raise(marker);
  if (fence.floor.id == 0) return pb::Manifest();
  absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(fence.floor.manifest);
  return IsLost(manifest.status()) ? pb::Manifest() : std::move(manifest);
}

// Whether `serving` has a default for a feature that has left the new tower, and most of the sample.
bool LacksFeature(const Tower& serving, const TowerTrial& trial) {
  return std::ranges::any_of(serving.OptionalFeatures(), [&](const std::string& name) {
    const auto has_it = [&](const v1::CandidatesRequest& request) {
      return request.features().contains(name);
    };
    return !trial.tower->session()->inputs().contains(name) &&
           2 * std::ranges::count_if(trial.requests, has_it) < std::ssize(trial.requests);
  });
}

absl::StatusOr<Appraisal> AppraiseStored(const StoreLayout& catalog, const pb::Manifest& manifest,
                                         const TowerTrial& trial, const ExcerptPlan& plan,
                                         const Progress& progress) {
  if (!manifest.has_index()) return absl::NotFoundError("nothing serves");
  ASSIGN_OR_RETURN(const std::unique_ptr<Tower> tower, LoadStoredTower(catalog, manifest));
  HeldOut held_out = HoldOutNewest(*tower, trial.requests);
  Excerpter excerpter(plan, held_out.users);
  RETURN_IF_ERROR(ForEachStoredShard(catalog, manifest.index(), progress,
                                     [&](const Items& shard) { excerpter.Add(shard); }));
  Appraisal appraisal = Appraise(*tower, std::move(held_out), std::move(excerpter).Finish(), plan);
  appraisal.lacks_feature = LacksFeature(*tower, trial);
  return appraisal;
}

// Compares the pair with the serving generation and with earlier runs, and notes the outcome in its manifest.
absl::Status CompareWithEarlier(const PublishOptions& options, const StoreLayout& catalog,
                                const TowerTrial& trial, const LocalIndex& index,
                                std::span<const int64_t> order, CheckedPair& pair, const Progress& progress) {
  ASSIGN_OR_RETURN(const pb::Manifest before, ReadServing(catalog));
  ExcerptPlan plan(std::max(index.description().items(), before.index().items()));
  for (const v1::CandidatesRequest& request : trial.requests) {
    if (const std::vector<int64_t> liked = NewestLiked(request); !liked.empty()) ++plan.watched[liked[0]];
  }
  Excerpter excerpter(plan, trial.held_out.users);
  ParallelFor(index.shards().size(), [&](size_t shard) { excerpter.Add(index.shards()[shard]); });
  const Appraisal fresh = Appraise(*trial.tower, trial.held_out, std::move(excerpter).Finish(), plan);
  const absl::StatusOr<Appraisal> stored = AppraiseStored(catalog, before, trial, plan, progress);
  // A damaged generation must not keep out the one that replaces it.
  if (!IsLost(stored.status()))
    RETURN_IF_ERROR(Annotate(stored.status(), "cannot compare this export with the serving generation"));
  const Appraisal* serving = stored.ok() ? &*stored : nullptr;

  pb::Manifest& manifest = pair.manifest;
  manifest.set_model_digest(ModelDigest(pair.run, fresh.weights, trial.graph_digest));
  const Evidence evidence{trial, pair.run, manifest.model_digest(), order, plan,
                          fresh, serving,  before.training_run()};
  ASSIGN_OR_RETURN(const Lineage lineage, CheckOneRun(options, catalog, evidence, progress));
  if (!lineage.note.empty()) pair.notes.push_back(lineage.note);
  manifest.set_same_as(lineage.same_as);
  *manifest.mutable_judgement() = Judge(fresh, serving, before, plan);
  if (manifest.judgement().doubts().empty()) {
    std::string doubt =
        UntrainedStretch(*trial.tower, trial.requests, fresh, serving, order, IsWeak(pair.affinity));
    if (!doubt.empty()) manifest.mutable_judgement()->add_doubts(std::move(doubt));
  }
  // The operator has said that a weak pair is meant to be so.
  if (!IsWeak(pair.affinity)) *manifest.mutable_quality() = Summarise(fresh, pair.run.sketch());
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
  DropPadding(trial);
  progress("Trying the tower", 1);
  ASSIGN_OR_RETURN(pair.sources,
                   ChecksumFiles(options.tower.parent_path(), options.index, manifest, progress));

  progress("Checking the pair", 0);
  ASSIGN_OR_RETURN(const std::unique_ptr<LocalIndex> index, LocalIndex::Open(options.index));
  pair.affinity = MeasureAffinity(*index, trial.requests, trial.vectors, !options.allow_weak_pair);
  const std::vector<int64_t> order = IdsInInputOrder(options.index, *index);
  if (!options.allow_weak_pair)
    RETURN_IF_ERROR(
        CheckInStep(options, FindShift(*index, order, trial.requests, trial.vectors, trial.held_out)));
  RETURN_IF_ERROR(CheckAffinity(options, pair.affinity));
  pair.run = DescribeRun(manifest, *index);
  manifest.set_pair_digest(PairDigest(pair.run));
  RETURN_IF_ERROR(CheckRunName(catalog, pair.run, manifest.index(), progress));
  if (!manifest.index().has_zero_rows())
    *manifest.mutable_index()->mutable_zero_rows() = ZeroRowsOf(*index, order);
  RETURN_IF_ERROR(CompareWithEarlier(options, catalog, trial, *index, order, pair, progress));
  RETURN_IF_ERROR(
      Annotate(AddKnownAnswers(*trial.tower, trial.stand_ins, pair.run.sketch(), trial.requests, manifest),
               absl::StrCat("tower ", options.tower.string())));
  if (!trial.batches.ok()) {
    pair.notes.push_back(absl::StrFormat("Each request gets a run of its own in spite of --batch-users: %s.",
                                         trial.batches.message()));
  }
  if (GivesNewUsersZeros(*trial.tower, trial.requests[0])) {
    pair.notes.emplace_back(
        "A new user gets the zero vector, so every item scores 0. They all get the same items, those "
        "furthest "
        "along the catalog's mean.");
  }
  trial.tower.reset();  // the fit needs the memory
  progress("Checking the pair", 1);
  ASSIGN_OR_RETURN(*manifest.mutable_calibration(),
                   FitSearch(options.index, trial.vectors, options.search, progress));
  if (options.search.mean_recall > 0 && manifest.calibration().settings().mean_recall() == 0)
    pair.notes.emplace_back(
        "The sample cannot show that --mean-recall is met, so every answer keeps the guarantee.");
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
  for (const std::string& note : pair.notes) absl::StrAppend(&text, note, "\n");
  const pb::Judgement& judgement = manifest.judgement();
  if (judgement.compared()) {
    absl::StrAppendFormat(
        &text,
        "Quality: the next view of %.1f%% of sample users is among the best 200, and of %.1f%% "
        "with the serving generation.\n",
        100 * judgement.hit_rate(), 100 * judgement.serving_hit_rate());
  }
  for (const std::string& doubt : judgement.doubts())
    absl::StrAppend(&text, "It will be held: it ", doubt, ".\n");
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
