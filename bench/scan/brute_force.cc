#include "brute_force.h"

#include <algorithm>
#include <cmath>

#include "base/threads.h"
#include "search/format/items.h"
#if __has_include("search/filter/selection.h")
#include "search/scan/selected_hits.h"
#endif

namespace genpin {
namespace {

constexpr size_t kQueriesAtOnce = 64;
constexpr size_t kRowsAtOnce = 96;
constexpr float kTie = 1e-5F;  // of the last score

#if __has_include("search/filter/selection.h")

bool Selects(const Query& query, const Items& items, size_t item, Hit& hit) {
  if (query.selection == nullptr) return true;
  if (const std::optional<Cap> cap = query.selection->cap) {
    const std::span values = items.attributes.columns[cap->attribute][item];
    hit.has_value = !values.empty();
    hit.value = values.empty() ? 0 : values[0];
  }
  return Admits(query.selection->filter, items.attributes, item) && !query.selection->seen.contains(hit.id);
}

void ApplyCap(const Query& query, std::vector<Hit>& hits) {
  if (query.selection != nullptr && query.selection->cap)
    KeepBestOfEachValue(hits, query.selection->cap->most);
}

#else

bool Selects(const Query& /*query*/, const Items& /*items*/, size_t /*item*/, Hit& /*hit*/) { return true; }
void ApplyCap(const Query& /*query*/, std::vector<Hit>& /*hits*/) {}

#endif

void Improve(const Items& items, std::span<const Query> queries, std::span<std::vector<Hit>> best) {
  Matrix vectors(queries.size(), items.dim);
  Eigen::Array<float, 1, kQueriesAtOnce> least;
  least.setConstant(INFINITY);
  const auto trim = [&](size_t i) {
    ApplyCap(queries[i], best[i]);
    KeepBest(best[i], queries[i].count);
    least(static_cast<Eigen::Index>(i)) =
        best[i].size() < queries[i].count ? -INFINITY : best[i].back().score;
  };
  for (size_t i = 0; i < queries.size(); ++i) {
    std::ranges::copy(queries[i].vector, vectors.row(static_cast<Eigen::Index>(i)).data());
    trim(i);
  }
  const PackedMatrix<float> packed(vectors.transpose());
  RowMajor<float> scores(kRowsAtOnce, kQueriesAtOnce);
  std::vector<float> room;
  for (size_t first = 0; first < items.size(); first += kRowsAtOnce) {
    const size_t rows = std::min(kRowsAtOnce, items.size() - first);
    packed.Multiply(items.rows.subspan(first * items.dim, rows * items.dim).In(room).data(), rows,
                    scores.data());
    for (size_t row = 0; row < rows; ++row) {
      const std::span own = RowOf(scores, row);
      if (!((Eigen::Map<const decltype(least)>(own.data()) - least).maxCoeff() > 0)) continue;
      const int64_t id = items.ids[first + row];
      for (size_t i = 0; i < queries.size(); ++i) {
        if (own[i] <= Flat(least)[i] || std::ranges::count(queries[i].excluded, id) > 0) continue;
        if (Hit hit{id, own[i]}; Selects(queries[i], items, first + row, hit)) best[i].push_back(hit);
        if (best[i].size() == size_t{2} * queries[i].count) trim(i);
      }
    }
  }
  for (size_t i = 0; i < queries.size(); ++i) trim(i);
}

}  // namespace

std::vector<std::vector<Hit>> BruteForce(const pb::IndexDescription& index, const Path& directory,
                                         size_t shards, std::span<const Query> queries) {
  std::vector<std::vector<Hit>> best(queries.size());
  for (int shard = 0; std::cmp_less(shard, shards); ++shard) {
    const Items items = LoadShardItems(index, shard, directory / index.shards(shard).name()).value();
    ParallelFor((queries.size() + kQueriesAtOnce - 1) / kQueriesAtOnce, [&](size_t block) {
      const size_t first = block * kQueriesAtOnce;
      const size_t count = std::min(kQueriesAtOnce, queries.size() - first);
      Improve(items, queries.subspan(first, count), std::span(best).subspan(first, count));
    });
  }
  return best;
}

double Recall(std::span<const Hit> served, std::span<const Hit> best) {
  if (best.empty()) return 1;
  absl::flat_hash_set<int64_t> ids;
  for (const Hit& hit : best) ids.insert(int64_t{hit.id});
  const float last = best.back().score;
  const auto good = std::ranges::count_if(served, [&](const Hit& hit) {
    return ids.contains(int64_t{hit.id}) || std::abs(hit.score - last) <= kTie * std::abs(last);
  });
  return static_cast<double>(good) / static_cast<double>(best.size());
}

}  // namespace genpin
