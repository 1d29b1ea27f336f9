#include "search/plan/search_batch.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "absl/log/check.h"
#include "base/threads.h"
#include "search/codes/hit_rows.h"

namespace genpin {
namespace {

size_t VectorsIn(std::span<const Query> queries, size_t dim) {
  size_t values = 0;
  for (const Query& query : queries) {
    if (query.sources.empty()) values += query.vector.size();
    for (const Source& source : query.sources) values += source.vector.size();
  }
  return values / dim;
}

// The entries of SectionId::kHitRows in all replies, by query.
std::vector<std::vector<std::string_view>> RowsByQuery(std::span<const ScanReply> replies, size_t queries) {
  std::vector<std::vector<std::string_view>> rows(queries);
  for (const ScanReply& reply : replies.first(queries == 0 ? 0 : replies.size())) {
    for (const auto [query, bytes] : reply.sections.Entries(SectionId::kHitRows)) {
      if (query < queries) rows[query].push_back(bytes);
    }
  }
  return rows;
}

void NoteAddedCounts(std::span<const ScanReply> replies, const Searcher& searcher) {
  std::vector<std::string_view> counts;
  for (const ScanReply& reply : replies) {
    for (const QueryEntry& entry : reply.sections.Entries(SectionId::kAddedCounts))
      counts.push_back(entry.bytes);
  }
  if (!counts.empty()) searcher.stand_ins().NoteAdded(counts, searcher.shards(), BootClock::now());
}

}  // namespace

Answer PartOf(const Answer& whole, const Source& source) {
  const auto own = std::ranges::equal_range(whole.source_index, source.number);
  const auto part = [&](auto all) {
    return all.subspan(own.begin() - whole.source_index.begin(), own.size());
  };
  return {part(whole.item_ids), part(whole.scores), whole.missing_shards, part(whole.vector_index), {},
          part(whole.hits)};
}

SearchBatch::SearchBatch(const Searcher& searcher, std::span<const Query> queries,
                         std::shared_ptr<const IdSet> taken_down, Mode mode)
    : catalog_{searcher, std::move(taken_down)},
      units_(VectorsIn(queries, searcher.dim()), searcher.dim()),
      directions_(units_.rows()),
      open_(queries.size()) {
  CHECK_LE(directions_.size(), kMostQueries);
  std::iota(open_.begin(), open_.end(), 0);
  searches_.reserve(queries.size());
  std::span room(directions_);
  std::span units(units_.data(), units_.size());
  const auto make_search = [&](const Query& query) {
    return QuerySearch(catalog_, query, Directions(query.vector, searcher.sample(), room, units),
                       mode == Mode::kExact);
  };
  for (const Query& query : queries) {
    if (query.item_vectors) wanting_rows_.push_back(searches_.size());
    if (query.sources.empty()) {
      searches_.emplace_back(make_search(query));
    } else {
      searches_.emplace_back(std::make_unique<Page>(query, make_search));
    }
  }
  directions_.resize(directions_.size() - room.size());
  prepared_ = searcher.sample().Prepare(ViewOf({units_.data(), units.data()}, searcher.dim()));
  for (Direction& direction : directions_)
    direction.prepared = &prepared_[(direction.unit.data() - units_.data()) / searcher.dim()];
}

Page* SearchBatch::PageOf(size_t query) const {
  const auto* const page = std::get_if<std::unique_ptr<Page>>(&searches_[query]);
  return page == nullptr ? nullptr : page->get();
}

std::optional<ScanPrice> SearchBatch::PriceOf(size_t query) const {
  const Page* const page = PageOf(query);
  return page == nullptr ? std::get<QuerySearch>(searches_[query]).Price() : page->Price();
}

void SearchBatch::Drop(size_t query) { std::erase(open_, query); }

std::string SearchBatch::Plan(size_t unreachable_shards) {
  const uint32_t shards = catalog_.searcher.shards();
  const auto expected = static_cast<uint32_t>(shards - std::min<size_t>(unreachable_shards, shards - 1));
  std::string request;
  request.reserve(open_.size() * (sizeof(QueryHeader) + (catalog_.searcher.dim() * sizeof(float))));
  SectionsBuilder sections;
  const Instant now = BootClock::now();
  planned_ = 0;
  for (const uint32_t i : open_) {
    if (i < planning_seconds_.size()) planning_seconds_[i] = 0;
    const auto plan = [&](QuerySearch& search) {
      Directions& directions = search.directions();
      const double began = search.selects() ? ThreadCpuSeconds() : 0;
      const QueryHeader header = search.Plan(expected);
      if (search.selects()) {
        planning_seconds_.resize(searches_.size());
        planning_seconds_[i] += ThreadCpuSeconds() - began;
      }
      if (const std::string own = directions.Append(header, catalog_.searcher, request); !own.empty())
        sections.AddEntry(SectionId::kSiblings, {planned_, own});
      if (const std::string own = search.ForReplicas(); !own.empty())
        sections.AddEntry(SectionId::kSelection, {planned_, own});
      if (const std::string own =
              directions.BoostsForReplicas({.threshold = header.threshold, .best = search.finds()});
          !own.empty())
        sections.AddEntry(SectionId::kBoosts, {planned_, own});
      if (search.selects() && catalog_.searcher.stand_ins().ClaimAsking(now))
        sections.AddEntry(SectionId::kAddedCounts, {planned_, ""});
      for (uint32_t own = 0; own < directions.sent().size() && std::ranges::binary_search(wanting_rows_, i);
           ++own)
        sections.AddEntry(SectionId::kHitRows, {planned_ + own, ""});
      planned_ += directions.sent().size();
    };
    if (Page* const page = PageOf(i)) {
      page->Plan(plan);
    } else {
      plan(std::get<QuerySearch>(searches_[i]));
    }
  }
  sections_ = std::move(sections).Build();
  return request;
}

SearchBatch::Setbacks SearchBatch::Merge(std::span<const ScanReply> replies,
                                         absl::FunctionRef<void(size_t, const Answer&)> on_answer) {
  NoteAddedCounts(replies, catalog_.searcher);
  std::vector<bool> covered(catalog_.searcher.shards());
  std::vector<std::string_view> usable;
  for (const ScanReply& reply : replies) {
    const auto is_new = [&](uint32_t shard) { return shard < covered.size() && !covered[shard]; };
    if (!std::ranges::all_of(reply.shards, is_new) || !WellFormed(reply.bytes, planned_)) continue;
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
  std::vector<uint8_t> vector_index;
  Setbacks setbacks{};
  std::vector<float> rows;
  const auto rows_by_query = RowsByQuery(replies, wanting_rows_.empty() ? 0 : planned_);
  for (size_t next = 0; const uint32_t i : std::exchange(open_, {})) {
    if (Page* const page = PageOf(i)) {
      next += page->planned_vectors();
      if (const auto setback = page->Settle(usable, covered.size(), missing))
        ++setbacks[static_cast<size_t>(*setback)];
      if (page->settled()) {
        on_answer(i, {page->ids(),
                      page->scores(),
                      missing,
                      page->vector_index(),
                      {},
                      page->hits(),
                      page->source_index()});
      } else {
        open_.push_back(i);
      }
      continue;
    }
    auto& search = std::get<QuerySearch>(searches_[i]);
    const Directions& directions = search.directions();
    const size_t first = std::exchange(next, next + directions.sent().size());
    if (const auto setback = search.Settle(usable, covered.size() - missing.size(), hits)) {
      ++setbacks[static_cast<size_t>(*setback)];
      open_.push_back(i);
      continue;
    }
    ids.resize(hits.size());
    scores.resize(hits.size());
    for (size_t rank = 0; rank < hits.size(); ++rank) {
      ids[rank] = hits[rank].id;
      scores[rank] = static_cast<float>(hits[rank].score * directions.length());
    }
    vector_index.resize(directions.several_vectors() ? hits.size() : 0);
    for (size_t rank = 0; rank < vector_index.size(); ++rank) vector_index[rank] = hits[rank].vector;
    rows.resize(std::ranges::binary_search(wanting_rows_, i) ? ids.size() * catalog_.searcher.dim() : 0);
    if (!rows.empty()) {
      const auto own = std::span(rows_by_query).subspan(first, directions.sent().size()) | std::views::join;
      if (!ReadHitRows(std::vector(own.begin(), own.end()), ids, rows)) {
        open_.push_back(i);
        continue;
      }
    }
    on_answer(i, {ids, scores, missing, vector_index, rows, hits});
  }
  return setbacks;
}

}  // namespace genpin
