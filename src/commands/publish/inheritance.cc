#include "commands/publish/inheritance.h"

#include <algorithm>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_format.h"
#include "search/tower/tower.h"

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

}  // namespace

std::vector<RowChange> CompareRows(const Excerpt& before, const Excerpt& after, const ExcerptPlan& plan) {
  std::vector<RowChange> changes;
  for (const auto& [id, row] : after.rows) {
    const auto earlier = before.rows.find(id);
    if (earlier == before.rows.end()) continue;
    const bool identical = row == earlier->second;
    if (identical && std::ranges::all_of(row, [](float value) { return value == 0; })) continue;
    changes.push_back({id, plan.Draws(id), identical, SameButForRounding(row, earlier->second),
                       IsReplaced(earlier->second, row)});
  }
  return changes;
}

Inheritance Inherited(std::span<const RowChange> rows, const ExcerptPlan& plan,
                      std::span<const int64_t> order, bool dense_tower) {
  Tally all;
  Tally trained;
  Tally same;
  Tally identical;
  for (const RowChange& row : rows) {
    all.Add(row, plan);
    if (row.same) same.Add(row, plan);
    if (!row.same && !row.replaced) trained.Add(row, plan);
    if (row.identical) identical.Add(row, plan);
  }
  Inheritance found;
  if (all.drawn < kFew) return found;
  found.unchanged = same.drawn / all.drawn;
  // In a large catalog, sparse training may move hardly any row but the watched ones.
  found.trained =
      std::max(trained.drawn / all.drawn, trained.watched < kFew ? 0 : trained.watched / all.watched);
  const auto all_others_moved = [&](const Stretch& stretch) {
    const double others = all.drawn - stretch.tally.drawn;
    return others >= 0.1 * all.drawn && same.drawn - stretch.tally.drawn <= 0.05 * others;
  };
  // Sparse training may leave just such a stretch, if rows are sorted by their use. But it leaves the tower's
  // too.
  if (dense_tower) {
    const Stretch longest = BestStretch(rows, plan, order, &RowChange::identical, &Tally::drawn);
    if (longest.tally.drawn >= std::max<double>(kFew, kLeastUnwatchedStretch * all.drawn) &&
        all_others_moved(longest)) {
      found.left_over = absl::StrFormat("from about row %d to row %d, though all others have moved",
                                        longest.first, longest.last);
    }
  }
  if (all.watched < kFew) return found;
  found.unchanged_watched = same.views / all.views;
  if (same.watched < kFew) return found;

  // Training that moves most rows, watched or not, would have moved the watched ones first.
  const bool dense = *found.unchanged <= 0.5;
  const Stretch stretch = BestStretch(rows, plan, order, &RowChange::same,
                                      [](const Tally& it) { return it.watched >= kFew ? it.views : 0; });
  if (stretch.tally.views > kMostViewsInStretch * all.views ||
      (stretch.tally.views > 0 && all_others_moved(stretch))) {
    found.left_over =
        absl::StrFormat("from about row %d to row %d, which have %.1f%% of the sample's newest views",
                        stretch.first, stretch.last, 100 * stretch.tally.views / all.views);
  } else if (dense && identical.watched >= kFew && 2 * identical.views / all.views >= *found.unchanged) {
    found.left_over =
        absl::StrFormat("for %.1f%% of their common items, and %.1f%% of the sample's newest views",
                        100 * identical.drawn / all.drawn, 100 * identical.views / all.views);
  }
  return found;
}

}  // namespace genpin
