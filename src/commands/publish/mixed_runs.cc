#include "commands/publish/mixed_runs.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/publish/affinity.h"
#include "commands/publish/known_answers.h"
#include "commands/publish/run_names.h"
#include "commands/publish/vector_sketch.h"

namespace genpin {
namespace {

// Shares of the items that two runs have in common. Training leaves the rows of unwatched items as they
// were, so only a catalog with next to no change is taken for an earlier run's (journal/one-run.md).
constexpr double kSameVectors = 0.995;
// Training does move the rows of watched items. If those stayed too, a few others were merely rewritten.
constexpr double kMostlySame = 0.9;
constexpr double kOtherVectors = 0.5;
constexpr double kWorthNoting = 0.05;

struct EarlierRun {
  std::string name;
  bool served = false;
  double same_answers = 0;          // the share of its tower's known answers that the new one gives
  std::optional<double> unchanged;  // the share of the vectors, if the catalogs have enough in common
  std::optional<double> unchanged_watched;

  // Half of the known answers are for features of 0.
  bool same_tower() const { return same_answers >= 0.5; }
  // A tower that gives some of them has itself moved in only a few rows.
  bool same_vectors() const {
    return unchanged >= kSameVectors ||
           (unchanged >= kMostlySame && unchanged_watched >= kMostlySame && same_answers == 0);
  }
};

// Those that still have a claim, newest first.
absl::StatusOr<std::vector<EarlierRun>> CompareWithEarlier(const StoreLayout& catalog, const Tower& tower,
                                                           std::span<const v1::CandidatesRequest> sample,
                                                           const pb::RunRecord& run) {
  absl::flat_hash_set<int64_t> watched;
  for (const v1::CandidatesRequest& request : sample) {
    for (const int64_t id : NewestLiked(request)) watched.insert(id);
  }
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, catalog.ListNumbers(StoreLayout::kClaims));
  std::vector<EarlierRun> runs;
  for (const uint64_t id : ids | std::views::reverse) {
    const absl::Status status = [&]() -> absl::Status {
      ASSIGN_OR_RETURN(const pb::Claim claim, catalog.ReadClaim(id));
      auto earlier = std::ranges::find(runs, claim.training_run(), &EarlierRun::name);
      if (earlier == runs.end()) {
        earlier = runs.insert(earlier, {claim.training_run()});
        ASSIGN_OR_RETURN(const auto records, ReadRunRecords(catalog, earlier->name));
        for (const pb::RunRecord& record : records) {
          earlier->unchanged = std::max(earlier->unchanged, UnchangedShare(record.sketch(), run.sketch()));
          earlier->unchanged_watched =
              std::max(earlier->unchanged_watched, UnchangedShare(record.sketch(), run.sketch(), &watched));
        }
      }
      ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(id));
      earlier->served |= verdict == Verdict::kCleared;
      if (!earlier->unchanged || earlier->same_tower()) return absl::OkStatus();
      ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog.ReadManifest(claim.generation().manifest()));
      earlier->same_answers = std::max(earlier->same_answers, SameAnswers(tower, manifest));
      return absl::OkStatus();
    }();
    if (!IsLost(status)) RETURN_IF_ERROR(status);
  }
  std::erase_if(runs, [](const EarlierRun& earlier) { return !earlier.unchanged; });
  return runs;
}

}  // namespace

absl::StatusOr<std::string> CheckOneRun(const PublishOptions& options, const StoreLayout& catalog,
                                        const Tower& tower, std::span<const v1::CandidatesRequest> sample,
                                        const pb::RunRecord& run) {
  // A name that is recorded has passed before, and CheckRunName holds it to that pair.
  ASSIGN_OR_RETURN(const auto own_records, ReadRunRecords(catalog, run.training_run()));
  if (!own_records.empty()) return "";
  ASSIGN_OR_RETURN(const std::vector<EarlierRun> runs, CompareWithEarlier(catalog, tower, sample, run));
  const auto newest = [&](auto test) {
    const auto found = std::ranges::find_if(runs, test);
    return found == runs.end() ? nullptr : &*found;
  };
  if (const EarlierRun* whole =
          newest([](const EarlierRun& it) { return it.same_tower() && *it.unchanged >= kSameVectors; })) {
    return absl::StrFormat("The tower and the item vectors are those of training run \"%s\".", whole->name);
  }
  const EarlierRun* vectors = newest(&EarlierRun::same_vectors);
  if (vectors != nullptr && !options.frozen_item_tower) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "index %s holds the item vectors of training run \"%s\" for %.1f%% of their common items, but the "
        "tower is not that run's; build it "
        "again once the vectors of \"%s\" are exported, or give --frozen-item-tower if training leaves them "
        "as they are",
        options.index.string(), vectors->name, 100 * *vectors->unchanged, run.training_run()));
  }
  // A run that never served may have been stopped for the very vectors that are mended now.
  const EarlierRun* old_tower = newest(
      [](const EarlierRun& it) { return it.same_tower() && it.served && *it.unchanged < kOtherVectors; });
  if (old_tower != nullptr && !options.frozen_user_tower) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "tower %s answers as that of training run \"%s\" does, but the item vectors are not that run's; "
        "publish again once the tower of \"%s\" is exported, or give --frozen-user-tower if training leaves "
        "it as it is",
        options.tower.string(), old_tower->name, run.training_run()));
  }
  const auto nearest = std::ranges::max_element(runs, {}, &EarlierRun::unchanged);
  if (nearest == runs.end() || *nearest->unchanged < kWorthNoting) return "";
  return absl::StrFormat("Of the items that training run \"%s\" had too, %.1f%% have that run's vectors.",
                         nearest->name, 100 * *nearest->unchanged);
}

}  // namespace genpin
