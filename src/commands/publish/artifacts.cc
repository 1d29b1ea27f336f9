#include "commands/publish/artifacts.h"

#include <algorithm>
#include <atomic>
#include <vector>

#include "absl/strings/str_format.h"
#include "base/parallel_try.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"

namespace genpin {
namespace {

// An upload mostly waits for the store, so they outnumber the cores.
constexpr size_t kUploadsForThread = 4;
// Enough to fill a link, and few enough to leave the store to the gateways' permit rounds.
constexpr size_t kMostUploads = 16;

absl::StatusOr<pb::FileRef> Measure(const Path& directory, const std::string& name) {
  pb::FileRef file;
  file.set_name(name);
  ASSIGN_OR_RETURN(*file.mutable_sha256(), Sha256OfFile(directory / name));
  file.set_bytes(std::filesystem::file_size(directory / name));
  return file;
}

absl::Status Verify(const Path& directory, const pb::FileRef& expected) {
  const absl::StatusOr<pb::FileRef> found = Measure(directory, expected.name());
  std::string problem;
  if (!found.ok()) {
    problem = absl::IsNotFound(found.status())
                  ? "is missing"
                  : absl::StrCat("is unreadable (", found.status().message(), ")");
  } else if (found->bytes() < expected.bytes()) {
    problem = absl::StrFormat("is truncated, at %d of %d bytes", found->bytes(), expected.bytes());
  } else if (found->sha256() != expected.sha256() || found->bytes() != expected.bytes()) {
    problem = "was altered after the build: its checksum differs";
  } else {
    return absl::OkStatus();
  }
  return absl::DataLossError(absl::StrFormat("%s %s; copy or build the index again",
                                             (directory / expected.name()).string(), problem));
}

}  // namespace

absl::StatusOr<std::map<std::string, Path>> ChecksumFiles(const Path& tower_directory,
                                                          const Path& index_directory,
                                                          const pb::Manifest& manifest,
                                                          const Progress& progress,
                                                          absl::FunctionRef<void(size_t)> verified) {
  const size_t of_tower = manifest.tower_files_size();
  const std::vector<pb::FileRef> files = AllFiles(manifest);
  const size_t first_shard = files.size() - manifest.index().shards_size();
  std::atomic<size_t> done = 0;
  progress("Checking files", 0);
  RETURN_IF_ERROR(ParallelTry(files.size(), [&](size_t i) -> absl::Status {
    if (i >= of_tower) RETURN_IF_ERROR(Verify(index_directory, files[i]));
    if (i >= first_shard) verified(i - first_shard);
    progress("Checking files", static_cast<double>(++done) / static_cast<double>(files.size()));
    return absl::OkStatus();
  }));
  std::map<std::string, Path> sources;
  for (size_t i = 0; i < files.size(); ++i) {
    sources[files[i].sha256()] = (i < of_tower ? tower_directory : index_directory) / files[i].name();
  }
  return sources;
}

absl::Status UploadFiles(const StoreLayout& catalog, std::vector<pb::FileRef> files,
                         const std::map<std::string, Path>& sources, std::string_view outcome,
                         const Progress& progress) {
  // The largest go first, so that none is left to finish alone. Equal files go once.
  std::ranges::sort(files, std::greater(),
                    [](const pb::FileRef& file) { return std::pair(file.bytes(), file.sha256()); });
  files.erase(std::ranges::unique(files, {}, &pb::FileRef::sha256).begin(), files.end());
  double total = 0;
  for (const pb::FileRef& file : files) total += static_cast<double>(file.bytes());

  std::atomic<uint64_t> done = 0;
  progress("Uploading", 0);
  const auto upload = [&](size_t i) {
    const Path& source = sources.at(files[i].sha256());
    RETURN_IF_ERROR(Annotate(catalog.PutFile(files[i], source),
                             absl::StrCat(outcome, " ", source.string(), " could not be stored")));
    progress("Uploading", static_cast<double>(done += files[i].bytes()) / total);
    return absl::OkStatus();
  };
  return ParallelTry(files.size(), upload, std::min(kMostUploads, kUploadsForThread * UsableThreads()));
}

}  // namespace genpin
