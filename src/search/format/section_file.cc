#include "search/format/section_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <vector>

#include "base/pages.h"
#include "base/status.h"

namespace genpin {
namespace {

// The kernel allows a process 65,530 mappings, which is fewer than an index may have shards.
constexpr size_t kMostMapped = 56 << 10;

std::atomic<size_t> mapped_files = 0;

struct alignas(SectionTable::kAlignment) Line {
  std::array<std::byte, SectionTable::kAlignment> bytes;
};

}  // namespace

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
  const auto read = [&](uint64_t offset, uint64_t size) -> absl::StatusOr<std::string> {
    if (offset + size > bytes_.size()) return Damaged();
    return std::string(reinterpret_cast<const char*>(bytes_.data()) + offset, size);
  };
  ASSIGN_OR_RETURN(table_, SectionTable::Read(path_.string(), read));
  if (!table_.FitsIn(bytes_.size())) return Damaged();
  return std::move(*this);
}

}  // namespace genpin
