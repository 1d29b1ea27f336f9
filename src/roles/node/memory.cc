#include "roles/node/memory.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "absl/strings/str_format.h"
#include "base/cgroup.h"
#include "base/pages.h"
#include "rollout/manifest/manifest.h"
#include "search/format/description.h"

namespace genpin {
namespace {

// For frames and requests in flight, and a download's buffers.
constexpr uint64_t kHeadroom = 32 << 20;

}  // namespace

uint64_t SystemMemoryLimit(const Path& root) {
  auto least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const Path& directory : CgroupDirectories("memory", root)) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      uint64_t limit = 0;  // "max" is no number, and means no limit
      if (std::ifstream(directory / file) >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

uint64_t MemoryToLoad(const pb::Manifest& manifest, std::optional<uint32_t> shard) {
  const pb::IndexDescription& index = manifest.index();
  return shard ? ShardLoadBytes(index, *shard) : SampleLoadBytes(index) + TowerLoadBytes(manifest);
}

uint64_t AnonymousMemory() { return PrivateMemory() + ChildrenMemory(); }

uint64_t ScanMemory(uint64_t loaded, uint64_t limit) {
  return std::min(MostScanMemory(limit), std::max(limit, loaded + kHeadroom) - loaded);
}

absl::Status CheckFits(uint64_t needed, uint64_t used, uint64_t limit) {
  if (needed + used + kHeadroom <= limit) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "it needs %d MiB of memory, beside %d MiB in use and %d MiB kept for requests, and the limit is "
      "%d MiB; give the node more memory, or abort and publish a smaller generation",
      needed >> 20, used >> 20, kHeadroom >> 20, limit >> 20));
}

absl::Status CheckFitsNow(uint64_t needed, uint64_t limit) {
  if (CheckFits(needed, AnonymousMemory(), limit).ok()) return absl::OkStatus();
  // Only now, because it locks the request threads' heaps, perhaps from a thread of low priority.
  malloc_trim(0);
  return CheckFits(needed, AnonymousMemory(), limit);
}

}  // namespace genpin
