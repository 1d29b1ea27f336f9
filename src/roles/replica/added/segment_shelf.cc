#include "roles/replica/added/segment_shelf.h"

#include <fcntl.h>

#include <map>
#include <ranges>

#include "absl/log/log.h"
#include "absl/strings/str_join.h"
#include "base/sha256.h"
#include "rollout/items/segment_chain.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr char kRoot[] = "items";
constexpr char kChanges[] = "attributes";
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

}  // namespace

std::optional<pb::ItemSegment> UnsealSegment(std::string_view sealed) {
  const size_t cut = sealed.find('\n');
  pb::ItemSegment segment;
  if (cut == std::string_view::npos || Sha256Of(sealed.substr(cut + 1)) != sealed.substr(0, cut) ||
      !segment.ParseFromString(sealed.substr(cut + 1)))
    return std::nullopt;
  return segment;
}

SegmentShelf::SegmentShelf(const Path& data_dir, std::string_view name)
    : directory_(data_dir.empty() ? Path() : data_dir / kRoot / name) {}

SegmentShelf SegmentShelf::OfChanges(const Path& data_dir) { return {data_dir, kChanges}; }

SegmentShelf SegmentShelf::OfAdditions(const Path& data_dir, const pb::IndexDescription& index,
                                       std::span<const uint32_t> shards) {
  return {data_dir, Sha256Of(absl::StrCat(index.position(), " ", absl::StrJoin(shards, ","), " of ",
                                          index.shards_size(), " ", index.training_run()))};
}

void SegmentShelf::Clean(const Path& data_dir, const std::set<Path>& in_use) {
  if (data_dir.empty()) return;
  std::multimap<fs::file_time_type, Path, std::greater<>> unused;
  for (const Path& shelf : PathsIn(data_dir / kRoot)) {
    std::error_code ignored;
    if (shelf.filename() != kChanges && !in_use.contains(shelf))
      unused.emplace(fs::last_write_time(shelf, ignored), shelf);
  }
  for (const Path& shelf : unused | std::views::values | std::views::drop(kUnusedKept)) Remove(shelf);
}

std::vector<SegmentName> SegmentShelf::Names() const {
  std::vector<SegmentName> names;
  for (const Path& file : PathsIn(directory_)) {
    if (const auto name = SegmentName::Parse(file.filename().string())) names.push_back(*name);
  }
  return names;
}

std::optional<pb::ItemSegment> SegmentShelf::Read(const SegmentName& name) const {
  if (directory_.empty()) return std::nullopt;
  const absl::StatusOr<std::string> sealed = ReadFile(directory_ / name.ToString());
  if (!sealed.ok()) return std::nullopt;
  std::optional<pb::ItemSegment> segment = UnsealSegment(*sealed);
  if (!segment) Remove(directory_ / name.ToString());
  return segment;
}

void SegmentShelf::Write(const SegmentName& name, const pb::ItemSegment& segment) const {
  if (directory_.empty()) return;
  // A data directory that is gone is for the node to notice.
  std::error_code ignored;
  for (const Path& level : {directory_.parent_path(), directory_}) fs::create_directory(level, ignored);
  const std::string sealed = StoreLayout::Seal(segment);
  const absl::StatusOr<File> file = File::Open(directory_ / name.ToString(), O_WRONLY | O_CREAT);
  const absl::Status written = file.ok() ? file->Write(0, sealed.data(), sealed.size()) : file.status();
  LOG_IF_EVERY_N_SEC(WARNING, !written.ok(), 60)
      << "a restart will need the store for the item log: " << written.message();
}

void SegmentShelf::DropPacked(std::span<const SegmentName> chain) const {
  for (const SegmentName& name : Names()) {
    if (Superseding(chain, name) != nullptr) Remove(directory_ / name.ToString());
  }
}

}  // namespace genpin
