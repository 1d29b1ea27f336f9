#include "replicas.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <barrier>
#include <thread>

#include "base/threads.h"

namespace genpin {

Replicas::Replicas(const pb::IndexDescription& index, const pb::SearchSettings& settings,
                   const Path& directory, size_t shards, size_t shards_each, size_t threads)
    : workers_(threads) {
  std::ranges::generate(workers_, NewWorker);
  for (uint32_t number = 0; number < shards; ++number) {
    Replica& replica = number % shards_each == 0 ? replicas_.emplace_back() : replicas_.back();
    replica.numbers.push_back(number);
    const LoadedShard& shard = *replica.shards.emplace_back(
        LoadShard(index, settings, number, directory / index.shards(static_cast<int>(number)).name()));
    for (size_t run = 0; run < shard.runs(); run += SliceRuns())
      replica.slices.emplace_back(&shard, run, std::min(SliceRuns(), shard.runs() - run));
  }
}

Replicas::Cost Replicas::Scan(std::span<const std::vector<Frame*>> passes) {
  for (const std::vector<Frame*>& frames : passes) {
    for (Frame* frame : frames) frame->jobs = std::vector<Job>(replicas_.size());
  }
  std::vector<Cost> costs(workers_.size());
  std::atomic<size_t> next = 0;
  std::barrier meet(std::ssize(workers_), [&]() noexcept { next = 0; });
  // Does the steps that no other thread has taken, and waits for them off the clock.
  const auto share = [&](size_t steps, absl::FunctionRef<void(size_t)> step) {
    const double began = ThreadCpuSeconds();
    for (size_t i = next++; i < steps; i = next++) step(i);
    const double seconds = ThreadCpuSeconds() - began;
    meet.arrive_and_wait();
    return seconds;
  };
  const auto work = [&](size_t thread) {
    pthread_setname_np(pthread_self(), "scan");  // so that a profile can leave out the planning
    Cost cost;
    std::vector<ScanReader> readers;
    for (const std::vector<Frame*>& frames : passes) {
      for (size_t at = 0; const Replica& replica : replicas_) {
        cost.preparing_seconds += share(frames.size(), [&](size_t i) {
          frames[i]->jobs[at].Start(frames[i]->request, *frames[i]->batch, *replica.shards[0]);
        });
        readers.clear();
        for (const Frame* frame : frames) readers.push_back(frame->jobs[at].reader());
        cost.scanning_seconds += share(replica.slices.size(), [&](size_t i) {
          const Slice& slice = replica.slices[i];
          cost.work += workers_[thread]->Scan(*slice.shard, slice.first_run, slice.runs, readers);
        });
        cost.preparing_seconds += share(frames.size(), [&](size_t i) { frames[i]->jobs[at].Finish(); });
        ++at;
      }
    }
    costs[thread] = cost;
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() < workers_.size()) threads.emplace_back(work, threads.size());
  }
  Cost all;
  for (const Cost& cost : costs) {
    all.preparing_seconds += cost.preparing_seconds;
    all.scanning_seconds += cost.scanning_seconds;
    all.work += cost.work;
  }
  return all;
}

std::vector<ScanReply> Replicas::RepliesTo(const Frame& frame) const {
  std::vector<ScanReply> replies;
  replies.reserve(replicas_.size());
  for (size_t at = 0; const Replica& replica : replicas_)
    replies.push_back(frame.jobs[at++].ReplyOf(replica.numbers));
  return replies;
}

}  // namespace genpin
