// What the routing table and a shard file hold. Members are in the order of their sections.
//
// An item is its length times its direction. Lists gather items by direction, and hold them longest
// first. After a rotation (see Geometry::rotation), a direction is the catalog's mean direction, plus
// its list's centroid, plus a residual. The residual is stored twice: its head at 7 bits, and the
// whole of it at 12. The item is also there in float32.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "absl/status/statusor.h"
#include "search/index/codes.h"
#include "search/index/section_file.h"

namespace genpin {

inline constexpr std::array<char, 8> kRoutingMagic{'g', 'p', 'r', 'o', 'u', 't', 'e', 's'};
inline constexpr std::array<char, 8> kShardMagic{'g', 'p', 's', 'h', 'a', 'r', 'd', '_'};
inline constexpr size_t kMaxListSize = 1024;
inline constexpr float kLeastLength = 1e-30F;  // shorter items are searched for as if this long

// What planning knows of a list besides its centroid.
enum Trait : uint8_t {
  kHeadSpread,  // these four are as in ListHeader
  kTailSpread,
  kLongest,
  kHandicap,
  kSize,
  kMeanLength,
  kLengthSpread,  // a standard deviation
  kContenders,    // how many items at the list's handicap would give as many hits as it does
  kTraits,
};

// Lists are numbered shard by shard, and are in random order within a shard. Arrays with one entry
// for each list are padded to whole blocks.
struct RoutingTable {
  static absl::StatusOr<RoutingTable> Open(const Path& path);

  size_t shards() const { return first_lists.size() - 1; }
  size_t lists() const { return first_lists.back(); }
  size_t places() const { return scales.size(); }
  Blocks centroids() const { return {codes.data(), scales.data(), BlocksFor(lists()), CodeWidth(dim)}; }
  const float* operator[](Trait trait) const { return &traits[trait * places()]; }

  SectionReader storage;
  size_t dim = 0;
  std::span<const uint32_t> head_width;   // [1]
  std::span<const float> mean;            // [dim]; taken off before the centroids were rotated
  std::span<const float> rotation;        // [dim, dim]; a row vector goes on its left
  std::span<const float> covariance;      // [dim, dim] of residuals, head and tail apart, at spreads of 1
  std::span<const uint32_t> first_lists;  // [shards + 1]
  std::span<const uint8_t> codes;
  std::span<const float> scales;
  std::span<const float> traits;  // [kTraits, places]
};

struct ListHeader {
  uint32_t first_block = 0;
  uint32_t size = 0;
  float scale = 0;  // of its residuals' 8-bit codes. The heads' scale is twice this.
  float centroid_scale = 0;
  int32_t centroid_sum = 0;  // of its codes
  float centroid_length = 0;
  float reach = 0;  // the length of the centroid plus that of the longest residual
  // Means weighted to the wider residuals: of a head's effect on a score, and of a tail's length.
  float head_spread = 0;
  float tail_spread = 0;
  float longest_tail = 0;
  float longest = 0;  // of its items
  float shortest = 0;
  // If only a few items are nearly as long as the longest, the list is worth a visit less often.
  // This is by how many standard deviations.
  float handicap = 0;
};

struct BlockHeader {
  uint32_t list = 0;
  float inverse_length = 0;  // of its longest item
};

struct ItemTag {
  static constexpr uint32_t kPadding = ~0U;  // in place of a row

  int64_t id = 0;
  uint32_t row = kPadding;  // in ShardFile::rows
  float length = 0;
};

// A block of heads is followed by a float for each item: one over its length, or NaN for padding.
constexpr size_t HeadBlockBytes(size_t head_width) { return kBlockSize * (head_width + sizeof(float)); }

// A list's items fill whole blocks. An item's place counts that padding, as do the arrays indexed by it.
struct ShardFile {
  static absl::StatusOr<ShardFile> Open(const Path& path);

  const uint8_t* HeadsAt(size_t block) const { return &heads[block * HeadBlockBytes(head_width[0])]; }
  CodeRow Centroid(size_t list) const {
    return {&centroids[list * CodeWidth(dim)], lists[list].centroid_sum, lists[list].centroid_scale};
  }
  // The item's vector as training wrote it. Reading it may touch the disk.
  std::span<const float> Row(size_t place) const { return rows.subspan(tags[place].row * dim, dim); }

  SectionReader storage;
  size_t dim = 0;
  std::span<const float> rows;           // [items, dim]
  std::span<const uint32_t> number;      // [1]
  std::span<const uint32_t> head_width;  // [1]
  std::span<const ListHeader> lists;
  std::span<const int8_t> centroids;  // [lists, width], short codes
  std::span<const BlockHeader> blocks;
  std::span<const uint8_t> heads;    // short codes, in blocks
  std::span<const uint8_t> codes;    // [places, width], plus kCodeBias
  std::span<const uint8_t> nibbles;  // [places, width / 2]
  std::span<const ItemTag> tags;
};

}  // namespace genpin
