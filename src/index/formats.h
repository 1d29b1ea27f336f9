// What the routing table and a shard file hold. Members are in the order of their sections.
//
// Codes describe vectors after the catalog's mean is taken off and they are rotated (see
// Geometry::rotation). A list's centroid is exactly its codes times its scale, and an item's codes describe
// what is left after that centroid.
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
  std::span<const float> mean;            // [dim]
  std::span<const float> rotation;        // [dim, dim]; a row vector goes on its left
  std::span<const float> covariance;      // [dim, dim] of the residuals of a list with spread 1
  std::span<const uint32_t> first_lists;  // [shards + 1]
  std::span<const uint8_t> codes;
  std::span<const float> scales;
  std::span<const float> spreads;
  std::span<const float> sizes;
};

struct ListHeader {
  uint32_t first_block = 0;
  uint32_t size = 0;
  float centroid_scale = 0;
  float longest = 0;      // the greatest length of a centroid plus a residual
  float max_scale = 0;    // of its items
  float tail_length = 0;  // of a residual's tail, weighted to the longer ones
};

// A list's items fill whole blocks. Arrays with one entry for each item follow that padding.
struct ShardFile {
  static absl::StatusOr<ShardFile> Open(const Path& path);

  ListBlocks BlocksOf(const ListHeader& list) const {
    const Blocks all_heads{heads.data(), head_scales.data(), 0, head_width[0]};
    const Blocks all_tails{tails.data(), tail_scales.data(), 0, CodeWidth(dim) - head_width[0]};
    const size_t count = BlocksFor(list.size);
    return {all_heads.Slice(list.first_block, count), all_tails.Slice(list.first_block, count)};
  }
  // The item's vector as training wrote it. Reading it may touch the disk.
  std::span<const float> Row(size_t place) const { return rows.subspan(row_numbers[place] * dim, dim); }

  SectionReader storage;
  size_t dim = 0;
  std::span<const float> rows;           // [items, dim]
  std::span<const uint32_t> number;      // [1]
  std::span<const uint32_t> head_width;  // [1]
  std::span<const ListHeader> lists;
  std::span<const int8_t> centroids;  // [lists, width]
  std::span<const uint8_t> heads;
  std::span<const uint8_t> tails;
  std::span<const float> head_scales;
  std::span<const float> tail_scales;
  std::span<const float> shortest;  // for each block, the length of its shortest item
  std::span<const int64_t> ids;
  std::span<const uint32_t> row_numbers;
};

}  // namespace genpin
