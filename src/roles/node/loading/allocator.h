#pragma once

#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <climits>
#include <cstdint>

#include "base/threads.h"

namespace genpin {

// Frames of up to megabytes come and go all the time. By default the allocator would give that memory back to
// the kernel each time, and fault it in again page by page. But each thread's heap keeps its own, which no
// other thread can free. So together they keep no more than an eighth of `spare`.
inline void KeepFreedMemory(uint64_t spare) {
  constexpr uint64_t kLeast = 128 << 10;
  constexpr uint64_t kMost = 32 << 20;
  static std::atomic<uint64_t> kept = 0;
  const uint64_t threads = (2 * CoreCount()) + 8;
  const uint64_t each = std::bit_floor(std::clamp(spare / 8 / threads, kLeast, kMost));
  if (kept.exchange(each) == each) return;
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(each));
}

// Call after freeing megabytes. The heaps would keep tens of them in their gaps, which matters only if little
// is `spare`. Otherwise it is not worth locking the request threads' heaps.
inline void ReturnFreedMemoryIfShort(uint64_t spare) {
  if (spare < 256 << 20) malloc_trim(0);
}

// Call once, at the start of a replica. Hits are allocated by whichever thread finds them, and an arena keeps
// what is freed in it, so with an arena for each thread the peaks of all threads would add up. Threads
// that share one wait for each other, so there are as many as `memory` bytes hold.
inline void PrepareProcessForScans(uint64_t memory) {
  constexpr uint64_t kArenaHeapBytes = 64 << 20;  // glibc's
  mallopt(M_ARENA_MAX, static_cast<int>(std::clamp<uint64_t>(memory / kArenaHeapBytes, 1, INT_MAX)));
}

}  // namespace genpin
