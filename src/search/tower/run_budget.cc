#include "search/tower/run_budget.h"

#include <algorithm>
#include <cstdlib>
#include <new>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/threads.h"

namespace genpin {
namespace {

using Clock = std::chrono::steady_clock;

// The CPU clock is a system call, which a run of ordinary length never makes. It decides, and not the
// wall clock, so that a busy or paused machine stops no run.
constexpr auto kCheckEvery = std::chrono::microseconds(500);
// Room for a block's header. ONNX Runtime's kernels want this alignment, and may read a little
// past a block's end.
constexpr size_t kMargin = 64;

thread_local RunBudget* current = nullptr;
std::atomic<int64_t> shared_pool = 0;

int64_t Borrowed(int64_t held) { return std::max<int64_t>(held - RunBudget::kOwnBytes, 0); }

}  // namespace

RunBudget::RunBudget(double cpu_seconds, bool shared)
    : cpu_seconds_(cpu_seconds),
      next_check_(Clock::now() + kCheckEvery),
      pool_(shared ? shared_pool : own_pool_) {
  current = this;
}

RunBudget::~RunBudget() {
  while (blocks_.next != &blocks_) {
    Header* const left = blocks_.next;
    left->Unlink();
    if (crashed_) std::free(left);
  }
  Hold(-held_);
  current = nullptr;
}

void RunBudget::Header::Unlink() {
  previous->next = next;
  next->previous = previous;
  previous = next = this;
}

void RunBudget::NoteCrash() { current->crashed_ = true; }

void RunBudget::Stop(absl::Status why) {
  status_ = std::move(why);
  throw std::bad_alloc();
}

void RunBudget::CheckTime() {
  if (current == nullptr) return;
  RunBudget& run = *current;
  const Clock::time_point now = Clock::now();
  if (now < run.next_check_) return;
  run.next_check_ = now + kCheckEvery;
  const double cpu = ThreadCpuSeconds();
  if (!run.cpu_began_) run.cpu_began_ = cpu;
  if (cpu - *run.cpu_began_ <= run.cpu_seconds_) return;
  run.Stop(absl::InvalidArgumentError(
      absl::StrFormat("the tower was stopped after %.0f ms of CPU on this request", 1e3 * run.cpu_seconds_)));
}

int64_t RunBudget::Hold(int64_t bytes) {
  const int64_t more = Borrowed(held_ + bytes) - Borrowed(held_);
  held_ += bytes;
  return more == 0 ? 0 : pool_ += more;
}

void RunBudget::Take(size_t bytes) {
  if (std::cmp_greater(bytes, kOwnBytes + kPoolBytes - held_)) {
    Stop(absl::InvalidArgumentError(absl::StrFormat("the tower needs over %d MiB of memory for this request",
                                                    (kOwnBytes + kPoolBytes) >> 20)));
  }
  if (Hold(static_cast<int64_t>(bytes)) <= kPoolBytes) return;
  Hold(-static_cast<int64_t>(bytes));
  Stop(absl::ResourceExhaustedError("other requests hold the memory that the tower needs for this one"));
}

OrtAllocator* RunBudget::Allocator() {
  static OrtAllocator allocator = [] {
    OrtAllocator made{};
    made.version = ORT_API_VERSION;
    made.Info = [](const OrtAllocator*) -> const OrtMemoryInfo* {
      static const OrtMemoryInfo* const info =
          Ort::MemoryInfo::CreateCpu(OrtDeviceAllocator, OrtMemTypeDefault).release();
      return info;
    };
    made.Alloc = [](OrtAllocator*, size_t bytes) -> void* {
      CheckTime();
      if (current != nullptr) current->Take(bytes);
      void* block = nullptr;
      if (bytes > PTRDIFF_MAX || posix_memalign(&block, kMargin, bytes + (2 * kMargin)) != 0)
        throw std::bad_alloc();
      auto* header = new (block) Header{.bytes = static_cast<int64_t>(bytes)};
      if (current != nullptr) {
        header->previous = &current->blocks_;
        header->next = std::exchange(current->blocks_.next, header);
        header->next->previous = header;
      }
      return static_cast<std::byte*>(block) + kMargin;
    };
    made.Free = [](OrtAllocator*, void* address) {
      if (address == nullptr) return;
      auto* header = reinterpret_cast<Header*>(static_cast<std::byte*>(address) - kMargin);
      if (current != nullptr) current->Hold(-header->bytes);
      header->Unlink();
      std::free(header);
    };
    return made;
  }();
  return &allocator;
}

}  // namespace genpin
