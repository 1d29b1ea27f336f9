#include "commands/publish/guesses/mixed_runs.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/publish/guesses/inheritance.h"
#include "commands/publish/stored_model.h"

namespace genpin {
namespace {

// Shares of the items that two runs have in common, and of the views of those. Training leaves the rows of
// unwatched items as they were, but it moves the watched ones (journal/one-run.md).
constexpr double kMostlySame = 0.9;
constexpr double kWorthNoting = 0.05;

struct Relative {
  const EarlierRun* run;
  bool serves;
  bool same_tower;
  Inheritance vectors;

  bool has_vectors(double share) const {
    return vectors.unchanged >= (vectors.unchanged_watched ? share : kSameVectors) &&
           vectors.unchanged_watched.value_or(1) >= share;
  }
  bool has_both_halves() const { return same_tower && has_vectors(kSameVectors); }
};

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

// Falls back on the run's sketch if its index is no longer in the store.
absl::StatusOr<std::vector<RowChange>> CompareStoredRows(const Evidence& evidence, const EarlierRun& run) {
  if (run.manifest.index().dim() != evidence.trial.tower->dim()) return run.sketched;
  Excerpter excerpter(evidence.plan, {}, run.manifest.index().dim());
  const absl::Status read = ForEachStoredShard(evidence.catalog, run.manifest.index(), evidence.progress,
                                               [&](const Items& shard) { excerpter.Add(shard); });
  if (IsLost(read)) return run.sketched;
  RETURN_IF_ERROR(read);
  return CompareRows(std::move(excerpter).Finish(), evidence.fresh.catalog, evidence.plan, evidence.order);
}

// The serving run, those with this tower, and the nearest with another. The newest is read if it has not
// served, since no sketch shows a common move. A sketch misses most watched rows of a large catalog, so it
// only picks the runs whose indexes are read.
absl::StatusOr<std::vector<Relative>> FindRelatives(const Evidence& evidence) {
  std::vector<Relative> relatives;
  for (const EarlierRun& run : evidence.runs) {
    const bool serves = evidence.serving != nullptr && run.name == evidence.serving_run;
    const bool alike = serves && TreatUsersAlike(evidence.serving->held_out, evidence.fresh.held_out);
    // A manifest up to 0.4.0 lists no weights, and a few answers may miss the rows that training has moved.
    const bool trained = serves && run.manifest.tower_weights().empty() &&
                         IsTrainedOn(evidence.serving->weights, evidence.fresh.weights);
    relatives.push_back({&run, serves, alike || (run.tower >= Likeness::kVariant && !trained)});
  }
  for (Relative& it : relatives) {
    // A run with this very tower must not hide the one whose rows fill its catalog up.
    const auto nearest = std::ranges::max_element(relatives, {}, [&](const Relative& other) {
      return std::tuple(other.same_tower == it.same_tower, ShareSame(other.run->sketched), other.serves);
    });
    std::vector<RowChange> rows;
    if (it.serves) {
      rows = CompareRows(evidence.serving->catalog, evidence.fresh.catalog, evidence.plan, evidence.order);
    } else if ((&it == &*nearest && ShareSame(it.run->sketched) > 0) ||
               (&it == relatives.data() && !it.run->served)) {
      ASSIGN_OR_RETURN(rows, CompareStoredRows(evidence, *it.run));
    } else if (it.same_tower) {
      rows = it.run->sketched;
    }
    it.vectors = Inherited(rows, evidence.plan, evidence.order);
  }
  std::erase_if(relatives, [](const Relative& it) { return !it.vectors.unchanged; });
  std::ranges::stable_partition(relatives, [](const Relative& it) { return it.run->served; });
  return relatives;
}

// Whether the run may have been stopped for the very tower that is mended now.
bool WasBroken(const EarlierRun& run, const Evidence& evidence) {
  return !run.served && (run.manifest.judgement().doubts_tower() ||
                         run.manifest.tower_blank_bytes() > 2 * BlankBytesOf(evidence.fresh.weights));
}

absl::Status CheckVectors(const Evidence& evidence, const Relative& it) {
  if (it.same_tower || evidence.options.frozen_item_tower || WasBroken(*it.run, evidence))
    return absl::OkStatus();
  // A few rows may have been rewritten, unless the tower too has moved in only a few.
  const std::string where =
      it.has_vectors(it.run->tower == Likeness::kTrainedInPart ? kSameVectors : kMostlySame)
          ? absl::StrFormat("for %.1f%% of their common items", 100 * *it.vectors.unchanged)
          : it.vectors.left_over;
  if (where.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "index %s holds the item vectors of training run \"%s\" %s, but the tower is not that run's; build it "
      "again once all vectors of \"%s\" are exported, or give --frozen-item-tower if training leaves those "
      "as they are",
      evidence.options.index.string(), it.run->name, where, evidence.index.description().training_run()));
}

absl::Status CheckTower(const Evidence& evidence, const Relative& it) {
  // A run that never served may have been stopped for the very vectors that are mended now.
  if (!it.same_tower || !it.run->served || it.vectors.mended || evidence.fresh.weights.empty() ||
      evidence.options.frozen_user_tower)
    return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "tower %s is that of training run \"%s\", but the item vectors are not that run's; publish again once "
      "the tower of \"%s\" is exported, or give --frozen-user-tower if training leaves it as it is",
      evidence.options.tower.string(), it.run->name, evidence.index.description().training_run()));
}

}  // namespace

absl::StatusOr<std::string> CheckOneRun(const Evidence& evidence) {
  const std::string& own_name = evidence.index.description().training_run();
  ASSIGN_OR_RETURN(std::vector<Relative> relatives, FindRelatives(evidence));
  const auto whole = std::ranges::find_if(relatives, &Relative::has_both_halves);
  // Halves that have served together have passed these guesses, and with the sample of their own training.
  if (whole == relatives.end() || !whole->run->served) {
    for (const Relative& it : relatives) RETURN_IF_ERROR(CheckVectors(evidence, it));
  }
  if (whole != relatives.end()) {
    if (whole->run->name == own_name) return "";
    return absl::StrFormat(
        "The item vectors are those of training run \"%s\", and the tower is a variant of that run's.",
        whole->run->name);
  }
  for (const Relative& it : relatives) RETURN_IF_ERROR(CheckTower(evidence, it));
  const auto nearest =
      std::ranges::max_element(relatives, {}, [](const Relative& it) { return it.vectors.unchanged; });
  if (nearest == relatives.end() || *nearest->vectors.unchanged < kWorthNoting) return "";
  return absl::StrFormat("Of the items that training run \"%s\" had too, %.1f%% have that run's vectors.",
                         nearest->run->name, 100 * *nearest->vectors.unchanged);
}

}  // namespace genpin
