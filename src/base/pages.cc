#include "base/pages.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include "absl/base/no_destructor.h"
#include "absl/synchronization/mutex.h"
#include "base/status.h"
#include "base/verified_parts.h"

namespace genpin {
namespace {

constexpr size_t kLeastPage = 4 << 10;
constexpr size_t kHugePage = 2 << 20;

// Huge pages that no Pages holds, and whose content the kernel may drop.
class SparePages {
 public:
  void Put(std::span<std::byte> pages) {
    madvise(pages.data(), pages.size(), MADV_FREE);
    const absl::MutexLock lock(mutex_);
    // They come out in rising order, so that unmapping them splits no mapping.
    for (size_t end = pages.size(); end > 0; end -= kHugePage) pages_.push_back(&pages[end - kHugePage]);
  }

  // Null if there is none.
  std::byte* Take() {
    const absl::MutexLock lock(mutex_);
    if (pages_.empty()) return nullptr;
    std::byte* const page = pages_.back();
    pages_.pop_back();
    return page;
  }

  size_t bytes() {
    const absl::MutexLock lock(mutex_);
    return pages_.size() * kHugePage;
  }

 private:
  absl::Mutex mutex_;
  std::vector<std::byte*> pages_ ABSL_GUARDED_BY(mutex_);
};

SparePages& Spare() {
  static absl::NoDestructor<SparePages> spare;
  return *spare;
}

std::span<std::byte> WholeHugePages(std::span<std::byte> aligned) {
  return aligned.first(aligned.size() / kHugePage * kHugePage);
}

void Unmap(std::byte* begin, const std::byte* end) {
  if (begin < end) munmap(begin, end - begin);
}

absl::Status NoMemory(size_t bytes) {
  const int error = errno;
  return absl::ErrnoToStatus(error, absl::StrCat("cannot get ", bytes, " bytes"));
}

}  // namespace

absl::StatusOr<Pages> Pages::Allocate(size_t bytes) {
  // A small block that lay apart from the others would take a page table of its own.
  const size_t alignment = bytes < kHugePage ? kLeastPage : kHugePage;
  const size_t mapped = bytes + alignment;
  void* address = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return NoMemory(bytes);
  Pages pages;
  pages.mapping_ = {static_cast<std::byte*>(address), mapped};
  const std::span aligned = pages.mapping_.subspan(-reinterpret_cast<uintptr_t>(address) % alignment, bytes);
  const std::span huge = WholeHugePages(aligned);
  madvise(huge.data(), huge.size(), MADV_HUGEPAGE);
  // The kernel hands out first what it got back last. A spare page is not simply written to again, because it
  // would stay on the kernel's list of cached files, and so pass for free memory.
  for (size_t offset = 0; offset < huge.size(); offset += kHugePage) {
    std::byte* const spare = Spare().Take();
    if (spare == nullptr) break;
    munmap(spare, kHugePage);
    for (size_t page = 0; page < kHugePage; page += kLeastPage) huge[offset + page] = {};
  }
  pages.bytes_ = aligned;
  return pages;
}

Pages::Pages(Pages&& other) noexcept
    : mapping_(std::exchange(other.mapping_, {})), bytes_(std::exchange(other.bytes_, {})) {}

Pages& Pages::operator=(Pages&& other) noexcept {
  std::swap(mapping_, other.mapping_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

Pages::~Pages() {
  std::byte* const end = mapping_.data() + mapping_.size();
  const std::span huge = WholeHugePages(bytes_);
  if (huge.empty()) {
    Unmap(mapping_.data(), end);
    return;
  }
  Unmap(mapping_.data(), huge.data());
  Unmap(huge.data() + huge.size(), end);
  Spare().Put(huge);
}

absl::StatusOr<uint64_t> PrivateMemory() {
  std::ifstream sums("/proc/self/smaps_rollup");
  if (!sums)
    return absl::UnavailableError(
        absl::StrCat("cannot tell how much memory is in use: ", std::strerror(errno)));
  uint64_t anonymous = 0;
  uint64_t lazily_free = 0;
  for (std::string word; sums >> word;) {
    if (word == "Anonymous:") sums >> anonymous;
    if (word == "LazyFree:") sums >> lazily_free;
  }
  return (anonymous - lazily_free) << 10;
}

int64_t RoughPrivateMemory() {
  int64_t mapped = 0;
  int64_t resident = 0;
  int64_t shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  return ((resident - shared) * sysconf(_SC_PAGESIZE)) - static_cast<int64_t>(Spare().bytes());
}

absl::StatusOr<Pages> ReadVerified(const Path& path, std::string_view sha256) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY, Caching::kNone));
  ASSIGN_OR_RETURN(std::vector<Pages> parts, ReadVerifiedParts(file, sha256, {}));
  return std::move(parts.front());
}

}  // namespace genpin
