// The container of the routing table and of each shard: a header, then numbered arrays.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

inline constexpr uint32_t kIndexFormat = 2;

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

// Sections are written in order. The first is the one that a reader leaves on disk.
class SectionWriter {
 public:
  static absl::StatusOr<SectionWriter> Create(const Path& path, std::array<char, 8> magic, uint32_t dim);

  // Starts the next section, for the caller to fill through file(). Returns its offset.
  uint64_t Reserve(uint64_t bytes);

  // Writes each array as a section, and then the header.
  template <class... Arrays>
  absl::Status Finish(const Arrays&... arrays) {
    const std::array parts{std::span<const std::byte>(std::as_bytes(std::span(arrays)))...};
    return WriteAll(parts);
  }

  const File& file() const { return file_; }

 private:
  SectionWriter(File file, const SectionHeader& header) : file_(std::move(file)), header_(header) {}
  absl::Status WriteAll(std::span<const std::span<const std::byte>> parts);

  File file_;
  SectionHeader header_;
  size_t count_ = 0;
  uint64_t end_ = sizeof(SectionHeader);
};

struct Unmap {
  size_t bytes = 0;
  void operator()(std::byte* address) const;
};
using Mapping = std::unique_ptr<std::byte, Unmap>;

// Maps the first `bytes` of a file for reading at random.
absl::StatusOr<Mapping> MapFile(const File& file, size_t bytes);

// Maps the first section, and copies the others into huge pages.
class SectionReader {
 public:
  static absl::StatusOr<SectionReader> Open(const Path& path, std::array<char, 8> magic);

  size_t dim() const { return header_.dim; }

  // Points each span at its section, in order.
  template <class... T>
  void Bind(std::span<const T>&... spans) const {
    size_t section = 0;
    ((spans = Section<T>(section++)), ...);
  }

 private:
  template <class T>
  std::span<const T> Section(size_t number) const {
    const auto [offset, bytes] = header_.sections[number];
    if (bytes == 0) return {};
    const std::byte* start = number == 0 ? mapped_.get() + offset : copied_ + (offset - copied_from_);
    return {reinterpret_cast<const T*>(start), bytes / sizeof(T)};
  }

  SectionHeader header_;
  Mapping mapped_;
  Mapping memory_;
  std::byte* copied_ = nullptr;
  uint64_t copied_from_ = 0;
};

}  // namespace genpin
