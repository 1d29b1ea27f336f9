#include "base/verified_parts.h"

#include <algorithm>

#include "base/content_check.h"
#include "base/status.h"
#include "base/threads.h"

namespace genpin {

absl::StatusOr<std::vector<Pages>> ReadVerifiedParts(const File& file, std::string_view sha256,
                                                     std::span<const uint64_t> cuts) {
  constexpr uint64_t kPiece = 256 << 10;  // hashed while it is still in the cache
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  ContentCheck check(sha256);
  std::vector<Pages> parts;
  for (uint64_t offset = 0; parts.size() <= cuts.size();) {
    const uint64_t end = parts.size() < cuts.size() ? std::clamp(cuts[parts.size()], offset, size) : size;
    ASSIGN_OR_RETURN(Pages pages, Pages::Allocate(end - offset));
    while (offset < end) {
      const std::span piece = pages.bytes().last(end - offset).first(std::min(kPiece, end - offset));
      RETURN_IF_ERROR(file.Read(offset, piece.data(), piece.size()));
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
