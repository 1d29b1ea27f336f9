// The limits that containers and service managers set. `root` stands for "/".
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace genpin {

// The directories of this process's cgroup and of its ancestors, in version 2 and in version 1's hierarchy
// for `controller`. A container sees only some of them.
std::vector<Path> CgroupDirectories(std::string_view controller, const Path& root = "/");

struct CpuLimit {
  double cores = 0;     // 0 means none
  uint64_t cgroup = 0;  // the same for all processes of a machine that share the limit; 0 if none do
};

// The tightest quota on this process.
CpuLimit CpuQuota(const Path& root = "/");
// How often any quota has stopped this process so far.
uint64_t TimesThrottled(const Path& root = "/");

}  // namespace genpin
