#include "search/format/homes.h"

#include <algorithm>

#include "base/sha256.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr size_t kDigestBytes = 64;

}  // namespace

std::vector<std::string> HomesSections(std::span<const int64_t> ids, uint32_t shards) {
  std::vector<std::string> sections(shards);
  for (const int64_t id : ids)
    sections[HomeShard(id, shards)].append(reinterpret_cast<const char*>(&id), sizeof id);
  for (std::string& section : sections) section += Sha256Of(section);
  return sections;
}

absl::StatusOr<std::optional<std::vector<int64_t>>> ReadHomedIds(ReadRange read) {
  ASSIGN_OR_RETURN(const SectionTable table, SectionTable::Read("a shard", read));
  const SectionTable::Entry* const entry = table.Find(index_section::kHomes);
  if (entry == nullptr) return std::nullopt;
  if (entry->bytes < kDigestBytes || entry->bytes % sizeof(int64_t) != 0) return DamagedIndexFile("a shard");
  ASSIGN_OR_RETURN(const std::string section, read(entry->offset, entry->bytes));
  const std::string_view bytes = std::string_view(section).substr(0, section.size() - kDigestBytes);
  if (!section.ends_with(Sha256Of(bytes))) return DamagedIndexFile("a shard");
  std::vector<int64_t> ids(bytes.size() / sizeof(int64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(ids.data()));
  return ids;
}

}  // namespace genpin
