#include "base/pages.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <thread>
#include <utility>

#include "base/sha256.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr size_t kHugePage = 2 << 20;
constexpr size_t kPiece = 256 << 10;  // hashed while it is still in the cache
constexpr size_t kReleasedAtOnce = 4 * kHugePage;

thread_local Duration release_pause{};

}  // namespace

absl::StatusOr<Pages> Pages::Allocate(size_t bytes) {
  const size_t mapped = bytes + kHugePage;
  void* address = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, absl::StrCat("cannot get ", bytes, " bytes"));
  Pages pages;
  pages.mapping_ = {static_cast<std::byte*>(address), mapped};
  pages.bytes_ = pages.mapping_.subspan(-reinterpret_cast<uintptr_t>(address) % kHugePage, bytes);
  madvise(pages.bytes_.data(), bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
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
  // Unlike munmap, this does not hold up the page faults of other threads.
  for (size_t offset = 0; release_pause > Duration() && offset < bytes_.size(); offset += kReleasedAtOnce) {
    const size_t size = std::min(kReleasedAtOnce, bytes_.size() - offset);
    madvise(bytes_.data() + offset, size, MADV_DONTNEED);
    std::this_thread::sleep_for(release_pause * size / kReleasedAtOnce);
  }
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

GradualRelease::GradualRelease(Duration pause) : before_(std::exchange(release_pause, pause)) {}

GradualRelease::~GradualRelease() { release_pause = before_; }

absl::StatusOr<Pages> ReadVerified(const Path& path, std::string_view sha256) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  ASSIGN_OR_RETURN(Pages pages, Pages::Allocate(size));
  Sha256 hash;
  for (uint64_t offset = 0; offset < size; offset += kPiece) {
    const std::span piece = pages.bytes().subspan(offset, std::min(kPiece, size - offset));
    RETURN_IF_ERROR(file.Read(offset, piece.data(), piece.size()));
    hash.Update({reinterpret_cast<const char*>(piece.data()), piece.size()});
  }
  if (hash.Finish() != sha256) return absl::DataLossError(path.string() + " does not match its checksum");
  return pages;
}

}  // namespace genpin
