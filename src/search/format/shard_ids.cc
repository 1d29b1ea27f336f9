#include "search/format/shard_ids.h"

#include <cstring>

#include "base/status.h"
#include "search/format/section_file.h"

namespace genpin {
namespace {

template <class T>
T At(const std::string& bytes, size_t offset) {
  T value;
  std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

}  // namespace

absl::StatusOr<std::vector<int64_t>> ReadShardIds(ReadRange read) {
  ASSIGN_OR_RETURN(const std::string start, read(0, sizeof(SectionHeader)));
  const auto header = At<SectionHeader>(start, 0);
  RETURN_IF_ERROR(CheckIndexFormat("a shard", header.format));
  // Format 2 has a tag of 16 bytes for each item: its id, and then its row, or all ones for padding.
  const bool tagged = header.format == 2;
  const auto [offset, bytes] = header.sections[tagged ? 9 : 2];
  const size_t stride = tagged ? 16 : sizeof(int64_t);
  ASSIGN_OR_RETURN(const std::string section, read(offset, bytes));
  std::vector<int64_t> ids;
  for (size_t at = 0; at + stride <= section.size(); at += stride) {
    if (!tagged || At<uint32_t>(section, at + sizeof(int64_t)) != UINT32_MAX)
      ids.push_back(At<int64_t>(section, at));
  }
  return ids;
}

}  // namespace genpin
