#include "search/format/section_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <vector>

#include "base/status.h"
#include "base/verified_parts.h"
#include "search/format/stored_rows.h"

namespace genpin {
namespace {

// The kernel allows a process 65,530 mappings, which is fewer than an index may have shards.
constexpr size_t kMostMapped = 56 << 10;

std::atomic<size_t> mapped_files = 0;

struct alignas(SectionTable::kAlignment) Line {
  std::array<std::byte, SectionTable::kAlignment> bytes;
};

// Where the rows begin, and where the next section may. Nothing if the file does not say. That is read before
// it is verified, so it only decides how the file is cut.
std::vector<uint64_t> EndsOfRows(const File& file) {
  const auto read = [&](uint64_t offset, uint64_t size) -> absl::StatusOr<std::string> {
    std::string bytes(size, 0);
    RETURN_IF_ERROR(file.Read(offset, bytes.data(), size));
    return bytes;
  };
  const absl::StatusOr<SectionTable> table = SectionTable::Read("a file", read);
  const std::optional<StoredRows> rows = table.ok() ? StoredRows::Of(*table) : std::nullopt;
  if (!rows) return {};
  const SectionTable::Entry& entry = *table->Find(RowsSection(rows->precision()));
  if (entry.bytes == 0) return {};
  return {entry.offset, entry.offset + ((entry.bytes + sizeof(Line) - 1) / sizeof(Line) * sizeof(Line))};
}

}  // namespace

absl::StatusOr<SectionFile> SectionFile::Load(const Path& path, std::string_view sha256) {
  ASSIGN_OR_RETURN(const File source, File::Open(path, O_RDONLY, Caching::kNone));
  ASSIGN_OR_RETURN(std::vector<Pages> parts, ReadVerifiedParts(source, sha256, EndsOfRows(source)));
  SectionFile file;
  file.path_ = path;
  for (uint64_t offset = 0; Pages& part : parts) {
    const auto pages = std::make_shared<Pages>(std::move(part));
    if (file.blocks_.size() == 1) file.rows_ = pages;
    file.blocks_.push_back({offset, pages->bytes(), pages});
    offset += pages->bytes().size();
  }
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
    file.blocks_.push_back({0, std::as_bytes(std::span(*lines)).first(size), lines});
    return std::move(file).Checked();
  }
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, source.descriptor(), 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map " + path.string());
  ++mapped_files;
  const std::shared_ptr<void> mapping(address, [size](void* mapped) {
    munmap(mapped, size);
    --mapped_files;
  });
  file.blocks_.push_back({0, {static_cast<const std::byte*>(address), size}, mapping});
  return std::move(file).Checked();
}

const std::byte* SectionFile::BytesAt(uint64_t offset, uint64_t size) const {
  for (const Block& block : blocks_) {
    if (offset >= block.offset && offset + size <= block.offset + block.bytes.size())
      return block.bytes.data() + (offset - block.offset);
  }
  return nullptr;
}

absl::StatusOr<SectionFile> SectionFile::Checked() && {
  const auto read = [&](uint64_t offset, uint64_t size) -> absl::StatusOr<std::string> {
    const std::byte* const bytes = BytesAt(offset, size);
    if (bytes == nullptr) return Damaged();
    return std::string(reinterpret_cast<const char*>(bytes), size);
  };
  ASSIGN_OR_RETURN(table_, SectionTable::Read(path_.string(), read));
  for (const SectionTable::Entry& entry : table_.entries) {
    if (entry.bytes > 0 && BytesAt(entry.offset, entry.bytes) == nullptr) return Damaged();
  }
  return std::move(*this);
}

}  // namespace genpin
