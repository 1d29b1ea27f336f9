// The sections that hold a position of the item log. Each is left out if that is 0.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "io/sections/sections.h"

namespace genpin {

// `sections`, and one more.
inline Sections WithPosition(Sections sections, SectionId id, uint64_t position) {
  if (position == 0) return sections;
  SectionsBuilder builder;
  builder.Join(sections, 0);
  const std::string_view bytes(reinterpret_cast<const char*>(&position), sizeof position);
  IsByQuery(id) ? builder.AddEntry(id, {0, bytes}) : builder.Set(id, bytes);
  return std::move(builder).Build();
}

// Of a section by query, the highest.
inline uint64_t PositionIn(const Sections& sections, SectionId id) {
  const auto parse = [](std::string_view bytes) {
    uint64_t position = 0;
    if (bytes.size() == sizeof position) std::memcpy(&position, bytes.data(), sizeof position);
    return position;
  };
  if (!IsByQuery(id)) return parse(sections.Find(id).value_or(""));
  uint64_t highest = 0;
  for (const QueryEntry& entry : sections.Entries(id)) highest = std::max(highest, parse(entry.bytes));
  return highest;
}

// Of a kDropped. A replica that is behind a scan's least position says so by naming that position.
inline bool DroppedAsBehind(const Sections& reply) {
  return reply.Find(SectionId::kLeastPosition).has_value();
}

}  // namespace genpin
