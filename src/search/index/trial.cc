#include "search/index/trial.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "absl/container/flat_hash_set.h"
#include "absl/synchronization/mutex.h"
#include "base/threads.h"

namespace genpin {

double TrialResult::ShareMissing(int least) const {
  return static_cast<double>(misses.end() - std::ranges::lower_bound(misses, least)) /
         static_cast<double>(misses.size());
}

double TrialResult::MeanMisses() const {
  return std::accumulate(misses.begin(), misses.end(), 0.0) / static_cast<double>(misses.size());
}

int Trial::Truth::Misses(const Answer& answer, size_t count) const {
  count = std::min(count, ids.size());
  if (count == 0) return 0;
  const float least = scores[count - 1] - 1e-5F * std::abs(scores[count - 1]);
  const auto good =
      std::ranges::partition_point(scores, [&](float score) { return score >= least; }) - scores.begin();
  const absl::flat_hash_set<int64_t> best(ids.begin(), ids.begin() + good);
  // Where ties run past the end of the truth, an item's own score has to vouch for it.
  const bool open_ended = good == std::ssize(ids);
  auto misses = static_cast<int>(count);
  for (size_t i = 0; i < std::min(count, answer.item_ids.size()); ++i) {
    if (best.contains(answer.item_ids[i]) || (open_ended && answer.scores[i] >= least)) --misses;
  }
  return misses;
}

Trial::Trial(const LocalIndex& index, std::vector<float> vectors, std::vector<uint32_t> missing_shards)
    : index_(index),
      vectors_(std::move(vectors)),
      missing_shards_(std::move(missing_shards)),
      truths_(vectors_.size() / index.description().dim()) {
  pb::SearchSettings exact;
  exact.set_exact(true);
  exact.set_surplus(3);
  Search(exact, kTrialCount + 8, [&](size_t query, const Answer& answer) {
    truths_[query] = {{answer.item_ids.begin(), answer.item_ids.end()},
                      {answer.scores.begin(), answer.scores.end()}};
  });
}

TrialResult Trial::Run(const pb::SearchSettings& settings) const {
  constexpr std::array<size_t, 3> kHeads{1, 10, 50};
  std::vector<int> misses(size());
  std::array<std::atomic<size_t>, kHeads.size()> head_misses{};
  TrialResult result = Search(settings, kTrialCount, [&](size_t query, const Answer& answer) {
    misses[query] = truths_[query].Misses(answer, kTrialCount);
    for (size_t i = 0; i < kHeads.size(); ++i) head_misses[i] += truths_[query].Misses(answer, kHeads[i]);
  });
  std::ranges::sort(misses);
  result.misses = std::move(misses);
  for (size_t i = 0; i < kHeads.size(); ++i) {
    const double missed = static_cast<double>(head_misses[i]) / static_cast<double>(kHeads[i] * size());
    result.head_recall = std::min(result.head_recall, 1 - missed);
  }
  return result;
}

TrialResult Trial::Search(const pb::SearchSettings& settings, uint32_t count,
                          absl::FunctionRef<void(size_t query, const Answer&)> on_answer) const {
  // About as many as a busy cluster scans at once, unless that would leave cores idle.
  const size_t at_once = std::clamp<size_t>(size() / CoreCount() + 1, 128, 1024);
  const size_t dim = index_.description().dim();
  const double share = 1 / static_cast<double>(size());
  TrialResult result;
  absl::Mutex mutex;
  ParallelFor((size() + at_once - 1) / at_once, [&](size_t task) {
    // A searcher of its own has no history to adapt to, so it shows the settings alone.
    const Searcher searcher(index_.routing(), settings);
    const size_t first = task * at_once;
    std::vector<Query> queries;
    for (size_t i = first; i < std::min(size(), first + at_once); ++i) {
      queries.push_back({{&vectors_[i * dim], dim}, count});
    }
    SearchBatch batch(searcher, queries, nullptr);
    for (const uint32_t shard : missing_shards_) batch.Lose(shard);
    std::vector<Truth> found(queries.size());
    const LocalIndex::Cost cost = index_.Run(batch, [&](size_t query, const Answer& answer) {
      found[query] = {{answer.item_ids.begin(), answer.item_ids.end()},
                      {answer.scores.begin(), answer.scores.end()}};
    });
    for (size_t i = 0; i < found.size(); ++i) on_answer(first + i, {found[i].ids, found[i].scores});
    const absl::MutexLock lock(mutex);
    result.second_rounds += share * static_cast<double>(cost.second_rounds);
    for (size_t i = 0; i < kShortfalls; ++i) {
      result.shortfalls[i] += share * static_cast<double>(searcher.shortfalls(static_cast<Shortfall>(i)));
    }
    result.scanned_share += share * static_cast<double>(cost.scanned.items_scanned) / searcher.items();
    result.gateway_us += share * 1e6 * cost.gateway_seconds;
    result.replica_us += share * 1e6 * cost.replica_seconds;
    result.bytes += share * static_cast<double>(cost.bytes);
    result.visits += share * static_cast<double>(cost.scanned.visits);
    result.candidates += share * static_cast<double>(cost.scanned.candidates);
    result.rows_read += share * static_cast<double>(cost.scanned.rows_read);
  });
  return result;
}

}  // namespace genpin
