#include "roles/node/memory.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>
#include <vector>

#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"

namespace genpin {
namespace {

// For frames and requests in flight, and a download's buffers.
constexpr uint64_t kHeadroom = 32 << 20;
constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

uint64_t LeastOnTheWayUp(const Path& mount, Path group, const char* file) {
  for (uint64_t least = kUnlimited;; group = group.parent_path()) {
    uint64_t limit = 0;  // "max" is no number, and means no limit
    if (std::ifstream(mount / group / file) >> limit) least = std::min(least, limit);
    if (group.empty()) return least;
  }
}

}  // namespace

uint64_t SystemMemoryLimit(const Path& root) {
  auto least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const Path mount = root / "sys/fs/cgroup";
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const Path group = Path(fields[2]).relative_path();
    if (fields[1].empty()) {
      least = std::min(least, LeastOnTheWayUp(mount, group, "memory.max"));
    } else if (fields[1] == "memory") {
      least = std::min(least, LeastOnTheWayUp(mount / "memory", group, "memory.limit_in_bytes"));
    }
  }
  return least;
}

uint64_t AnonymousMemory() {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  uint64_t from_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> from_files;
  return (resident - from_files) * sysconf(_SC_PAGESIZE);
}

absl::Status CheckFits(uint64_t needed, uint64_t used, uint64_t limit) {
  if (needed + used + kHeadroom <= limit) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "it needs %d MiB of memory, beside %d MiB in use and %d MiB kept for requests, and the limit is "
      "%d MiB; give the node more memory, or abort and publish a smaller generation",
      needed >> 20, used >> 20, kHeadroom >> 20, limit >> 20));
}

}  // namespace genpin
