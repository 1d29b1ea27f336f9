#include "commands/publish/publish.h"

#include <atomic>
#include <set>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/parallel_try.h"
#include "base/side_by_side.h"
#include "base/status.h"
#include "commands/publish/artifacts.h"
#include "commands/publish/as_of.h"
#include "commands/publish/bare_position.h"
#include "commands/publish/guesses/guesses.h"
#include "commands/publish/identity/earlier_runs.h"
#include "commands/publish/identity/run_names.h"
#include "commands/publish/identity/vector_sketch.h"
#include "commands/publish/index_directory.h"
#include "commands/publish/index_position.h"
#include "commands/publish/lost_writes.h"
#include "commands/publish/quality/filler_rows.h"
#include "commands/publish/quality/judgement.h"
#include "commands/publish/stored_index.h"
#include "commands/publish/tower_checks/known_answers.h"
#include "commands/publish/tower_checks/sample.h"
#include "commands/publish/tower_checks/tower_trial.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/stored_schema.h"
#include "rollout/manifest/manifest.h"
#include "search/filter/attributes.h"
#include "search/fit/fit.h"
#include "search/format/local_index.h"
#include "tower/ports.h"

namespace genpin {
namespace {

// From this size on, an index takes longer to read whole than its excerpt does row by row.
constexpr uint64_t kLargeIndexBytes = uint64_t{2} << 30;

// Empty without --holdout.
absl::StatusOr<std::vector<v1::CandidatesRequest>> ReadHoldout(const Path& path, const Tower& tower) {
  if (path.empty()) return std::vector<v1::CandidatesRequest>();
  ASSIGN_OR_RETURN(std::vector<v1::CandidatesRequest> holdout, ReadSample(path));
  DropPadding(tower, holdout);
  const absl::Status ran =
      ParallelTry(holdout.size(), [&](size_t i) { return tower.EmbedAlone(holdout[i]).status(); });
  if (ran.ok()) return holdout;
  RETURN_IF_ERROR(ReadSample(path, &tower).status());
  return ran;
}

// The one pass over all vectors: each shard is verified, sketched and appraised in turn.
absl::StatusOr<std::unique_ptr<LocalIndex>> ReadIndexOnce(const PublishOptions& options, CheckedPair& pair,
                                                          VectorSketcher& sketcher, Appraiser& appraiser,
                                                          const Progress& progress) {
  // If it fails, the checksums tell better why.
  absl::StatusOr<std::unique_ptr<LocalIndex>> index = LocalIndex::Open(options.index);
  absl::Mutex mutex;
  const auto read = [&](size_t number) {
    if (!index.ok() || number >= (*index)->shards().size()) return;
    const Items& shard = (*index)->shards()[number];
    appraiser.Add(shard);
    VectorSketcher own;
    std::vector<float> room;
    for (size_t item = 0; item < shard.size(); ++item) own.Add(shard.ids[item], shard.Row(item).In(room));
    const absl::MutexLock lock(mutex);
    sketcher.Add(own);
  };
  ASSIGN_OR_RETURN(pair.sources,
                   ChecksumFiles(options.tower.parent_path(), options.index, pair.manifest, progress, read));
  return index;
}

// Compares the pair with the serving generation and with earlier runs, and notes the outcome in its manifest.
absl::Status CompareWithEarlier(const PublishOptions& options, const StoreLayout& catalog,
                                const Baseline& baseline, const TowerTrial& trial, const LocalIndex& index,
                                Appraiser& appraiser, CheckedPair& pair, const Progress& progress) {
  const Tower& tower = *trial.tower;
  pb::Manifest& manifest = pair.manifest;
  pair.serving = baseline.manifest;
  ASSIGN_OR_RETURN(const Appraisals appraisals, std::move(appraiser).Finish());
  const Appraisal& fresh = appraisals.fresh.sample;
  constexpr std::string_view kTooShort = "has no history of two views or more, so it cannot show quality";
  if (!options.holdout.empty() && appraisals.fresh.holdout.ranks.empty())
    return absl::InvalidArgumentError(absl::StrCat(options.holdout.string(), " ", kTooShort));
  const size_t users = std::max(fresh.ranks.size(), appraisals.fresh.holdout.ranks.size());
  if (fresh.ranks.empty()) pair.notes.push_back(absl::StrCat("The sample ", kTooShort, "."));
  if (users > 0 && users < kAmpleUsers) {
    pair.notes.push_back(
        absl::StrFormat("Only %d sample users have two views or more, so chance may hide a worse model. Give "
                        "--histories about "
                        "10,000.",
                        users));
  }
  pair.change = appraisals.change;

  if (manifest.index().items() * manifest.index().dim() * sizeof(float) >= kLargeIndexBytes) {
    for (const int64_t id : fresh.catalog.NotableIds()) manifest.add_notable_ids(id);
  }
  // Histories may be meant to hold other things than the catalog does.
  const bool any_sample = options.allow_weak_pair && pair.affinity.users == 0;
  *manifest.mutable_judgement() = Judge(appraisals, pair.serving, any_sample);
  pb::Judgement::Baseline& compared = *manifest.mutable_judgement()->mutable_baseline();
  compared.set_generation(baseline.generation.id);
  compared.set_manifest(baseline.generation.manifest);
  if (appraisals.serving) {
    compared.set_items(appraisals.serving->sample.catalog.items);
    compared.set_taken_down(manifest.index().items() - fresh.catalog.items);
  } else {
    ASSIGN_OR_RETURN(const uint64_t items, CountWithoutFiles(catalog, baseline, manifest.index().position()));
    compared.set_items(items);
  }
  ASSIGN_OR_RETURN(const uint64_t lost, CountLostAdditions(catalog, baseline));
  compared.set_items(compared.items() + lost);
  if (lost > 0) {
    pair.notes.push_back(absl::StrFormat(
        "About %d added items serve that the store has lost, and this export may lack them.", lost));
  }
  // A weak pair that is meant to be so is no yardstick for later ones.
  if (!pair.affinity.is_weak()) {
    *manifest.mutable_quality() = Summarise(fresh, pair.run.sketch());
  } else if (!options.allow_weak_pair) {
    AddDoubt(Suspect::kEitherHalf, "does not seem to know its users: " + pair.affinity.Describe(),
             *manifest.mutable_judgement());
  }
  ASSIGN_OR_RETURN(const std::vector<EarlierRun> runs, ReadEarlierRuns(catalog, tower, pair.run));
  manifest.set_same_as(FindSameModel(runs, manifest.training_run()));
  if (!manifest.same_as().empty())
    pair.notes.push_back(
        absl::StrFormat("Its weights are those of training run \"%s\".", manifest.same_as()));
  for (const EarlierRun& run : runs)
    manifest.mutable_same_pairs()->Add(run.same_pairs.begin(), run.same_pairs.end());
  const Appraisal* serving = appraisals.serving ? &appraisals.serving->sample : nullptr;
  const std::vector<int64_t> order = IdsInInputOrder(options.index, index);
  // In a weak pair, any stretch may mean nothing.
  if (!pair.affinity.is_weak()) {
    AddDoubt(Suspect::kItems, DoubtFillerRows(tower, trial.requests, fresh, serving, order),
             *manifest.mutable_judgement());
  }
  if (trial.sealed) return absl::OkStatus();
  return GuessAtUnsealedPair({options, catalog, trial, index, order, runs, appraisals.plan, fresh, serving,
                              pair.serving.training_run(), progress},
                             pair);
}

absl::Status RequireFilters(const std::vector<std::string>& names, pb::Manifest& manifest) {
  for (const std::string& name : std::set(names.begin(), names.end())) {
    if (!FindAttribute(manifest.index().attributes(), name)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "--require-filter: the index has no attribute \"%s\"; give it to `index build --attributes`",
          name));
    }
    manifest.add_required_filters(name);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<CheckedPair> CheckPair(const PublishOptions& options, std::string_view cluster_id,
                                      const StoreLayout& catalog, const Baseline& baseline,
                                      const Progress& progress) {
  CheckedPair pair;
  pb::Manifest& manifest = pair.manifest;
  ASSIGN_OR_RETURN(*manifest.mutable_index(), ReadIndexFor(catalog, cluster_id, options.index, &pair.notes));
  ApplyAsOf(baseline, absl::Now(), *manifest.mutable_index(), pair.notes);
  RETURN_IF_ERROR(
      CheckPosition(baseline.head, manifest.index(), baseline.kept, baseline.model, baseline.trimmed));
  RETURN_IF_ERROR(FitToSchema(catalog, baseline.kept, *manifest.mutable_index()));
  manifest.set_format(kManifestFormat);
  manifest.set_training_run(manifest.index().training_run());
  RETURN_IF_ERROR(RequireFilters(options.required_filters, manifest));
  progress("Trying the tower", 0);
  ASSIGN_OR_RETURN(TowerTrial trial, TryTower(options, manifest));
  pair.notes.insert(pair.notes.end(), trial.notes.begin(), trial.notes.end());
  progress("Trying the tower", 1);
  ASSIGN_OR_RETURN(const auto holdout, ReadHoldout(options.holdout, *trial.tower));
  Appraiser appraiser(*trial.tower, manifest.index().items(), baseline, trial.requests, holdout);
  VectorSketcher sketcher;
  std::unique_ptr<LocalIndex> index;
  const auto check_own_files = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(index, ReadIndexOnce(options, pair, sketcher, appraiser, progress));
    progress("Checking the pair", 0);
    RETURN_IF_ERROR(CheckBarePosition(catalog, baseline, *index));
    ASSIGN_OR_RETURN(*manifest.mutable_lost_writes(),
                     FindLostWrites(catalog, cluster_id, baseline, manifest.index(), index->shards()));
    pair.affinity = MeasureAffinity(*index, trial.requests, trial.vectors);
    return absl::OkStatus();
  };
  // Reading the serving generation mostly waits for the store. It shows only if it comes last.
  absl::Status checked;
  std::atomic<bool> is_last = false;
  const Progress if_last = [&](std::string_view step, double done) {
    if (is_last) progress(step, done);
  };
  SideBySide(
      {[&] {
         checked = check_own_files();
         is_last = true;
       },
       [&, position = manifest.index().position()] { appraiser.ReadServing(catalog, position, if_last); }});
  RETURN_IF_ERROR(checked);
  pair.run = DescribeRun(manifest, sketcher.sketch());
  RETURN_IF_ERROR(CheckRunName(catalog, pair.run));
  RETURN_IF_ERROR(
      Annotate(AddKnownAnswers(*trial.tower, trial.stand_ins, pair.run.sketch(), trial.requests, manifest),
               absl::StrCat("tower ", options.tower.string())));
  *pair.run.mutable_tower() = TraitsOf(*trial.tower, manifest);
  manifest.set_pair_digest(PairDigest(pair.run));
  manifest.set_model_digest(ModelDigest(pair.run));
  RETURN_IF_ERROR(CompareWithEarlier(options, catalog, baseline, trial, *index, appraiser, pair, progress));
  FitOptions fit = options.search;
  fit.vectors = trial.tower->vectors();
  if (fit.vectors > 1)
    pair.notes.push_back(
        absl::StrFormat("It gives %d vectors for a user, and an item has its highest score.", fit.vectors));
  trial.tower.reset();  // the fit needs the memory
  progress("Checking the pair", 1);
  ASSIGN_OR_RETURN(*manifest.mutable_calibration(), FitSearch(options.index, trial.vectors, fit, progress));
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
  if (pair.change) {
    absl::StrAppendFormat(&text, "Catalog: %d items added and %d removed, against the serving generation.\n",
                          pair.change->added, pair.change->removed);
  }
  if (!manifest.index().attributes().empty()) {
    const auto describe = [&](std::string* out, const pb::Attribute& attribute) {
      const bool required = std::ranges::count(manifest.required_filters(), attribute.name()) > 0;
      absl::StrAppend(out, attribute.name(), required ? " (required)" : "");
    };
    absl::StrAppend(&text, "Attributes: ", absl::StrJoin(manifest.index().attributes(), ", ", describe),
                    ".\n");
  }
  text += manifest.index().has_seal()
              ? absl::StrFormat("Sealed: the tower and all items are of checkpoint %.12s.\n",
                                manifest.index().seal().checkpoint())
              : "Unsealed: nothing proves that the tower and all items are of one checkpoint.\n";
  absl::StrAppendFormat(&text, "Tower: %s. It takes %d MiB to load.\n", DescribePorts(manifest.tower_ports()),
                        TowerLoadBytes(manifest) >> 20);
  if (pair.affinity.users > 0) absl::StrAppendFormat(&text, "Pairing: %s.\n", pair.affinity.Describe());
  for (const std::string& note : pair.notes) absl::StrAppend(&text, note, "\n");
  const pb::Judgement& judgement = manifest.judgement();
  if (judgement.compared()) {
    absl::StrAppendFormat(
        &text,
        "Quality: the next view of %.1f%% of sample users is among the best 200, and of %.1f%% "
        "with the serving generation.\n",
        100 * judgement.hit_rate(), 100 * judgement.serving_hit_rate());
  }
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
  ASSIGN_OR_RETURN(const std::vector<pb::FileRef> files, TakeOverStoredIndex(catalog, pair.manifest));
  RETURN_IF_ERROR(UploadFiles(catalog, files, pair.sources, "nothing was staged, since", progress));
  RETURN_IF_ERROR(RecordRun(catalog, pair.run));
  ASSIGN_OR_RETURN(std::string digest, catalog.PutManifest(pair.manifest));
  return StoredPair{std::move(digest), std::move(reservation)};
}

}  // namespace genpin
