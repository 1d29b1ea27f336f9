#include "search/index/section_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cerrno>

#include "base/json.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr uint64_t kAlignment = 64;
constexpr uint64_t kHugePage = 2 << 20;
constexpr uint32_t kMaxDim = 1 << 16;

constexpr uint64_t RoundUp(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit * unit; }

absl::StatusOr<Mapping> Map(size_t bytes, int protection, int flags, int descriptor, const Path& path) {
  void* address = mmap(nullptr, bytes, protection, flags, descriptor, 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot get memory for " + path.string());
  return Mapping(static_cast<std::byte*>(address), Unmap{bytes});
}

// Whether the sections follow one another, aligned, within the file.
bool WellFormed(const SectionHeader& header, uint64_t size) {
  uint64_t end = sizeof header;
  for (const auto& [offset, bytes] : header.sections) {
    if (bytes == 0) continue;
    if (offset < end || offset % kAlignment != 0 || offset > size || bytes > size - offset) return false;
    end = offset + bytes;
  }
  return header.dim > 0 && header.dim <= kMaxDim;
}

}  // namespace

absl::StatusOr<SectionWriter> SectionWriter::Create(const Path& path, std::array<char, 8> magic,
                                                    uint32_t dim) {
  ASSIGN_OR_RETURN(File file, File::Open(path, O_RDWR | O_CREAT | O_TRUNC));
  return SectionWriter(std::move(file), {.magic = magic, .dim = dim});
}

uint64_t SectionWriter::Reserve(uint64_t bytes) {
  const uint64_t offset = RoundUp(end_, kAlignment);
  header_.sections.at(count_++) = {offset, bytes};
  end_ = offset + bytes;
  return offset;
}

absl::Status SectionWriter::WriteAll(std::span<const std::span<const std::byte>> parts) {
  for (const auto part : parts) RETURN_IF_ERROR(file_.Write(Reserve(part.size()), part.data(), part.size()));
  return file_.Write(0, &header_, sizeof header_);
}

void Unmap::operator()(std::byte* address) const { munmap(address, bytes); }

absl::StatusOr<Mapping> MapFile(const File& file, size_t bytes) {
  ASSIGN_OR_RETURN(Mapping mapping, Map(bytes, PROT_READ, MAP_SHARED, file.descriptor(), file.path()));
  madvise(mapping.get(), bytes, MADV_RANDOM);
  return mapping;
}

absl::StatusOr<SectionReader> SectionReader::Open(const Path& path, std::array<char, 8> magic) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  SectionReader reader;
  const SectionHeader& header = reader.header_;
  RETURN_IF_ERROR(file.Read(0, &reader.header_, sizeof header));
  if (header.magic != magic) return absl::DataLossError(path.string() + " is not the index file expected");
  RETURN_IF_ERROR(CheckFormat(path.string(), header.format, kIndexFormat));
  if (!WellFormed(header, size)) return absl::DataLossError(path.string() + " is truncated or damaged");

  const auto [first_offset, first_bytes] = header.sections[0];
  reader.copied_from_ = first_bytes == 0 ? 0 : (first_offset + first_bytes) / kAlignment * kAlignment;
  ASSIGN_OR_RETURN(reader.mapped_, MapFile(file, size));

  // A scan walks the whole of it in every batch, which small pages would turn into TLB misses.
  const size_t bytes = size - reader.copied_from_;
  ASSIGN_OR_RETURN(reader.memory_,
                   Map(bytes + kHugePage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, path));
  const auto address = reinterpret_cast<uintptr_t>(reader.memory_.get());
  reader.copied_ = reader.memory_.get() + (RoundUp(address, kHugePage) - address);
  madvise(reader.copied_, bytes, MADV_HUGEPAGE);
  RETURN_IF_ERROR(file.Read(reader.copied_from_, reader.copied_, bytes));
  return reader;
}

}  // namespace genpin
