#include "dealing/rig.h"

#include <malloc.h>

#include <algorithm>
#include <cmath>
#include <deque>

#include "absl/container/flat_hash_set.h"
#include "base/threads.h"
#include "index/search_batch.h"
#include "index/shard.h"

namespace genpin {
namespace {

std::vector<Query> QueriesOf(std::span<const float> users, size_t dim, uint32_t count) {
  std::vector<Query> queries;
  for (size_t at = 0; at < users.size(); at += dim) queries.push_back({users.subspan(at, dim), count});
  return queries;
}

// Makes one reply of those to the same request.
std::string Join(std::span<std::string_view> replies, size_t queries) {
  std::string joined;
  Append(joined, &kReplyMark);
  for (auto& reply : replies) reply.remove_prefix(std::min(reply.size(), sizeof kReplyMark));
  for (uint32_t query = 0; query < queries; ++query) {
    HitsHeader all{query, 0, kNoThreshold};
    const size_t start = joined.size();
    Append(joined, &all);
    for (auto& reply : replies) {
      if (reply.empty() || Load<HitsHeader>(reply.data()).query != query) continue;
      const auto header = Load<HitsHeader>(reply.data());
      all.hits += header.hits;
      all.threshold = std::max(all.threshold, header.threshold);
      joined += reply.substr(sizeof header, header.hits * sizeof(Hit));
      reply.remove_prefix(sizeof header + header.hits * sizeof(Hit));
    }
    Put(&joined[start], all);
  }
  return joined;
}

// One batch of a scenario.
struct Wave {
  struct AtShard {
    std::string reply;
    ScanStats stats;
    size_t bytes = 0;
    double seconds = 0;
  };

  Wave(const std::shared_ptr<const RoutingTable>& table, size_t shard_count, const Scenario& of,
       size_t number, std::span<const float> users)
      : scenario(number),
        lost(of.lost),
        ways(shard_count / table->shards()),
        searcher(table, of.settings),
        batch(searcher, QueriesOf(users, table->dim, of.count), nullptr),
        answers(batch.open()),
        shards(shard_count) {
    if (lost && ways == 1) batch.Lose(*lost);
  }

  std::string_view RequestFor(size_t shard) const {
    return batch.finished() || lost == shard ? std::string_view() : requests[shard / ways];
  }

  void Plan() {
    const double start = ThreadCpuSeconds();
    const std::vector<std::string> planned = batch.Plan();
    gateway_seconds += ThreadCpuSeconds() - start;
    requests = planned;  // a copy, so that the next plan reuses this one's memory, as a gateway's does
  }

  void Scan(size_t shard, const Replica& replica) {
    thread_local std::string reply;
    AtShard& at = shards[shard];
    const double start = ThreadCpuSeconds();
    const ScanStats stats = replica(scenario, RequestFor(shard), reply);
    at.seconds += ThreadCpuSeconds() - start;
    at.stats.queries += stats.queries;
    at.stats.items_scanned += stats.items_scanned;
    at.stats.candidates += stats.candidates;
    at.bytes += RequestFor(shard).size() + reply.size();
    at.reply = reply;
  }

  void Merge() {
    std::vector<std::string_view> replies;
    replies.reserve(shards.size());
    for (const AtShard& at : shards) replies.emplace_back(at.reply);
    const double start = ThreadCpuSeconds();
    std::vector<std::string> joined;
    if (ways > 1) {
      for (size_t first = 0; first < shards.size(); first += ways) {
        joined.push_back(Join(std::span(replies).subspan(first, ways), answers.size()));
      }
      replies.assign(joined.begin(), joined.end());
    }
    batch.Merge(replies, [&](size_t query, const Answer& answer) {
      answers[query].ids.assign(answer.item_ids.begin(), answer.item_ids.end());
      answers[query].scores.assign(answer.scores.begin(), answer.scores.end());
    });
    gateway_seconds += ThreadCpuSeconds() - start;
    second_rounds = std::max(second_rounds, batch.open());
  }

  size_t scenario;
  std::optional<uint32_t> lost;
  size_t ways;
  Searcher searcher;
  SearchBatch batch;
  std::vector<Found> answers;
  std::vector<AtShard> shards;
  std::vector<std::string> requests;
  double gateway_seconds = 0;
  size_t second_rounds = 0;
};

// Returns the shard's memory, or 0 if no wave asks it.
size_t ScanAll(size_t shard, std::deque<Wave>& waves, const std::function<Replica(size_t, Arena&)>& load) {
  thread_local Arena arena;
  thread_local bool warm = false;
  arena.Clear();
  Replica replica;
  for (Wave& wave : waves) {
    if (wave.RequestFor(shard).empty()) continue;
    if (!replica) replica = load(shard, arena);
    // The first scan on a thread allocates its buffers.
    if (std::string unused; !std::exchange(warm, true))
      replica(wave.scenario, wave.RequestFor(shard), unused);
    arena.Evict();
    wave.Scan(shard, replica);
  }
  return arena.used();
}

double Median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[values.size() / 2] + values[(values.size() - 1) / 2]) / 2;
}

Measured Total(const std::deque<Wave>& waves, size_t scenario, size_t queries) {
  const size_t shards = waves[0].shards.size();
  const double share = 1 / static_cast<double>(queries);
  Measured total{.scanned_by_shard = std::vector<double>(shards),
                 .seconds_by_shard = std::vector<double>(shards)};
  std::vector<double> gateway_us;
  std::vector<double> replica_us;
  std::vector<std::vector<double>> seconds(shards);
  for (const Wave& wave : waves) {
    if (wave.scenario != scenario) continue;
    total.answers.insert(total.answers.end(), wave.answers.begin(), wave.answers.end());
    total.second_rounds += share * wave.second_rounds;
    gateway_us.push_back(1e6 * wave.gateway_seconds / wave.answers.size());
    replica_us.push_back(0);
    for (size_t shard = 0; shard < shards; ++shard) {
      const Wave::AtShard& at = wave.shards[shard];
      replica_us.back() += 1e6 * at.seconds / wave.answers.size();
      total.shards_asked += share * at.stats.queries;
      total.bytes += share * at.bytes;
      total.candidates += share * at.stats.candidates;
      total.scanned += share * at.stats.items_scanned;
      total.scanned_by_shard[shard] += share * at.stats.items_scanned;
      seconds[shard].push_back(at.seconds / wave.answers.size());
    }
  }
  std::ranges::transform(seconds, total.seconds_by_shard.begin(), Median);
  total.gateway_us = Median(gateway_us);
  total.replica_us = Median(replica_us);
  return total;
}

}  // namespace

Scenario Scenario::Exact() const {
  // Small batches, since each query's request names every list.
  Scenario exact{users, {}, 250, lost, kCount + 8};
  exact.settings.set_exact(true);
  exact.settings.set_surplus(3);
  return exact;
}

Recall Judge(const Measured& measured, const Measured& exact) {
  Recall recall;
  for (size_t query = 0; query < measured.answers.size(); ++query) {
    const Found& truth = exact.answers[query];
    const Found& found = measured.answers[query];
    const float least = truth.scores.at(kCount - 1) - 1e-5F * std::abs(truth.scores[kCount - 1]);
    absl::flat_hash_set<int64_t> best;
    for (size_t i = 0; i < truth.ids.size() && truth.scores[i] >= least; ++i) best.insert(truth.ids[i]);
    // Where ties run past the end of the truth, an item's own score has to vouch for it.
    const bool open_ended = best.size() == truth.ids.size();
    double right = 0;
    for (size_t i = 0; i < found.ids.size(); ++i) {
      if (best.contains(found.ids[i]) || (open_ended && found.scores[i] >= least)) ++right;
    }
    recall.mean += right / kCount / measured.answers.size();
    recall.worst = std::min(recall.worst, right / kCount);
  }
  return recall;
}

Replica ProductReplica(ShardFile file) {
  return [shard = std::make_shared<Shard>(std::move(file))](size_t, std::string_view request,
                                                            std::string& reply) {
    return shard->Scan({&request, 1}, {&reply, 1});
  };
}

std::vector<Measured> Measure(const std::shared_ptr<const RoutingTable>& table, size_t shards,
                              std::span<const Scenario> scenarios,
                              const std::function<Replica(size_t shard, Arena&)>& load) {
  // Freed memory stays with the process, so that page faults are not timed.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  std::deque<Wave> waves;
  for (size_t i = 0; i < scenarios.size(); ++i) {
    for (auto rest = scenarios[i].users; !rest.empty();) {
      const size_t floats = std::min(rest.size(), scenarios[i].batch * table->dim);
      const double start = ThreadCpuSeconds();
      waves.emplace_back(table, shards, scenarios[i], i, rest.first(floats));
      waves.back().gateway_seconds = ThreadCpuSeconds() - start;
      rest = rest.subspan(floats);
    }
  }
  std::vector<size_t> memory(shards);
  while (!std::ranges::all_of(waves, [](const Wave& wave) { return wave.batch.finished(); })) {
    for (Wave& wave : waves) {
      if (!wave.batch.finished()) wave.Plan();
    }
    ParallelFor(shards,
                [&](size_t shard) { memory[shard] = std::max(memory[shard], ScanAll(shard, waves, load)); });
    for (Wave& wave : waves) {
      if (!wave.batch.finished()) wave.Merge();
    }
  }
  std::vector<Measured> totals;
  for (size_t i = 0; i < scenarios.size(); ++i) {
    totals.push_back(Total(waves, i, scenarios[i].users.size() / table->dim));
    for (const size_t bytes : memory) totals.back().memory_bytes += bytes;
  }
  return totals;
}

}  // namespace genpin
