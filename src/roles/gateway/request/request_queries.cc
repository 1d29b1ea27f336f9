#include "roles/gateway/request/request_queries.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"

namespace genpin {

void RequestQueries::Add(const Query& all, size_t dim) {
  for (size_t first = 0; first < all.vector.size(); first += dim)
    queries_.emplace_back(all).vector = all.vector.subspan(first, dim);
  starts_.push_back(queries_.size());
}

std::span<const float> RequestQueries::VectorsOf(size_t request) const {
  const std::span<const float> first = queries_[starts_[request]].vector;
  return {first.data(), first.size() * QueriesOf(request).size()};
}

// An item among the best by its highest score is also among the best for the vector that gives that score. So
// the queries' answers together hold the request's.
void RequestQueries::Take(size_t query, const Answer& answer, OnAnswer on_answer) {
  const size_t request = std::ranges::upper_bound(starts_, query) - starts_.begin() - 1;
  const size_t owned = QueriesOf(request).size();
  if (owned == 1) return on_answer(request, answer);

  Gathered& all = gathered_[request];
  if (all.answers++ == 0)
    all.missing_shards.assign(answer.missing_shards.begin(), answer.missing_shards.end());
  all.same_shards &= std::ranges::equal(all.missing_shards, answer.missing_shards);
  for (size_t i = 0; i < answer.item_ids.size(); ++i)
    all.hits.push_back({answer.item_ids[i], answer.scores[i]});
  if (all.answers < owned) return;
  if (!all.same_shards)
    return on_answer(request, absl::UnavailableError("a shard was lost during the search; send it again"));

  KeepBest(all.hits, all.hits.size());
  absl::flat_hash_set<int64_t> seen;
  std::vector<int64_t> ids;
  std::vector<float> scores;
  for (const Hit& hit : all.hits) {
    if (ids.size() == queries_[query].count) break;
    if (!seen.insert(int64_t{hit.id}).second) continue;
    ids.push_back(int64_t{hit.id});
    scores.push_back(hit.score);
  }
  on_answer(request, Answer{ids, scores, all.missing_shards});
}

}  // namespace genpin
