#include "commands/publish/guesses/inheritance.h"

#include <algorithm>
#include <functional>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_format.h"
#include "commands/publish/guesses/common_moves.h"

namespace genpin {
namespace {

constexpr int kFew = 16;
// Sparse training leaves no such gap among the watched rows (journal/bugs/B030-item-job-stops-part-way.md).
constexpr double kMostViewsInStretch = 0.15;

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

// Of the input's stretches in which all compared rows are of one `kind`, the one that `worth` rates
// highest, if over 0.
Stretch BestStretch(std::span<const RowChange> rows, const ExcerptPlan& plan, std::span<const int64_t> order,
                    absl::FunctionRef<bool(const RowChange&)> kind,
                    absl::FunctionRef<double(const Tally&)> worth) {
  absl::flat_hash_map<int64_t, const RowChange*> by_id;
  for (const RowChange& row : rows) by_id[row.id] = &row;
  Stretch best;
  std::optional<Stretch> open;
  for (size_t place = 0; place < order.size(); ++place) {
    const auto row = by_id.find(order[place]);
    if (row == by_id.end()) continue;
    if (!kind(*row->second)) {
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

Tally TallyOf(std::span<const RowChange> rows, const ExcerptPlan& plan,
              absl::FunctionRef<bool(const RowChange&)> counts) {
  Tally tally;
  for (const RowChange& row : rows) {
    if (counts(row)) tally.Add(row, plan);
  }
  return tally;
}

bool AllOthersMoved(const Stretch& stretch, const Tally& same, const Tally& all) {
  const double others = all.drawn - stretch.tally.drawn;
  return others >= 0.1 * all.drawn && same.drawn - stretch.tally.drawn <= 0.05 * others;
}

// Empty, or where watched rows were left that training would have moved.
std::string WatchedLeftOver(std::span<const RowChange> rows, const ExcerptPlan& plan,
                            std::span<const int64_t> order, const Tally& all, bool RowChange::* is_identical,
                            bool RowChange::* is_same) {
  const Tally same = TallyOf(rows, plan, std::mem_fn(is_same));
  const Tally identical = TallyOf(rows, plan, std::mem_fn(is_identical));
  if (same.watched < kFew) return "";
  const Stretch stretch = BestStretch(rows, plan, order, std::mem_fn(is_same),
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

// `pairs` has the vectors of `changes`.
void UndoCommonMoves(std::span<const RowPair> pairs, const ExcerptPlan& plan, std::span<RowChange> changes) {
  constexpr double kNearlyAll = 0.9;
  const Tally all = TallyOf(changes, plan, [](const RowChange&) { return true; });
  for (const CommonMove& move : FindCommonMoves(pairs)) {
    Tally moved;
    for (const size_t i : move.rows) moved.Add(changes[i], plan);
    // Training moves the rows that it never saw alike, by weight decay, and a later sample may have watched
    // those.
    if (move.shrinks || moved.views <= kMostViewsInStretch * all.views) continue;
    // A trained scale or norm over fixed vectors moves them all alike.
    if (moved.drawn >= kNearlyAll * all.drawn && moved.views >= kNearlyAll * all.views) continue;
    for (const size_t i : move.rows) {
      changes[i].identical_if_undone = move.exact;
      changes[i].same_if_undone = true;
    }
  }
}

}  // namespace

std::vector<RowChange> CompareRows(const Excerpt& before, const Excerpt& after, const ExcerptPlan& plan,
                                   std::span<const int64_t> order) {
  absl::flat_hash_map<int64_t, RowPair> by_id;
  for (const auto& [id, row] : after.rows) {
    if (const auto earlier = before.rows.find(id); earlier != before.rows.end())
      by_id[id] = {earlier->second, row};
  }
  std::vector<RowChange> changes;
  std::vector<RowPair> pairs;
  for (const int64_t id : order) {
    const auto found = by_id.find(id);
    if (found == by_id.end()) continue;
    const RowPair& pair = found->second;
    const bool identical = std::ranges::equal(pair.before, pair.after);
    if (identical && std::ranges::count(pair.after, 0) == std::ssize(pair.after)) continue;
    changes.push_back({id, plan.Draws(id), identical, SameButForRounding(pair.after, pair.before)});
    pairs.push_back(pair);
  }
  if (!pairs.empty() && pairs[0].before.size() == pairs[0].after.size())
    UndoCommonMoves(pairs, plan, changes);
  return changes;
}

Inheritance Inherited(std::span<const RowChange> rows, const ExcerptPlan& plan,
                      std::span<const int64_t> order) {
  const Tally all = TallyOf(rows, plan, [](const RowChange&) { return true; });
  const Tally same = TallyOf(rows, plan, std::mem_fn(&RowChange::same));
  Inheritance found;
  if (all.drawn < kFew) return found;
  found.unchanged = same.drawn / all.drawn;
  if (all.watched >= kFew) found.unchanged_watched = same.views / all.views;
  const Tally changed = BestStretch(rows, plan, order, std::not_fn(&RowChange::same), &Tally::drawn).tally;
  found.mended = changed.drawn >= kFew && changed.drawn + same.drawn == all.drawn &&
                 changed.drawn <= same.drawn && 2 * same.views >= all.views;
  found.left_over = WatchedLeftOver(rows, plan, order, all, &RowChange::identical, &RowChange::same);
  if (!found.left_over.empty()) return found;
  const std::string moved =
      WatchedLeftOver(rows, plan, order, all, &RowChange::identical_if_undone, &RowChange::same_if_undone);
  if (!moved.empty()) found.left_over = "but for a common shift or factor, " + moved;
  return found;
}

}  // namespace genpin
