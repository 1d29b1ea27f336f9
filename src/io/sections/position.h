// The sections that hold a position of the item log. Each is left out if that is 0.
#pragma once

#include <cstdint>
#include <cstring>

#include "io/sections/sections.h"

namespace genpin {

inline void SetPosition(SectionsBuilder& sections, SectionId id, uint64_t position) {
  if (position > 0) sections.Set(id, {reinterpret_cast<const char*>(&position), sizeof position});
}

inline Sections PositionSection(SectionId id, uint64_t position) {
  SectionsBuilder sections;
  SetPosition(sections, id, position);
  return std::move(sections).Build();
}

inline uint64_t PositionIn(const Sections& sections, SectionId id) {
  uint64_t position = 0;
  const std::string_view bytes = sections.Find(id).value_or("");
  if (bytes.size() == sizeof position) std::memcpy(&position, bytes.data(), sizeof position);
  return position;
}

}  // namespace genpin
