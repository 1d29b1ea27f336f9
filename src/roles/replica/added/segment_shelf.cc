#include "roles/replica/added/segment_shelf.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "absl/log/log.h"
#include "absl/strings/str_join.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/items/segment_chain.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr char kRoot[] = "items";
constexpr char kChanges[] = "attributes";
constexpr char kLabel[] = ".label";
// One may be loading, and one is for a rollback.
constexpr size_t kUnusedKept = 2;

std::vector<Path> PathsIn(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry);
       entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

void Remove(const Path& path) {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

std::string NameOf(const pb::ShelfLabel& label) {
  if (label.shard_count() == 0) return kChanges;
  return Sha256Of(absl::StrCat(label.position(), " ", absl::StrJoin(label.shards(), ","), " of ",
                               label.shard_count(), " ", label.training_run()));
}

Path LabelFile(Path shelf) { return shelf += kLabel; }

// Those of additions, the latest first.
std::multimap<fs::file_time_type, Path, std::greater<>> ShelvesIn(const Path& data_dir) {
  std::multimap<fs::file_time_type, Path, std::greater<>> shelves;
  if (data_dir.empty()) return shelves;
  for (const Path& shelf : PathsIn(data_dir / kRoot)) {
    std::error_code ignored;
    if (IsDigest(shelf.filename().string())) shelves.emplace(fs::last_write_time(shelf, ignored), shelf);
  }
  return shelves;
}

// A peer may have sent it.
bool IsFileName(std::string_view file) { return IsDigest(file) || SegmentName::Parse(file); }

absl::Status WriteUnsynced(const Path& path, std::string_view bytes) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY | O_CREAT));
  return file.Write(0, bytes.data(), bytes.size());
}

}  // namespace

std::optional<pb::ItemSegment> UnsealSegment(std::string_view sealed) {
  const size_t cut = sealed.find('\n');
  pb::ItemSegment segment;
  if (cut == std::string_view::npos || Sha256Of(sealed.substr(cut + 1)) != sealed.substr(0, cut) ||
      !segment.ParseFromString(sealed.substr(cut + 1)))
    return std::nullopt;
  return segment;
}

pb::ShelfLabel LabelOfAdditions(const pb::IndexDescription& index, std::span<const uint32_t> shards) {
  pb::ShelfLabel label;
  label.set_training_run(index.training_run());
  label.set_position(index.position());
  label.set_shard_count(index.shards_size());
  label.mutable_shards()->Assign(shards.begin(), shards.end());
  return label;
}

SegmentShelf::SegmentShelf(const Path& data_dir, pb::ShelfLabel label)
    : label_(std::move(label)), directory_(data_dir.empty() ? Path() : data_dir / kRoot / NameOf(label_)) {}

SegmentShelf SegmentShelf::Find(const Path& data_dir, const pb::ShelfLabel& wanted, uint32_t shard) {
  SegmentShelf exact(data_dir, wanted);
  for (const auto& [time, shelf] : ShelvesIn(data_dir)) {
    if (shelf == exact.directory()) {
      // 0.6.0 wrote none.
      WriteUnsynced(LabelFile(shelf), wanted.SerializeAsString()).IgnoreError();
      break;
    }
    pb::ShelfLabel stored;
    if (!stored.ParseFromString(ReadFile(LabelFile(shelf)).value_or(""))) continue;
    pb::ShelfLabel label = wanted;
    *label.mutable_shards() = stored.shards();
    if (NameOf(label) == shelf.filename() && std::ranges::count(label.shards(), shard) > 0)
      return {data_dir, label};
  }
  return exact;
}

void SegmentShelf::Clean(const Path& data_dir, const std::set<Path>& in_use) {
  for (size_t unused = 0; const auto& [time, shelf] : ShelvesIn(data_dir)) {
    if (in_use.contains(shelf) || ++unused <= kUnusedKept) continue;
    Remove(LabelFile(shelf));
    Remove(shelf);
  }
}

std::set<std::string> SegmentShelf::Files() const {
  std::set<std::string> files;
  for (const Path& file : PathsIn(directory_)) files.insert(file.filename());
  return files;
}

std::vector<SegmentName> SegmentShelf::Names() const {
  std::vector<SegmentName> names;
  for (const std::string& file : Files()) {
    if (const auto name = SegmentName::Parse(file)) names.push_back(*name);
  }
  return names;
}

absl::StatusOr<std::string> SegmentShelf::ReadSealed(const std::string& file) const {
  if (directory_.empty() || !IsFileName(file)) return absl::NotFoundError("the shelf has no such file");
  return ReadFile(directory_ / file);
}

std::optional<pb::ItemSegment> SegmentShelf::Read(const std::string& file) const {
  const absl::StatusOr<std::string> sealed = ReadSealed(file);
  if (!sealed.ok()) return std::nullopt;
  std::optional<pb::ItemSegment> segment = UnsealSegment(*sealed);
  if (!segment) Remove(directory_ / file);
  return segment;
}

void SegmentShelf::Write(const std::string& file, const pb::ItemSegment& segment) const {
  if (directory_.empty() || !IsFileName(file)) return;
  // A data directory that is gone is for the node to notice.
  std::error_code ignored;
  fs::create_directory(directory_.parent_path(), ignored);
  absl::Status written;
  if (fs::create_directory(directory_, ignored))
    written = WriteUnsynced(LabelFile(directory_), label_.SerializeAsString());
  written.Update(WriteUnsynced(directory_ / file, StoreLayout::Seal(segment)));
  LOG_IF_EVERY_N_SEC(WARNING, !written.ok(), 60)
      << "a restart will need the store for the item log: " << written.message();
}

void SegmentShelf::TakeOver(const SegmentShelf& wider) const {
  const std::set<std::string> files = wider.Files();
  if (directory_.empty() || files.empty()) return;
  std::error_code ignored;
  fs::create_directory(directory_, ignored);
  for (const std::string& file : files)
    fs::create_hard_link(wider.directory_ / file, directory_ / file, ignored);
  // Last, since Find prefers this one from then on.
  WriteUnsynced(LabelFile(directory_), label_.SerializeAsString()).IgnoreError();
}

uint64_t SegmentShelf::PackedBytes(std::span<const SegmentName> chain) const {
  constexpr uint64_t kBlockBytes = 4096;
  uint64_t bytes = 0;
  for (const SegmentName& name : Names()) {
    if (Superseding(chain, name) == nullptr) continue;
    std::error_code error;
    const uint64_t size = fs::file_size(directory_ / name.ToString(), error);
    if (!error) bytes += std::max(size, kBlockBytes);
  }
  return bytes;
}

void SegmentShelf::DropPacked(std::span<const SegmentName> chain) const {
  for (const SegmentName& name : Names()) {
    if (Superseding(chain, name) != nullptr) Remove(directory_ / name.ToString());
  }
}

}  // namespace genpin
