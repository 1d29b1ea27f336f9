#include "commands/publish/scratch_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <mutex>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPattern = "genpin-earlier-XXXXXX";
constexpr std::string_view kPrefix = kPattern.substr(0, kPattern.find('X'));

absl::StatusOr<File> OpenDirectory(const Path& path) {
  return File::Open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
}

// A directory is locked for as long as its owner lives.
void RemoveAbandoned(const Path& parent) {
  std::error_code error;
  for (fs::directory_iterator entry(parent, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kPrefix) || name.size() != kPattern.size()) continue;
    const absl::StatusOr<File> lock = OpenDirectory(entry->path());
    struct stat about{};
    if (lock.ok() && fstat(lock->descriptor(), &about) == 0 && about.st_uid == geteuid() &&
        flock(lock->descriptor(), LOCK_EX | LOCK_NB) == 0)
      fs::remove_all(entry->path(), error);
  }
}

}  // namespace

absl::Status WithScratchDirectory(absl::FunctionRef<absl::Status(const Path&)> use) {
  std::error_code error;
  const Path parent = fs::temp_directory_path(error);
  static std::once_flag swept;
  std::call_once(swept, RemoveAbandoned, parent);
  // Another command may take a directory for abandoned before it is locked.
  for (;;) {
    std::string directory = parent / kPattern;
    if (parent.empty() || mkdtemp(directory.data()) == nullptr)
      return absl::UnavailableError("cannot create a temporary directory; set TMPDIR to one that has room");
    const absl::StatusOr<File> lock = OpenDirectory(directory);
    const absl::Cleanup remove = [&] { fs::remove_all(directory, error); };
    const bool taken = lock.ok() && flock(lock->descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
    if (taken || !fs::exists(directory, error)) continue;
    RETURN_IF_ERROR(lock.status());
    return use(directory);
  }
}

}  // namespace genpin
