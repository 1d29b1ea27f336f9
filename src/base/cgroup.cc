#include "base/cgroup.h"

#include <sys/stat.h>

#include <fstream>
#include <string>

#include "absl/algorithm/container.h"
#include "absl/strings/str_split.h"

namespace genpin {

std::vector<Path> CgroupDirectories(std::string_view controller, const Path& root) {
  std::vector<Path> directories;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const bool version_2 = fields[1].empty();
    const std::vector<std::string_view> controllers = absl::StrSplit(fields[1], ',');
    if (!version_2 && !absl::c_linear_search(controllers, controller)) continue;
    const Path mount = root / "sys/fs/cgroup" / (version_2 ? "" : controller);
    for (Path group = Path(fields[2]).relative_path();; group = group.parent_path()) {
      directories.push_back(mount / group);
      if (group.empty()) break;
    }
  }
  return directories;
}

CpuLimit CpuQuota(const Path& root) {
  CpuLimit least;
  for (const Path& directory : CgroupDirectories("cpu", root)) {
    // "max" and -1 mean no quota.
    double quota = 0;
    double period = 0;
    if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
      std::ifstream(directory / "cpu.cfs_period_us") >> period;
    }
    struct stat facts{};
    if (quota <= 0 || period <= 0 || stat(directory.c_str(), &facts) != 0) continue;
    // Of two equal quotas the outer one counts, as more may share it.
    if (least.cores == 0 || quota / period <= least.cores) least = {quota / period, facts.st_ino};
  }
  return least;
}

uint64_t TimesThrottled(const Path& root) {
  uint64_t all = 0;
  for (const Path& directory : CgroupDirectories("cpu", root)) {
    std::ifstream counts(directory / "cpu.stat");
    uint64_t count = 0;
    for (std::string name; counts >> name >> count;) all += name == "nr_throttled" ? count : 0;
  }
  return all;
}

}  // namespace genpin
