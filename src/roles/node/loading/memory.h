// How much memory a node may use and does use. ledger.h decides what gets it.
#pragma once

#include <cstdint>
#include <optional>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "base/file.h"
#include "genpin/internal/manifest.pb.h"

namespace genpin {

// For frames and requests in flight, and a download's buffers.
inline constexpr uint64_t kHeadroom = 32 << 20;

// The least of the machine's memory and the limits of this process's cgroup and its ancestors.
// `root` stands for "/". None if this process is short of what it takes to read them.
std::optional<uint64_t> SystemMemoryLimit(const Path& root = "/");
// `given`, or if that is 0, the system's as it was last read.
uint64_t MemoryLimit(uint64_t given);

// The most that a shard, or else a gateway's part of a generation, takes while it loads.
uint64_t MemoryToLoad(const pb::Manifest& manifest, std::optional<uint32_t> shard);

// The memory of this process and its children that the kernel cannot take back.
absl::StatusOr<uint64_t> MemoryInUse();
// The same, as it was last read.
uint64_t AnonymousMemory();

// The same for a figure that may be a second old, or 2% off. A reading walks all of the process's pages, and
// a stream of takedowns wakes a node many times a second.
class RecentMemory {
 public:
  uint64_t At(Instant now);

 private:
  Instant due_ = Instant::min();
  uint64_t bytes_ = 0;
  int64_t rough_ = 0;  // at the last reading
};

// What `held` bytes leave, but never less than a load keeps free.
uint64_t RequestMemory(uint64_t held, uint64_t limit);

// For a replica's waiting scans: at most, and beside shards of `loaded` bytes.
inline uint64_t MostScanMemory(uint64_t limit) { return limit / 4; }
uint64_t ScanMemory(uint64_t loaded, uint64_t limit);

// RESOURCE_EXHAUSTED, with the sizes, unless `needed` fits beside `used` and `for_requests`.
absl::Status CheckFits(uint64_t needed, uint64_t used, uint64_t limit, uint64_t for_requests = kHeadroom);

}  // namespace genpin
