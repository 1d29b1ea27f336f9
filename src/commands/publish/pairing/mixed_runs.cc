#include "commands/publish/pairing/mixed_runs.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/publish/pairing/inheritance.h"
#include "commands/publish/pairing/run_names.h"
#include "commands/publish/pairing/tower_identity.h"
#include "commands/publish/pairing/vector_sketch.h"
#include "commands/publish/quality/judgement.h"
#include "commands/publish/stored_model.h"
#include "commands/publish/tower_checks/known_answers.h"
#include "rollout/record/store/past.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

// Shares of the items that two runs have in common, and of the views of those. Training leaves the rows of
// unwatched items as they were, but it moves the watched ones (journal/one-run.md).
constexpr double kSameVectors = 0.995;
constexpr double kMostlySame = 0.9;
constexpr double kWorthNoting = 0.05;

struct EarlierRun {
  std::string name;
  pb::Manifest manifest;  // of its newest generation
  bool served = false;
  std::vector<pb::TowerWeights> weights;  // empty if they are not known
  // From its record. That of a release before 0.4.0 does not know its vectors once they are recast.
  std::vector<RowChange> sketched;
  bool sketch_is_blunt = true;
  double same_answers = 0;  // the share of its tower's known answers that the new one gives
  bool same_tower = false;
  Inheritance vectors;

  bool has_all_vectors() const {
    return vectors.unchanged >= kSameVectors && vectors.unchanged_watched.value_or(1) >= kSameVectors;
  }
  bool has_both_halves() const { return same_tower && has_all_vectors(); }
  // A few rows may have been rewritten. A tower that gives some known answers has itself moved in only a few.
  bool has_nearly_all_vectors() const {
    return has_all_vectors() ||
           (vectors.unchanged >= kMostlySame &&
            vectors.unchanged_watched >= (same_answers == 0 ? kMostlySame : kSameVectors));
  }
};

double ShareSame(std::span<const RowChange> rows) {
  return static_cast<double>(std::ranges::count(rows, true, &RowChange::same)) /
         static_cast<double>(std::max<size_t>(rows.size(), 1));
}

// The other runs that still have a claim, newest first.
absl::StatusOr<std::vector<EarlierRun>> ReadEarlierRuns(const StoreLayout& catalog,
                                                        const pb::RunRecord& run) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, catalog.ListNumbers(StoreLayout::kClaims));
  std::vector<EarlierRun> runs;
  for (const uint64_t id : ids | std::views::reverse) {
    const absl::Status status = [&]() -> absl::Status {
      ASSIGN_OR_RETURN(const pb::Claim claim, catalog.ReadClaim(id));
      if (claim.training_run() == run.training_run()) return absl::OkStatus();
      auto earlier = std::ranges::find(runs, claim.training_run(), &EarlierRun::name);
      if (earlier == runs.end()) {
        earlier = runs.insert(earlier, {claim.training_run()});
        ASSIGN_OR_RETURN(const auto records, ReadRunRecords(catalog, earlier->name));
        for (const pb::RunRecord& record : records) {
          std::vector<RowChange> rows = CompareSamples(record.sketch(), run.sketch());
          if (rows.size() >= earlier->sketched.size()) earlier->sketched = std::move(rows);
          earlier->sketch_is_blunt = record.sketch().sample_shadows().empty();
        }
      }
      ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(id));
      earlier->served |= verdict == Verdict::kCleared;
      if (earlier->manifest.has_index()) return absl::OkStatus();
      ASSIGN_OR_RETURN(earlier->manifest, catalog.ReadManifest(claim.generation().manifest()));
      return absl::OkStatus();
    }();
    if (!IsLost(status)) RETURN_IF_ERROR(status);
  }
  return runs;
}

// Whether all but a few sample users get the same vector, to its last digits. A checkpoint that is exported
// again may have more rows, or other roundings.
bool TreatUsersAlike(const HeldOut& a, const HeldOut& b) {
  constexpr double kRounding = 1e-5;
  constexpr size_t kFewestUsers = 100;
  size_t same = 0;
  for (size_t i = 0; i < a.users.size(); ++i)
    same += !a.users[i].empty() && RelativeDistance(a.users[i], b.users[i]) <= kRounding;
  return same >= kFewestUsers &&
         static_cast<double>(same) >= kSameVectors * static_cast<double>(a.users.size());
}

absl::Status CompareTowers(const StoreLayout& catalog, const Evidence& evidence, EarlierRun& earlier) {
  const pb::Manifest& manifest = earlier.manifest;
  earlier.weights.assign(manifest.tower_weights().begin(), manifest.tower_weights().end());
  earlier.same_answers = SameAnswers(*evidence.trial.tower, manifest);
  const bool serves = evidence.serving != nullptr && earlier.name == evidence.serving_run;
  if (serves) {
    earlier.weights = evidence.serving->weights;
  } else if (earlier.weights.empty() && earlier.same_answers > 0) {
    const absl::StatusOr<std::unique_ptr<Tower>> tower = LoadStoredTower(catalog, manifest);
    if (!IsLost(tower.status())) RETURN_IF_ERROR(tower.status());
    if (tower.ok()) earlier.weights = WeightsOf(**tower);
  }
  // Half of the known answers are for features of 0.
  const bool answers_alike = manifest.tower_answers().empty()
                                 ? WeightsDigest(earlier.weights) == WeightsDigest(evidence.fresh.weights)
                                 : earlier.same_answers >= 0.5;
  earlier.same_tower =
      IsCalibratedAgain(earlier.weights, evidence.fresh.weights) ||
      (answers_alike && (!IsRetrained(earlier.weights, evidence.fresh.weights) ||
                         (serves && TreatUsersAlike(evidence.serving->held_out, evidence.fresh.held_out))));
  return absl::OkStatus();
}

size_t MostViewsRead(const Tower& tower, std::span<const v1::CandidatesRequest> sample) {
  const size_t longest =
      std::ranges::max_element(sample, {}, &v1::CandidatesRequest::item_ids_size)->item_ids_size();
  return tower.fixed_history() == 0 ? longest : std::min(longest, tower.fixed_history());
}

enum class Likeness : uint8_t { kVariant, kCalibratedAgain, kSame };

// Whether the new tower is the earlier one in all that can be seen. The same weights do not make it so: it
// may have gained a layer or a feature, or be the repair of a faulty export.
absl::StatusOr<Likeness> LikenessTo(const StoreLayout& catalog, const Evidence& evidence,
                                    const EarlierRun& earlier) {
  if (earlier.manifest.model_digest() == evidence.model_digest) return Likeness::kSame;
  // Two calibrations of one checkpoint round differently.
  const Likeness otherwise = IsCalibratedAgain(earlier.weights, evidence.fresh.weights)
                                 ? Likeness::kCalibratedAgain
                                 : Likeness::kVariant;
  const absl::StatusOr<std::unique_ptr<Tower>> stored = LoadStoredTower(catalog, earlier.manifest);
  if (IsLost(stored.status())) return earlier.same_answers == 1 ? Likeness::kSame : otherwise;
  RETURN_IF_ERROR(stored.status());
  const Tower& tower = *evidence.trial.tower;
  if (tower.session()->inputs().size() != (*stored)->session()->inputs().size()) return Likeness::kVariant;
  const std::vector<v1::CandidatesRequest>& sample = evidence.trial.requests;
  const absl::Status same = ParallelTry(sample.size() + 1, [&](size_t i) {
    const v1::CandidatesRequest& request = i < sample.size() ? sample[i] : tower.Shorten(sample[0], 0);
    ASSIGN_OR_RETURN(const std::vector<float> before, (*stored)->EmbedAlone(request));
    ASSIGN_OR_RETURN(const std::vector<float> after, tower.EmbedAlone(request));
    return SameUserVector(before, after) ? absl::OkStatus() : absl::InvalidArgumentError("");
  });
  if (same.ok()) return Likeness::kSame;
  if (!absl::IsInvalidArgument(same)) return same;
  return MostViewsRead(tower, sample) == MostViewsRead(**stored, sample) ? otherwise : Likeness::kVariant;
}

// A run that was rolled back and had this tower and these vectors, if for other items. Its record and the log
// outlast its files. One of `runs` whose tower is known has been compared more closely.
absl::StatusOr<std::string> FindRolledBack(const StoreLayout& catalog, const Evidence& evidence,
                                           std::span<const EarlierRun> runs) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<PastGeneration> past, ReadPast(catalog, markers));
  std::set<std::string> seen;
  for (const PastGeneration& one : past) {
    if (one.undone_by == 0 || !seen.insert(one.run).second) continue;
    ASSIGN_OR_RETURN(const std::string name, RunOf(catalog, one));
    const auto compared = [&](const EarlierRun& it) { return it.name == name && it.same_tower; };
    if (name == evidence.run.training_run() || std::ranges::any_of(runs, compared)) continue;
    const absl::StatusOr<std::vector<pb::RunRecord>> records = ReadRunRecords(catalog, name);
    if (IsLost(records.status())) continue;
    RETURN_IF_ERROR(records.status());
    for (const pb::RunRecord& record : *records) {
      if (HadModel(one, ModelDigest(record, evidence.fresh.weights, evidence.trial.graph_digest)) &&
          ShareSame(CompareSamples(record.sketch(), evidence.run.sketch())) == 1 &&
          !Disagree(record.sketch(), evidence.run.sketch()))
        return name;
    }
  }
  return "";
}

// The run whose model this is, or nothing.
absl::StatusOr<std::string> FindSameModel(const StoreLayout& catalog, const Evidence& evidence,
                                          std::span<const EarlierRun> runs) {
  // The holds ask what became of a run that served, and not of a copy of it that was held.
  for (const bool served : {true, false}) {
    std::string name;
    for (const EarlierRun& it : runs) {
      if (it.served != served || !it.has_both_halves()) continue;
      ASSIGN_OR_RETURN(const Likeness likeness, LikenessTo(catalog, evidence, it));
      if (likeness == Likeness::kSame) return it.name;
      if (likeness == Likeness::kCalibratedAgain && name.empty()) name = it.name;
    }
    if (served) {
      ASSIGN_OR_RETURN(const std::string undone, FindRolledBack(catalog, evidence, runs));
      if (!undone.empty()) return undone;
    }
    if (!name.empty()) return name;
  }
  return "";
}

// Nothing if its index is no longer in the store.
absl::StatusOr<std::optional<std::vector<RowChange>>> CompareStoredRows(const StoreLayout& catalog,
                                                                        const Evidence& evidence,
                                                                        const EarlierRun& earlier,
                                                                        const Progress& progress) {
  if (earlier.manifest.index().dim() != evidence.trial.tower->dim()) return std::nullopt;
  Excerpter excerpter(evidence.plan, {});
  const absl::Status read = ForEachStoredShard(catalog, earlier.manifest.index(), progress,
                                               [&](const Items& shard) { excerpter.Add(shard); });
  if (IsLost(read)) return std::nullopt;
  RETURN_IF_ERROR(read);
  return CompareRows(std::move(excerpter).Finish(), evidence.fresh.catalog, evidence.plan, evidence.order);
}

// A sketch misses most watched rows of a large catalog, so it only picks the run whose index is read. It
// misses rows that were centred or scaled too, so the newest run is read as well: a job overwrites that one.
absl::Status CompareVectors(const StoreLayout& catalog, const Evidence& evidence,
                            std::vector<EarlierRun>& runs, const Progress& progress) {
  const auto serves = [&](const EarlierRun& it) {
    return evidence.serving != nullptr && it.name == evidence.serving_run;
  };
  for (EarlierRun& earlier : runs) {
    // A run with this very tower must not hide the one whose rows fill its catalog up.
    const auto nearest = std::ranges::max_element(runs, {}, [&](const EarlierRun& it) {
      return std::tuple(it.same_tower == earlier.same_tower, ShareSame(it.sketched), serves(it));
    });
    const bool suspect = &earlier == &*nearest && ShareSame(earlier.sketched) > 0;
    std::optional<std::vector<RowChange>> rows;
    if (serves(earlier)) {
      rows = CompareRows(evidence.serving->catalog, evidence.fresh.catalog, evidence.plan, evidence.order);
    } else if (suspect || earlier.sketch_is_blunt || &earlier == &runs.front()) {
      ASSIGN_OR_RETURN(rows, CompareStoredRows(catalog, evidence, earlier, progress));
    }
    if (!rows && !suspect && !earlier.same_tower) continue;
    earlier.vectors =
        Inherited(rows.value_or(earlier.sketched), evidence.plan, evidence.order,
                  MovedEveryRow(earlier.weights, evidence.fresh.weights, evidence.order.size()));
  }
  std::erase_if(runs, [](const EarlierRun& earlier) { return !earlier.vectors.unchanged; });
  return absl::OkStatus();
}

// Whether the run may have been stopped for the very tower that is mended now.
bool WasBroken(const EarlierRun& earlier, const Evidence& evidence) {
  return !earlier.served && (DoubtsTower(earlier.manifest.judgement()) ||
                             earlier.manifest.tower_blank_bytes() > 2 * BlankBytesOf(evidence.fresh.weights));
}

// Whether the run served with rows that seemed unwritten, and no others have changed.
bool MayBeMendedInPart(const EarlierRun& earlier) {
  return earlier.vectors.unchanged >= 0.5 && earlier.vectors.trained <= 1 - kSameVectors &&
         (!earlier.manifest.judgement().doubts().empty() ||
          earlier.manifest.index().zero_rows().in_stretches() > 0);
}

// Whether the catalog has that run's vectors for items that none of the `own` records had.
bool AddsRowsOf(const EarlierRun& earlier, std::span<const pb::RunRecord> own) {
  const auto added = std::ranges::count_if(earlier.sketched, [&](const RowChange& row) {
    return row.same && std::ranges::all_of(own, [&](const pb::RunRecord& record) {
             return ShowsAbsent(record.sketch(), row.id);
           });
  });
  return static_cast<double>(added) > (1 - kSameVectors) * static_cast<double>(earlier.sketched.size());
}

absl::Status CheckVectors(const PublishOptions& options, const Evidence& evidence,
                          std::span<const EarlierRun> runs) {
  for (const EarlierRun& it : runs) {
    if (it.same_tower || options.frozen_item_tower || WasBroken(it, evidence)) continue;
    const std::string where =
        it.has_nearly_all_vectors()
            ? absl::StrFormat("for %.1f%% of their common items", 100 * *it.vectors.unchanged)
            : it.vectors.left_over;
    if (where.empty()) continue;
    return absl::FailedPreconditionError(
        absl::StrFormat("index %s holds the item vectors of training run \"%s\" %s, but the tower is not "
                        "that run's; build it "
                        "again once all vectors of \"%s\" are exported, or give --frozen-item-tower if "
                        "training leaves those as "
                        "they are",
                        options.index.string(), it.name, where, evidence.run.training_run()));
  }
  return absl::OkStatus();
}

// Runs that had both halves have passed before, but only with the items that they had.
absl::Status CheckFurtherItems(const PublishOptions& options, const StoreLayout& catalog,
                               const Evidence& evidence, std::vector<EarlierRun> runs) {
  std::vector<pb::RunRecord> passed;
  for (const EarlierRun& it : runs | std::views::filter(&EarlierRun::has_both_halves)) {
    ASSIGN_OR_RETURN(const auto records, ReadRunRecords(catalog, it.name));
    passed.insert(passed.end(), records.begin(), records.end());
  }
  std::erase_if(runs, [&](const EarlierRun& it) { return passed.empty() || !AddsRowsOf(it, passed); });
  return CheckVectors(options, evidence, runs);
}

absl::Status CheckTower(const PublishOptions& options, const Evidence& evidence,
                        std::span<const EarlierRun> runs) {
  // A run that never served may have been stopped for the very vectors that are mended now.
  const auto old_tower = std::ranges::find_if(runs, [](const EarlierRun& it) {
    return it.same_tower && it.served && !it.weights.empty() && !MayBeMendedInPart(it);
  });
  if (old_tower == runs.end() || options.frozen_user_tower) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "tower %s is that of training run \"%s\", but the item vectors are not that run's; publish again once "
      "the tower of \"%s\" is exported, or give --frozen-user-tower if training leaves it as it is",
      options.tower.string(), old_tower->name, evidence.run.training_run()));
}

}  // namespace

absl::StatusOr<Lineage> CheckOneRun(const PublishOptions& options, const StoreLayout& catalog,
                                    const Evidence& evidence, const Progress& progress) {
  ASSIGN_OR_RETURN(std::vector<EarlierRun> runs, ReadEarlierRuns(catalog, evidence.run));
  for (EarlierRun& earlier : runs) RETURN_IF_ERROR(CompareTowers(catalog, evidence, earlier));
  // A name that is recorded has passed before, and CheckRunName holds it to that pair. It does not bind the
  // vectors of further items.
  ASSIGN_OR_RETURN(const auto own_records, ReadRunRecords(catalog, evidence.run.training_run()));
  if (!own_records.empty())
    std::erase_if(runs, [&](const EarlierRun& it) { return !it.same_tower && !AddsRowsOf(it, own_records); });
  RETURN_IF_ERROR(CompareVectors(catalog, evidence, runs, progress));

  std::ranges::stable_partition(runs, &EarlierRun::served);
  RETURN_IF_ERROR(CheckFurtherItems(options, catalog, evidence, runs));
  ASSIGN_OR_RETURN(const std::string same, FindSameModel(catalog, evidence, runs));
  if (!same.empty())
    return Lineage{same,
                   absl::StrFormat("The tower and the item vectors are those of training run \"%s\".", same)};
  if (const auto whole = std::ranges::find_if(runs, &EarlierRun::has_both_halves); whole != runs.end()) {
    return Lineage{
        .note = absl::StrFormat(
            "The item vectors are those of training run \"%s\", and the tower is a variant of that run's.",
            whole->name)};
  }
  RETURN_IF_ERROR(CheckVectors(options, evidence, runs));
  if (!own_records.empty()) return Lineage{};
  RETURN_IF_ERROR(CheckTower(options, evidence, runs));
  const auto nearest =
      std::ranges::max_element(runs, {}, [](const EarlierRun& it) { return it.vectors.unchanged; });
  if (nearest == runs.end() || *nearest->vectors.unchanged < kWorthNoting) return Lineage{};
  return Lineage{.note = absl::StrFormat(
                     "Of the items that training run \"%s\" had too, %.1f%% have that run's vectors.",
                     nearest->name, 100 * *nearest->vectors.unchanged)};
}

}  // namespace genpin
