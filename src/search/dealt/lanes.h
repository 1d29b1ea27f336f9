// A tile of a dealt shard. It has 64 lanes, each of 8 items from one list and of about one length. A lane is
// one byte of each line of codes, so a look can give each lane a bar of its own.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "search/codes/rotation.h"
#include "search/codes/row_kernels.h"
#include "search/format/groups.h"

namespace genpin {

// A tile's lists lie in a window of so many, which begins at a multiple of half that.
inline constexpr size_t kWindow = 32;
// Depths, over which a look passes e times as many items.
inline constexpr double kFade = 7;

// Each item's codes are also kept by themselves, so that sieving one need not read the tile. A byte has those
// of four axes that lie this far apart.
inline constexpr size_t kCodeRun = 32;
constexpr size_t CodeByte(size_t axis) { return (axis / (4 * kCodeRun) * kCodeRun) + (axis % kCodeRun); }
constexpr int CodeShift(size_t axis) { return static_cast<int>(axis / kCodeRun % 4 * 2); }
constexpr size_t CodeBytes(size_t axes) { return CodeByte(axes - 1) + 1; }

// Its codes follow it in memory.
struct alignas(128) LaneTile {
  // The lanes of one list.
  struct Part {
    uint8_t slot;
    uint8_t least_class;
    uint8_t lag;  // they pass as many items as a whole tile of this class
  };

  std::span<const Part> parts() const { return std::span(all_parts).first(part_count); }
  const Codes* codes() const { return reinterpret_cast<const Codes*>(this + 1); }

  // By lane. Its longest item is so many depths less deep than its list's longest, or more.
  std::array<uint8_t, kTileLanes> classes;
  // By lane, its list less `first_list`.
  std::array<uint8_t, kTileLanes> slots;
  uint32_t first_list;
  float radius;  // of its longest mapped residual
  uint32_t part_count;
  std::array<Part, kWindow> all_parts;
};

}  // namespace genpin
