// The calls that a gateway and a replica make to search. This also compiles with release 0.5.0.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "search/plan/search_batch.h"
#include "search/scan/scanner.h"
#if __has_include("search/cpu/cpu_back_end.h")
#include "search/cpu/cpu_back_end.h"
#endif

namespace genpin {

using Tallies = std::map<std::string_view, double>;
using OnAnswer = absl::FunctionRef<void(size_t, const Answer&)>;

#if __has_include("search/scan/back_end.h")

inline std::unique_ptr<LoadedShard> LoadShard(const pb::IndexDescription& index,
                                              const pb::SearchSettings& settings, uint32_t shard,
                                              const Path& path) {
  return CpuBackEnd().Load(index, settings, shard, path).value();
}

inline size_t SliceRuns() { return CpuBackEnd().slice_runs(); }

// One request of a SearchBatch, on one replica.
class Job {
 public:
  using Request = std::string;

  void Start(const Request& request, const SearchBatch& batch, const LoadedShard& shard) {
    job_ = ScanJob::Parse(request, shard.dim(), batch.sections(), shard.attributes().schema());
    shard.Prepare(*job_);
  }
  ScanReader reader() const { return {job_.get()}; }
  void Finish() { reply_ = std::exchange(job_, nullptr)->Reply(); }
  ScanReply ReplyOf(std::span<const uint32_t> shards) const { return {shards, reply_}; }

 private:
  std::unique_ptr<ScanJob> job_;
  std::string reply_;
};

inline std::unique_ptr<ScanWorker> NewWorker() { return CpuBackEnd().NewWorker(); }

inline uint64_t Rotations(const ScanStats& work) { return work.rotations; }

// Also counts the bars that the queries took, and why they go round again.
inline void Merge(SearchBatch& batch, std::string_view request, size_t dim,
                  std::span<const ScanReply> replies, OnAnswer on_answer, Tallies& tallies) {
  for (QueryHeader header; Consume(request, &header); request.remove_prefix(dim * sizeof(float))) {
    if (header.caution == Caution::kLoose) tallies["extra_depth"] += header.extra_depth;
    if (header.caution == Caution::kAnyLook) tallies["strict_percent"] += 100;
  }
  for (size_t i = 0; const uint32_t count : batch.Merge(replies, on_answer)) {
    if (count > 0) tallies[kSetbackNames[i]] += 100. * count;
    ++i;
  }
}

#else

using LoadedShard = Shard;
using ScanWorker = Scanner;
using ScanReader = ScanJob*;

inline std::unique_ptr<Shard> LoadShard(const pb::IndexDescription& index, const pb::SearchSettings& settings,
                                        uint32_t shard, const Path& path) {
  return Shard::Open(index, settings, shard, path).value();
}

inline size_t SliceRuns() { return 8; }

class Job {
 public:
  using Request = std::string;

  void Start(const Request& request, const SearchBatch& /*batch*/, const Shard& shard) {
    job_ = ScanJob::Parse(request, shard.dim());
    job_->Prepare(shard);
  }
  ScanJob* reader() const { return job_.get(); }
  void Finish() { reply_ = std::exchange(job_, nullptr)->Reply(); }
  ScanReply ReplyOf(std::span<const uint32_t> shards) const { return {shards, reply_}; }

 private:
  std::unique_ptr<ScanJob> job_;
  std::string reply_;
};

inline std::unique_ptr<Scanner> NewWorker() { return std::make_unique<Scanner>(); }

inline uint64_t Rotations(const ScanStats&) { return 0; }

inline void Merge(SearchBatch& batch, std::string_view, size_t, std::span<const ScanReply> replies,
                  OnAnswer on_answer, Tallies&) {
  batch.Merge(replies, on_answer);
}

#endif

}  // namespace genpin
