// A catalog in files, held to its seal if it has one.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "absl/base/call_once.h"
#include "commands/input/items.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

// The files beside `vectors` that hold their seal and their tags, where Parquet does not.
std::vector<Path> SealFilesBeside(const Path& vectors);

class CheckedItems final : public ItemSource {
 public:
  // Opens the files as FileItems does. Refuses a seal that is partly there or damaged, and ids other than
  // those that it lists. The tags are left to Read, so that the values which are checked are those which are
  // used.
  static absl::StatusOr<std::unique_ptr<CheckedItems>> Open(const ItemFiles& files, const Path& spill);

  size_t dim() const override { return items_->dim(); }
  std::span<const int64_t> ids() const override { return items_->ids(); }
  // Checks a row's tag only when it first gives the row. A caller that reads it again must compare the two.
  absl::Status Read(size_t first, size_t count, float* out) const override;
  bool by_columns() const override { return items_->by_columns(); }
  absl::Status Changed() const override { return items_->Changed(); }

  const FileItems& files() const { return *items_; }
  // Empty if the items are unsealed. It is proved once every row has been read.
  const std::optional<pb::IndexSeal>& seal() const { return seal_; }

 private:
  // Reads as Read does, and returns the numbers of the rows whose tags are wrong.
  absl::StatusOr<std::vector<size_t>> WrongRows(size_t first, size_t count, float* out) const;
  // Goes through all rows, since the number of wrong ones points to the cause.
  absl::Status ExplainWrongRows() const;

  Path name_;
  std::unique_ptr<FileItems> items_;
  std::optional<pb::IndexSeal> seal_;
  std::vector<int64_t> tags_;
  mutable std::vector<std::atomic<bool>> checked_;
  mutable absl::once_flag explained_;
  mutable absl::Status explanation_;
};

}  // namespace genpin
