#include "search/tower/arena.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <new>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"

namespace genpin {
namespace {

constexpr size_t kMost = Arena::kOwnBytes + Arena::kPoolBytes;
constexpr size_t kMoat = (Arena::kAddresses - kMost) / 2;
// ONNX Runtime's kernels want this alignment, and may read a little past a block's end.
constexpr size_t kMargin = 64;

Arena* arena = nullptr;

bool Lock(int file, int16_t type, size_t first, size_t bytes) {
  const flock range{.l_type = type,
                    .l_whence = SEEK_SET,
                    .l_start = static_cast<off_t>(first),
                    .l_len = static_cast<off_t>(bytes)};
  return fcntl(file, F_SETLK, &range) == 0;
}

}  // namespace

Arena::Arena(int pool) : pool_(pool) {
  void* const first =
      mmap(nullptr, kAddresses, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  PCHECK(first != MAP_FAILED);
  memory_ = static_cast<std::byte*>(first) + kMoat;
  PCHECK(mprotect(memory_, kMost, PROT_READ | PROT_WRITE) == 0);
  arena = this;
}

Arena::~Arena() {
  arena = nullptr;
  munmap(memory_ - kMoat, kAddresses);
}

void Arena::Grow(size_t end) {
  for (size_t loan = 0; loan < kLoans && allowed_ < end && end <= kMost; ++loan) {
    if (loans_[loan] || !Lock(pool_, F_WRLCK, loan, 1)) continue;
    loans_.set(loan);
    allowed_ += kOwnBytes;
  }
  if (end <= allowed_) return;
  denial_ =
      end > kMost
          ? absl::InvalidArgumentError(
                absl::StrFormat("the tower needs over %d MiB of memory for this request", kMost >> 20))
          : absl::ResourceExhaustedError("other requests hold the memory that the tower needs for this one");
  throw std::bad_alloc();
}

void* Arena::Take(size_t bytes) {
  const size_t size = ((std::min(bytes, kMost) / kMargin) + 2) * kMargin;
  size_t begin = blocks_.empty() ? 0 : blocks_.rbegin()->second;
  if (const auto gap = gaps_.lower_bound({size, 0}); gap != gaps_.end()) {
    const size_t rest = gap->first - size;
    begin = gap->second;
    gaps_.erase(gap);
    if (rest > 0) gaps_.emplace(rest, begin + size);
  }
  if (begin + size > allowed_) Grow(begin + size);
  touched_ = std::max(touched_, begin + size);
  blocks_.emplace(begin, begin + size);
  return memory_ + begin;
}

bool Arena::Return(const void* address) {
  const size_t offset = reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(memory_);
  if (offset >= kMost) return false;
  const auto block = blocks_.find(offset);
  CHECK(block != blocks_.end());
  const size_t end = block->second;
  const size_t below = block == blocks_.begin() ? 0 : std::prev(block)->second;
  gaps_.erase({offset - below, below});
  if (const auto next = blocks_.erase(block); next != blocks_.end()) {
    gaps_.erase({next->first - end, end});
    gaps_.emplace(next->first - below, below);
  }
  return true;
}

bool Arena::Wipe() {
  denial_ = absl::OkStatus();
  if (!blocks_.empty()) return false;
  std::memset(memory_, 0, std::min(touched_, kOwnBytes));
  touched_ = 0;
  if (loans_.none()) return true;
  madvise(memory_ + kOwnBytes, kPoolBytes, MADV_DONTNEED);
  Lock(pool_, F_UNLCK, 0, kLoans);
  loans_.reset();
  allowed_ = kOwnBytes;
  return true;
}

OrtAllocator* Arena::Allocator() {
  static OrtAllocator allocator = [] {
    OrtAllocator made{};
    made.version = ORT_API_VERSION;
    made.Info = [](const OrtAllocator*) -> const OrtMemoryInfo* {
      static const OrtMemoryInfo* const info =
          Ort::MemoryInfo::CreateCpu(OrtDeviceAllocator, OrtMemTypeDefault).release();
      return info;
    };
    made.Alloc = [](OrtAllocator*, size_t bytes) -> void* {
      if (arena != nullptr) return arena->Take(bytes);
      void* block = nullptr;
      if (bytes > PTRDIFF_MAX || posix_memalign(&block, kMargin, bytes + kMargin) != 0)
        throw std::bad_alloc();
      return block;
    };
    made.Free = [](OrtAllocator*, void* address) {
      if (arena == nullptr || !arena->Return(address)) std::free(address);
    };
    return made;
  }();
  return &allocator;
}

}  // namespace genpin
