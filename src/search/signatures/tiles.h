// Items as a search reads them. Each run is ordered by the length of its mapped residuals, longest first,
// and cut into tiles. An item's place counts the padding at the end of each run.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/pages.h"
#include "search/format/items.h"
#include "search/signatures/hyperplanes.h"

namespace genpin {

// Immutable and thread-safe.
class Tiles {
 public:
  // A row's bytes are stored plus this.
  static constexpr int kRowBias = 128;

  struct Run {
    uint32_t first_tile = 0;
    uint32_t tiles = 0;
    float row_error = 0;    // the greatest Rounding::error of its rows
    float longest_row = 0;  // as rounded
    float score_error =
        0;  // bounds what float32 adds to a unit query's scores, of the centroid and an item together
  };

  // `items` are grouped into runs. Uses all cores.
  static absl::StatusOr<Tiles> Build(const Items& items, const Hyperplanes& planes);

  size_t dim() const { return centroids_.cols(); }
  std::span<const Run> runs() const { return runs_; }
  const Matrix& centroids() const { return centroids_; }  // one for each run

  // By tile.
  std::span<const float> inverse_radii() const { return inverse_radii_; }  // of its longest mapped residual
  std::span<const Bits> padding() const { return padding_; }
  const Bits* Columns(size_t tile) const { return &columns_[tile * kHyperplanes]; }

  // By place. A row is the residual at 8 bits.
  const uint8_t* rows() const { return rows_.data(); }
  std::span<const float> row_scales() const { return row_scales_; }
  std::span<const uint32_t> items() const { return items_; }  // the number in Items

  // For each tile, its padding and the items for which `hide` holds.
  std::vector<Bits> Hide(absl::FunctionRef<bool(uint32_t item)> hide) const;

 private:
  Tiles() = default;
  void Fill(size_t run, std::span<const uint32_t> members, const Items& items, const Hyperplanes& planes);

  std::vector<Run> runs_;
  Matrix centroids_;
  std::vector<float> inverse_radii_;
  std::vector<Bits> padding_;
  Pages memory_;
  std::span<Bits> columns_;
  std::span<uint8_t> rows_;
  std::span<float> row_scales_;
  std::span<uint32_t> items_;
};

}  // namespace genpin
