#include "search/plan/search_batch.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "absl/log/check.h"

namespace genpin {
namespace {

// How much more a further round asks for.
constexpr uint32_t kGrowth = 4;
// If exclusions leave a threshold this margin, a second round is still rare.
constexpr double kDeviationsAfterExclusions = 2;

}  // namespace

SearchBatch::SearchBatch(const Searcher& searcher, std::span<const Query> queries,
                         std::shared_ptr<const IdSet> taken_down, Mode mode)
    : searcher_(searcher),
      taken_down_(std::move(taken_down)),
      units_(queries.size(), searcher.dim()),
      searches_(queries.size()),
      open_(queries.size()) {
  CHECK_LE(queries.size(), kMostQueries);
  std::iota(open_.begin(), open_.end(), 0);
  for (const uint32_t i : open_) {
    Search& search = searches_[i];
    search.count = queries[i].count;
    search.excluded.insert(queries[i].excluded.begin(), queries[i].excluded.end());
    if (queries[i].selection != nullptr && !queries[i].selection->empty()) {
      search.selection.emplace(*queries[i].selection, search.excluded.size(),
                               taken_down_ != nullptr && taken_down_->size() > 0);
    }
    // The first round's bars allow for fewer.
    if (search.excluded.size() >= kLeastCount || (search.selection && search.selection->unbounded()))
      search.caution = Caution::kAnyLook;
    if (mode == Mode::kExact || searcher.exact() || search.excluded.size() > kMostExcluded)
      search.caution = Caution::kExact;
    search.length = Normalise(queries[i].vector, units_.row(i).data());
    // A query of length 0 scores every item 0, so the best along any direction are a right answer.
    if (search.length == 0) std::ranges::copy(searcher.sample().tie_breaker(), units_.row(i).data());
    // Room for what is dropped here. Replicas may not yet know of the latest takedowns.
    const size_t hidden =
        taken_down_ == nullptr ? 0 : std::min<size_t>(taken_down_->size(), kGrowth * search.wanted());
    search.limit = search.wanted() + search.excluded.size() + hidden;
  }
  prepared_ = searcher.sample().Prepare(ViewOf(Flat(units_), searcher.dim()));
}

void SearchBatch::Drop(size_t query) { std::erase(open_, query); }

// Exclusions may hold earlier answers, which know something of the rotation. So a first round's threshold
// takes no notice of them. Where that would leave too few items, the query takes the bars for any look.
Sample::Cut SearchBatch::CutFor(uint32_t query, double covered) {
  Search& search = searches_[query];
  const Sample::Goal goal = searcher_.GoalFor(search.surplus * search.wanted() / covered);
  // A further round also looks at more tiles, and in the end at all.
  const float share =
      search.caution == Caution::kExact ? 1 : static_cast<float>(search.surplus) * searcher_.scanned_share();
  const auto cut_among = [&](Sample::IdCheck check) {
    if (search.selection) {
      return search.selection->CutAt(searcher_.sample(), goal, RowOf(units_, query), prepared_[query], check,
                                     in_sample_.get());
    }
    return searcher_.sample().CutAt(goal, share, RowOf(units_, query), prepared_[query], check,
                                    in_sample_.get());
  };
  if (search.caution == Caution::kFirstRound) {
    const bool any_taken_down = taken_down_ != nullptr && taken_down_->size() > 0;
    const Sample::Cut cut =
        any_taken_down ? cut_among([&](int64_t id) { return !TakenDown(id); }) : cut_among({});
    HeadCount left;
    size_t kept = 0;
    for (const Sample::Find& find : cut.best) {
      if (search.excluded.contains(find.id)) continue;
      left.Add(find.weight);
      ++kept;
    }
    if (kept == cut.best.size() || left.AtLeast(kDeviationsAfterExclusions) >= goal.items) return cut;
    search.caution = Caution::kAnyLook;
  }
  return cut_among([&](int64_t id) { return Eligible(search, id); });
}

std::string SearchBatch::Plan(size_t unreachable_shards) {
  const double shards = searcher_.shards();
  const double covered = std::max(1., shards - static_cast<double>(unreachable_shards)) / shards;
  std::string request;
  request.reserve(open_.size() * (sizeof(QueryHeader) + (searcher_.dim() * sizeof(float))));
  SectionsBuilder sections;
  for (uint32_t number = 0; const uint32_t i : open_) {
    Search& search = searches_[i];
    const std::span unit = RowOf(units_, i);
    const Sample::Cut cut = CutFor(i, covered);
    search.threshold = cut.threshold;
    const QueryHeader header{cut.threshold,
                             search.selection ? search.selection->Limit(search.limit) : search.limit,
                             searcher_.EndLevelFor(cut.end_level), search.caution};
    search.caution = std::max(search.caution, Caution::kAnyLook);
    Append(request, &header);
    Append(request, unit.data(), unit.size());
    if (const std::string own = search.selection ? search.selection->ForReplicas() : ""; !own.empty())
      sections.AddEntry(SectionId::kSelection, {number, own});
    ++number;
  }
  sections_ = std::move(sections).Build();
  return request;
}

void SearchBatch::Merge(std::span<const ScanReply> replies,
                        absl::FunctionRef<void(size_t, const Answer&)> on_answer) {
  std::vector<bool> covered(searcher_.shards());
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
  for (const uint32_t i : std::exchange(open_, {})) {
    Search& search = searches_[i];
    if (!Collect(search, usable, hits)) {
      open_.push_back(i);
      continue;
    }
    KeepBest(hits, search.count);
    ids.resize(hits.size());
    scores.resize(hits.size());
    for (size_t rank = 0; rank < hits.size(); ++rank) {
      ids[rank] = hits[rank].id;
      scores[rank] = static_cast<float>(hits[rank].score * search.length);
    }
    on_answer(i, {ids, scores, missing});
  }
}

// Every reply holds all of its items that score above its threshold. So above the highest threshold nothing
// is lacking, and if the wanted items reach that, they are the best.
bool SearchBatch::Collect(Search& search, std::span<std::string_view> replies, std::vector<Hit>& hits) const {
  hits.clear();
  float threshold = kNoThreshold;
  uint64_t passed_over = 0;
  for (std::string_view& reply : replies) {
    const Extent extent = ConsumeHits(reply, hits);
    threshold = std::max(threshold, extent.threshold);
    passed_over += extent.passed_over;
  }
  if (search.selection) {
    // The bars allow only for an answer that lies so far down the ranking.
    if (search.selection->unbounded() && search.caution != Caution::kExact &&
        hits.size() + passed_over > search.wanted() + kMostExcluded) {
      search.caution = Caution::kExact;
      return false;
    }
    std::erase_if(hits, [&](const Hit& hit) { return !(hit.score >= threshold); });
    const auto eligible = [&](const Hit& hit) { return Eligible(search, hit.id); };
    if (!search.selection->Keep(hits, search.wanted(), eligible)) return false;
  }
  std::erase_if(hits, [&](const Hit& hit) { return !(hit.score >= threshold) || !Eligible(search, hit.id); });
  if (hits.size() >= search.wanted() || threshold == kNoThreshold) return true;
  if (threshold > search.threshold) {
    search.limit = std::min<uint64_t>(uint64_t{search.limit} * kGrowth, UINT32_MAX);
  } else {
    search.surplus *= kGrowth;
  }
  return false;
}

}  // namespace genpin
