// The items of a dealt shard as a scan reads them. Within a group, each list is ordered by the length of its
// mapped residuals and cut into lanes. The lanes of a block of like lists are merged by length, and cut into
// tiles. None of that depends on a rotation.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/pages.h"
#include "search/codes/item_codes.h"
#include "search/codes/places.h"
#include "search/codes/sieve.h"
#include "search/dealt/lanes.h"
#include "search/format/items.h"

namespace genpin {

// An item's depth for a query is its own size plus the query's reach in its list. Both are logarithms,
// rounded up: of the mapped residual's length, and of the inverse of the length that it needs along the
// query.
struct Residual {
  float radius;  // rounded up
  int16_t size;
  uint16_t list;
  uint32_t item;  // Places has that too, but here it comes with the same fetch.
};

// A tile's rows at 8 bits are residuals from the centroid of one of its lists.
struct TileRows {
  uint32_t list = 0;
  TileRounding rounding;
};

// Thread-safe, but for Renumber.
class LaneTiles {
 public:
  // There is a rotation for each of the shard's groups, or one that joins them all. `block_lists` divides
  // half a window. Uses all cores.
  static absl::StatusOr<LaneTiles> Build(const Items& items, std::span<const Rotation> rotations,
                                         size_t block_lists);

  // The groups' tiles lie end to end. `group` may be one past the last.
  size_t FirstOf(size_t group) const { return firsts_[group]; }
  // Those are this far apart, with their codes.
  size_t stride() const { return stride_; }
  // `tile` may be a few past the last, whose memory can be fetched.
  const char* Address(size_t tile) const { return tiles_.data() + (tile * stride_); }
  const LaneTile& At(size_t tile) const { return *reinterpret_cast<const LaneTile*>(Address(tile)); }
  SievedTile Sieved(size_t tile) const {
    return {{At(tile).codes(), (stride_ - sizeof(LaneTile)) / sizeof(Codes)},
            &fits_[tile * kTileItems],
            At(tile).radius};
  }
  // The residuals at 8 bits, from that place on.
  const uint8_t* Rows(size_t place) const { return &rows_[place * width_]; }
  const TileRows& RowsIn(size_t tile) const { return tile_rows_[tile]; }
  std::span<const TileRows> tile_rows() const { return tile_rows_; }
  const uint8_t* OwnCodes(size_t place) const { return &own_codes_[place * code_bytes_]; }

  const Places& places() const { return places_; }
  // As Places::Renumber.
  std::vector<uint32_t> Renumber();
  const Residual& ResidualAt(size_t place) const { return residuals_[place]; }
  // By list, the greatest size of an item. A window's worth of padding follows.
  std::span<const int16_t> list_sizes() const { return list_sizes_; }

 private:
  LaneTiles() = default;
  void Fill(size_t number, std::span<const uint32_t> members, const Items& items, const ItemCodes& coded);
  void DescribeLanes(size_t number, std::span<const uint32_t> members);

  size_t stride_ = 0;
  size_t width_ = 0;
  size_t code_bytes_ = 0;
  std::vector<size_t> firsts_;
  std::vector<int16_t> list_sizes_;
  std::vector<TileRows> tile_rows_;
  Pages memory_;
  std::span<char> tiles_;
  std::span<uint8_t> rows_;
  std::span<uint8_t> own_codes_;
  std::span<Fit> fits_;
  std::span<Residual> residuals_;
  Places places_;
};

}  // namespace genpin
