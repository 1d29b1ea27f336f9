#include "roles/node/files/disk_cache.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <functional>
#include <set>
#include <system_error>
#include <vector>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/pieces.h"
#include "base/status.h"
#include "rollout/manifest/generation.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kServedMark = "served";
constexpr std::string_view kHeld = "held";
constexpr std::string_view kPart = ".part";
constexpr size_t kBlockBytes = 1 << 20;
constexpr size_t kCheckedAtOnce = 256 << 10;

absl::Status Failure(const std::error_code& error, std::string_view action, const Path& path) {
  return absl::ErrnoToStatus(error.value(), absl::StrCat("cannot ", action, " ", path.string()));
}

absl::Status MakeDirectory(const Path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  return Failure(error, "create", path);
}

// What cannot be removed now is tried again at the next clean-up.
void Remove(const Path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  LOG_IF(WARNING, error) << Failure(error, "remove", path).message();
}

std::vector<Path> Entries(const Path& directory) {
  std::vector<Path> entries;
  std::error_code error;
  for (fs::directory_iterator next(directory, error), end; !error && next != end; next.increment(error)) {
    entries.push_back(next->path());
  }
  return entries;
}

}  // namespace

bool Download::Overtaken() const {
  struct stat ours{};
  struct stat named{};
  return fstat(part_.descriptor(), &ours) != 0 || stat(part_.path().c_str(), &named) != 0 ||
         named.st_ino != ours.st_ino || std::cmp_not_equal(named.st_size, offset_);
}

absl::Status Download::Append(std::string_view bytes) {
  overran_ = bytes.size() > expected_.bytes() - offset_;
  if (overran_) return absl::DataLossError("it is longer than its manifest says");
  RETURN_IF_ERROR(part_.Write(offset_, bytes.data(), bytes.size()));
  check_.Update(bytes);
  offset_ += bytes.size();
  return absl::OkStatus();
}

absl::Status Download::Finish() && {
  if (overran_ || !check_.Matches()) {
    Remove(part_.path());
    return absl::DataLossError("it does not match its checksum");
  }
  RETURN_IF_ERROR(part_.Sync());
  std::error_code error;
  fs::rename(part_.path(), destination_, error);
  RETURN_IF_ERROR(Failure(error, "create", destination_));
  return SyncDirectory(destination_.parent_path());
}

absl::StatusOr<File> DiskCache::OpenFile(std::string_view digest) const {
  if (!IsDigest(digest)) return absl::InvalidArgumentError("a file is named by its SHA-256, in hex");
  return File::Open(files_ / digest, O_RDONLY, Caching::kNone);
}

absl::StatusOr<File> DiskCache::OpenPart(std::string_view digest) const {
  if (!IsDigest(digest)) return absl::InvalidArgumentError("a file is named by its SHA-256, in hex");
  return File::Open(files_ / absl::StrCat(digest, kPart), O_RDONLY, Caching::kNone);
}

absl::Status DiskCache::Verify(const std::string& digest) const {
  const Path path = files_ / digest;
  std::error_code unknown;
  if (!IsDigest(digest) || !fs::exists(path, unknown))
    return absl::NotFoundError(absl::StrCat(digest, " is not on this disk"));
  if (fs::is_regular_file(path, unknown)) {
    ASSIGN_OR_RETURN(const File file, OpenFile(digest));
    ContentCheck check(digest);
    RETURN_IF_ERROR(ReadPieces(file, 0, kCheckedAtOnce, [&](std::string_view piece) {
      check.Update(piece);
      return absl::OkStatus();
    }));
    if (check.Matches()) return absl::OkStatus();
  }
  Remove(path);
  return absl::DataLossError(absl::StrCat(path.string(), " does not match its checksum"));
}

std::string DiskCache::Stamp(const std::string& digest) const {
  struct stat facts{};
  if (stat((files_ / digest).c_str(), &facts) != 0) return "";
  return absl::StrFormat("%d %d %d.%d", facts.st_ino, facts.st_size, facts.st_mtim.tv_sec,
                         facts.st_mtim.tv_nsec);
}

absl::StatusOr<Download> DiskCache::Resume(uint64_t generation, const pb::FileRef& file) const {
  RETURN_IF_ERROR(MakeDirectory(files_));
  const Path path = files_ / absl::StrCat(file.sha256(), kPart);
  std::error_code absent;
  if (fs::file_size(path, absent) > file.bytes() && !absent) Remove(path);

  ASSIGN_OR_RETURN(File part, File::Open(path, O_RDWR | O_CREAT, Caching::kNone));
  RETURN_IF_ERROR(Link(generation, Path(kHeld) / file.sha256(), path.filename()).status());
  Download download(file, std::move(part), files_ / file.sha256());
  RETURN_IF_ERROR(ReadPieces(download.part_, 0, kBlockBytes, [&](std::string_view block) {
    download.check_.Update(block);
    download.offset_ += block.size();
    return absl::OkStatus();
  }));
  return download;
}

absl::StatusOr<std::string> DiskCache::ReadIntact(const std::string& digest) const {
  RETURN_IF_ERROR(Verify(digest));
  return ReadFile(files_ / digest);
}

absl::Status DiskCache::Write(std::string_view content) const {
  RETURN_IF_ERROR(MakeDirectory(files_));
  return WriteFileAtomically(files_ / Sha256Of(content), content);
}

void DiskCache::Drop(const std::string& digest) const {
  if (IsDigest(digest)) Remove(files_ / digest);
}

absl::StatusOr<Path> DiskCache::Link(uint64_t generation, const Path& name, const std::string& digest) const {
  Path link = DirectoryOf(generation) / name;
  RETURN_IF_ERROR(MakeDirectory(link.parent_path()));
  Remove(link);  // it may be to a damaged copy that has been replaced since
  std::error_code error;
  fs::create_hard_link(files_ / digest, link, error);
  RETURN_IF_ERROR(Failure(error, "create", link));
  return link;
}

absl::Status DiskCache::Hold(uint64_t generation, const std::string& digest) const {
  return Link(generation, Path(kHeld) / digest, digest).status();
}

void DiskCache::Release(uint64_t generation, const pb::FileRef& shard) const {
  Remove(DirectoryOf(generation) / kHeld / shard.sha256());
  Remove(DirectoryOf(generation) / "index" / shard.name());
}

void DiskCache::MarkServed(uint64_t generation, std::string_view model) const {
  // Without the mark, a rollback only takes longer.
  const absl::StatusOr<File> mark = File::Open(DirectoryOf(generation) / kServedMark, O_WRONLY | O_CREAT);
  std::error_code unknown;
  if (mark.ok() && !model.empty() && fs::is_empty(mark->path(), unknown))
    mark->Write(0, model.data(), model.size()).IgnoreError();
}

void DiskCache::Clean(uint64_t before, std::span<const uint64_t> in_use, MayStay may_stay) const {
  std::vector<uint64_t> idle;
  for (const Path& directory : Entries(generations_)) {
    uint64_t id = 0;
    if (absl::SimpleAtoi(directory.filename().string(), &id) && id < before &&
        !absl::c_linear_search(in_use, id)) {
      idle.push_back(id);
    }
  }
  absl::c_sort(idle, std::greater());
  std::set<std::string> kept_for;  // models
  for (const uint64_t id : idle) {
    const absl::StatusOr<std::string> model = ReadFile(DirectoryOf(id) / kServedMark);
    if (!model.ok() || !may_stay(*model, id) || !kept_for.insert(*model).second) Remove(DirectoryOf(id));
  }
  for (const Path& path : Entries(files_)) {
    std::error_code ignored;
    if (fs::hard_link_count(path, ignored) == 1) Remove(path);
  }
}

}  // namespace genpin
