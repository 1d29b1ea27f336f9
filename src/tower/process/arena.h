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
  // The most, and what it allows at first.
  static constexpr size_t kOwnBytes = 16 << 20;
  static constexpr size_t kPoolBytes = 256 << 20;
  static constexpr size_t kLoanBytes = 4 << 20;

  // What a run needs beyond its own bytes is borrowed from a pool. Processes share it by locking bytes of
  // the file `pool`, so the kernel returns the loan of one that dies.
  explicit Arena(int pool);
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // Takes from the process's Arena, or from the heap if there is none. It throws if it may not give.
  static OrtAllocator* Allocator();

  // Between runs.
  void Allow(size_t own_bytes, size_t pool_bytes);
  // Takes kLoanBytes of the pool for the heap, until this process ends.
  bool BorrowForHeap();

  // Why the present run was denied memory, if it was.
  absl::Status denial() const;
  // Ends a run. False if the process must end too: the run has kept some tensor, which could then reach the
  // next one, or has borrowed for the heap.
  bool Wipe();
  // What stays in memory between runs.
  size_t kept_bytes() const { return kept_; }

 private:
  static constexpr size_t kLoans = kPoolBytes / kLoanBytes;
  // No text, since the heap may be what is short.
  enum class Denial : uint8_t { kNone, kTooLarge, kNoRoom, kTaken };

  bool Borrow(size_t loans);
  void* Take(size_t bytes);
  bool Return(const void* address);

  const int pool_;
  std::byte* memory_ = nullptr;
  // A loop may keep a tensor for each turn, so neither is searched from end to end.
  absl::btree_map<size_t, size_t> blocks_;           // in use: from its beginning to its end
  absl::btree_set<std::pair<size_t, size_t>> gaps_;  // below the last block: the size and the beginning
  size_t touched_ = 0;
  size_t kept_ = 0;
  size_t own_ = kOwnBytes;
  size_t pool_loans_ = kLoans;
  std::bitset<kLoans> loans_;
  size_t heap_loans_ = 0;
  Denial denial_ = Denial::kNone;
};

}  // namespace genpin
