#pragma once

#include <malloc.h>

#include <algorithm>
#include <climits>
#include <cstdint>

namespace genpin {

// Call once, at the start of a gateway or a replica.
inline void PrepareProcessForFrames() {
  // Frames of up to megabytes come and go all the time. By default the allocator would give that memory
  // back to the kernel each time, and fault it in again page by page.
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
}

// Call once, at the start of a replica. Hits are allocated by whichever thread finds them, and an arena keeps
// what is freed in it, so with an arena for each thread the peaks of all threads would add up. Threads
// that share one wait for each other, so there are as many as `memory` bytes hold.
inline void PrepareProcessForScans(uint64_t memory) {
  constexpr uint64_t kArenaHeapBytes = 64 << 20;  // glibc's
  mallopt(M_ARENA_MAX, static_cast<int>(std::clamp<uint64_t>(memory / kArenaHeapBytes, 1, INT_MAX)));
}

}  // namespace genpin
