#include "commands/publish/stored_model.h"

#include <fcntl.h>

#include <atomic>

#include "base/parallel_try.h"
#include "base/sha256.h"
#include "base/status.h"
#include "commands/publish/scratch_directory.h"
#include "tower/ports.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr size_t kShardsAtOnce = 4;

absl::Status Download(const StoreLayout& catalog, const pb::FileRef& stored, const Path& path) {
  std::error_code ignored;  // the file then fails to open
  fs::create_directories(path.parent_path(), ignored);
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY | O_CREAT | O_TRUNC));
  const std::string key = StoreLayout::FileKey(stored.sha256());
  Sha256 hash;
  uint64_t offset = 0;
  RETURN_IF_ERROR(catalog.store().Read(key, 0, [&](std::string_view piece) {
    hash.Update(piece);
    return file.Write(std::exchange(offset, offset + piece.size()), piece.data(), piece.size());
  }));
  return hash.Finish() == stored.sha256() ? absl::OkStatus() : absl::DataLossError(key + " is damaged");
}

// `use` gets a directory with these files.
absl::Status WithFiles(const StoreLayout& catalog, std::span<const pb::FileRef> files,
                       absl::FunctionRef<absl::Status(const Path&)> use) {
  return WithScratchDirectory([&](const Path& directory) -> absl::Status {
    for (const pb::FileRef& file : files) RETURN_IF_ERROR(Download(catalog, file, directory / file.name()));
    const absl::Status used = use(directory);
    const bool unreadable = absl::IsFailedPrecondition(used) || absl::IsInvalidArgument(used);
    return unreadable ? absl::DataLossError(used.message()) : used;
  });
}

}  // namespace

absl::StatusOr<std::unique_ptr<Tower>> LoadStoredTower(const StoreLayout& catalog,
                                                       const pb::Manifest& manifest) {
  std::unique_ptr<Tower> tower;
  const std::vector<pb::FileRef> files(manifest.tower_files().begin(), manifest.tower_files().end());
  RETURN_IF_ERROR(WithFiles(catalog, files, [&](const Path& directory) -> absl::Status {
    // As an export, so that its weights are described.
    ASSIGN_OR_RETURN(const auto session, TowerSession::Open(directory / files[0].name(), nullptr));
    ASSIGN_OR_RETURN(
        tower, Tower::Create(session, manifest.has_tower_ports() ? manifest.tower_ports() : StandardPorts()));
    return absl::OkStatus();
  }));
  return tower;
}

absl::Status ForEachStoredShard(const StoreLayout& catalog, const pb::IndexDescription& index,
                                const Progress& progress, absl::FunctionRef<void(const Items&)> visit) {
  constexpr std::string_view kStep = "Reading an earlier index";
  std::atomic<int> done = 0;
  progress(kStep, 0);
  const auto read = [&](size_t number) {
    const pb::FileRef& shard = index.shards(static_cast<int>(number));
    return WithFiles(catalog, {&shard, 1}, [&](const Path& directory) -> absl::Status {
      ASSIGN_OR_RETURN(SectionFile file, SectionFile::Map(directory / shard.name()));
      ASSIGN_OR_RETURN(const Items items, Items::Read(std::move(file)));
      if (items.dim != index.dim()) return absl::DataLossError(shard.name() + " is not of its index");
      visit(items);
      progress(kStep, static_cast<double>(++done) / index.shards_size());
      return absl::OkStatus();
    });
  };
  return ParallelTry(index.shards_size(), read, std::min(kShardsAtOnce, UsableThreads()));
}

}  // namespace genpin
