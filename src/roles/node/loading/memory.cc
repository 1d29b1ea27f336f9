#include "roles/node/loading/memory.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <fstream>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/cgroup.h"
#include "base/pages.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"
#include "search/format/description.h"

namespace genpin {
namespace {

bool IsShortage(int error) { return error == EMFILE || error == ENFILE || error == ENOMEM; }

uint64_t MachineMemory() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

}  // namespace

std::optional<uint64_t> SystemMemoryLimit(const Path& root) {
  uint64_t least = MachineMemory();
  errno = 0;
  const std::vector<Path> directories = CgroupDirectories("memory", root);
  if (IsShortage(errno)) return std::nullopt;
  for (const Path& directory : directories) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      uint64_t limit = 0;  // "max" is no number, and means no limit
      if (std::ifstream(directory / file) >> limit) least = std::min(least, limit);
      if (IsShortage(errno)) return std::nullopt;
    }
  }
  return least;
}

uint64_t MemoryLimit(uint64_t given) {
  static std::atomic<uint64_t> last = MachineMemory();
  return given != 0 ? given : last = SystemMemoryLimit().value_or(last);
}

uint64_t MemoryToLoad(const pb::Manifest& manifest, std::optional<uint32_t> shard) {
  const pb::IndexDescription& index = manifest.index();
  return shard ? ShardLoadBytes(index, manifest.calibration().settings(), *shard)
               : SampleLoadBytes(index) + TowerLoadBytes(manifest);
}

absl::StatusOr<uint64_t> MemoryInUse() {
  ASSIGN_OR_RETURN(const uint64_t own, PrivateMemory());
  return own + ChildMemory::OfAll();
}

uint64_t AnonymousMemory() {
  static std::atomic<uint64_t> last = 0;
  return last = MemoryInUse().value_or(last.load());
}

uint64_t RecentMemory::At(Instant now) {
  if (now < due_) return bytes_;
  due_ = now + std::chrono::seconds(1);
  const int64_t rough = RoughPrivateMemory() + static_cast<int64_t>(ChildMemory::OfAll());
  if (bytes_ > 0 && std::cmp_less(std::abs(rough - rough_), bytes_ / 50)) return bytes_;
  rough_ = rough;
  return bytes_ = AnonymousMemory();
}

uint64_t RequestMemory(uint64_t held, uint64_t limit) { return std::max(limit, held + kHeadroom) - held; }

uint64_t ScanMemory(uint64_t loaded, uint64_t limit) {
  return std::min(MostScanMemory(limit), RequestMemory(loaded, limit));
}

absl::Status CheckFits(uint64_t needed, uint64_t used, uint64_t limit, uint64_t for_requests) {
  if (needed + used + for_requests <= limit) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "it needs %d MiB of memory, beside %d MiB in use and %d MiB kept for requests, and the limit is "
      "%d MiB; give the node more memory, or abort and publish a smaller generation",
      needed >> 20, used >> 20, for_requests >> 20, limit >> 20));
}

}  // namespace genpin
