#pragma once

#include <memory>
#include <span>
#include <vector>

#include "engine.h"
#include "search/format/description.h"

namespace genpin {

// The requests of one SearchBatch, on their way through all replicas.
struct Frame {
  std::unique_ptr<SearchBatch> batch;
  size_t first_query = 0;
  Job::Request request;
  std::vector<Job> jobs;  // one for each replica
};

// Replicas that hold the first shards of an index. They take turns on all threads, and each prepares every
// query for itself.
class Replicas {
 public:
  Replicas(const pb::IndexDescription& index, const pb::SearchSettings& settings, const Path& directory,
           size_t shards, size_t shards_each, size_t threads);

  struct Cost {
    double preparing_seconds = 0;  // and replying
    double scanning_seconds = 0;
    ScanStats work;
  };
  // Each replica scans each pass's frames together.
  Cost Scan(std::span<const std::vector<Frame*>> passes);

  std::vector<ScanReply> RepliesTo(const Frame& frame) const;

 private:
  struct Slice {
    const LoadedShard* shard;
    size_t first_run;
    size_t runs;
  };
  struct Replica {
    std::vector<uint32_t> numbers;
    std::vector<std::unique_ptr<LoadedShard>> shards;
    std::vector<Slice> slices;
  };

  std::vector<Replica> replicas_;
  std::vector<std::unique_ptr<ScanWorker>> workers_;
};

}  // namespace genpin
