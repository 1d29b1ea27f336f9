// Measures the recall and the cost of the search alone, in one process: no tower, no network. As in a
// replica, all threads scan for one batch, which has come in small frames.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <barrier>
#include <iostream>
#include <thread>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "hwy/targets.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"

namespace genpin {
namespace {

constexpr size_t kFrameQueries = 8;
constexpr size_t kSliceRuns = 8;

struct Flags {
  Path index;
  Path queries;
  size_t count = 2048;
  std::vector<size_t> batches{64, 128, 256};
  size_t checked = 0;
  size_t shards = SIZE_MAX;
  size_t threads = CoreCount();
  float mean_recall = 0;
  bool avx2 = false;
  bool unfitted = false;
  bool prompted = false;
};

std::vector<Query> QueriesFrom(MatrixView vectors, size_t first, size_t count) {
  std::vector<Query> queries(count);
  for (size_t i = 0; i < count; ++i) queries[i].vector = RowOf(vectors, (first + i) % vectors.rows());
  return queries;
}

class Replica {
 public:
  Replica(const LocalSearch& search, size_t threads) : search_(search), scanners_(threads) {
    for (const std::unique_ptr<Shard>& shard : search.shards) {
      for (size_t run = 0; run < shard->runs(); run += kSliceRuns)
        slices_.emplace_back(shard.get(), run, std::min(kSliceRuns, shard->runs() - run));
    }
  }

  // Scans for so many `frames` in each pass.
  SearchCost Scan(std::span<const std::string> frames, size_t each) {
    std::vector<SearchCost> costs(scanners_.size());
    std::vector<std::unique_ptr<ScanJob>> jobs(each);
    std::atomic<size_t> next = 0;
    std::barrier meet(std::ssize(scanners_), [&]() noexcept { next = 0; });
    const auto work = [&](size_t thread) {
      // Does the steps that no other thread has taken, and waits for them off the clock.
      const auto share = [&](size_t steps, absl::FunctionRef<void(size_t)> step) {
        const double began = ThreadCpuSeconds();
        for (size_t i = next++; i < steps; i = next++) step(i);
        costs[thread].replica_seconds += ThreadCpuSeconds() - began;
        meet.arrive_and_wait();
      };
      std::vector<ScanReader> readers(each);
      for (size_t first = 0; first + each <= frames.size(); first += each) {
        share(each, [&](size_t i) {
          jobs[i] = ScanJob::Parse(frames[first + i], search_.searcher->dim());
          search_.shards[0]->Prepare(*jobs[i]);
        });
        std::ranges::transform(jobs, readers.begin(), [](const auto& job) { return ScanReader{job.get()}; });
        ScanStats stats;
        share(slices_.size(), [&](size_t i) {
          stats += scanners_[thread].Scan(*slices_[i].shard, slices_[i].first, slices_[i].runs, readers);
        });
        costs[thread].scanned += stats;
        share(each, [&](size_t i) { jobs[i]->Reply(); });
      }
    };
    {
      std::vector<std::jthread> threads;
      while (threads.size() < scanners_.size()) threads.emplace_back(work, threads.size());
    }
    SearchCost all{.queries = frames.size() / each * each * kFrameQueries};
    for (const SearchCost& cost : costs) {
      all.replica_seconds += cost.replica_seconds;
      all.scanned += cost.scanned;
    }
    return all;
  }

  // The seconds that a line takes just now, with all threads at it.
  struct Limits {
    double look = 0;    // in a long look at a tile in the nearest cache
    double memory = 0;  // streamed from memory
  };
  Limits Measure(const std::string& frame) const {
    const Shard& first = *search_.shards[0];
    const std::unique_ptr<ScanJob> job = ScanJob::Parse(frame, first.dim());
    first.Prepare(*job);
    std::vector<Limits> each(scanners_.size());
    ParallelFor(each.size(), [&](size_t thread) {
      each[thread] = {LookTime(first, *job), 0};
      size_t lines = 0;
      uint64_t sum = 0;
      const double began = ThreadCpuSeconds();
      for (size_t i = thread; i < slices_.size(); i += each.size()) {
        const Tiles& tiles = slices_[i].shard->tiles();
        for (const Tiles::Run& run : tiles.runs().subspan(slices_[i].first, slices_[i].runs)) {
          for (size_t tile = run.first_tile; tile < run.first_tile + run.tiles; ++tile) {
            for (const Codes& codes : tiles.Block(tile)) sum += codes.high.words[0] + codes.low.words[0];
            lines += 2 * tiles.Block(tile).size();
          }
        }
      }
      asm volatile("" : : "r"(sum));
      each[thread].memory = (ThreadCpuSeconds() - began) / static_cast<double>(std::max<size_t>(1, lines));
    });
    Limits mean;
    for (const Limits& limits : each) {
      mean.look += limits.look / static_cast<double>(each.size());
      mean.memory += limits.memory / static_cast<double>(each.size());
    }
    return mean;
  }

 private:
  // Every item is hidden, so there is nothing to list.
  static double LookTime(const Shard& shard, const ScanJob& job) {
    constexpr size_t kVisitors = 64;
    const LookPlan& plan = shard.codebook().plan();
    size_t look = 6;
    while (!plan.bars(look)) --look;
    Bits hidden;
    hidden.words.fill(UINT64_MAX);
    const CodedTile tile = shard.tiles().Coded(0, hidden);
    const std::vector<Key> visitors(kVisitors, tile.key + (plan.From(look, tile.usual_class) << kLevelBits));
    std::vector<Pair> pairs((kVisitors * kTileItems) + kPadding);
    Ahead ahead;
    size_t lines = 0;
    const double began = ThreadCpuSeconds();
    for (int i = 0; i < 3000; ++i)
      lines += LookAtTile(tile, plan, visitors, &job.prepared(0).coded, ahead, pairs.data()).lines;
    return (ThreadCpuSeconds() - began) / static_cast<double>(lines);
  }

  struct Slice {
    const Shard* shard;
    size_t first;
    size_t runs;
  };

  const LocalSearch& search_;
  std::vector<Scanner> scanners_;
  std::vector<Slice> slices_;
};

void Time(const LocalSearch& search, MatrixView vectors, const Flags& flags) {
  std::vector<std::string> frames;
  const double began = ThreadCpuSeconds();
  for (size_t first = 0; first < flags.count; first += kFrameQueries)
    frames.push_back(
        SearchBatch(*search.searcher, QueriesFrom(vectors, first, kFrameQueries), nullptr).Plan());
  absl::PrintF("planning takes %.1f us\n",
               1e6 * (ThreadCpuSeconds() - began) / static_cast<double>(flags.count));

  Replica replica(search, flags.threads);
  const auto time = [&](size_t batch) {
    const SearchCost cost = replica.Scan(frames, std::max<size_t>(1, batch / kFrameQueries));
    const ScanStats& stats = cost.scanned;
    const auto each = [&](auto total) {
      return static_cast<double>(total) * search.searcher->shards() /
             static_cast<double>(cost.queries * search.shards.size());
    };
    absl::PrintF(
        "%4d a pass: %.1f us; %.0f sweeps, %.0f looks of %.1f lines, %.0f turns, %.0f sieved, %.0f rows, "
        "%.0f exact",
        batch, 1e6 * each(cost.replica_seconds), each(stats.sweeps), each(stats.visits - stats.sweeps),
        each(stats.lines) / each(stats.visits - stats.sweeps), each(stats.turns), each(stats.sieved),
        each(stats.rows), each(stats.exact));
    // The looks at full speed, or the codes and the rows at memory's, whichever takes longer.
    const Replica::Limits limits = replica.Measure(frames[0]);
    const size_t dim = search.searcher->dim();
    const double fetched = each((stats.tiles * 2 * search.shards[0]->tiles().Block(0).size()) +
                                (stats.rows * ByteWidth(dim) / 64));
    const double floor = std::max(each(stats.lines) * limits.look, fetched * limits.memory);
    absl::PrintF("; %.0f%% of the roofline, at %.2f ns a line of a look and %.1f from memory\n",
                 100 * floor / each(cost.replica_seconds), 1e9 * limits.look, 1e9 * limits.memory);
    std::fflush(stdout);
  };
  if (!flags.prompted) return void(std::ranges::for_each(flags.batches, time));
  for (size_t batch = 0; std::cin >> batch;) time(batch);
}

using Ids = std::vector<int64_t>;

std::vector<Ids> Answers(const LocalSearch& search, MatrixView vectors, size_t count,
                         SearchBatch::Mode mode) {
  constexpr size_t kBatch = 64;
  std::vector<Ids> answers(count);
  ParallelFor((count + kBatch - 1) / kBatch, [&](size_t number) {
    const size_t first = number * kBatch;
    const std::vector<Query> queries = QueriesFrom(vectors, first, std::min(kBatch, count - first));
    const auto keep = [&](size_t i, const Answer& answer) {
      answers[first + i].assign(answer.item_ids.begin(), answer.item_ids.end());
    };
    SearchCost cost;
    for (SearchBatch batch(*search.searcher, queries, nullptr, mode); !batch.finished();)
      search.RunRound(batch, keep, cost);
  });
  return answers;
}

void Check(const LocalSearch& search, MatrixView vectors, size_t count) {
  const std::vector<Ids> found = Answers(search, vectors, count, SearchBatch::Mode::kAsPublished);
  size_t missed = 0;
  size_t worst = 0;
  for (size_t i = 0; const Ids& exact : Answers(search, vectors, count, SearchBatch::Mode::kExact)) {
    const IdSet served(found[i++]);
    const size_t lost = std::ranges::count_if(exact, [&](int64_t id) { return !served.contains(id); });
    missed += lost;
    worst = std::max(worst, lost);
  }
  absl::PrintF("against exact search, %d queries missed %d items, and the worst %d\n", count, missed, worst);
}

void Run(const Flags& flags) {
  if (flags.avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  const std::string bytes = ReadFile(flags.queries).value();
  const std::span values(reinterpret_cast<const float*>(bytes.data()), bytes.size() / sizeof(float));
  pb::Calibration fitted;
  if (!flags.unfitted)
    fitted = FitSearch(flags.index, values, {.mean_recall = flags.mean_recall}, [](auto...) {}).value();
  absl::PrintF("spread %.3f, share %.3f; publish expects gateway %.1f us, replicas %.1f us\n",
               fitted.settings().cosine_spread(), fitted.settings().scanned_share(), fitted.gateway_cpu_us(),
               fitted.replica_cpu_us());
  const LocalSearch search = LocalSearch::Open(flags.index, fitted.settings(), flags.shards).value();
  const MatrixView vectors = ViewOf(values, search.searcher->dim());
  Time(search, vectors, flags);
  if (flags.checked > 0) Check(search, vectors, flags.checked);
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Flags flags;
  CLI::App app("Times the search of one index, on all cores that it may use");
  app.add_option("index", flags.index)->required();
  app.add_option("queries", flags.queries, "User vectors, as raw float32")->required();
  app.add_option("--count", flags.count, "Queries to time; the file repeats");
  app.add_option("--batch", flags.batches, "Queries in a pass")->check(CLI::Range(1U, genpin::kMostQueries));
  app.add_option("--check", flags.checked, "Compare this many with exact search");
  app.add_option("--shards", flags.shards, "Scan only this many, and scale the cost");
  app.add_option("--threads", flags.threads)->check(CLI::PositiveNumber);
  app.add_option("--mean-recall", flags.mean_recall);
  app.add_flag("--avx2", flags.avx2, "Leave AVX-512 unused");
  app.add_flag("--unfitted", flags.unfitted, "Search as for a generation of index format 2");
  app.add_flag("--prompted", flags.prompted, "Read the sizes of passes from the input, to take turns");
  CLI11_PARSE(app, argc, argv);
  genpin::Run(flags);
}
