#include "base/verified_parts.h"

#include <fcntl.h>

#include <algorithm>

#include "base/content_check.h"
#include "base/status.h"
#include "base/threads.h"

namespace genpin {
namespace {

// Reads a file from its start. Its whole blocks bypass the page cache where the file system allows that,
// since filling the cache with pages that are dropped at once costs more than the hashing.
class BlockReader {
 public:
  BlockReader(const File& file, uint64_t size) : file_(file), size_(size) {}

  // Fills the start of `out`, and returns that part.
  absl::StatusOr<std::span<std::byte>> Next(std::span<std::byte> out) {
    if (ready_.empty()) ready_ = ReadBlock();
    out = out.first(std::min({out.size(), kPiece, ready_.empty() ? kPiece : ready_.size()}));
    if (ready_.empty()) {
      RETURN_IF_ERROR(file_.Read(offset_, out.data(), out.size()));
    } else {
      std::ranges::copy(ready_.first(out.size()), out.begin());
      ready_ = ready_.subspan(out.size());
    }
    offset_ += out.size();
    return out;
  }

 private:
  static constexpr size_t kPiece = 256 << 10;  // hashed while it is still in the cache
  static constexpr size_t kBlock = 2 << 20;

  // Empty if it cannot, and from then on.
  std::span<const std::byte> ReadBlock() {
    if (offset_ == 0 && size_ >= kLeastBlocks * kBlock) {
      direct_ = File::Open(file_.path(), O_RDONLY | O_DIRECT);
      block_ = Pages::Allocate(kBlock);
    }
    if (direct_.ok() && block_.ok() && offset_ + kBlock <= size_ &&
        direct_->Read(offset_, block_->bytes().data(), kBlock).ok())
      return block_->bytes();
    direct_ = absl::CancelledError();
    return {};
  }

  static constexpr uint64_t kLeastBlocks = 4;
  const File& file_;
  const uint64_t size_;
  uint64_t offset_ = 0;
  absl::StatusOr<File> direct_;
  absl::StatusOr<Pages> block_;
  std::span<const std::byte> ready_;
};

}  // namespace

absl::StatusOr<std::vector<Pages>> ReadVerifiedParts(const File& file, std::string_view sha256,
                                                     std::span<const uint64_t> cuts) {
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  BlockReader reader(file, size);
  ContentCheck check(sha256);
  std::vector<Pages> parts;
  for (uint64_t offset = 0; parts.size() <= cuts.size();) {
    const uint64_t end = parts.size() < cuts.size() ? std::clamp(cuts[parts.size()], offset, size) : size;
    ASSIGN_OR_RETURN(Pages pages, Pages::Allocate(end - offset));
    while (offset < end) {
      ASSIGN_OR_RETURN(const std::span<std::byte> piece, reader.Next(pages.bytes().last(end - offset)));
      check.Update({reinterpret_cast<const char*>(piece.data()), piece.size()});
      offset += piece.size();
      RestInBackground();
    }
    parts.push_back(std::move(pages));
  }
  if (!check.Matches()) return absl::DataLossError(file.path().string() + " does not match its checksum");
  return parts;
}

}  // namespace genpin
