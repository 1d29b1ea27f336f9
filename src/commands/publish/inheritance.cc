#include "commands/publish/inheritance.h"

#include <algorithm>

#include "absl/strings/str_format.h"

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

// Of the input's stretches in which no compared row has changed, the one with the most views.
Stretch MostWatchedStretch(std::span<const RowChange> rows, const ExcerptPlan& plan,
                           std::span<const int64_t> order) {
  absl::flat_hash_map<int64_t, const RowChange*> by_id;
  for (const RowChange& row : rows) by_id[row.id] = &row;
  Stretch best;
  std::optional<Stretch> open;
  for (size_t place = 0; place < order.size(); ++place) {
    const auto row = by_id.find(order[place]);
    if (row == by_id.end()) continue;
    if (!row->second->same) {
      open.reset();
      continue;
    }
    if (!open) open = Stretch{.first = place};
    open->last = place;
    open->tally.Add(*row->second, plan);
    if (open->tally.watched >= kFew && open->tally.views >= best.tally.views) best = *open;
  }
  return best;
}

}  // namespace

std::vector<RowChange> CompareRows(const Excerpt& before, const Excerpt& after, const ExcerptPlan& plan) {
  std::vector<RowChange> changes;
  for (const auto& [id, row] : after.rows) {
    const auto earlier = before.rows.find(id);
    if (earlier == before.rows.end()) continue;
    const bool identical = row == earlier->second;
    if (identical && std::ranges::all_of(row, [](float value) { return value == 0; })) continue;
    changes.push_back({id, plan.Draws(id), identical, SameButForRounding(row, earlier->second)});
  }
  return changes;
}

Inheritance Inherited(std::span<const RowChange> rows, const ExcerptPlan& plan,
                      std::span<const int64_t> order) {
  Tally all;
  Tally same;
  Tally identical;
  for (const RowChange& row : rows) {
    all.Add(row, plan);
    if (row.same) same.Add(row, plan);
    if (row.identical) identical.Add(row, plan);
  }
  Inheritance found;
  if (all.drawn < kFew) return found;
  found.unchanged = same.drawn / all.drawn;
  if (all.watched < kFew) return found;
  found.unchanged_watched = same.views / all.views;
  if (same.watched < kFew) return found;

  // Training that moves most rows, watched or not, would have moved the watched ones first.
  const bool dense = *found.unchanged <= 0.5;
  const Stretch stretch = MostWatchedStretch(rows, plan, order);
  const double others = all.drawn - stretch.tally.drawn;
  const bool all_others_moved =
      others >= 0.1 * all.drawn && same.drawn - stretch.tally.drawn <= 0.05 * others;
  if (stretch.tally.views > kMostViewsInStretch * all.views ||
      (stretch.tally.views > 0 && all_others_moved)) {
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
