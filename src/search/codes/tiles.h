// Items as a search reads them. Each run is ordered by the length of its mapped residuals, longest first,
// and cut into tiles. An item's place counts the padding at the end of each run.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/pages.h"
#include "search/codes/code_kernels.h"
#include "search/codes/item_codes.h"
#include "search/codes/places.h"
#include "search/codes/row_kernels.h"
#include "search/codes/sieve.h"
#include "search/format/items.h"

namespace genpin {

// Takes an array from the front of `memory`.
template <class T>
std::span<T> Carve(std::span<std::byte>& memory, size_t count) {
  const std::span taken(reinterpret_cast<T*>(memory.data()), count);
  memory = memory.subspan(taken.size_bytes());
  return taken;
}

// Immutable and thread-safe.
class Tiles {
 public:
  struct Run {
    uint32_t first_tile = 0;
    uint32_t tiles = 0;
    // Bounds what float32 adds to a unit query's scores, of the centroid and an item together.
    float score_error = 0;
  };
  struct Tile {
    uint32_t run = 0;
    float radius = 0;  // its longest mapped residual
    Key key = 0;       // likewise
    int usual_class = 0;
    int lag = 0;  // it is as likely to hold a hit as a full tile of one length, so many levels further
    TileRounding rounding;
  };

  // `items` are grouped into runs. Uses all cores.
  static absl::StatusOr<Tiles> Build(const Items& items, const Rotation& rotation);

  size_t dim() const { return centroids_.cols(); }
  size_t axes() const { return axes_; }
  std::span<const Run> runs() const { return runs_; }
  const Matrix& centroids() const { return centroids_; }  // one for each run

  std::span<const Tile> all() const { return all_; }
  const Eligibility& every_item() const { return places_.every_item(); }
  CodedTile Coded(size_t tile, const Bits& hidden) const {
    return {Block(tile).data(), &classes_[tile], &hidden, all_[tile].key, all_[tile].usual_class};
  }
  SievedTile Sieved(size_t tile) const {
    return {Block(tile).first(axes_), reinterpret_cast<const Fit*>(&Block(tile)[axes_]), all_[tile].radius};
  }
  // Its codes, and then its fits. The tiles' blocks lie end to end.
  std::span<const Codes> Block(size_t tile) const { return codes_.subspan(tile * stride(), stride()); }
  // The residuals at 8 bits.
  const uint8_t* Rows(size_t tile) const { return &rows_[tile * kTileItems * ByteWidth(dim())]; }

  const Places& places() const { return places_; }
  // By place, the number in Items.
  std::span<const uint32_t> items() const { return items_; }

  // All items but those for which `hide` holds.
  Eligibility Hide(absl::FunctionRef<bool(uint32_t item)> hide) const { return places_.Hide(hide); }
  // A result of that, and besides the items for which `show` holds.
  Eligibility Show(const Eligibility& before, absl::FunctionRef<bool(uint32_t item)> show) const {
    return places_.Show(before, show);
  }

 private:
  Tiles() = default;
  size_t stride() const { return axes_ + (kTileItems * sizeof(Fit) / sizeof(Codes)); }
  void Fill(size_t run, std::span<const uint32_t> members, const Items& items, const Rotation& rotation);
  void FillClasses(size_t tile, const Eigen::VectorXd& radii);

  size_t axes_ = 0;
  std::vector<Run> runs_;
  Matrix centroids_;
  std::vector<Tile> all_;
  std::vector<Bits> classes_;
  Places places_;
  Pages memory_;
  std::span<Codes> codes_;
  std::span<uint8_t> rows_;
  std::span<uint32_t> items_;
};

}  // namespace genpin
