#include "commands/publish/stored_model.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>

#include "base/parallel_try.h"
#include "base/sha256.h"
#include "base/status.h"
#include "commands/publish/scratch_directory.h"
#include "search/format/stored_rows.h"
#include "tower/ports.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr size_t kShardsAtOnce = 4;
// Few enough to leave the store to the gateways' permit rounds.
constexpr size_t kSmallReadsAtOnce = 32;
constexpr std::string_view kStep = "Reading an earlier index";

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

template <class T>
void Append(const std::string& bytes, std::vector<T>& values) {
  const size_t count = bytes.size() / sizeof(T);
  values.resize(values.size() + count);
  bytes.copy(reinterpret_cast<char*>(std::span(values).last(count).data()), count * sizeof(T));
}

absl::Status VisitSomeRows(ReadRange read, size_t dim, absl::FunctionRef<bool(int64_t)> wanted,
                           size_t reads_at_once, SomeRows visit) {
  constexpr std::string_view kWhat = "a stored shard";
  const absl::StatusOr<SectionTable> table = SectionTable::Read(kWhat, read);
  if (absl::IsFailedPrecondition(table.status())) return DamagedIndexFile(kWhat);
  RETURN_IF_ERROR(table.status());
  const SectionTable::Entry* const of_ids = table->Find(index_section::kIds);
  const std::optional<StoredRows> stored = StoredRows::Of(*table);
  if (of_ids == nullptr || !stored || table->dim != dim) return DamagedIndexFile(kWhat);
  std::vector<int64_t> all_ids;
  ASSIGN_OR_RETURN(const std::string id_bytes, read(of_ids->offset, of_ids->bytes));
  Append(id_bytes, all_ids);

  std::vector<int64_t> ids;
  std::vector<size_t> items;
  for (size_t item = 0; item < all_ids.size(); ++item) {
    if (!wanted(all_ids[item])) continue;
    items.push_back(item);
    ids.push_back(all_ids[item]);
  }
  std::vector<float> rows(items.size() * dim);
  const auto read_row = [&](size_t i) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<float> row, stored->Read(read, items[i], 1));
    std::ranges::copy(row, &rows[i * dim]);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ParallelTry(items.size(), read_row, reads_at_once));
  visit(all_ids, {.dim = dim, .rows = rows, .ids = ids});
  return absl::OkStatus();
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

absl::Status ForSomeStoredRows(const StoreLayout& catalog, const pb::IndexDescription& index,
                               absl::FunctionRef<bool(int64_t)> wanted, const Progress& progress,
                               SomeRows visit) {
  std::atomic<int> done = 0;
  progress(kStep, 0);
  const size_t shards_at_once = std::clamp<size_t>(index.shards_size(), 1, kSmallReadsAtOnce / 2);
  const auto read_shard = [&](size_t number) -> absl::Status {
    const std::string key = StoreLayout::FileKey(index.shards(static_cast<int>(number)).sha256());
    const auto read = [&](uint64_t offset, uint64_t bytes) {
      return catalog.store().GetPart(key, offset, bytes);
    };
    RETURN_IF_ERROR(VisitSomeRows(read, index.dim(), wanted, kSmallReadsAtOnce / shards_at_once, visit));
    progress(kStep, static_cast<double>(++done) / index.shards_size());
    return absl::OkStatus();
  };
  return ParallelTry(index.shards_size(), read_shard, shards_at_once);
}

}  // namespace genpin
