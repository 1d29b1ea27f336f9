#include "search/format/section_table.h"

#include <algorithm>
#include <cstring>

#include "absl/container/flat_hash_set.h"
#include "absl/log/check.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "search/format/limits.h"

namespace genpin {
namespace {

constexpr uint32_t kFirstNamedFormat = 4;
constexpr size_t kNumberedSections = 15;
constexpr uint64_t kMostSections = 4096;
constexpr uint64_t kRequiredFlag = 1;

struct StoredStart {
  std::array<char, 8> magic;
  uint32_t format;
  uint32_t dim;
};
struct StoredExtent {
  uint64_t offset;
  uint64_t bytes;
};
struct StoredEntry {
  std::array<char, 40> name;
  uint64_t flags;
  StoredExtent extent;
};

// Reads at `at`, and moves that on.
template <class T>
absl::StatusOr<std::vector<T>> Take(ReadRange read, uint64_t& at, size_t count = 1) {
  ASSIGN_OR_RETURN(const std::string bytes, read(at, count * sizeof(T)));
  std::vector<T> values(count);
  at += bytes.copy(reinterpret_cast<char*>(values.data()), count * sizeof(T));
  return values;
}

template <class T>
void Put(std::string& bytes, const T& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

std::string NameOfNumber(uint32_t format, size_t number) {
  constexpr std::array kOfFormat3{index_section::kShard, index_section::kCentroids, index_section::kIds,
                                  index_section::kRuns, index_section::kRows};
  return format == 3 && number < kOfFormat3.size() ? std::string(kOfFormat3[number]) : std::to_string(number);
}

// Whether the sections have distinct names, and follow one another from `end` on, aligned.
bool WellFormed(const SectionTable& table, uint64_t end) {
  absl::flat_hash_set<std::string_view> names;
  for (const SectionTable::Entry& entry : table.entries) {
    if (!names.insert(entry.name).second) return false;
    if (entry.bytes == 0) continue;
    if (entry.offset < end || entry.offset % SectionTable::kAlignment != 0 ||
        __builtin_add_overflow(entry.offset, entry.bytes, &end)) {
      return false;
    }
  }
  return table.dim > 0 && table.dim <= kMaxStoredDim;
}

}  // namespace

absl::Status CheckIndexFormat(std::string_view what, uint32_t format) {
  if (format >= kOldestIndexFormat && format <= kIndexFormat) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s has format version %d, but this genpin reads versions %d to %d; use the release that wrote it",
      what, format, kOldestIndexFormat, kIndexFormat));
}

absl::Status DamagedIndexFile(std::string_view what) {
  return absl::DataLossError(
      absl::StrCat(what, " is truncated, damaged or not an index file; build the index again"));
}

absl::StatusOr<SectionTable> SectionTable::Read(std::string_view what, ReadRange read) {
  uint64_t at = 0;
  ASSIGN_OR_RETURN(const auto start, Take<StoredStart>(read, at));
  SectionTable table{.magic = start[0].magic, .format = start[0].format, .dim = start[0].dim};
  RETURN_IF_ERROR(CheckIndexFormat(what, table.format));
  if (table.format < kFirstNamedFormat) {
    ASSIGN_OR_RETURN(const auto extents, Take<StoredExtent>(read, at, kNumberedSections));
    for (const auto& [offset, bytes] : extents)
      table.entries.push_back({NameOfNumber(table.format, table.entries.size()), bytes, false, offset});
  } else {
    ASSIGN_OR_RETURN(const auto count, Take<uint64_t>(read, at));
    if (count[0] == 0 || count[0] > kMostSections) return DamagedIndexFile(what);
    ASSIGN_OR_RETURN(const auto entries, Take<StoredEntry>(read, at, count[0]));
    for (const auto& [name, flags, extent] : entries) {
      table.entries.push_back({std::string(name.begin(), std::ranges::find(name, '\0')), extent.bytes,
                               (flags & kRequiredFlag) != 0, extent.offset});
    }
  }
  if (!WellFormed(table, at)) return DamagedIndexFile(what);
  return table;
}

std::string SectionTable::LayOut() {
  CHECK_LE(entries.size(), kMostSections);
  std::string bytes;
  Put(bytes, StoredStart{magic, kIndexFormat, dim});
  Put(bytes, uint64_t{entries.size()});
  uint64_t end = bytes.size() + (entries.size() * sizeof(StoredEntry));
  for (Entry& entry : entries) {
    entry.offset = (end + kAlignment - 1) / kAlignment * kAlignment;
    end = entry.offset + entry.bytes;
    StoredEntry stored{{}, entry.required ? kRequiredFlag : 0, {entry.offset, entry.bytes}};
    CHECK_LE(entry.name.size(), stored.name.size());
    std::ranges::copy(entry.name, stored.name.begin());
    Put(bytes, stored);
  }
  return bytes;
}

const SectionTable::Entry* SectionTable::Find(std::string_view name) const {
  const auto found = std::ranges::find(entries, name, &Entry::name);
  return found == entries.end() ? nullptr : &*found;
}

absl::Status SectionTable::CheckKnown(std::string_view what, std::span<const std::string_view> known) const {
  for (const Entry& entry : entries) {
    if (!entry.required || std::ranges::count(known, entry.name) > 0) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s needs a release that knows its section \"%s\"; upgrade, or build the index with this release",
        what, absl::CHexEscape(entry.name)));
  }
  return absl::OkStatus();
}

}  // namespace genpin
