// Bounds on the CPU time and the memory of one run of a tower, whatever its graph does.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

#include "absl/status/status.h"

namespace genpin {

// Applies to the calling thread while it lives. Operators get their outputs from Allocator(), which
// ends the run by throwing, as any allocator may. So a run stops between operators, never within one.
class RunBudget {
 public:
  static constexpr int64_t kOwnBytes = 16 << 20;
  static constexpr int64_t kPoolBytes = 256 << 20;

  // What the run holds beyond kOwnBytes comes from a pool of kPoolBytes. If `shared`, that is the
  // process's one pool, so that many threads cannot each take as much.
  RunBudget(double cpu_seconds, bool shared);
  RunBudget(const RunBudget&) = delete;
  RunBudget& operator=(const RunBudget&) = delete;
  ~RunBudget();

  // Why the run was stopped, if it was.
  const absl::Status& status() const { return status_; }

  static OrtAllocator* Allocator();
  // Throws as the allocator would, for a loop that may never call it.
  static void CheckTime();
  // The run's tensors have lost their owners, so the budget frees those that are left at its end.
  static void NoteCrash();

 private:
  // Lies before each block. The blocks of a run form a ring.
  struct Header {
    void Unlink();

    int64_t bytes = 0;
    Header* previous = this;
    Header* next = this;
  };

  void Take(size_t bytes);
  // Returns how much of the pool is then in use.
  int64_t Hold(int64_t bytes);
  [[noreturn]] void Stop(absl::Status why);

  const double cpu_seconds_;
  std::chrono::steady_clock::time_point next_check_;
  std::optional<double> cpu_began_;
  int64_t held_ = 0;
  std::atomic<int64_t> own_pool_ = 0;
  std::atomic<int64_t>& pool_;
  absl::Status status_;
  Header blocks_;
  bool crashed_ = false;
};

}  // namespace genpin
