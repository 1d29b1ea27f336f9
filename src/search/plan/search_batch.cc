#include "search/plan/search_batch.h"

#include <algorithm>
#include <numeric>

#include "absl/log/check.h"

namespace genpin {

SearchBatch::SearchBatch(const Searcher& searcher, std::span<const Query> queries,
                         std::shared_ptr<const IdSet> taken_down, Mode mode)
    : catalog_{searcher, std::move(taken_down)},
      units_(queries.size(), searcher.dim()),
      lengths_(queries.size()),
      open_(queries.size()) {
  CHECK_LE(queries.size(), kMostQueries);
  std::iota(open_.begin(), open_.end(), 0);
  searches_.reserve(queries.size());
  for (const uint32_t i : open_) {
    searches_.emplace_back(catalog_, queries[i], mode == Mode::kExact);
    lengths_[i] = Normalise(queries[i].vector, units_.row(i).data());
    // A query of length 0 scores every item 0, so the best along any direction are a right answer.
    if (lengths_[i] == 0) std::ranges::copy(searcher.sample().tie_breaker(), units_.row(i).data());
  }
  prepared_ = searcher.sample().Prepare(ViewOf(Flat(units_), searcher.dim()));
}

void SearchBatch::Drop(size_t query) { std::erase(open_, query); }

std::string SearchBatch::Plan(size_t unreachable_shards) {
  const uint32_t shards = catalog_.searcher.shards();
  const auto expected = static_cast<uint32_t>(shards - std::min<size_t>(unreachable_shards, shards - 1));
  std::string request;
  request.reserve(open_.size() * (sizeof(QueryHeader) + (catalog_.searcher.dim() * sizeof(float))));
  SectionsBuilder sections;
  for (uint32_t number = 0; const uint32_t i : open_) {
    const std::span unit = RowOf(units_, i);
    const QueryHeader header = searches_[i].Plan(unit, prepared_[i], expected);
    Append(request, &header);
    Append(request, unit.data(), unit.size());
    if (const std::string own = searches_[i].ForReplicas(); !own.empty())
      sections.AddEntry(SectionId::kSelection, {number, own});
    ++number;
  }
  sections_ = std::move(sections).Build();
  return request;
}

SearchBatch::Setbacks SearchBatch::Merge(std::span<const ScanReply> replies,
                                         absl::FunctionRef<void(size_t, const Answer&)> on_answer) {
  std::vector<bool> covered(catalog_.searcher.shards());
  std::vector<std::string_view> usable;
  for (const ScanReply& reply : replies) {
    const auto is_new = [&](uint32_t shard) { return shard < covered.size() && !covered[shard]; };
    if (!std::ranges::all_of(reply.shards, is_new) || !WellFormed(reply.bytes, open_.size())) continue;
    for (const uint32_t shard : reply.shards) covered[shard] = true;
    usable.push_back(reply.bytes);
  }
  std::vector<uint32_t> missing;
  for (uint32_t shard = 0; shard < covered.size(); ++shard) {
    if (!covered[shard]) missing.push_back(shard);
  }

  thread_local std::vector<Hit> hits;
  std::vector<int64_t> ids;
  std::vector<float> scores;
  Setbacks setbacks{};
  for (const uint32_t i : std::exchange(open_, {})) {
    hits.clear();
    Extent extent;
    for (std::string_view& reply : usable) {
      const Extent own = ConsumeHits(reply, hits);
      extent = {std::max(extent.threshold, own.threshold), extent.passed_over + own.passed_over};
    }
    if (const auto setback = searches_[i].Settle(hits, extent, covered.size() - missing.size())) {
      ++setbacks[static_cast<size_t>(*setback)];
      open_.push_back(i);
      continue;
    }
    ids.resize(hits.size());
    scores.resize(hits.size());
    for (size_t rank = 0; rank < hits.size(); ++rank) {
      ids[rank] = hits[rank].id;
      scores[rank] = static_cast<float>(hits[rank].score * lengths_[i]);
    }
    on_answer(i, {ids, scores, missing});
  }
  return setbacks;
}

}  // namespace genpin
