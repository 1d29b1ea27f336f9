#include "index/planner.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "absl/strings/resize_and_overwrite.h"
#include "index/kernels.h"

namespace genpin {

namespace {

constexpr size_t kPlannedAtOnce = 16;
constexpr float kLeftOut = -std::numeric_limits<float>::infinity();
// Lists further below a threshold than this add little, and leaving them out errs on the low side.
constexpr float kNear = 2.7F;

// The deepest lists are those within this many standard deviations of the cut.
constexpr float kEdge = 0.6F;

// Standard deviations of rounding error that a shard allows for.
constexpr float kMargin = 2.5F;
constexpr float kPreciseMargin = 6;

// The share of an answer that the lists left out may be expected to hold. It falls with the
// depth as the misses themselves do.
float MissBudget(float depth) { return 0.005F * std::exp((3.8F - depth) / 0.375F); }

// The most that an item's tail is taken to add to its score, in standard deviations. A query that lies
// mostly in the tail finds its best items there, so it gets more.
float TailDepth(float depth, float tail_length) {
  return depth + std::lerp(-0.8F, 0.4F, std::clamp((tail_length * tail_length - 0.45F) / 0.3F, 0.F, 1.F));
}

// Finds where `items` are expected, between `low` (where more are) and `high`, by Newton's method
// on the count's logarithm, with bisection when that leaves the bracket.
float Solve(const ListScores& lists, float items, float low, Tail at_low, float high) {
  constexpr int kSteps = 16;
  float threshold = low;
  Tail tail = at_low;
  for (int step = 0; step < kSteps; ++step) {
    const float excess = std::log(tail.items / items);
    if (std::abs(excess) < 0.04F) return threshold;
    (excess > 0 ? low : high) = threshold;
    threshold += excess * tail.items / tail.density;
    if (!(threshold > low && threshold < high)) threshold = (low + high) / 2;
    tail = ExpectedAbove(lists, threshold, kLeftOut);
  }
  return low;
}

// The score that about `items` items are expected to reach.
float EstimateThreshold(const ListScores& lists, Summit summit, float items, Selection& near) {
  float gap = (summit.reach - summit.mean) * 0.9F + 1e-4F * std::abs(summit.reach) + 1e-30F;
  for (int attempt = 0; attempt < 24; ++attempt, gap *= 1.5F) {
    const float low = summit.reach - gap;
    near.Pick(lists, low, kNear);
    const Tail tail = ExpectedAbove(near.lists(), low, kLeftOut);
    if (tail.items >= items) return Solve(near.lists(), items, low, tail, summit.reach + gap);
  }
  return kNoThreshold;
}

// Returns how many standard deviations below `threshold` a list may lie and still be probed:
// `depth`, or more if the rest would hold over `budget` items. Leaves those lists, and more, in `near`.
float ChooseDepth(const ListScores& lists, float threshold, float depth, float budget, Selection& near) {
  // Lists this much deeper than the cut hold little of what the cut leaves out.
  constexpr float kBeyond = 0.6F;
  constexpr float kStep = 0.1F;
  constexpr int kStepsAtOnce = 4;
  constexpr float kDeepest = 20;
  while (depth < kDeepest) {
    near.Pick(lists, threshold, depth + (kStepsAtOnce - 1) * kStep + kBeyond);
    for (int step = 0; step < kStepsAtOnce; ++step, depth += kStep) {
      if (ExpectedAbove(near.lists(), threshold, depth).items <= budget) return depth;
    }
  }
  return kEveryList;
}

}  // namespace

std::vector<std::string> Planner::Plan(const Searcher& searcher, std::span<Search> searches,
                                       std::span<const uint32_t> missing) {
  const RoutingTable& table = *(table_ = &searcher.table());
  lists_left_ = table.lists();
  items_left_ = searcher.items();
  for (const uint32_t shard : missing) {
    lists_left_ -= table.first_lists[shard + 1] - table.first_lists[shard];
    items_left_ -= searcher.items_in(shard);
  }
  const size_t stride = table.sizes.size();
  means_.resize(kPlannedAtOnce * stride);
  deviations_.resize(stride);
  probes_.resize(stride + 1);
  written_.assign(table.shards(), 0);
  std::vector<std::string> requests(table.shards());
  queries_left_ = std::ranges::count_if(searches, &Search::open);

  for (uint32_t next = 0; queries_left_ > 0;) {
    std::array<uint32_t, kPlannedAtOnce> group{};
    std::array<CodeRow, kPlannedAtOnce> rows;
    size_t count = 0;
    for (; next < searches.size() && count < kPlannedAtOnce; ++next) {
      if (!searches[next].open) continue;
      group[count] = next;
      rows[count++] = searches[next].code.row();
    }
    ScoreBlocks(table.centroids(), {rows.data(), count}, means_.data(), stride);
    for (size_t i = 0; i < count; ++i, --queries_left_) {
      float* means = &means_[i * stride];
      std::fill(means + table.lists(), means + stride, kLeftOut);
      for (const uint32_t shard : missing) {
        std::fill(means + table.first_lists[shard], means + table.first_lists[shard + 1], kLeftOut);
      }
      Search& search = searches[group[i]];
      WriteRequests(search, group[i], ChooseProbes(search, {means, stride}), requests);
    }
  }
  for (size_t shard = 0; shard < requests.size(); ++shard) requests[shard].resize(written_[shard]);
  return requests;
}

// Sets the search's threshold and fills probes_. Returns the depth reached.
float Planner::ChooseProbes(Search& search, std::span<const float> means) {
  const Summit summit =
      CombineSpreads(means, table_->head_spreads.data(), search.head_unit, table_->tail_spreads.data(),
                     search.tail_unit, kNear, deviations_.data());
  const ListScores lists{means.data(), deviations_.data(), table_->sizes.data(), means.size()};
  const Effort& effort = search.effort;
  float cut =
      2 * effort.items > items_left_ ? kNoThreshold : EstimateThreshold(lists, summit, effort.items, near_);
  float depth = kEveryList;
  search.threshold = kNoThreshold;
  if (cut != kNoThreshold) {
    // Rounding moves a whole list's scores at once, which matters for lists of near copies.
    cut -= kPreciseMargin * kRoundingError * search.code.header.scale * std::abs(cut);
    search.threshold = cut + search.offset;
    depth = ChooseDepth(lists, cut, effort.depth,
                        MissBudget(effort.depth) * static_cast<float>(search.wanted()), near_);
  }
  if (depth == kEveryList) near_.Pick(lists, kNoThreshold, 0);

  const ListScores near = near_.lists();
  const uint32_t* numbers = near_.numbers();
  const float offset = search.offset;
  Probe* out = probes_.data();
  for (size_t i = 0, count = near_.size(); i < count; ++i) {
    const float gap = cut - near.means[i];
    *out = {numbers[i] << 8 | (gap > (depth - kEdge) * near.deviations[i] ? kEdgeTag : 0),
            near.means[i] + offset};
    out += gap > depth * near.deviations[i] ? 0 : 1;
  }
  probe_count_ = out - probes_.data();
  search.probed_all = probe_count_ == lists_left_;
  return depth;
}

void Planner::WriteRequests(const Search& search, uint32_t number, float depth,
                            std::vector<std::string>& requests) {
  const Effort& effort = search.effort;
  const bool exact = depth == kEveryList;
  QueryHeader header = search.code.header;
  header.query = number;
  header.precise = effort.precise ? 1 : 0;
  header.limit = effort.limit;
  header.threshold = search.threshold;
  header.tail_reach = exact ? kWholeTail : TailDepth(depth, header.tail_length) * search.tail_unit;
  // No rounding error can exceed the first of these, so an exact search misses nothing at all.
  header.margin = !effort.precise ? kMargin
                  : exact         ? 2 * std::sqrt(static_cast<float>(table_->dim))
                                  : kPreciseMargin;

  const std::string_view codes = search.code.body;
  const size_t fixed = sizeof header + QueryBodyBytes(table_->dim, effort.precise);
  const uint32_t* first_lists = table_->first_lists.data();
  const Probe* probe = probes_.data();
  const Probe* const end = probe + probe_count_;
  probes_[probe_count_].list_and_tag = ~0U;  // ends the last shard's run
  for (size_t shard = 0; probe != end; ++shard) {
    const uint32_t first = first_lists[shard];
    const uint32_t last = first_lists[shard + 1];
    if (probe->list() >= last) continue;
    std::string& request = requests[shard];
    const size_t most = written_[shard] + fixed + (last - first) * sizeof(Probe);
    if (request.size() < most) {
      constexpr size_t kUsualProbes = 10;
      const size_t size =
          most + (queries_left_ - 1) * (fixed + kUsualProbes * sizeof(Probe)) + request.size() / 2;
      absl::StringResizeAndOverwrite(request, size, [](char*, size_t bytes) { return bytes; });  // unfilled
    }
    char* const start = &request[written_[shard]];
    char* out = std::ranges::copy(codes, start + sizeof header).out;
    if (effort.precise) std::memcpy(out, search.unit.data(), search.unit.size_bytes());
    const Probe* const begin = probe;
    for (out = start + fixed; probe->list() < last; ++probe) {
      out = Put(out, Probe{probe->list_and_tag - (first << 8), probe->base});
    }
    header.probes = probe - begin;
    Put(start, header);
    written_[shard] = out - request.data();
  }
}

}  // namespace genpin
