#include "commands/publish/pairing/inheritance.h"

#include <algorithm>
#include <functional>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_format.h"
#include "commands/publish/pairing/common_moves.h"
#include "tower/tower.h"

namespace genpin {
namespace {

constexpr int kFew = 16;
// Sparse training leaves no such gap among the watched rows (journal/bugs/B030-item-job-stops-part-way.md).
constexpr double kMostViewsInStretch = 0.15;
// Had training left fewer of the tower's rows alone, its sketch could miss them.
constexpr double kLeastUnwatchedStretch = 0.05;

struct Tally {
  double drawn = 0;
  double watched = 0;
  double views = 0;

  void Add(const RowChange& row, const ExcerptPlan& plan) {
    drawn += row.drawn;
    const auto seen = plan.watched.find(row.id);
    if (seen == plan.watched.end()) return;
    ++watched;
    views += seen->second;
  }
};

struct Stretch {
  Tally tally;
  size_t first = 0;
  size_t last = 0;
};

// Of the input's stretches in which all compared rows are `kept`, the one that `worth` rates highest, if over
// 0.
Stretch BestStretch(std::span<const RowChange> rows, const ExcerptPlan& plan, std::span<const int64_t> order,
                    bool RowChange::* kept, absl::FunctionRef<double(const Tally&)> worth) {
  absl::flat_hash_map<int64_t, const RowChange*> by_id;
  for (const RowChange& row : rows) by_id[row.id] = &row;
  Stretch best;
  std::optional<Stretch> open;
  for (size_t place = 0; place < order.size(); ++place) {
    const auto row = by_id.find(order[place]);
    if (row == by_id.end()) continue;
    if (!(row->second->*kept)) {
      open.reset();
      continue;
    }
    if (!open) open = Stretch{.first = place};
    open->last = place;
    open->tally.Add(*row->second, plan);
    if (const double own = worth(open->tally); own > 0 && own >= worth(best.tally)) best = *open;
  }
  return best;
}

bool IsReplaced(std::span<const float> before, std::span<const float> after) {
  constexpr double kFar = 0.8;  // of the longer one's length
  return std::min(RelativeDistance(before, after), RelativeDistance(after, before)) > kFar;
}

Tally TallyOf(std::span<const RowChange> rows, const ExcerptPlan& plan,
              absl::FunctionRef<bool(const RowChange&)> counts) {
  Tally tally;
  for (const RowChange& row : rows) {
    if (counts(row)) tally.Add(row, plan);
  }
  return tally;
}

bool Any(const RowChange& /*row*/) { return true; }

// `pairs` has the vectors of `changes`.
void UndoCommonMoves(std::span<const RowPair> pairs, const ExcerptPlan& plan, std::span<RowChange> changes) {
  constexpr double kNearlyAll = 0.9;
  const Tally all = TallyOf(changes, plan, Any);
  for (const CommonMove& move : FindCommonMoves(pairs)) {
    Tally moved;
    for (const size_t i : move.rows) moved.Add(changes[i], plan);
    // Weight decay moves the rows that training never saw alike, and a later sample has watched a few of
    // those.
    if (moved.views <= kMostViewsInStretch * all.views) continue;
    // A trained scale or norm over fixed vectors moves them all alike.
    if (moved.drawn >= kNearlyAll * all.drawn && moved.views >= kNearlyAll * all.views) continue;
    for (const size_t i : move.rows) {
      changes[i].identical_if_undone = move.exact;
      changes[i].same_if_undone = true;
    }
  }
}

bool AllOthersMoved(const Stretch& stretch, const Tally& same, const Tally& all) {
  const double others = all.drawn - stretch.tally.drawn;
  return others >= 0.1 * all.drawn && same.drawn - stretch.tally.drawn <= 0.05 * others;
}

// Empty, or where watched rows were left that training would have moved.
std::string WatchedLeftOver(std::span<const RowChange> rows, const ExcerptPlan& plan,
                            std::span<const int64_t> order, bool RowChange::* is_identical,
                            bool RowChange::* is_same) {
  const Tally all = TallyOf(rows, plan, Any);
  const Tally same = TallyOf(rows, plan, std::mem_fn(is_same));
  const Tally identical = TallyOf(rows, plan, std::mem_fn(is_identical));
  if (same.watched < kFew) return "";
  const Stretch stretch = BestStretch(rows, plan, order, is_same,
                                      [](const Tally& it) { return it.watched >= kFew ? it.views : 0; });
  if (stretch.tally.views > kMostViewsInStretch * all.views ||
      (stretch.tally.views > 0 && AllOthersMoved(stretch, same, all))) {
    return absl::StrFormat("from about row %d to row %d, which have %.1f%% of the sample's newest views",
                           stretch.first, stretch.last, 100 * stretch.tally.views / all.views);
  }
  // Training that moves most rows, watched or not, would have moved the watched ones first.
  const double unchanged = same.drawn / all.drawn;
  if (unchanged > 0.5 || identical.watched < kFew || 2 * identical.views / all.views < unchanged) return "";
  return absl::StrFormat("for %.1f%% of their common items, and %.1f%% of the sample's newest views",
                         100 * identical.drawn / all.drawn, 100 * identical.views / all.views);
}

}  // namespace

std::vector<RowChange> CompareRows(const Excerpt& before, const Excerpt& after, const ExcerptPlan& plan,
                                   std::span<const int64_t> order) {
  std::vector<RowChange> changes;
  std::vector<RowPair> pairs;
  absl::flat_hash_map<int64_t, RowPair> by_id;
  for (const auto& [id, row] : after.rows) {
    if (const auto earlier = before.rows.find(id); earlier != before.rows.end())
      by_id[id] = {earlier->second, row};
  }
  for (const int64_t id : order) {
    const auto found = by_id.find(id);
    if (found == by_id.end()) continue;
    const RowPair& pair = found->second;
    const bool identical = std::ranges::equal(pair.before, pair.after);
    if (identical && std::ranges::all_of(pair.after, [](float value) { return value == 0; })) continue;
    changes.push_back({id, plan.Draws(id), identical, SameButForRounding(pair.after, pair.before),
                       IsReplaced(pair.before, pair.after)});
    pairs.push_back(pair);
  }
  if (!pairs.empty() && pairs[0].before.size() == pairs[0].after.size())
    UndoCommonMoves(pairs, plan, changes);
  return changes;
}

Inheritance Inherited(std::span<const RowChange> rows, const ExcerptPlan& plan,
                      std::span<const int64_t> order, bool dense_tower) {
  const Tally all = TallyOf(rows, plan, Any);
  const Tally same = TallyOf(rows, plan, std::mem_fn(&RowChange::same));
  const Tally trained = TallyOf(rows, plan, [](const RowChange& row) { return !row.same && !row.replaced; });
  Inheritance found;
  if (all.drawn < kFew) return found;
  found.unchanged = same.drawn / all.drawn;
  // In a large catalog, sparse training may move hardly any row but the watched ones.
  found.trained =
      std::max(trained.drawn / all.drawn, trained.watched < kFew ? 0 : trained.watched / all.watched);
  if (all.watched >= kFew) found.unchanged_watched = same.views / all.views;

  found.left_over = WatchedLeftOver(rows, plan, order, &RowChange::identical, &RowChange::same);
  if (!found.left_over.empty()) return found;
  // Sparse training may leave just such a stretch, if rows are sorted by their use. But it leaves the tower's
  // too.
  if (dense_tower) {
    const Stretch longest = BestStretch(rows, plan, order, &RowChange::identical, &Tally::drawn);
    if (longest.tally.drawn >= std::max<double>(kFew, kLeastUnwatchedStretch * all.drawn) &&
        AllOthersMoved(longest, same, all)) {
      found.left_over = absl::StrFormat("from about row %d to row %d, though all others have moved",
                                        longest.first, longest.last);
      return found;
    }
  }
  const std::string moved =
      WatchedLeftOver(rows, plan, order, &RowChange::identical_if_undone, &RowChange::same_if_undone);
  if (!moved.empty()) found.left_over = "but for a common shift or factor, " + moved;
  return found;
}

}  // namespace genpin
