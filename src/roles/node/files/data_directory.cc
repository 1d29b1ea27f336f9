#include "roles/node/files/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <system_error>

#include "absl/log/log.h"
#include "base/json.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr uint32_t kIdentityFormat = 1;
constexpr char kIdentityFile[] = "identity.json";

absl::StatusOr<pb::Identity> ReadIdentity(const Path& path) {
  const absl::StatusOr<std::string> json = ReadFile(path);
  if (absl::IsNotFound(json.status())) return pb::Identity();
  RETURN_IF_ERROR(json.status());
  pb::Identity identity;
  if (!FromJson(*json, identity).ok() || identity.format() == 0) {
    // Safe, because everything else in the directory is named by its checksum.
    LOG(WARNING) << path.string() << " is damaged, so this node joins as a new one";
    return pb::Identity();
  }
  RETURN_IF_ERROR(CheckFormat(path.string(), identity.format(), kIdentityFormat));
  return identity;
}

absl::StatusOr<File> MakeAndLock(const Path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return absl::ErrnoToStatus(error.value(), absl::StrCat("cannot create ", path.string()));
  ASSIGN_OR_RETURN(File lock, File::Open(path, O_RDONLY | O_DIRECTORY));
  if (flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    return absl::FailedPreconditionError(
        absl::StrCat(path.string(), " is in use by another node; give each node its own --data-dir"));
  }
  return lock;
}

bool WasRemoved(const File& directory) {
  struct stat facts{};
  return fstat(directory.descriptor(), &facts) == 0 && facts.st_nlink == 0;
}

}  // namespace

absl::StatusOr<DataDirectory> DataDirectory::Open(const Path& path) {
  ASSIGN_OR_RETURN(File lock, MakeAndLock(path));
  ASSIGN_OR_RETURN(pb::Identity identity, ReadIdentity(path / kIdentityFile));
  return DataDirectory(std::move(lock), std::move(identity));
}

absl::Status DataDirectory::Remember(const std::string& cluster_id, const pb::Assignment& assignment) {
  pb::Identity identity;
  identity.set_format(kIdentityFormat);
  identity.set_cluster_id(cluster_id);
  if (assignment.ByteSizeLong() > 0) *identity.mutable_assignment() = assignment;
  std::error_code unknown;
  if (identity.SerializeAsString() == identity_.SerializeAsString() &&
      std::filesystem::exists(lock_.path() / kIdentityFile, unknown))
    return absl::OkStatus();
  if (WasRemoved(lock_)) {
    ASSIGN_OR_RETURN(lock_, MakeAndLock(lock_.path()));
  }
  RETURN_IF_ERROR(WriteFileAtomically(lock_.path() / kIdentityFile, ToJson(identity)));
  identity_ = std::move(identity);
  return absl::OkStatus();
}

}  // namespace genpin
