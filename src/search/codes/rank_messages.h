// The bytes with which replicas count the items that rank ahead of one.
#pragma once

#include <cstdint>

namespace genpin {

// A replica stops once it has counted so many.
inline constexpr uint32_t kMostCounted = 100'000;

// The first sibling's entry in SectionId::kCountAhead. The ids that the request excludes follow it.
struct RankedItem {
  bool IsBehind(int64_t other, float its_score) const {
    return its_score > score || (its_score == score && other < id);
  }

  int64_t id = 0;
  float score = 0;  // in the common unit of siblings.h
  uint32_t unused = 0;
};

// The same query's entry in SectionId::kAhead.
struct CountedAhead {
  uint32_t items = 0;
  uint32_t other_takedowns = 0;  // 1 if the replica went by another version of the list than the scan names
};

}  // namespace genpin
