#include "io/sections/sections.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace genpin {
namespace {

// Of a section or of an entry.
struct Prefix {
  uint32_t number;
  uint32_t bytes;
};

void AppendPrefix(std::string& out, uint32_t number, size_t bytes) {
  const Prefix prefix{number, static_cast<uint32_t>(bytes)};
  out.append(reinterpret_cast<const char*>(&prefix), sizeof prefix);
}

std::optional<QueryEntry> TakePrefixed(std::string_view& from) {
  Prefix prefix{};
  if (from.size() < sizeof prefix) return std::nullopt;
  std::memcpy(&prefix, from.data(), sizeof prefix);
  if (from.size() - sizeof prefix < prefix.bytes) return std::nullopt;
  const QueryEntry taken{prefix.number, from.substr(sizeof prefix, prefix.bytes)};
  from.remove_prefix(sizeof prefix + prefix.bytes);
  return taken;
}

bool AreEntries(std::string_view bytes) {
  int64_t last = -1;
  while (const std::optional<QueryEntry> entry = TakePrefixed(bytes)) {
    if (std::exchange(last, entry->query) >= int64_t{entry->query}) return false;
  }
  return bytes.empty();
}

}  // namespace

std::optional<std::string_view> Sections::Find(SectionId id) const {
  const auto found = std::ranges::find(all_, id, &Section::id);
  return found == all_.end() ? std::nullopt : std::optional(found->bytes);
}

std::vector<QueryEntry> Sections::Entries(SectionId id) const {
  std::vector<QueryEntry> entries;
  std::string_view bytes = Find(id).value_or("");
  while (const std::optional<QueryEntry> entry = TakePrefixed(bytes)) entries.push_back(*entry);
  return entries;
}

bool Sections::MayJoin(const Sections& other) const {
  const auto within = [](const Sections& some, const Sections& others) {
    return std::ranges::all_of(some.all_, [&](const Section& section) {
      return IsByQuery(section.id) || others.Find(section.id) == section.bytes;
    });
  };
  return within(*this, other) && within(other, *this);
}

Sections Sections::Slice(uint32_t first, uint32_t count) const {
  if (std::ranges::none_of(all_, IsByQuery, &Section::id)) return *this;
  SectionsBuilder slice;
  for (const Section& section : all_) {
    if (!IsByQuery(section.id)) {
      slice.Set(section.id, section.bytes);
      continue;
    }
    for (const auto& [query, bytes] : Entries(section.id)) {
      if (query >= first && query - first < count) slice.AddEntry(section.id, {query - first, bytes});
    }
  }
  return std::move(slice).Build();
}

void SectionsBuilder::Set(SectionId id, std::string_view bytes) { bytes_[id] = bytes; }

void SectionsBuilder::AddEntry(SectionId id, QueryEntry entry) {
  std::string& bytes = bytes_[id];
  AppendPrefix(bytes, entry.query, entry.bytes.size());
  bytes += entry.bytes;
}

void SectionsBuilder::Join(const Sections& round, uint32_t first) {
  for (const Section& section : round.all()) {
    if (!IsByQuery(section.id)) {
      Set(section.id, section.bytes);
      continue;
    }
    for (const auto& [query, bytes] : round.Entries(section.id)) AddEntry(section.id, {first + query, bytes});
  }
}

Sections SectionsBuilder::Build() && {
  if (bytes_.empty()) return {};
  const auto storage = std::make_shared<const std::map<SectionId, std::string>>(std::move(bytes_));
  std::vector<Section> all;
  for (const auto& [id, bytes] : *storage) all.push_back({id, bytes});
  return {std::move(all), storage};
}

absl::StatusOr<Section> TakeSection(std::string_view& body) {
  const std::optional<QueryEntry> taken = TakePrefixed(body);
  if (!taken) return absl::InvalidArgumentError("a frame ends within a section");
  const Section section{SectionId{taken->query}, taken->bytes};
  if (IsByQuery(section.id) && !AreEntries(section.bytes))
    return absl::InvalidArgumentError("a frame's entries are cut short or out of order");
  return section;
}

void AppendSectionPrefix(std::string& body, SectionId id, size_t bytes) {
  AppendPrefix(body, static_cast<uint32_t>(id), bytes);
}

}  // namespace genpin
