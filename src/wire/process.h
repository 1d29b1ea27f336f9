#pragma once

#include <malloc.h>
#include <sys/resource.h>

namespace genpin {

// Call once, at the start of a gateway or a replica.
inline void PrepareProcessForFrames() {
  // Frames of up to megabytes come and go every tick. By default the allocator would give that memory
  // back to the kernel each time, and fault it in again page by page.
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
  // A gateway connects to every replica, which may be more than the usual soft limit of 1,024.
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
}

}  // namespace genpin
