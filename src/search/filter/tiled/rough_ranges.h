// Comparing a range's bounds with ranks takes an instruction and a line of memory for each digit and tile.
// Among many values, a wide range needs only its first few digits to hide nearly all that it should. Such a
// mask is rough: it never hides an item that passes, and whoever takes its items must test them again.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "search/filter/filter.h"

namespace genpin {

// With fewer distinct values, a shard has so few tiles that testing its hits again takes longer than is
// saved.
inline constexpr size_t kLeastRoughValues = 1 << 17;

// Whether a scan's mask may be rough for a range on this column of an AttributeIndex. In a branch it never
// is.
inline bool MayBeRough(const Column& column) { return column.values().size() >= kLeastRoughValues; }

// One attribute's ranks, cut into cells by their first digits. Immutable.
class RoughRanges {
 public:
  static constexpr size_t kDigits = 8;
  // How many items have a rank in each cell.
  using Counts = std::array<uint32_t, size_t{1} << kDigits>;

  RoughRanges() = default;
  // `values` ascend, and their ranks have so many `digits`, which are more than kDigits.
  RoughRanges(std::span<const Value> values, size_t digits, const Counts& counts);

  // Bounds on the first `digits` of a rank, as a MaskProgram::Step has them.
  struct Bounds {
    uint8_t digits;
    uint32_t first;
    uint32_t end;
  };
  // The shortest that pass all values of the condition's range, and few other items. Null if there are none.
  std::optional<Bounds> Around(const Condition& condition) const;

 private:
  std::vector<Value> least_;      // by cell, as far as they have a value
  std::vector<uint32_t> before_;  // by cell and one more: the items in earlier ones
};

}  // namespace genpin
