#include "commands/publish/index_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "absl/strings/str_format.h"
#include "absl/synchronization/mutex.h"
#include "base/status.h"
#include "commands/input/npy.h"
#include "search/format/description.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr const char* kItemShards = "item_shards.npy";

// Keeps Abandon from running between the two renames of Finish.
constinit absl::Mutex moving(absl::kConstInit);

// Replacing deletes the directory's content, so all of it must be ours.
absl::Status CheckReplaceable(const Path& out) {
  if (!fs::exists(out)) return absl::OkStatus();
  if (!fs::is_directory(out)) {
    return absl::FailedPreconditionError(absl::StrCat(out.string(), " is a file; give --out a directory"));
  }
  // It could not be renamed, and its parent lies on another disk.
  if (struct statx about; statx(AT_FDCWD, out.c_str(), 0, 0, &about) == 0 &&
                          (about.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s is a mount point, which an index cannot replace; give --out a directory in it, such as %s",
        out.string(), (out / "index").string()));
  }
  std::set<Path> ours;
  if (const absl::StatusOr<pb::IndexDescription> earlier = ReadIndexDescription(out); earlier.ok()) {
    ours = {"index.json", kItemShards, earlier->routing().name()};
    for (const pb::FileRef& shard : earlier->shards()) ours.insert(shard.name());
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(out)) {
    if (ours.contains(entry.path().filename())) continue;
    return absl::FailedPreconditionError(
        absl::StrFormat("%s holds %s, which is not part of a readable index; give --out a directory of its "
                        "own, or empty this one",
                        out.string(), entry.path().filename().string()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<IndexDirectory> IndexDirectory::Begin(const Path& out) try {
  Path target = fs::weakly_canonical(fs::absolute(out));
  if (!target.has_filename()) target = target.parent_path();
  RETURN_IF_ERROR(CheckReplaceable(target));
  const Path workplace = target.parent_path() / absl::StrCat(".", target.filename().string(), ".unfinished");
  fs::create_directories(workplace);
  ASSIGN_OR_RETURN(File lock, File::Open(workplace, O_RDONLY | O_DIRECTORY));
  if (flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return absl::FailedPreconditionError(
        absl::StrCat("another build is writing ", out.string(), "; wait for it to end"));
  }
  for (const fs::directory_entry& left : fs::directory_iterator(workplace)) fs::remove_all(left);
  IndexDirectory directory(std::move(target), std::move(lock));
  fs::create_directory(directory.fresh());
  return directory;
} catch (const fs::filesystem_error& error) {
  return absl::ErrnoToStatus(error.code().value(), absl::StrCat("cannot write ", error.path1().string()));
}

IndexDirectory::~IndexDirectory() {
  std::error_code ignored;
  if (lock_.descriptor() >= 0) fs::remove_all(workplace(), ignored);
}

absl::Status IndexDirectory::Finish(std::span<const uint16_t> item_shards) const {
  RETURN_IF_ERROR(WriteFileAtomically(fresh() / kItemShards, ToNpy(item_shards)));
  RETURN_IF_ERROR(CheckReplaceable(out_));
  const absl::MutexLock lock(moving);
  const Path earlier = workplace() / "earlier";
  if ((rename(out_.c_str(), earlier.c_str()) != 0 && errno != ENOENT) ||
      rename(fresh().c_str(), out_.c_str()) != 0) {
    const int error = errno;
    rename(earlier.c_str(), out_.c_str());
    return absl::ErrnoToStatus(error, absl::StrCat("cannot replace ", out_.string()));
  }
  return SyncDirectory(out_.parent_path());
}

void IndexDirectory::Abandon(const Path& workplace) {
  const absl::MutexLock lock(moving);
  // A file that the build creates meanwhile makes a removal fail.
  std::error_code error;
  do {
    fs::remove_all(workplace, error);
  } while (error == std::errc::directory_not_empty);
}

std::vector<int64_t> IdsInInputOrder(const Path& directory, const LocalIndex& index) {
  const std::vector<Items>& shards = index.shards();
  std::vector<int64_t> order(index.description().items());
  const absl::StatusOr<NpyFile> file = NpyFile::Open(directory / kItemShards);
  bool told = file.ok() && file->header().kind == 'u' && file->header().rows == order.size() &&
              file->header().columns == 1 && file->Read(0, order.size(), order.data()).ok();
  // Items keep their order within a shard.
  std::vector<size_t> next(shards.size());
  for (size_t row = 0; told && row < order.size(); ++row) {
    const auto shard = static_cast<size_t>(order[row]);
    told = shard < shards.size() && next[shard] < shards[shard].size();
    if (told) order[row] = shards[shard].ids[next[shard]++];
  }
  if (told) return order;
  order.clear();
  for (const Items& shard : shards) order.insert(order.end(), shard.ids.begin(), shard.ids.end());
  std::ranges::sort(order);
  return order;
}

}  // namespace genpin
