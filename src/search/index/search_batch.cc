#include "search/index/search_batch.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "search/index/kernels.h"
#include "search/index/planner.h"

namespace genpin {

SearchBatch::SearchBatch(const Searcher& searcher, std::span<const Query> queries,
                         std::shared_ptr<const IdSet> taken_down, Mode mode)
    : searcher_(searcher),
      taken_down_(std::move(taken_down)),
      mode_(mode),
      levels_(searcher.levels()),
      open_(queries.size()) {
  const RoutingTable& table = searcher.table();
  const size_t dim = table.dim;
  const size_t head = std::min<size_t>(dim, table.head_width[0]);
  units_.resize(queries.size() * dim);
  std::vector<double> lengths(queries.size());
  for (size_t i = 0; i < queries.size(); ++i) {
    lengths[i] = Normalise(queries[i].vector, &units_[i * dim]);
    // Against a zero vector all items tie, so any direction gives a right answer.
    if (lengths[i] == 0) units_[i * dim] = 1;
  }
  std::vector<float> rotated(units_.size());
  std::vector<float> stretched(units_.size());
  MultiplyRows(units_, dim, table.rotation, rotated.data());
  MultiplyRows(rotated, dim, table.covariance, stretched.data());

  const size_t body_bytes = QueryBodyBytes(dim, false);
  bodies_.resize(queries.size() * body_bytes);
  searches_.reserve(queries.size());
  for (size_t i = 0, at = 0; i < queries.size(); ++i, at += dim) {
    const auto deviation = [&](size_t first, size_t last) {
      return std::sqrt(
          std::max(0.F, Dot(rotated.data() + at + first, stretched.data() + at + first, last - first)));
    };
    Search& search =
        searches_.emplace_back(queries[i], lengths[i], std::span(&units_[at], dim),
                               QueryCode({&rotated[at], dim}, table.head_width[0], &bodies_[i * body_bytes]));
    QueryHeader& header = search.code.header;
    header.offset = Dot(&units_[at], table.mean.data(), dim);
    header.head_unit = deviation(0, head);
    // A few lists may vary along directions in which most do not, so the even spread is the least assumed.
    const float even = header.tail_length / std::sqrt(static_cast<float>(std::max<size_t>(1, dim - head)));
    header.tail_unit = std::max(deviation(head, dim), even);
    search.effort = searcher.FirstEffort(search, levels_, taken_down_ != nullptr, mode == Mode::kExact);
  }
}

void SearchBatch::Lose(uint32_t shard) {
  const auto place = std::ranges::lower_bound(missing_, shard);
  if (place == missing_.end() || *place != shard) missing_.insert(place, shard);
}

void SearchBatch::Drop(size_t query) {
  if (std::exchange(searches_[query].open, false)) --open_;
}

ShardRequests SearchBatch::Plan() {
  thread_local Planner planner;
  return {planner.Plan(searcher_, searches_, missing_), searcher_.shards(), missing_};
}

void SearchBatch::Merge(std::span<const std::string_view> replies,
                        absl::FunctionRef<void(size_t query, const Answer&)> on_answer) {
  thread_local Merger merger;
  merger.Clear(searches_.size());
  for (uint32_t shard = 0; shard < searcher_.shards(); ++shard) {
    if (!std::ranges::binary_search(missing_, shard) && !merger.Add(replies[shard])) Lose(shard);
  }
  Searcher::Outcome outcome;
  for (uint32_t query = 0; query < searches_.size(); ++query) {
    Search& search = searches_[query];
    if (!search.open) continue;
    // Exclusions and lost shards say nothing about the traffic in general.
    const bool telling =
        search.round == 0 && search.query.excluded.size() <= search.wanted() && missing_.empty();
    const Shortfall shortfall = merger.Judge(query, search, taken_down_.get());
    outcome.first_rounds += telling ? 1 : 0;
    if (shortfall == Shortfall::kNone) {
      Drop(query);
      on_answer(query, merger.Write(search, missing_));
    } else if (telling) {
      ++outcome.shortfalls[static_cast<size_t>(shortfall)];
    }
  }
  outcome.hits = merger.hits_judged();
  outcome.hits_taken_down = merger.hits_taken_down();
  if (mode_ == Mode::kCalibrated) searcher_.Note(levels_, outcome);
}

}  // namespace genpin
