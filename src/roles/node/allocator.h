#pragma once

#include <malloc.h>

namespace genpin {

// Call once, at the start of a gateway or a replica.
inline void PrepareProcessForFrames() {
  // Frames of up to megabytes come and go all the time. By default the allocator would give that memory
  // back to the kernel each time, and fault it in again page by page.
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
}

}  // namespace genpin
