// Answers frames from the shard data that they name.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "io/frames/frame.h"
#include "io/net/event_loop.h"
#include "roles/node/node.h"
#include "search/scan/scanner.h"

namespace genpin {

// One shard of one generation.
struct ReplicaGeneration : Resident {
  // A Loader.
  static absl::StatusOr<std::unique_ptr<Resident>> Load(const LocalGeneration& files);

  std::unique_ptr<Shard> data;
};

// One thread at a time.
class FrameScanner {
 public:
  struct Result {
    std::vector<Frame> replies;  // one for each request, with only the sections and the times set
    ScanStats stats;
    size_t queries = 0;
  };

  // Scans on the calling thread, unless a scan would take long and `cores` allows more.
  explicit FrameScanner(size_t cores) : cores_(cores) {}

  // All sections of all frames share one pass over the shard.
  Result Scan(const Shard& shard, std::span<const Frame* const> requests);

 private:
  struct Slice {
    std::span<const std::string_view> requests;
    std::span<std::string> replies;
    ScanStats stats;
    size_t queries = 0;
    double cpu_seconds = 0;
  };

  size_t SliceCount(double bytes, size_t sections);
  void Run(const Shard& shard, std::span<Slice> slices);

  const size_t cores_;
  double seconds_per_byte_ = 0;  // of recent requests
  double cores_gained_ = 1;      // CPU time over wall time, in recent scans
  EventLoop helpers_{"scan helper", 0};
};

}  // namespace genpin
