// The container of every index file: a SectionTable, and then its sections.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/pages.h"
#include "search/format/section_table.h"

namespace genpin {

class SectionFile {
 public:
  // A verified copy in memory, for serving. Its rows lie apart, so that they can outlive the rest.
  static absl::StatusOr<SectionFile> Load(const Path& path, std::string_view sha256);
  // The file itself, unverified and read on demand, for commands. Past tens of thousands, a copy.
  static absl::StatusOr<SectionFile> Map(const Path& path);

  const Path& path() const { return path_; }
  const SectionTable& table() const { return table_; }

  // Empty if there is no such section. It stays valid while any copy of this lives.
  template <class T>
  std::span<const T> Section(std::string_view name) const {
    const SectionTable::Entry* const entry = table_.Find(name);
    if (entry == nullptr || entry->bytes == 0) return {};
    return {reinterpret_cast<const T*>(BytesAt(entry->offset, entry->bytes)), entry->bytes / sizeof(T)};
  }

  // The memory that begins with the rows, if the file was loaded and has any.
  const std::shared_ptr<Pages>& rows() const { return rows_; }

  // For the caller to return if the sections do not fit together.
  absl::Status Damaged() const { return DamagedIndexFile(path_.string()); }

 private:
  // A stretch of the file.
  struct Block {
    uint64_t offset;
    std::span<const std::byte> bytes;
    std::shared_ptr<const void> storage;
  };

  absl::StatusOr<SectionFile> Checked() &&;
  // Null unless one block has them all.
  const std::byte* BytesAt(uint64_t offset, uint64_t size) const;

  Path path_;
  SectionTable table_;
  std::vector<Block> blocks_;
  std::shared_ptr<Pages> rows_;
};

}  // namespace genpin
