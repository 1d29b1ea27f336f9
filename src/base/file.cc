#include "base/file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"

namespace genpin {
namespace {

// The page cache holds a file in aligned blocks of up to this size, and drops only whole ones.
constexpr uint64_t kCacheBlock = 2 << 20;

uint64_t BlockStart(uint64_t offset) { return offset / kCacheBlock * kCacheBlock; }

absl::Status Failure(std::string_view action, const Path& path) {
  const int error = errno;
  return absl::ErrnoToStatus(error, absl::StrCat("cannot ", action, " ", path.string()));
}

// After a call that failed: whether to make it again, now that the descriptor is ready.
bool AwaitRetry(int descriptor, int16_t event) {
  if (errno != EAGAIN) return errno == EINTR;
  pollfd ready{.fd = descriptor, .events = event, .revents = 0};
  return poll(&ready, 1, -1) >= 0 || errno == EINTR;
}

}  // namespace

absl::StatusOr<File> File::Open(const Path& path, int flags, Caching caching) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0644);
  if (descriptor < 0) return Failure("open", path);
  return File(path, descriptor, caching);
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)),
      descriptor_(std::exchange(other.descriptor_, -1)),
      caching_(other.caching_) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  std::swap(caching_, other.caching_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

absl::StatusOr<uint64_t> File::Size() const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) return Failure("measure", path_);
  return status.st_size;
}

absl::Status File::Read(uint64_t offset, void* out, size_t bytes) const {
  for (size_t done = 0; done < bytes;) {
    const ssize_t got =
        pread(descriptor_, static_cast<char*>(out) + done, bytes - done, static_cast<off_t>(offset + done));
    if (got < 0 && errno == EINTR) continue;
    if (got < 0) return Failure("read", path_);
    if (got == 0) return absl::DataLossError(absl::StrCat(path_.string(), " is truncated"));
    done += got;
  }
  if (caching_ == Caching::kUsual) return absl::OkStatus();
  ASSIGN_OR_RETURN(const uint64_t size, Size());
  const uint64_t end = offset + bytes;
  Uncache(BlockStart(offset), BlockStart(end < size ? end : end + kCacheBlock));
  return absl::OkStatus();
}

absl::Status File::Write(uint64_t offset, const void* data, size_t bytes) const {
  for (size_t done = 0; done < bytes;) {
    const ssize_t put = pwrite(descriptor_, static_cast<const char*>(data) + done, bytes - done,
                               static_cast<off_t>(offset + done));
    if (put < 0 && errno == EINTR) continue;
    if (put < 0) return Failure("write", path_);
    done += put;
  }
  const uint64_t earlier = BlockStart(offset);
  const uint64_t filled = BlockStart(offset + bytes);
  if (caching_ == Caching::kUsual || earlier == filled) return absl::OkStatus();
  // Only blocks that are on the disk can be dropped. The newest are on their way while the caller goes on.
  constexpr int kFinish = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (sync_file_range(descriptor_, 0, static_cast<off_t>(filled), SYNC_FILE_RANGE_WRITE) != 0 ||
      (earlier > 0 && sync_file_range(descriptor_, 0, static_cast<off_t>(earlier), kFinish) != 0)) {
    return Failure("write", path_);
  }
  Uncache(0, earlier);
  return absl::OkStatus();
}

absl::Status File::Sync() const {
  if (fsync(descriptor_) != 0) return Failure("sync", path_);
  if (caching_ == Caching::kNone) Uncache(0, INT64_MAX);
  return absl::OkStatus();
}

void File::Uncache(uint64_t begin, uint64_t end) const {
  if (begin < end)
    posix_fadvise(descriptor_, static_cast<off_t>(begin), static_cast<off_t>(end - begin),
                  POSIX_FADV_DONTNEED);
}

absl::StatusOr<std::string> ReadFile(const Path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  // Files under /proc and /sys do not know their size.
  return ReadToEnd(file.descriptor(), path);
}

absl::StatusOr<std::string> ReadToEnd(int descriptor, const Path& name) {
  std::string content;
  for (char buffer[1 << 16];;) {
    const ssize_t got = read(descriptor, buffer, sizeof buffer);
    if (got < 0 && AwaitRetry(descriptor, POLLIN)) continue;
    if (got < 0) return Failure("read", name);
    if (got == 0) return content;
    content.append(buffer, got);
  }
}

int WriteAll(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t put = write(descriptor, bytes.data(), bytes.size());
    if (put < 0 && !AwaitRetry(descriptor, POLLOUT)) return errno;
    if (put > 0) bytes.remove_prefix(put);
  }
  return 0;
}

absl::Status SyncDirectory(const Path& directory) {
  ASSIGN_OR_RETURN(const File file, File::Open(directory.empty() ? "." : directory, O_RDONLY | O_DIRECTORY));
  return file.Sync();
}

absl::Status WriteFileAtomically(const Path& path, std::string_view content) {
  const Path temporary = absl::StrCat(path.string(), ".tmp", gettid());
  const absl::Cleanup remove = [&] { unlink(temporary.c_str()); };
  ASSIGN_OR_RETURN(const File file, File::Open(temporary, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.Write(0, content.data(), content.size()));
  RETURN_IF_ERROR(file.Sync());
  if (rename(temporary.c_str(), path.c_str()) != 0) return Failure("replace", path);
  return SyncDirectory(path.parent_path());
}

}  // namespace genpin
