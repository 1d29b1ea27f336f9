#include "commands/seal/checked_items.h"

#include <algorithm>

#include "absl/strings/str_join.h"
#include "base/parallel_try.h"
#include "commands/input/item_columns.h"
#include "commands/input/table_files.h"
#include "commands/seal/seal_file.h"
#include "genpin/internal/seal.pb.h"
#include "rollout/manifest/row_tags.h"

namespace genpin {
namespace {

Path SealBeside(Path vectors) { return vectors.replace_extension(".seal.json"); }
Path TagsBeside(Path vectors) { return vectors.replace_extension(".tags.npy"); }

absl::Status CheckCatalog(const Path& path, const pb::ItemsSeal& seal, std::span<const int64_t> ids) {
  if (ids.size() != seal.items()) {
    return BrokenSeal("%s counts %d items in the job's input, but there are %d rows; %s", path.string(),
                      seal.items(), ids.size(),
                      ids.size() < seal.items() ? "let the job or the copy finish, or run it again"
                                                : "remove what other jobs wrote there");
  }
  if (const std::string digest = IdsDigest(ids); digest != seal.ids_digest()) {
    return BrokenSeal(
        "the rows are of other items than the job's input, since their ids have the digest %s, and %s has "
        "\"%s\"; run the job again",
        digest, path.string(), seal.ids_digest());
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<Path> SealFilesBeside(const Path& vectors) { return {SealBeside(vectors), TagsBeside(vectors)}; }

absl::StatusOr<std::unique_ptr<CheckedItems>> CheckedItems::Open(const ItemFiles& files, const Path& spill) {
  std::error_code ignored;
  const Path path = std::filesystem::is_directory(files.vectors, ignored) ? files.vectors / "_seal.json"
                                                                          : SealBeside(files.vectors);
  ASSIGN_OR_RETURN(const std::optional<pb::ItemsSeal> seal, ReadSealFile<pb::ItemsSeal>(path));
  const bool parquet = IsTable(files.vectors);
  const Path tags = parquet ? files.vectors : TagsBeside(files.vectors);
  const std::string place =
      absl::StrCat(parquet ? absl::StrCat("column ", kTagColumn, " of ") : "", tags.string());
  const absl::StatusOr<std::string> column = parquet ? FindTagColumn(tags) : "";
  if (column.ok() && seal.has_value() != (parquet ? !column->empty() : !IsAbsent(tags))) {
    // Vectors in a format that is not read, such as CSV, have no place for tags.
    if (seal && !parquet && files.vectors.extension() != ".npy")
      RETURN_IF_ERROR(FileItems::Open(files, spill).status());
    return BrokenSeal("%s is there, but %s is missing; let the job finish, and copy all that it wrote",
                      seal ? path.string() : place, seal ? place : path.string());
  }
  // An unfinished job is the likely cause of a part that cannot be read.
  if (!seal) {
    for (const Path& input : {files.vectors, files.ids}) RETURN_IF_ERROR(CheckLooksFinished(input));
  }
  RETURN_IF_ERROR(column.status());
  auto checked = std::make_unique<CheckedItems>();
  ASSIGN_OR_RETURN(checked->items_, FileItems::Open(files, spill));
  if (!seal) return checked;

  RETURN_IF_ERROR(CheckCatalog(path, *seal, checked->ids()));
  absl::StatusOr<std::vector<int64_t>> values = ReadIntegers(tags, *column);
  if (!values.ok())
    return BrokenSeal("the tags in %s must be 64-bit integers, and are read as ids are: %s", place,
                      values.status().message());
  if (values->size() != seal->items())
    return BrokenSeal("%s has %d tags for %d rows; run the job again", place, values->size(), seal->items());

  checked->name_ = files.vectors;
  checked->tags_ = *std::move(values);
  checked->checked_ = std::vector<std::atomic<bool>>(seal->items());
  checked->seal_.emplace().set_checkpoint(seal->checkpoint());
  checked->seal_->set_former_checkpoint(seal->former_checkpoint());
  *checked->seal_->mutable_steps() = seal->steps();
  return checked;
}

absl::Status CheckedItems::Read(size_t first, size_t count, float* out) const {
  if (!seal_) return items_->Read(first, count, out);
  const std::span checked = std::span(checked_).subspan(first, count);
  if (std::ranges::all_of(checked, std::identity())) return items_->Read(first, count, out);
  ASSIGN_OR_RETURN(const std::vector<size_t> wrong, WrongRows(first, count, out));
  if (!wrong.empty()) {
    absl::call_once(explained_, [&] { explanation_ = ExplainWrongRows(); });
    return explanation_;
  }
  for (std::atomic<bool>& row : checked) row.store(true, std::memory_order_relaxed);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<size_t>> CheckedItems::WrongRows(size_t first, size_t count, float* out) const {
  RETURN_IF_ERROR(items_->Read(first, count, out));
  const std::vector<int64_t> due = RowTags(*seal_, ids().subspan(first, count), {out, count * dim()});
  std::vector<size_t> wrong;
  for (size_t i = 0; i < count; ++i) {
    if (due[i] != tags_[first + i]) wrong.push_back(first + i);
  }
  return wrong;
}

absl::Status CheckedItems::ExplainWrongRows() const {
  constexpr size_t kChunkRows = 4096;
  const size_t rows = tags_.size();
  absl::Mutex mutex;
  size_t count = 0;
  size_t lowest = rows;
  RETURN_IF_ERROR(ParallelTry((rows + kChunkRows - 1) / kChunkRows, [&](size_t chunk) {
    const size_t size = std::min(kChunkRows, rows - (chunk * kChunkRows));
    std::vector<float> vectors(size * dim());
    ASSIGN_OR_RETURN(const std::vector<size_t> wrong, WrongRows(chunk * kChunkRows, size, vectors.data()));
    const absl::MutexLock lock(mutex);
    count += wrong.size();
    if (!wrong.empty()) lowest = std::min(lowest, wrong[0]);
    return absl::OkStatus();
  }));
  if (count == 0) return Changed();
  return BrokenSeal(
      "in %d of the %d rows of %s, first in row %d (id %d), the vector is not the one that checkpoint %.12s "
      "gave "
      "that id%s; %s",
      count, rows, name_.string(), lowest, ids()[lowest], seal_->checkpoint(),
      seal_->steps().empty() ? "" : " after the steps " + absl::StrJoin(seal_->steps(), ", "),
      count == rows
          ? "have the job load that checkpoint, and tag the rows again after any cast or other change"
          : "such rows are stale, unwritten or out of order, so run the job again");
}

}  // namespace genpin
