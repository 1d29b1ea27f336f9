#include "commands/publish/quality/filler_rows.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "commands/publish/quality/judgement.h"
#include "commands/publish/quantile.h"
#include "search/math/matrix.h"

namespace genpin {
namespace {

// The limits rest on the figures in journal/bugs/B031-unwritten-rows-not-zeros.md.
constexpr size_t kFewestItems = 30;
constexpr size_t kRivals = 256;
constexpr double kStandardErrors = 4.5;
constexpr double kMostKinship = 1.2;
constexpr double kMostShareOfLead = 1.0 / 3;
constexpr double kNearRow = 0.6;  // of its length
// Of the other rows' views and lengths.
constexpr double kLeastShareOfUsual = 0.5;

using Vector = std::vector<float>;

// An item that is the held-out view of some users. All vectors are of length 1.
struct Watched {
  int64_t id;
  size_t place;
  std::vector<const Vector*> viewers;
  Vector row;
  double length;  // of the row as it is
  Vector alone;   // the tower's first, for a history of just this item
};
using Stretch = std::span<const Watched>;

Vector Unit(const Vector& vector) {
  Vector unit(vector.size());
  Normalise(vector, unit.data());
  return unit;
}

std::vector<Watched> WatchedInOrder(const Appraisal& fresh, std::span<const int64_t> order) {
  absl::flat_hash_map<int64_t, std::vector<const Vector*>> viewers;
  for (size_t i = 0; i < fresh.ranks.size(); ++i) {
    // Even an untrained row of the tower draws a user towards an item that is in the history.
    if (std::isfinite(fresh.ranks[i]) && !fresh.held_out.again[i])
      viewers[fresh.held_out.views[i]].push_back(&fresh.held_out.users[i]);
  }
  std::vector<Watched> items;
  for (size_t place = 0; place < order.size(); ++place) {
    const auto found = viewers.find(order[place]);
    if (found == viewers.end()) continue;
    const Vector& row = fresh.catalog.rows.at(found->first);
    // Zeros have a hold of their own.
    if (Length(row) > 0)
      items.push_back({found->first, place, std::move(found->second), Unit(row), Length(row)});
  }
  return items;
}

Vector MeanOf(Stretch items, Vector Watched::* which) {
  Vector mean(items[0].row.size());
  for (const Watched& item : items) std::ranges::transform(item.*which, mean, mean.begin(), std::plus());
  for (float& value : mean) value /= static_cast<float>(items.size());
  return mean;
}

Vector Minus(Vector a, const Vector& b) {
  std::ranges::transform(a, b, a.begin(), std::minus());
  return a;
}

// For each item, how much more often than chance its own viewers are nearer to that vector of it than those
// of the stretch's other items are: from -0.5 to 0.5. What all these vectors share does not count.
std::vector<double> Leads(Stretch items, Vector Watched::* which) {
  const Vector mean = MeanOf(items, which);
  std::vector<double> leads(items.size());
  ParallelFor(items.size(), [&](size_t i) {
    const Vector own = Minus(items[i].*which, mean);
    std::minstd_rand random(i + 1);
    for (size_t turn = 0; turn < kRivals; ++turn) {
      const auto score = [&](const Watched& item) {
        return HighestScore(*item.viewers[random() % item.viewers.size()], own);
      };
      const float rival = score(items[random() % items.size()]);
      const float viewer = score(items[i]);
      leads[i] += 0.5 * ((viewer > rival) - (viewer < rival)) / kRivals;
    }
  });
  return leads;
}

// Each item's row as seen from the point that `origin` gives for its place, and of length 1.
std::vector<Vector> RowsFrom(Stretch items, absl::FunctionRef<Vector(size_t)> origin) {
  std::vector<Vector> rows(items.size());
  for (size_t i = 0; i < items.size(); ++i) rows[i] = Unit(Minus(items[i].row, origin(i)));
  return rows;
}

std::vector<Vector> Rows(Stretch items) {
  return RowsFrom(items, [&](size_t i) { return Vector(items[i].row.size()); });
}

// Noise need not lie around zero. These two take its mean away: the first before its stretch is known.
std::vector<Vector> Steps(Stretch items) {
  return RowsFrom(items, [&](size_t i) { return items[(i + 1) % items.size()].row; });
}

std::vector<Vector> Centred(Stretch items) {
  const Vector mean = MeanOf(items, &Watched::row);
  return RowsFrom(items, [&](size_t) -> const Vector& { return mean; });
}

// For each row, its mean squared cosine with the others, as a multiple of that of random rows.
std::vector<double> Kinship(std::span<const Vector> rows) {
  const size_t dim = rows[0].size();
  std::vector<double> kinship(rows.size());
  const size_t others = std::min(rows.size() - 1, 2 * kRivals);
  ParallelFor(rows.size(), [&](size_t i) {
    for (size_t turn = 0; turn < others; ++turn) {
      const Vector& other = rows[(i + 1 + (turn * (rows.size() - 1) / others)) % rows.size()];
      kinship[i] += std::pow(Dot(rows[i].data(), other.data(), dim), 2);
    }
    kinship[i] *= static_cast<double>(dim) / static_cast<double>(others);
  });
  return kinship;
}

double Mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

// The stretch with the most signs of it, against those for trained rows.
Stretch MostSuspect(Stretch items, std::span<const Vector> rows) {
  const std::vector<double> by_row = Leads(items, &Watched::row);
  const std::vector<double> by_tower = Leads(items, &Watched::alone);
  const std::vector<double> kinship = Kinship(rows);
  const double half_way = (1 + Mean(kinship)) / 2;
  Stretch best;
  double most = 0;
  double sum = 0;
  for (size_t first = 0, i = 0; i < items.size(); ++i) {
    if (sum <= 0) std::tie(first, sum) = std::pair(i, 0);
    sum += (by_tower[i] / 2) - by_row[i] + std::clamp(half_way - kinship[i], -1.0, 1.0);
    if (sum > most) std::tie(best, most) = std::pair(items.subspan(first, i + 1 - first), sum);
  }
  return best;
}

Stretch LongestOfOneRow(Stretch items) {
  Stretch best;
  for (size_t first = 0, i = 0; i < items.size(); ++i) {
    if (items[i].row != items[first].row) first = i;
    if (i + 1 - first > best.size()) best = items.subspan(first, i + 1 - first);
  }
  return best;
}

// By chance a lead is uniform, with a variance of a twelfth.
bool IsBeyondChance(double lead, size_t items) { return lead * std::sqrt(12 * items) >= kStandardErrors; }

// Whether the tower tells the items apart, and their rows do not.
bool OnlyTowerKnows(Stretch items) {
  if (items.size() < kFewestItems) return false;
  const double lead = Mean(Leads(items, &Watched::alone));
  return IsBeyondChance(lead, items.size()) && Mean(Leads(items, &Watched::row)) <= kMostShareOfLead * lead;
}

double ViewsPerRow(Stretch items, size_t rows) {
  double views = 0;
  for (const Watched& item : items) views += static_cast<double>(item.viewers.size());
  return views / static_cast<double>(rows);
}

double MedianLength(Stretch items) {
  std::vector<double> lengths(items.size());
  std::ranges::transform(items, lengths.begin(), &Watched::length);
  return Quantile(std::move(lengths), 0.5);
}

// Whether nothing but filler explains the stretch. All rows of a catalog with little structure mean little.
// And training may never reach the rows of rare items, or wear them down, though the tower has met those in
// histories.
bool StandsOut(Stretch all, Stretch stretch, size_t rows) {
  std::vector<Watched> others;
  std::ranges::copy_if(all, std::back_inserter(others), [&](const Watched& item) {
    return item.place < stretch.front().place || item.place > stretch.back().place;
  });
  if (others.size() < kFewestItems) return false;
  const double lead = Mean(Leads(others, &Watched::row));
  const size_t inside = stretch.back().place + 1 - stretch.front().place;
  return IsBeyondChance(lead, std::min(others.size(), stretch.size())) &&
         Mean(Leads(stretch, &Watched::row)) <= kMostShareOfLead * lead &&
         ViewsPerRow(stretch, inside) >= kLeastShareOfUsual * ViewsPerRow(others, rows - inside) &&
         MedianLength(stretch) >= kLeastShareOfUsual * MedianLength(others);
}

std::string Doubt(std::string_view vectors, Stretch items) {
  return absl::StrFormat(
      "has %s from about row %d to row %d, for items that the model was trained on, as when an export did "
      "not finish",
      vectors, items.front().place, items.back().place);
}

}  // namespace

std::string DoubtFillerRows(const Tower& tower, std::span<const v1::CandidatesRequest> sample,
                            const Appraisal& fresh, const Appraisal* serving,
                            std::span<const int64_t> order) {
  const std::vector<Watched> all = WatchedInOrder(fresh, order);
  std::vector<Watched> items = all;
  std::erase_if(items, [&](const Watched& item) {
    return serving != nullptr && serving->catalog.rows.contains(item.id) &&
           RelativeDistance(serving->catalog.rows.at(item.id), fresh.catalog.rows.at(item.id)) <= kNearRow;
  });
  if (items.size() < kFewestItems) return "";
  // All else in the request is the same, so that only the id can tell the items apart.
  v1::CandidatesRequest form =
      tower.Shorten(*std::ranges::max_element(sample, {}, &v1::CandidatesRequest::item_ids_size), 1);
  form.clear_weights();
  ParallelFor(items.size(), [&](size_t i) {
    v1::CandidatesRequest request = form;
    request.set_item_ids(0, items[i].id);
    Vector alone = tower.EmbedAlone(request).value_or(Vector());
    alone.resize(tower.dim());
    items[i].alone = Unit(alone);
  });
  const auto means_nothing = [&](Stretch stretch) {
    return OnlyTowerKnows(stretch) && StandsOut(all, stretch, order.size());
  };
  if (const Stretch alike = LongestOfOneRow(items); means_nothing(alike)) return Doubt("one vector", alike);
  for (const auto& [to_find, to_judge] : {std::pair(&Rows, &Rows), std::pair(&Steps, &Centred)}) {
    const Stretch suspect = MostSuspect(items, to_find(items));
    if (means_nothing(suspect) && Mean(Kinship(to_judge(suspect))) <= kMostKinship)
      return Doubt("vectors like random ones", suspect);
  }
  return "";
}

}  // namespace genpin
