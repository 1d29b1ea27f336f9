#include "search/format/shard_ids.h"

#include <cstring>

#include "base/status.h"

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
  ASSIGN_OR_RETURN(const SectionTable table, SectionTable::Read("a shard", read));
  // Format 2 has a tag of 16 bytes for each item: its id, and then its row, or all ones for padding.
  const bool tagged = table.format == 2;
  const SectionTable::Entry* const entry = table.Find(tagged ? "9" : index_section::kIds);
  if (entry == nullptr) return DamagedIndexFile("a shard");
  const size_t stride = tagged ? 16 : sizeof(int64_t);
  ASSIGN_OR_RETURN(const std::string section, read(entry->offset, entry->bytes));
  std::vector<int64_t> ids;
  for (size_t at = 0; at + stride <= section.size(); at += stride) {
    if (!tagged || At<uint32_t>(section, at + sizeof(int64_t)) != UINT32_MAX)
      ids.push_back(At<int64_t>(section, at));
  }
  return ids;
}

}  // namespace genpin
