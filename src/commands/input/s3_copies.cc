#include "commands/input/s3_copies.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>

#include "absl/strings/str_replace.h"
#include "absl/strings/strip.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/file_stamp.h"
#include "commands/input/table_files.h"
#include "commands/input/table_logs.h"
#include "io/store/s3_store.h"

namespace genpin {
namespace {

constexpr size_t kMostDownloads = 16;

// Tools mark a folder with an empty object: Hadoop's has an ending, and others have the folder's own name.
absl::StatusOr<std::vector<StoredObject>> ListFiles(Store& store, std::string_view prefix) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store.List(prefix));
  std::vector<StoredObject> files;
  std::ranges::copy_if(objects, std::back_inserter(files), [&](const StoredObject& object) {
    const std::string folder = object.key + "/";
    const auto below = std::ranges::lower_bound(objects, folder, {}, &StoredObject::key);
    const bool has_files = below != objects.end() && below->key.starts_with(folder);
    return !object.key.ends_with("_$folder$") && (object.bytes > 0 || !has_files);
  });
  return files;
}

// The objects that have one of `names`, or lie under it.
absl::StatusOr<std::vector<StoredObject>> ListNamed(Store& store, const std::vector<Path>& names) {
  std::vector<StoredObject> found;
  for (const std::string name : names) {
    ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, ListFiles(store, name));
    std::ranges::copy_if(objects, std::back_inserter(found), [&](const StoredObject& object) {
      return (object.key + "/").starts_with(name + "/");
    });
  }
  return found;
}

absl::StatusOr<File> Create(const Path& path, int flags = 0) {
  std::error_code ignored;  // opening the file reports it
  std::filesystem::create_directories(path.parent_path(), ignored);
  return File::Open(path, O_WRONLY | O_CREAT | flags);
}

absl::StatusOr<std::unique_ptr<Store>> OpenFolder(const Path& folder, std::string_view settings) {
  return OpenS3Inputs(absl::StrCat("s3://", folder.string(), settings));
}

// A table's log may lie anywhere above its files, and the signs of an unfinished job above its partitions.
// Only their names count.
absl::Status CopyNamesAbove(const Path& table, std::string_view settings, const Path& directory) {
  bool is_partition = true;
  for (Path below = table; below.has_parent_path(); below = below.parent_path()) {
    std::vector<std::string_view> starts = LogsBeside(below);
    is_partition &= IsPartition(below);
    // MinIO refuses a prefix that ends with a bare dot.
    if (is_partition) starts.insert(starts.end(), {"_", ".spark-staging", ".hive-staging"});
    ASSIGN_OR_RETURN(const std::unique_ptr<Store> store, OpenFolder(below.parent_path(), settings));
    for (const std::string_view start : starts) {
      const absl::StatusOr<std::vector<StoredObject>> objects = ListFiles(*store, start);
      if (absl::IsPermissionDenied(objects.status()))
        return absl::OkStatus();  // A job may be shown only its own folder.
      RETURN_IF_ERROR(objects.status());
      for (const StoredObject& object : *objects)
        RETURN_IF_ERROR(Create(directory / below.parent_path() / object.key).status());
    }
  }
  return absl::OkStatus();
}

absl::Status Download(Store& store, const std::vector<StoredObject>& objects, const Path& folder,
                      const Progress& progress) {
  double total = 1;
  for (const StoredObject& object : objects) total += static_cast<double>(object.bytes);
  std::atomic<uint64_t> done = 1;
  const auto download = [&](size_t i) -> absl::Status {
    ASSIGN_OR_RETURN(const File file, Create(folder / objects[i].key, O_TRUNC));
    uint64_t offset = 0;
    return store.Read(objects[i].key, 0, [&](std::string_view piece) {
      progress("Downloading", static_cast<double>(done += piece.size()) / total);
      return file.Write(std::exchange(offset, offset + piece.size()), piece.data(), piece.size());
    });
  };
  progress("Downloading", 0);
  return ParallelTry(objects.size(), download, kMostDownloads);
}

}  // namespace

absl::StatusOr<Path> S3Copies::Fetch(const Path& input, Companions companions,
                                     const Progress& progress) const {
  std::string_view url = input.native();
  if (!absl::ConsumePrefix(&url, "s3://")) return input;
  const size_t settings = std::min(url.find('?'), url.size());
  const Path place = absl::StripSuffix(url.substr(0, settings), "/");
  ASSIGN_OR_RETURN(const std::shared_ptr<Store> store, OpenFolder(place.parent_path(), url.substr(settings)));
  RETURN_IF_ERROR(CheckKey(place.native()));
  const Path copy = directory_ / place;

  std::vector<Path> names = companions(place.filename());
  names.push_back(place.filename());
  ASSIGN_OR_RETURN(const std::vector<StoredObject> before, ListNamed(*store, names));
  RETURN_IF_ERROR(Download(*store, before, copy.parent_path(), progress));
  if (IsTable(copy)) RETURN_IF_ERROR(CopyNamesAbove(place, url.substr(settings), directory_));
  unchanged_.emplace_back([store, names, before, copy]() -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<StoredObject> after, ListNamed(*store, names));
    const auto version = [](const StoredObject& object) {
      return std::tie(object.key, object.bytes, object.modified, object.tag);
    };
    return std::ranges::equal(before, after, {}, version, version) ? absl::OkStatus()
                                                                   : ChangedWhileRead(copy);
  });
  for (const auto& check : unchanged_) RETURN_IF_ERROR(check());
  if (std::error_code ignored; !std::filesystem::exists(copy, ignored))
    return absl::NotFoundError(absl::StrCat(copy.string(), " is no object, and has none under it"));
  return copy;
}

std::string S3Copies::WithUrls(std::string_view message) const {
  return absl::StrReplaceAll(message, {{(directory_ / "").native(), "s3://"}});
}

}  // namespace genpin
