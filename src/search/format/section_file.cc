#include "search/format/section_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <vector>

#include "base/json.h"
#include "base/pages.h"
#include "base/status.h"
#include "search/format/limits.h"

namespace genpin {
namespace {

constexpr uint64_t kAlignment = 64;
// The kernel allows a process 65,530 mappings, which is fewer than an index may have shards.
constexpr size_t kMostMapped = 56 << 10;

std::atomic<size_t> mapped_files = 0;

struct alignas(kAlignment) Line {
  std::array<std::byte, kAlignment> bytes;
};

// Whether the sections follow one another, aligned, within the file.
bool WellFormed(const SectionHeader& header, uint64_t size) {
  uint64_t end = sizeof header;
  for (const auto& [offset, bytes] : header.sections) {
    if (bytes == 0) continue;
    if (offset < end || offset % kAlignment != 0 || offset > size || bytes > size - offset) return false;
    end = offset + bytes;
  }
  return header.dim > 0 && header.dim <= kMaxStoredDim;
}

}  // namespace

absl::Status CheckIndexFormat(std::string_view what, uint32_t format) {
  return format == kOldestIndexFormat ? absl::OkStatus() : CheckFormat(what, format, kIndexFormat);
}

absl::StatusOr<SectionHeader> WriteSectionHeader(const File& file, std::array<char, 8> magic, uint32_t dim,
                                                 std::span<const uint64_t> section_bytes) {
  SectionHeader header{.magic = magic, .dim = dim};
  uint64_t end = sizeof header;
  for (size_t i = 0; i < section_bytes.size(); ++i) {
    header.sections.at(i) = {(end + kAlignment - 1) / kAlignment * kAlignment, section_bytes[i]};
    end = header.sections[i].offset + section_bytes[i];
  }
  RETURN_IF_ERROR(file.Write(0, &header, sizeof header));
  return header;
}

absl::StatusOr<SectionFile> SectionFile::Load(const Path& path, std::string_view sha256) {
  ASSIGN_OR_RETURN(Pages pages, ReadVerified(path, sha256));
  SectionFile file;
  file.path_ = path;
  file.bytes_ = pages.bytes();
  file.storage_ = std::make_shared<Pages>(std::move(pages));
  return std::move(file).Checked();
}

absl::StatusOr<SectionFile> SectionFile::Map(const Path& path) {
  ASSIGN_OR_RETURN(const File source, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, source.Size());
  SectionFile file;
  file.path_ = path;
  if (size == 0) return file.Damaged();
  if (mapped_files >= kMostMapped) {
    const auto lines = std::make_shared<std::vector<Line>>((size + sizeof(Line) - 1) / sizeof(Line));
    RETURN_IF_ERROR(source.Read(0, lines->data(), size));
    file.bytes_ = std::as_bytes(std::span(*lines)).first(size);
    file.storage_ = lines;
    return std::move(file).Checked();
  }
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, source.descriptor(), 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map " + path.string());
  file.bytes_ = {static_cast<const std::byte*>(address), size};
  ++mapped_files;
  file.storage_ = std::shared_ptr<void>(address, [size](void* mapped) {
    munmap(mapped, size);
    --mapped_files;
  });
  return std::move(file).Checked();
}

absl::StatusOr<SectionFile> SectionFile::Checked() && {
  if (bytes_.size() < sizeof(SectionHeader)) return Damaged();
  RETURN_IF_ERROR(CheckIndexFormat(path_.string(), header().format));
  if (!WellFormed(header(), bytes_.size())) return Damaged();
  return std::move(*this);
}

absl::Status SectionFile::Damaged() const {
  return absl::DataLossError(path_.string() +
                             " is truncated, damaged or not an index file; build the index again");
}

}  // namespace genpin
