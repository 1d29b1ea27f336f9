// The memory of a tower's runs.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/status/status.h"

namespace genpin {

// While it lives, all tensors of its process lie here, far from anything else, and are wiped after each run.
// So an operator that strays from its tensor meets only its own request's data, or crashes. For a process
// with one thread.
class Arena {
 public:
  static constexpr size_t kOwnBytes = 16 << 20;
  static constexpr size_t kPoolBytes = 256 << 20;
  // With unusable ones on each side, as far as a 32-bit index reaches.
  static constexpr size_t kAddresses = (size_t{32} << 30) + kOwnBytes + kPoolBytes;

  // What a run needs beyond kOwnBytes is borrowed from a pool of kPoolBytes. Processes share it by locking
  // bytes of the file `pool`, so the kernel returns the loan of one that dies.
  explicit Arena(int pool);
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // Takes from the process's Arena, or from the heap if there is none. It throws if it may not give.
  static OrtAllocator* Allocator();

  // Why the present run was denied memory, if it was.
  const absl::Status& denial() const { return denial_; }
  // Ends a run. False if that kept some tensor, which could then reach the next one.
  bool Wipe();

 private:
  static constexpr size_t kLoans = kPoolBytes / kOwnBytes;

  void* Take(size_t bytes);
  bool Return(const void* address);
  void Grow(size_t end);

  const int pool_;
  std::byte* memory_;
  // A loop may keep a tensor for each turn, so neither is searched from end to end.
  absl::btree_map<size_t, size_t> blocks_;           // in use: from its beginning to its end
  absl::btree_set<std::pair<size_t, size_t>> gaps_;  // below the last block: the size and the beginning
  size_t touched_ = 0;
  size_t allowed_ = kOwnBytes;
  std::bitset<kLoans> loans_;
  absl::Status denial_;
};

}  // namespace genpin
