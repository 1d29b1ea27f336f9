#include "index/search_batch.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

#include "absl/container/flat_hash_set.h"
#include "hwy/contrib/sort/vqsort.h"
#include "index/kernels.h"
#include "index/messages.h"
#include "index/planner.h"
#include "index/query_code.h"

namespace genpin {
namespace {
float Knob(const char* name, float value) {
  const char* v = getenv(name);
  return v ? atof(v) : value;
}

// A shorter answer is the head of one this long.
constexpr uint32_t kLeastCount = 200;
constexpr size_t kPlannedAtOnce = 16;
// From this round on a query scans everything, in float32.
constexpr int kLastResort = 3;

// Standard deviations of rounding error that a shard allows for.
constexpr float kMargin = 2.5F;
constexpr float kPreciseMargin = 6;

// Shares of the answer's length. The floor allows 0.05 to be missed.
}  // namespace
float kMissBudget = 0.005F;
namespace {  // expected in lists that are not probed
}
float kEdgeLimit = 0.04F;
namespace {  // found in the deepest lists that were
}
float kTieLimit = 0.08F;
namespace {  // within rounding error of the last place
// The deepest lists are those within this many standard deviations of the cut.
}
float kEdge = 0.6F;
namespace {}
float kTailShallower = 0.5F;
namespace {
constexpr float kDeeper = 0.8F;
constexpr float kDepthPerBoost = 0.45F;

// Orders like the score, then by the opposite of `place`.
uint64_t SortKey(float score, uint32_t place) {
  const auto bits = std::bit_cast<uint32_t>(score);
  return uint64_t{bits ^ (static_cast<uint32_t>(static_cast<int32_t>(bits) >> 31) | 0x80000000U)} << 32 |
         ~place;
}

bool WellFormed(std::string_view reply, size_t queries) {
  if (reply.size() < sizeof kReplyMark || Load<uint32_t>(reply.data()) != kReplyMark) return false;
  reply.remove_prefix(sizeof kReplyMark);
  for (size_t least = 0; !reply.empty();) {
    if (reply.size() < sizeof(HitsHeader)) return false;
    const auto header = Load<HitsHeader>(reply.data());
    const size_t size = sizeof header + size_t{header.hits} * sizeof(Hit);
    if (header.query < least || header.query >= queries || size > reply.size()) return false;
    least = header.query + 1;
    reply.remove_prefix(size);
  }
  return true;
}

}  // namespace
std::atomic<uint64_t> g_retries[4];

// One query. Each round starts afresh, with more effort than the last.
struct SearchBatch::Search {
  uint32_t wanted() const { return std::max(query.count, kLeastCount); }

  Query query;
  float length = 0;             // of the query's vector
  std::span<const float> unit;  // that vector, at length 1. All scores here are its.
  QueryCode code;
  float offset = 0;  // the score of the catalog's mean
  float spread_unit = 0;
  float tail_unit = 0;

  bool open = true;
  int round = 0;
  float items = 0;  // to ask for
  float depth = 0;
  uint32_t limit = 0;
  float margin = kMargin;
  bool precise = false;

  float threshold = 0;  // asked for in this round
  bool probed_all = false;
};

SearchBatch::SearchBatch(const Searcher& searcher, std::span<const Query> queries,
                         std::shared_ptr<const IdSet> taken_down, Mode mode)
    : searcher_(searcher), taken_down_(std::move(taken_down)), open_(queries.size()) {
  const RoutingTable& table = searcher.table();
  const size_t dim = table.dim;
  units_.resize(queries.size() * dim);
  std::vector<float> lengths;
  for (size_t i = 0; i < queries.size(); ++i) {
    double squares = 0;
    for (const double value : queries[i].vector) squares += value * value;
    const double length = std::sqrt(squares);
    lengths.push_back(static_cast<float>(length));
    // Against a zero vector all items tie, so any direction gives a right answer.
    if (length == 0) {
      units_[i * dim] = 1;
      continue;
    }
    const double inverse = 1 / length;
    for (size_t d = 0; d < dim; ++d) units_[i * dim + d] = static_cast<float>(queries[i].vector[d] * inverse);
  }
  std::vector<float> rotated(units_.size());
  std::vector<float> stretched(units_.size());
  MultiplyRows(units_, dim, table.rotation, rotated.data());
  MultiplyRows(rotated, dim, table.covariance, stretched.data());

  std::vector<float> tails = rotated;
  std::vector<float> stretched_tails(tails.size());
  const size_t head = std::min<size_t>(dim, table.head_width[0]);
  for (size_t at = 0; at < tails.size(); at += dim) std::fill_n(&tails[at], head, 0);
  MultiplyRows(tails, dim, table.covariance, stretched_tails.data());
  float tail_variance = 1e-30F;
  for (size_t d = head; d < dim; ++d) tail_variance += table.covariance[d * dim + d];

  const pb::SearchSettings& settings = searcher.settings();
  const int boost = searcher.boost();
  const bool exact = mode == Mode::kExact || settings.exact() || boost >= Searcher::kMaxBoost;
  const float surviving = taken_down_ ? searcher.surviving_share() : 1;
  searches_.reserve(queries.size());
  for (size_t i = 0; i < queries.size(); ++i) {
    const size_t at = i * dim;
    Search& search = searches_.emplace_back(Search{
        .query = queries[i],
        .length = lengths[i],
        .unit = {&units_[at], dim},
        .code = QueryCode({&rotated[at], dim}, table.head_width[0]),
        .offset = Dot(&units_[at], table.mean.data(), dim),
        .spread_unit = std::sqrt(std::max(0.F, Dot(&rotated[at], &stretched[at], dim))),
        .tail_unit = std::sqrt(std::max(0.F, Dot(&tails[at], &stretched_tails[at], dim)) / tail_variance),
        .depth = exact ? kEveryList : settings.depth() + kDepthPerBoost * static_cast<float>(boost),
        .precise = exact || settings.precise() || boost >= 2,
    });
    // Few of a user's exclusions are usually among their best items. If they are, a second round follows.
    const size_t excluded = search.query.excluded.size();
    search.items =
        std::max(1.F, settings.surplus()) * static_cast<float>(search.wanted() + excluded / 8) / surviving;
    search.limit = std::min<size_t>(
        kMaxLimit, static_cast<size_t>(1.25F * static_cast<float>(search.wanted()) / surviving) + excluded);
    // No rounding error exceeds this many standard deviations, so nothing at all is missed.
    if (exact) search.margin = 2 * std::sqrt(static_cast<float>(dim));
  }
}

SearchBatch::~SearchBatch() = default;

void SearchBatch::Lose(uint32_t shard) {
  const auto place = std::ranges::lower_bound(missing_, shard);
  if (place == missing_.end() || *place != shard) missing_.insert(place, shard);
}

void SearchBatch::Drop(size_t query) {
  if (std::exchange(searches_[query].open, false)) --open_;
}

std::vector<std::string> SearchBatch::Plan() {
  const RoutingTable& table = searcher_.table();
  std::vector<std::string> requests(table.shards());
  for (std::string& request : requests)
    request.reserve(open_ * (sizeof(QueryHeader) + QueryBodyBytes(table.dim, false) + 64));
  thread_local std::vector<float> means;
  const size_t stride = table.sizes.size();
  means.resize(kPlannedAtOnce * stride);

  for (uint32_t next = 0; next < searches_.size();) {
    std::array<uint32_t, kPlannedAtOnce> group{};
    std::array<CodeRow, kPlannedAtOnce> rows;
    size_t count = 0;
    for (; next < searches_.size() && count < kPlannedAtOnce; ++next) {
      if (!searches_[next].open) continue;
      group[count] = next;
      rows[count++] = searches_[next].code.row();
    }
    if (count > 0) ScoreBlocks(table.centroids(), {rows.data(), count}, means.data(), stride);
    for (size_t i = 0; i < count; ++i) Ask(group[i], &means[i * stride], requests);
  }
  asked_.clear();
  for (const std::string& request : requests) asked_.push_back(!request.empty());
  return requests;
}

void SearchBatch::Ask(uint32_t query, float* means, std::vector<std::string>& requests) {
  const RoutingTable& table = searcher_.table();
  Search& search = searches_[query];
  constexpr float kLeftOut = -std::numeric_limits<float>::infinity();
  std::fill(means + table.lists(), means + table.sizes.size(), kLeftOut);
  size_t lists_left = table.lists();
  float items_left = searcher_.items();
  for (const uint32_t shard : missing_) {
    std::fill(means + table.first_lists[shard], means + table.first_lists[shard + 1], kLeftOut);
    lists_left -= table.first_lists[shard + 1] - table.first_lists[shard];
    items_left -= searcher_.items_in(shard);
  }

  thread_local Selection near;
  const ListScores lists{means, table.spreads.data(), table.sizes.data(), table.sizes.size(),
                         search.spread_unit};
  const float estimate = EstimateThreshold(lists, search.items, items_left, near);
  const bool everything = estimate == kNoThreshold || search.depth == kEveryList;
  // The centroids' scores are off by the query's rounding, which matters for lists of near copies.
  const float cut =
      everything ? kNoThreshold
                 : estimate - kPreciseMargin * kRoundingError * search.code.header.scale * std::abs(estimate);
  float depth = 0;
  if (everything) {
    near.Pick(lists, kNoThreshold, 0);
  } else {
    depth = ChooseDepth(lists, cut, search.depth, kMissBudget * static_cast<float>(search.wanted()), near);
    search.depth = depth;
  }
  search.threshold = estimate == kNoThreshold ? kNoThreshold : estimate + search.offset;

  thread_local std::vector<Probe> probes;
  probes.resize(std::max(probes.size(), near.size()));
  size_t count = 0;
  for (size_t i = 0; i < near.size(); ++i) {
    const float gap = cut - near.lists().means[i];
    const float deviation = near.lists().spreads[i] * search.spread_unit;
    probes[count] = {near.number(i) << 8 | (gap > (depth - kEdge) * deviation ? 1 : 0),
                     near.lists().means[i] + search.offset};
    count += gap <= depth * deviation ? 1 : 0;
  }
  search.probed_all = count == lists_left;

  QueryHeader header = search.code.header;
  header.query = query;
  header.precise = search.precise ? 1 : 0;
  header.limit = search.limit;
  header.threshold = search.threshold;
  header.margin = search.precise ? std::max(search.margin, kPreciseMargin) : search.margin;
  header.tail_reach = everything ? kWholeTail : (depth - kTailShallower) * search.tail_unit;
  for (size_t first = 0, shard = 0; first < count; first += header.probes) {
    while (table.first_lists[shard + 1] <= probes[first].list()) ++shard;
    size_t last = first;
    for (; last < count && probes[last].list() < table.first_lists[shard + 1]; ++last) {
      probes[last].list_and_tag -= table.first_lists[shard] << 8;
    }
    header.probes = last - first;
    std::string& request = requests[shard];
    Append(request, &header);
    request += search.code.body;
    if (search.precise) Append(request, search.unit.data(), search.unit.size());
    Append(request, &probes[first], header.probes);
  }
}

// Judges one query's hits after another. Each thread keeps one, for its buffers.
class SearchBatch::Merger {
 public:
  // Takes the query's hits off the front of each reply.
  void Gather(uint32_t query, float threshold, std::span<std::string_view> replies) {
    hits_.clear();
    complete_above_ = threshold;
    for (std::string_view& reply : replies) {
      if (reply.empty()) continue;
      const auto header = Load<HitsHeader>(reply.data());
      if (header.query != query) continue;
      for (size_t i = 0; i < header.hits; ++i)
        hits_.push_back(Load<Hit>(&reply[sizeof header + i * sizeof(Hit)]));
      complete_above_ = std::max(complete_above_, header.threshold);
      reply.remove_prefix(sizeof header + header.hits * sizeof(Hit));
    }
  }

  // Sorts the hits, and keeps the eligible ones as far as the judgement needs them.
  void Rank(const Search& search, const IdSet* taken_down) {
    keys_.resize(hits_.size());
    for (uint32_t i = 0; i < hits_.size(); ++i) keys_[i] = SortKey(hits_[i].score, i);
    hwy::VQSort(keys_.data(), keys_.size(), hwy::SortDescending());
    excluded_.erase(excluded_.begin(), excluded_.end());
    if (excluded_.capacity() > 1024) excluded_.clear();
    excluded_.insert(search.query.excluded.begin(), search.query.excluded.end());

    ranked_.clear();
    excluded_hits_ = 0;
    const size_t enough = search.wanted() + search.wanted() / 8;
    for (size_t i = 0; i < keys_.size() && ranked_.size() < enough; ++i) {
      const Hit& hit = hits_[~static_cast<uint32_t>(keys_[i])];
      ++judged;
      if (taken_down != nullptr && taken_down->contains(hit.id)) {
        ++removed;
      } else if (!excluded_.empty() && excluded_.contains(hit.id)) {
        ++excluded_hits_;
      } else {
        ranked_.push_back(hit);
      }
    }
  }

  // Whether the ranked hits make a good answer. If not, raises the search's effort.
  bool Accept(Search& search) const {
    const size_t wanted = search.wanted();
    const auto head = std::span(ranked_).first(std::min(wanted, ranked_.size()));
    const bool enough =
        head.size() == wanted ? head.back().score >= complete_above_ : complete_above_ == kNoThreshold;
    if (!enough) {
      AskForMore(search);
      g_retries[0]++;
    }

    // Hits at the edge of what was probed show that the estimate is wrong for this query.
    const auto at_edge =
        static_cast<float>(std::ranges::count_if(head, [](const Hit& hit) { return hit.tag() != 0; }));
    const bool deep_enough =
        !enough || search.probed_all || at_edge <= kEdgeLimit * static_cast<float>(wanted);
    if (!deep_enough) {
      search.depth += kDeeper;
      g_retries[1]++;
    }

    const bool sharp_enough = !enough || search.precise || !TooCoarse(head);
    if (!sharp_enough) {
      search.precise = true;
      g_retries[2]++;
    }

    if (enough && deep_enough && sharp_enough) return true;
    if (++search.round >= kLastResort) {
      search.depth = kEveryList;
      search.precise = true;
      if (!enough) search.items = std::numeric_limits<float>::infinity();
    }
    return false;
  }

  Answer Write(const Search& search, std::span<const uint32_t> missing) {
    const size_t count = std::min<size_t>(search.query.count, ranked_.size());
    ids_.resize(count);
    scores_.resize(count);
    for (size_t i = 0; i < count; ++i) {
      ids_[i] = ranked_[i].id;
      scores_[i] = ranked_[i].score * search.length;
    }
    return {ids_, scores_, missing};
  }

  size_t judged = 0;
  size_t removed = 0;  // of those, as taken down

 private:
  void AskForMore(Search& search) const {
    if (complete_above_ > search.threshold) {
      search.limit = std::min(kMaxLimit, 4 * search.limit);
      return;
    }
    const auto found = static_cast<float>(
        std::ranges::count_if(ranked_, [&](const Hit& hit) { return hit.score >= complete_above_; }));
    const auto wanted = static_cast<float>(search.wanted());
    const float more =
        search.items * std::min(2 * wanted / (found + 1), 16.F * static_cast<float>(1 + 3 * search.round));
    const bool mostly_excluded = 4 * excluded_hits_ > ranked_.size();
    search.items = std::max(
        more,
        mostly_excluded ? 2.5F * static_cast<float>(search.wanted() + search.query.excluded.size()) : 0);
  }

  // Whether so many hits tie for the last place that their codes cannot settle the answer.
  bool TooCoarse(std::span<const Hit> head) const {
    if (head.size() == ranked_.size()) return false;
    const float last = (head.back().score + ranked_[head.size()].score) / 2;
    const auto ties = std::ranges::count_if(
        ranked_, [&](const Hit& hit) { return std::abs(hit.score - last) <= hit.error(); });
    return static_cast<float>(ties) > kTieLimit * static_cast<float>(head.size());
  }

  std::vector<Hit> hits_;
  float complete_above_ = 0;  // every item of the probed lists that reaches this is among the hits
  std::vector<uint64_t> keys_;
  absl::flat_hash_set<int64_t> excluded_;
  size_t excluded_hits_ = 0;
  std::vector<Hit> ranked_;
  std::vector<int64_t> ids_;
  std::vector<float> scores_;
};

void SearchBatch::Merge(std::span<const std::string_view> replies,
                        absl::FunctionRef<void(size_t query, const Answer&)> on_answer) {
  std::vector<std::string_view> rests;
  for (uint32_t shard = 0; shard < asked_.size(); ++shard) {
    if (!asked_[shard] || std::ranges::binary_search(missing_, shard)) continue;
    if (WellFormed(replies[shard], searches_.size())) {
      rests.push_back(replies[shard].substr(sizeof kReplyMark));
    } else {
      Lose(shard);
    }
  }
  thread_local Merger merger;
  merger.judged = merger.removed = 0;
  for (uint32_t query = 0; query < searches_.size(); ++query) {
    Search& search = searches_[query];
    merger.Gather(query, search.threshold, rests);
    if (!search.open) continue;
    merger.Rank(search, taken_down_.get());
    if (!merger.Accept(search)) continue;
    Drop(query);
    on_answer(query, merger.Write(search, missing_));
  }
  if (taken_down_) searcher_.NoteTakedowns(merger.judged, merger.removed);
}

}  // namespace genpin
