#include "commands/publish/identity/earlier_runs.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/status.h"
#include "commands/publish/identity/run_names.h"
#include "rollout/record/store/past.h"

namespace genpin {
namespace {

EarlierRun& Entry(std::vector<EarlierRun>& runs, const std::string& name) {
  const auto found = std::ranges::find(runs, name, &EarlierRun::name);
  return found == runs.end() ? runs.emplace_back(EarlierRun{name}) : *found;
}

absl::Status AddGeneration(const StoreLayout& catalog, uint64_t id, std::vector<EarlierRun>& runs) {
  ASSIGN_OR_RETURN(const pb::Claim claim, catalog.ReadClaim(id));
  EarlierRun& earlier = Entry(runs, claim.training_run());
  ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(id));
  earlier.served |= verdict == Verdict::kCleared;
  if (earlier.manifest.has_index()) return absl::OkStatus();
  ASSIGN_OR_RETURN(earlier.manifest, catalog.ReadManifest(claim.generation().manifest()));
  return absl::OkStatus();
}

// The inventory and the runs' records outlast claims and files.
void AddRolledBack(std::span<const PastGeneration> past, std::vector<EarlierRun>& runs) {
  for (const PastGeneration& one : past) {
    if (one.undone_by == 0) continue;
    EarlierRun& earlier = Entry(runs, one.training_run);
    earlier.served = earlier.rolled_back = true;
  }
}

// What has served, and the vectors that serve now. Those are empty if their record is lost.
struct History {
  std::vector<PastGeneration> past;
  pb::VectorSketch serving;
};

absl::Status ReadServing(const StoreLayout& catalog, History& history) {
  if (history.past.empty()) return absl::OkStatus();
  const std::string& name = history.past.front().training_run;
  ASSIGN_OR_RETURN(const std::vector<pb::RunRecord> records, ReadRunRecords(catalog, name));
  for (const pb::RunRecord& record : records) {
    if (HadPair(history.past.front(), PairDigest(record))) history.serving = record.sketch();
  }
  return absl::OkStatus();
}

bool WasRolledBack(const History& history, const pb::RunRecord& record) {
  return std::ranges::any_of(history.past, [pair = PairDigest(record)](const PastGeneration& one) {
    return one.undone_by != 0 && HadPair(one, pair);
  });
}

absl::Status Compare(const StoreLayout& catalog, const History& history, const Tower& tower,
                     const pb::RunRecord& run, EarlierRun& earlier) {
  // Records from before 0.6.0 do not describe their towers.
  pb::TowerTraits traits;
  *traits.mutable_weights() = earlier.manifest.tower_weights();
  *traits.mutable_answers() = earlier.manifest.tower_answers();
  ASSIGN_OR_RETURN(const std::vector<pb::RunRecord> records, ReadRunRecords(catalog, earlier.name));
  std::optional<bool> proved;
  std::vector<std::string> moved;  // rolled back, and since centred or scaled
  for (const pb::RunRecord& record : records) {
    if (record.has_tower()) traits = record.tower();
    if (const std::optional<bool> same = SameSeal(record, run)) proved = same;
    std::vector<RowChange> rows = CompareSamples(record.sketch(), run.sketch());
    const pb::VectorSketch& sketch = record.sketch();
    const bool undone = WasRolledBack(history, record);
    // Features drift, so a fault may come back among vectors that have otherwise moved on.
    if (ShareSame(rows) >= kSameVectors || (undone && RepeatsChange(history.serving, sketch, run.sketch()))) {
      earlier.same_pairs.push_back(PairDigest(record));
    } else if (undone &&
               RepeatsChange(MovedBack(history.serving, sketch), sketch, MovedBack(run.sketch(), sketch))) {
      moved.push_back(PairDigest(record));
    }
    if (rows.size() >= earlier.sketched.size()) earlier.sketched = std::move(rows);
  }
  earlier.tower = LikenessTo(traits, tower);
  if (earlier.tower < Likeness::kCalibratedAgain) earlier.same_pairs.clear();
  // A tower's own table may have moved with them. Only a seal shows that it is another checkpoint.
  if (earlier.tower >= Likeness::kCalibratedAgain || !run.has_seal())
    earlier.same_pairs.insert(earlier.same_pairs.end(), moved.begin(), moved.end());
  earlier.same_items = ShareSame(earlier.sketched);
  if (proved) earlier.same_items = *proved || earlier.same_items == 1 ? 1 : 0;
  return absl::OkStatus();
}

absl::Status UnlessLost(const absl::Status& status) { return IsLost(status) ? absl::OkStatus() : status; }

}  // namespace

absl::StatusOr<std::vector<EarlierRun>> ReadEarlierRuns(const StoreLayout& catalog, const Tower& tower,
                                                        const pb::RunRecord& run) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, catalog.ListNumbers(StoreLayout::kClaims));
  std::vector<EarlierRun> runs;
  for (const uint64_t id : ids | std::views::reverse)
    RETURN_IF_ERROR(UnlessLost(AddGeneration(catalog, id, runs)));
  History history;
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(history.past, ReadPast(catalog, markers));
  RETURN_IF_ERROR(UnlessLost(ReadServing(catalog, history)));
  AddRolledBack(history.past, runs);
  for (EarlierRun& earlier : runs)
    RETURN_IF_ERROR(UnlessLost(Compare(catalog, history, tower, run, earlier)));
  return runs;
}

std::string FindSameModel(std::span<const EarlierRun> runs, std::string_view own_name) {
  auto with_items = runs | std::views::filter([&](const EarlierRun& it) {
                      return it.name != own_name && it.same_items >= kSameVectors;
                    });
  // The items alone tell a run whose tower is forgotten, unless good runs had them too.
  const bool frozen =
      std::ranges::any_of(with_items, [](const EarlierRun& it) { return it.served && !it.rolled_back; });
  auto same = with_items | std::views::filter([&](const EarlierRun& it) {
                return it.tower >= Likeness::kCalibratedAgain ||
                       (it.tower == Likeness::kUnknown && it.rolled_back && !frozen);
              });
  // The holds ask what became of a run that served, and not of a copy of it that was held.
  const auto best = std::ranges::max_element(same, {}, [](const EarlierRun& it) {
    return std::tuple(it.served, it.tower, it.same_items, ShareSame(it.sketched));
  });
  return best == same.end() ? "" : best->name;
}

}  // namespace genpin
