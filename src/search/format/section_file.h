// The container of every index file: a header, then numbered arrays.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

inline constexpr uint32_t kIndexFormat = 3;
inline constexpr uint32_t kOldestIndexFormat = 2;

// FAILED_PRECONDITION unless this release reads it.
absl::Status CheckIndexFormat(std::string_view what, uint32_t format);

// All numbers in these files are little-endian.
struct SectionHeader {
  struct Extent {
    uint64_t offset = 0;
    uint64_t bytes = 0;
  };

  std::array<char, 8> magic{};
  uint32_t format = kIndexFormat;
  uint32_t dim = 0;
  std::array<Extent, 15> sections{};
};

// Lays out sections of these sizes, and writes the header. The caller fills them.
absl::StatusOr<SectionHeader> WriteSectionHeader(const File& file, std::array<char, 8> magic, uint32_t dim,
                                                 std::span<const uint64_t> section_bytes);

class SectionFile {
 public:
  // A verified copy in memory, for serving.
  static absl::StatusOr<SectionFile> Load(const Path& path, std::string_view sha256);
  // The file itself, unverified and read on demand, for commands. Past tens of thousands, a copy.
  static absl::StatusOr<SectionFile> Map(const Path& path);

  const SectionHeader& header() const { return *reinterpret_cast<const SectionHeader*>(bytes_.data()); }

  template <class T>
  std::span<const T> Section(size_t number) const {
    const auto [offset, bytes] = header().sections[number];
    if (bytes == 0) return {};
    return {reinterpret_cast<const T*>(&bytes_[offset]), bytes / sizeof(T)};
  }

  // For the caller to return if the sections do not fit together.
  absl::Status Damaged() const;

 private:
  absl::StatusOr<SectionFile> Checked() &&;

  Path path_;
  std::shared_ptr<const void> storage_;
  std::span<const std::byte> bytes_;
};

}  // namespace genpin
