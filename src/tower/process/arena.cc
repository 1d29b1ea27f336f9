#include "tower/process/arena.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <new>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"

namespace genpin {
namespace {

constexpr size_t kMost = Arena::kOwnBytes + Arena::kPoolBytes;
// Four times as far as a 32-bit index reaches.
constexpr size_t kMoat = size_t{64} << 30;
// Whole pages, on any machine.
constexpr size_t kGrain = 64 << 10;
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

// Terabytes lie unused between the heap and where the kernel puts mappings. So the addresses on each side
// need no reserving, which would count against a limit on addresses.
Arena::Arena(int pool) : pool_(pool) {
  auto* place = static_cast<std::byte*>(sbrk(0));
  place -= reinterpret_cast<uintptr_t>(place) % kLoanBytes;
  do {
    place += kMoat;
    memory_ = static_cast<std::byte*>(mmap(place, kMost, PROT_READ | PROT_WRITE,
                                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE,
                                           -1, 0));
  } while (memory_ == MAP_FAILED && errno == EEXIST);
  PCHECK(memory_ == place);
  arena = this;
}

Arena::~Arena() {
  arena = nullptr;
  munmap(memory_, kMost);
}

void Arena::Allow(size_t own_bytes, size_t pool_bytes) {
  own_ = std::min(own_bytes, kOwnBytes) / kGrain * kGrain;
  pool_loans_ = std::min(pool_bytes / kLoanBytes, kLoans);
  if (kept_ <= own_) return;
  madvise(memory_ + own_, kOwnBytes - own_, MADV_DONTNEED);
  kept_ = own_;
}

bool Arena::Borrow(size_t loans) {
  const size_t wanted = loans_.count() + loans;
  for (size_t loan = 0; loan < pool_loans_ && loans_.count() < wanted && wanted <= pool_loans_; ++loan) {
    if (!loans_[loan] && Lock(pool_, F_WRLCK, loan, 1)) loans_.set(loan);
  }
  if (loans_.count() == wanted) return true;
  denial_ = wanted <= pool_loans_                   ? Denial::kTaken
            : own_ + (wanted * kLoanBytes) <= kMost ? Denial::kNoRoom
                                                    : Denial::kTooLarge;
  return false;
}

bool Arena::BorrowForHeap() {
  if (!Borrow(1)) return false;
  ++heap_loans_;
  return true;
}

absl::Status Arena::denial() const {
  switch (denial_) {
    case Denial::kNone:
      return absl::OkStatus();
    case Denial::kTooLarge:
      return absl::InvalidArgumentError(
          absl::StrFormat("the tower needs over %d MiB of memory for this request", kMost >> 20));
    case Denial::kNoRoom:
      return absl::ResourceExhaustedError(absl::StrFormat(
          "the tower needs more memory for this request than the %d MiB that this gateway's limit leaves it",
          (own_ + (pool_loans_ * kLoanBytes)) >> 20));
    case Denial::kTaken:
      break;
  }
  return absl::ResourceExhaustedError("other requests hold the memory that the tower needs for this one");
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
  if (const size_t allowed = own_ + ((loans_.count() - heap_loans_) * kLoanBytes);
      begin + size > allowed && !Borrow((begin + size - allowed + kLoanBytes - 1) / kLoanBytes))
    throw std::bad_alloc();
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
  denial_ = Denial::kNone;
  if (!blocks_.empty() || heap_loans_ > 0) return false;
  const size_t own = std::min(std::exchange(touched_, 0), own_);
  std::memset(memory_, 0, own);
  kept_ = std::max(kept_, own);
  if (loans_.none()) return true;
  madvise(memory_ + own_, kMost - own_, MADV_DONTNEED);
  Lock(pool_, F_UNLCK, 0, kLoans);
  loans_.reset();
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
