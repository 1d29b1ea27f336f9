// What the routing table and a shard file hold. Members are in the order of their sections.
//
// Codes describe vectors after a rotation (see Geometry::rotation). An item is stored three times:
// its head, less its list's centroid, at 8 bits; the whole of it at 12 bits; and in float32.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "absl/status/statusor.h"
#include "index/codes.h"
#include "index/section_file.h"

namespace genpin {

inline constexpr std::array<char, 8> kRoutingMagic{'g', 'p', 'r', 'o', 'u', 't', 'e', 's'};
inline constexpr std::array<char, 8> kShardMagic{'g', 'p', 's', 'h', 'a', 'r', 'd', '_'};
inline constexpr size_t kMaxListSize = 1024;

// Lists are numbered shard by shard. Arrays with one entry for each list are padded to whole blocks.
struct RoutingTable {
  static absl::StatusOr<RoutingTable> Open(const Path& path);

  size_t shards() const { return first_lists.size() - 1; }
  size_t lists() const { return first_lists.back(); }
  Blocks centroids() const { return {codes.data(), scales.data(), BlocksFor(lists()), CodeWidth(dim)}; }

  SectionReader storage;
  size_t dim = 0;
  std::span<const uint32_t> head_width;   // [1]
  std::span<const float> mean;            // [dim]; taken off before the centroids were rotated
  std::span<const float> rotation;        // [dim, dim]; a row vector goes on its left
  std::span<const float> covariance;      // [dim, dim] of residuals, head and tail apart, at spreads of 1
  std::span<const uint32_t> first_lists;  // [shards + 1]
  std::span<const uint8_t> codes;
  std::span<const float> scales;
  std::span<const float> head_spreads;
  std::span<const float> tail_spreads;
  std::span<const float> sizes;
};

struct ListHeader {
  uint32_t first_block = 0;
  uint32_t size = 0;
  float row_scale = 0;   // of all its items' 12-bit codes
  float longest = 0;     // of its items
  float head_scale = 0;  // of all its heads' codes
  float reach = 0;       // the length of the centroid plus that of the longest head
  // The lengths of what the heads leave out: a mean weighted to the longer ones, and the greatest.
  float typical_tail = 0;
  float longest_tail = 0;
};

struct ItemTag {
  static constexpr uint32_t kPadding = ~0U;  // in place of a list

  int64_t id = 0;
  uint32_t row = 0;  // in ShardFile::rows
  uint32_t list = kPadding;
};

// A list's items fill whole blocks. An item's place counts that padding, as do the arrays indexed by it.
struct ShardFile {
  static absl::StatusOr<ShardFile> Open(const Path& path);

  Blocks HeadsOf(const ListHeader& list) const {
    return {&heads[size_t{list.first_block} * kBlockSize * head_width[0]], nullptr, BlocksFor(list.size),
            head_width[0]};
  }
  // The item's vector as training wrote it. Reading it may touch the disk.
  std::span<const float> Row(size_t place) const { return rows.subspan(tags[place].row * dim, dim); }

  SectionReader storage;
  size_t dim = 0;
  std::span<const float> rows;           // [items, dim]
  std::span<const uint32_t> number;      // [1]
  std::span<const uint32_t> head_width;  // [1]
  std::span<const ListHeader> lists;
  std::span<const uint8_t> heads;    // in blocks
  std::span<const uint8_t> codes;    // [places, width], plus kCodeBias
  std::span<const uint8_t> nibbles;  // [places, width / 2]
  std::span<const ItemTag> tags;
};

}  // namespace genpin
