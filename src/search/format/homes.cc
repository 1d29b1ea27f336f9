#include "search/format/homes.h"

#include <algorithm>

#include "base/sha256.h"
#include "base/status.h"
#include "base/threads.h"
#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

constexpr size_t kDigestBytes = 64;
// Reading so many ids costs about as much as a request.
constexpr uint64_t kIdsForARead = 8192;

std::vector<int64_t> IdsIn(std::string_view bytes) {
  std::vector<int64_t> ids(bytes.size() / sizeof(int64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(ids.data()));
  return ids;
}

bool IsWhole(const SectionTable::Entry& entry) {
  return entry.bytes >= kDigestBytes && entry.bytes % sizeof(int64_t) == 0;
}

// Looks for `ids` among the `count` that lie from `offset` on.
absl::Status Bisect(ReadRange read, uint64_t offset, uint64_t count, std::span<const int64_t> ids,
                    std::vector<int64_t>& found) {
  if (ids.empty() || count == 0) return absl::OkStatus();
  if (count <= kIdsForARead * ids.size()) {
    ASSIGN_OR_RETURN(const std::string bytes, read(offset, count * sizeof(int64_t)));
    std::ranges::set_intersection(ids, IdsIn(bytes), std::back_inserter(found));
    return absl::OkStatus();
  }
  const uint64_t middle = offset + (count / 2 * sizeof(int64_t));
  ASSIGN_OR_RETURN(const std::string bytes, read(middle, sizeof(int64_t)));
  const size_t below = std::ranges::lower_bound(ids, IdsIn(bytes).front()) - ids.begin();
  RETURN_IF_ERROR(Bisect(read, offset, count / 2, ids.first(below), found));
  return Bisect(read, middle, count - (count / 2), ids.subspan(below), found);
}

}  // namespace

std::vector<std::string> HomesSections(std::span<const int64_t> ids, uint32_t shards) {
  std::vector<std::vector<int64_t>> homed(shards);
  for (const int64_t id : ids) homed[HomeShard(id, shards)].push_back(id);
  std::vector<std::string> sections(shards);
  ParallelFor(shards, [&](size_t shard) {
    std::vector<int64_t> own = std::move(homed[shard]);
    hwy::VQSort(own.data(), own.size(), hwy::SortAscending());
    sections[shard].assign(reinterpret_cast<const char*>(own.data()), std::span(own).size_bytes());
    sections[shard] += Sha256Of(sections[shard]);
  });
  return sections;
}

absl::StatusOr<std::optional<std::vector<int64_t>>> ReadHomedIds(ReadRange read) {
  ASSIGN_OR_RETURN(const SectionTable table, SectionTable::Read("a shard", read));
  const SectionTable::Entry* const entry = table.Find(index_section::kHomes);
  if (entry == nullptr) return std::nullopt;
  if (!IsWhole(*entry)) return DamagedIndexFile("a shard");
  ASSIGN_OR_RETURN(const std::string section, read(entry->offset, entry->bytes));
  const std::string_view bytes = std::string_view(section).substr(0, section.size() - kDigestBytes);
  if (!section.ends_with(Sha256Of(bytes))) return DamagedIndexFile("a shard");
  return IdsIn(bytes);
}

absl::StatusOr<std::vector<int64_t>> FindHomedIds(ReadRange read, std::span<const int64_t> ids) {
  ASSIGN_OR_RETURN(const SectionTable table, SectionTable::Read("a shard", read));
  const SectionTable::Entry* const entry = table.Find(index_section::kHomes);
  if (entry == nullptr || !IsWhole(*entry)) return DamagedIndexFile("a shard");
  std::vector<int64_t> found;
  RETURN_IF_ERROR(Bisect(read, entry->offset, (entry->bytes - kDigestBytes) / sizeof(int64_t), ids, found));
  return found;
}

}  // namespace genpin
