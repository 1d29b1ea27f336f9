#include "commands/local_cluster/synced_directory.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

// Returns whether it had it already.
absl::StatusOr<bool> SetSyncFlag(const Path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  int flags = 0;
  if (ioctl(file.descriptor(), FS_IOC_GETFLAGS, &flags) != 0)
    return absl::ErrnoToStatus(errno, path.string());
  if ((flags & FS_SYNC_FL) != 0) return true;
  flags |= FS_SYNC_FL;
  if (ioctl(file.descriptor(), FS_IOC_SETFLAGS, &flags) != 0)
    return absl::ErrnoToStatus(errno, path.string());
  RETURN_IF_ERROR(file.Sync());
  return false;
}

}  // namespace

absl::Status SyncEveryWrite(const Path& directory) {
  fs::create_directories(directory);
  RETURN_IF_ERROR(SetSyncFlag(directory).status());
  RETURN_IF_ERROR(SyncDirectory(directory.parent_path()));
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_directory() || entry.is_regular_file()) RETURN_IF_ERROR(SetSyncFlag(entry).status());
  }
  const Path probe = directory / "sync-probe";
  fs::remove(probe);
  RETURN_IF_ERROR(File::Open(probe, O_WRONLY | O_CREAT).status());
  const absl::StatusOr<bool> inherited = SetSyncFlag(probe);
  fs::remove(probe);
  if (inherited.value_or(true)) return inherited.status();
  return absl::UnimplementedError(
      absl::StrCat("new files in ", directory.string(), " do not inherit `chattr +S`"));
}

}  // namespace genpin
