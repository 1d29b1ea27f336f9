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
#include "io/store/s3_store.h"

namespace genpin {
namespace {

constexpr size_t kMostDownloads = 16;

// The objects that have one of `names`, or lie under it.
absl::StatusOr<std::vector<StoredObject>> ListNamed(Store& store, const std::vector<Path>& names) {
  std::vector<StoredObject> found;
  for (const std::string name : names) {
    ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store.List(name));
    std::ranges::copy_if(objects, std::back_inserter(found), [&](const StoredObject& object) {
      // Hadoop marks a folder with an empty object of that ending.
      return (object.key + "/").starts_with(name + "/") && !object.key.ends_with("_$folder$");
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

// A table's log, and the signs of an unfinished job, lie above its partitions. Only their names count.
absl::Status CopyNamesAbove(const Path& partition, std::string_view settings, const Path& directory) {
  for (Path below = partition; IsPartition(below); below = below.parent_path()) {
    ASSIGN_OR_RETURN(const std::unique_ptr<Store> store, OpenFolder(below.parent_path(), settings));
    for (const char* start : {"_", "."}) {
      const absl::StatusOr<std::vector<StoredObject>> objects = store->List(start);
      if (absl::IsPermissionDenied(objects.status()))
        return absl::OkStatus();  // A job may be shown only its partition.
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
  RETURN_IF_ERROR(CopyNamesAbove(place, url.substr(settings), directory_));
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
