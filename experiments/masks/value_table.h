// A hash table from an attribute's values to their places. Every shard looks up every listed value, in a
// table that has left the cache since its last pass. So one line has a value together with its first places.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

// Thread-safe once all values are added.
class ValueTable {
 public:
  static constexpr size_t kSpare = 16;
  static constexpr size_t kSlots = 4;
  // So many lines are asked for before any is read, so that their trips to memory overlap.
  static constexpr size_t kMostProbes = 256;

  // If the first is less, they bound a list of places. Or else they are the complements of a value's only
  // places, and 0 stands for none.
  struct Where {
    uint32_t first;
    uint32_t second;
  };
  // A value that finds its line full goes to the next.
  struct alignas(64) Line {
    std::array<uint64_t, kSlots> values{};
    std::array<uint64_t, kSlots> wheres{};
  };
  struct Probe {
    const Line* line;
    uint64_t value;
  };

  explicit ValueTable(size_t distinct);
  // At most `distinct` times, and once for a value. `where` is not all zeros.
  void Add(Value value, Where where);

  // Writes the values' places that the table holds itself, and the bounds of the lists.
  // Returns how many of each. Both arrays need room for kSpare more.
  struct Found {
    size_t places = 0;
    size_t lists = 0;
  };
  Found Find(std::span<const Value> values, uint32_t* places, Where* lists) const;

 private:
  struct Home {
    size_t line;
    uint32_t bit;  // in `passed_`
  };

  Home HomeOf(Value value) const;
  size_t After(size_t line) const { return line + 1 == lines_.size() ? 0 : line + 1; }

  uint64_t seed_;  // uploaders choose values, and could else make them collide
  std::vector<Line> lines_;
  // By line, the bits of the values that found it full. So a search knows all its lines before it reads one.
  std::vector<uint8_t> passed_;
};

}  // namespace genpin
