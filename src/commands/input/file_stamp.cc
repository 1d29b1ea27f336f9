#include "commands/input/file_stamp.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "commands/input/table_files.h"

namespace genpin {

absl::StatusOr<FileStamp> StampOf(const File& file) {
  struct stat info{};
  if (fstat(file.descriptor(), &info) != 0) return absl::ErrnoToStatus(errno, file.path().string());
  return FileStamp{info.st_ino, info.st_size, (info.st_mtim.tv_sec * 1'000'000'000) + info.st_mtim.tv_nsec};
}

namespace {

absl::StatusOr<std::map<Path, FileStamp>> StampsOf(std::span<const Path> paths) {
  std::map<Path, FileStamp> stamps;
  for (const Path& path : paths) {
    ASSIGN_OR_RETURN(const std::vector<Path> parts, ListParts(path));
    for (const Path& part : parts) {
      ASSIGN_OR_RETURN(const File file, File::Open(part, O_RDONLY));
      ASSIGN_OR_RETURN(stamps[part], StampOf(file));
    }
  }
  return stamps;
}

}  // namespace

absl::Status ReadUnchanged(std::span<const Path> paths, absl::FunctionRef<absl::Status()> read) {
  ASSIGN_OR_RETURN(const auto before, StampsOf(paths));
  absl::Status status = read();
  // A change is the likely cause of any other error.
  ASSIGN_OR_RETURN(const auto after, StampsOf(paths));
  const auto [was, is] = std::ranges::mismatch(before, after);
  if (was != before.end()) return ChangedWhileRead(was->first);
  if (is != after.end()) return ChangedWhileRead(is->first);
  return status;
}

absl::Status ChangedWhileRead(const Path& path) {
  return absl::AbortedError(absl::StrCat(
      path.string(),
      " changed while it was read, so it may not be one run's; give each run a directory of its own, and "
      "build once its export has finished"));
}

}  // namespace genpin
