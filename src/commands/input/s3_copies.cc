#include "commands/input/s3_copies.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>

#include "absl/strings/str_replace.h"
#include "absl/strings/strip.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/file_stamp.h"
#include "io/store/store.h"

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

absl::Status Download(Store& store, const std::vector<StoredObject>& objects, const Path& folder,
                      const Progress& progress) {
  double total = 1;
  for (const StoredObject& object : objects) total += static_cast<double>(object.bytes);
  std::atomic<uint64_t> done = 1;
  const auto download = [&](size_t i) -> absl::Status {
    const Path path = folder / objects[i].key;
    std::error_code ignored;  // opening the file reports it
    std::filesystem::create_directories(path.parent_path(), ignored);
    ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY | O_CREAT | O_TRUNC));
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
  ASSIGN_OR_RETURN(const std::unique_ptr<Store> store,
                   OpenStore(absl::StrCat("s3://", place.parent_path().string(), url.substr(settings))));
  RETURN_IF_ERROR(CheckKey(place.native()));
  const Path copy = directory_ / place;

  std::vector<Path> names = companions(place.filename());
  names.push_back(place.filename());
  ASSIGN_OR_RETURN(const std::vector<StoredObject> before, ListNamed(*store, names));
  RETURN_IF_ERROR(Download(*store, before, copy.parent_path(), progress));
  ASSIGN_OR_RETURN(const std::vector<StoredObject> after, ListNamed(*store, names));
  const auto version = [](const StoredObject& object) {
    return std::tie(object.key, object.bytes, object.modified);
  };
  if (!std::ranges::equal(before, after, {}, version, version)) return ChangedWhileRead(copy);
  if (std::error_code ignored; !std::filesystem::exists(copy, ignored))
    return absl::NotFoundError(absl::StrCat(copy.string(), " is no object, and has none under it"));
  return copy;
}

std::string S3Copies::WithUrls(std::string_view message) const {
  return absl::StrReplaceAll(message, {{(directory_ / "").native(), "s3://"}});
}

}  // namespace genpin
