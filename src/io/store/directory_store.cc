#include "io/store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <tuple>

#include "absl/base/call_once.h"
#include "absl/cleanup/cleanup.h"
#include "absl/random/random.h"
#include "absl/strings/match.h"
#include "base/pieces.h"
#include "base/status.h"
#include "base/text.h"
#include "io/store/deadline.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kChunkBytes = 1 << 20;
// An object is written beside its final name under this prefix, which no key can have.
constexpr std::string_view kUploadPrefix = ".upload-";

bool IsUpload(const StoredObject& object) {
  return Path(object.key).filename().native().starts_with(kUploadPrefix);
}

// Nodes may run as another user than a command does. So the mode of the store's own directory says who may
// read it, and the writer's umask does not.
absl::Status Allow(const Path& path, mode_t mode) {
  struct stat status{};
  const bool allowed = stat(path.c_str(), &status) == 0 &&
                       ((status.st_mode & mode) == mode || chmod(path.c_str(), status.st_mode | mode) == 0);
  if (allowed) return absl::OkStatus();
  const int error = errno;
  return absl::ErrnoToStatus(error, absl::StrCat("cannot let the nodes read ", path.string()));
}

// Nodes must be able to write where a command under sudo has made a directory. A file system that knows no
// owners, or does not trust root, leaves it as any other user's would be.
void HandOver(const Path& directory, const struct stat& parent) {
  if (geteuid() != 0) return;
  const absl::StatusOr<File> made = File::Open(directory, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (made.ok()) std::ignore = fchown(made->descriptor(), parent.st_uid, parent.st_gid);
}

class DirectoryStore final : public Store {
 public:
  explicit DirectoryStore(Path root) : root_(std::move(root)) {}

  absl::StatusOr<std::string> Address() override {
    std::error_code error;
    const Path real = fs::canonical(root_, error);
    if (error) return Failure("find", root_, error.value());
    return ValidUtf8(real.string());
  }

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return ReadInPieces(key, offset, kChunkBytes, sink);
  }

  absl::StatusOr<std::string> GetPart(std::string_view key, uint64_t offset, uint64_t bytes) override {
    return TakePart(key, bytes,
                    [&](Sink sink) { return ReadInPieces(key, offset, std::min(bytes, kChunkBytes), sink); });
  }

  absl::Status ReadInPieces(std::string_view key, uint64_t offset, uint64_t piece_bytes, Sink sink) {
    RETURN_IF_ERROR(CheckKey(key));
    RETURN_IF_ERROR(StoreDeadline::Check());
    const absl::StatusOr<File> file = File::Open(root_ / key, O_RDONLY);
    if (file.ok()) {
      NoteLandmark(key);
      return ReadPieces(*file, offset, piece_bytes, [&](std::string_view chunk) {
        RETURN_IF_ERROR(StoreDeadline::Check());
        return sink(chunk);
      });
    }
    RETURN_IF_ERROR(CheckPresent());
    return file.status();
  }

  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    ASSIGN_OR_RETURN(std::vector<StoredObject> objects, ListFiles(prefix));
    std::erase_if(objects, [](const StoredObject& object) { return !CheckKey(object.key).ok(); });
    std::ranges::sort(objects, {}, &StoredObject::key);
    return objects;
  }

  absl::Status Create(std::string_view key, std::string_view content) override {
    // link(2) refuses a name that is taken.
    return Write(key, link, [&](const File& file) { return file.Write(0, content.data(), content.size()); });
  }

  absl::Status Replace(std::string_view key, std::string_view content) override {
    return Write(key, rename,
                 [&](const File& file) { return file.Write(0, content.data(), content.size()); });
  }

  // Its content was synced before it got its name.
  absl::Status Sync(std::string_view key) override {
    RETURN_IF_ERROR(CheckKey(key));
    RETURN_IF_ERROR(CheckPresent());
    return SyncDirectory((root_ / key).parent_path());
  }

  absl::Status Upload(std::string_view key, const Path& path, std::string_view sha256) override {
    ASSIGN_OR_RETURN(const File source, File::Open(path, O_RDONLY));
    return Write(key, rename, [&](const File& file) {
      uint64_t written = 0;
      return ReadVerified(source, sha256, kChunkBytes, [&](std::string_view chunk) {
        RETURN_IF_ERROR(StoreDeadline::Check());
        return file.Write(std::exchange(written, written + chunk.size()), chunk.data(), chunk.size());
      });
    });
  }

  absl::Status Copy(const StoredObject& from, std::string_view to) override {
    return Write(to, rename, [&](const File& file) {
      uint64_t written = 0;
      return Read(from.key, 0, [&](std::string_view chunk) {
        return file.Write(std::exchange(written, written + chunk.size()), chunk.data(), chunk.size());
      });
    });
  }

  absl::Status Delete(std::string_view key) override {
    RETURN_IF_ERROR(CheckKey(key));
    RETURN_IF_ERROR(StoreDeadline::Check());
    return Remove(root_ / key);
  }

  absl::Status DropAbandonedUploads(std::string_view prefix, absl::Time cutoff) override {
    ASSIGN_OR_RETURN(const std::vector<StoredObject> files, ListFiles(prefix));
    for (const StoredObject& file : files) {
      if (IsUpload(file) && file.modified < cutoff) RETURN_IF_ERROR(Remove(root_ / file.key));
    }
    return absl::OkStatus();
  }

 private:
  absl::Status CheckPresent() const {
    std::error_code error;
    if (!fs::is_directory(root_, error))
      return absl::UnavailableError(absl::StrCat("the store's directory ", root_.string(), " is not there"));
    if (!has_landmark_ || fs::is_directory(root_ / landmark_, error)) return absl::OkStatus();
    return absl::UnavailableError(
        absl::StrCat("the store holds no cluster any more; check that ", root_.string(), " is mounted"));
  }

  // Nothing deletes a folder of the store. So if one is gone, what is left is a mount point.
  void NoteLandmark(std::string_view key) const {
    if (!absl::StrContains(key, '/')) return;
    absl::call_once(landmark_once_, [&] {
      landmark_ = key.substr(0, key.find('/'));
      has_landmark_ = true;
    });
  }

  absl::Status Failure(std::string_view action, const Path& path, int error) const {
    RETURN_IF_ERROR(CheckPresent());
    return absl::ErrnoToStatus(error, absl::StrCat("cannot ", action, " ", path.string()));
  }

  absl::Status Remove(const Path& path) const {
    if (unlink(path.c_str()) == 0) return SyncDirectory(path.parent_path());
    return errno == ENOENT ? CheckPresent() : Failure("delete", path, errno);
  }

  // Makes the directories above `key`, but never the root or the landmark. Each is synced even if it was
  // there, since whoever made it may not have got that far.
  absl::Status MakeParents(std::string_view key) const {
    Path directory = root_;
    for (const Path& part : Path(key).parent_path()) {
      const Path child = directory / part;
      struct stat parent{};
      if (stat(directory.c_str(), &parent) != 0) return Failure("create", child, errno);
      if (has_landmark_ && child == root_ / landmark_) {
        if (access(child.c_str(), F_OK) != 0) return Failure("create", child, errno);
      } else if (mkdir(child.c_str(), 0755) == 0) {
        HandOver(child, parent);
        // In a store that a group shares, its other members must be able to write here too.
        RETURN_IF_ERROR(Allow(child, 0755 | (parent.st_mode & S_IWGRP)));
      } else if (errno != EEXIST) {
        return Failure("create", child, errno);
      }
      RETURN_IF_ERROR(SyncDirectory(directory));
      directory = child;
    }
    return absl::OkStatus();
  }

  // Fills a temporary file, makes it durable, and only then gives it the key's name with `expose`.
  absl::Status Write(std::string_view key, int (*expose)(const char*, const char*),
                     absl::FunctionRef<absl::Status(const File&)> fill) const {
    RETURN_IF_ERROR(CheckKey(key));
    RETURN_IF_ERROR(StoreDeadline::Check());
    RETURN_IF_ERROR(CheckPresent());
    RETURN_IF_ERROR(MakeParents(key));
    NoteLandmark(key);
    const Path path = root_ / key;
    const Path temporary =
        path.parent_path() / absl::StrCat(kUploadPrefix, absl::Hex(absl::Uniform<uint64_t>(absl::BitGen())));
    const absl::Cleanup remove = [&] { unlink(temporary.c_str()); };
    const absl::Status status = [&] {
      ASSIGN_OR_RETURN(const File file, File::Open(temporary, O_WRONLY | O_CREAT | O_EXCL));
      RETURN_IF_ERROR(Allow(temporary, 0644));
      RETURN_IF_ERROR(fill(file));
      RETURN_IF_ERROR(file.Sync());
      const int error = expose(temporary.c_str(), path.c_str()) == 0 ? 0 : errno;
      // Also when the name was taken: the caller will rely on that object as it would on its own.
      RETURN_IF_ERROR(SyncDirectory(path.parent_path()));
      return error == 0 ? absl::OkStatus() : Failure("create", path, error);
    }();
    if (!status.ok()) RETURN_IF_ERROR(CheckPresent());
    return status;
  }

  // Objects and unfinished uploads, in no order.
  absl::StatusOr<std::vector<StoredObject>> ListFiles(std::string_view prefix) const {
    RETURN_IF_ERROR(StoreDeadline::Check());
    const std::string_view directory = prefix.substr(0, prefix.rfind('/') + 1);
    std::vector<StoredObject> files;
    std::error_code error;
    fs::recursive_directory_iterator entry(root_ / directory, error);
    if (error == std::errc::no_such_file_or_directory) error.clear();
    for (; !error && entry != fs::end(entry); entry.increment(error)) {
      std::string key = entry->path().lexically_relative(root_);
      struct stat status{};
      if (!key.starts_with(prefix)) {
        entry.disable_recursion_pending();
        continue;
      }
      if (stat(entry->path().c_str(), &status) != 0) {
        if (errno == ENOENT) continue;  // deleted since it was listed
        return Failure("list", entry->path(), errno);
      }
      if (!S_ISREG(status.st_mode)) continue;
      files.push_back({.key = std::move(key),
                       .bytes = static_cast<uint64_t>(status.st_size),
                       .modified = absl::TimeFromTimespec(status.st_mtim)});
    }
    if (error) return Failure("list", root_ / directory, error.value());
    RETURN_IF_ERROR(CheckPresent());
    return files;
  }

  const Path root_;
  mutable absl::once_flag landmark_once_;
  mutable Path landmark_;  // the first folder that it has used
  mutable std::atomic<bool> has_landmark_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> OpenDirectoryStore(const Path& root) {
  return std::make_unique<DirectoryStore>(fs::absolute(root).lexically_normal());
}

}  // namespace genpin
