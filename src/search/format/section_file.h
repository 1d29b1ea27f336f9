// The container of every index file: a SectionTable, and then its sections.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/format/section_table.h"

namespace genpin {

class SectionFile {
 public:
  // A verified copy in memory, for serving.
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
    return {reinterpret_cast<const T*>(&bytes_[entry->offset]), entry->bytes / sizeof(T)};
  }

  // For the caller to return if the sections do not fit together.
  absl::Status Damaged() const { return DamagedIndexFile(path_.string()); }

 private:
  absl::StatusOr<SectionFile> Checked() &&;

  Path path_;
  SectionTable table_;
  std::shared_ptr<const void> storage_;
  std::span<const std::byte> bytes_;
};

}  // namespace genpin
