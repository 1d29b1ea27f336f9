#include "search/signatures/hyperplanes.h"

#include <Eigen/LU>
#include <algorithm>
#include <bit>
#include <cmath>

#include "hwy/contrib/sort/vqsort.h"
#include "search/signatures/kernels.h"

namespace genpin {
namespace {

// Far above what publish fits, and low enough that mapping in double precision loses nothing that counts.
constexpr double kWorstCondition = 1e6;

RowMajor<double> Mapped(const RowMajor<double>& rows, const PackedMatrix<double>& map) {
  if (map.stride() == 0) return rows;
  return Times(rows, map).leftCols(rows.cols());
}

// Sets every other half step of `planes`, from `first`, to the hyperplanes with the greatest `side` *
// distance.
void PickSide(std::span<const double> distances, double length, double side, size_t first, Picks& picks) {
  constexpr size_t kHalf = kStepPlanes / 2;
  constexpr size_t kWanted = kMostSteps * kHalf;
  constexpr double kNearlyAlwaysEnough = 1.3;  // standard deviations, which about 200 exceed
  std::array<uint64_t, kHyperplanes + kKeysPadding> keys;
  size_t count = KeysAbove(distances, side, kNearlyAlwaysEnough * length, keys.data());
  if (count < kWanted) count = KeysAbove(distances, side, 0, keys.data());
  hwy::VQSort(keys.data(), count, hwy::SortDescending());
  for (size_t i = 0; i < std::min(count, kWanted); ++i)
    picks.planes[(i / kHalf * kStepPlanes) + first + (i % kHalf)] = keys[i] % kHyperplanes;
}

}  // namespace

absl::StatusOr<Hyperplanes> Hyperplanes::Make(size_t dim, uint64_t seed, const pb::SearchSettings& settings) {
  Hyperplanes planes;
  planes.normals_ = Gaussians(kHyperplanes, dim, seed);
  planes.packed_normals_ = PackedMatrix<double>(planes.normals_.transpose());
  if (settings.residual_map().empty()) return planes;

  const absl::Status unusable =
      absl::FailedPreconditionError("the manifest's residual map is unusable; publish again");
  if (std::cmp_not_equal(settings.residual_map_size(), dim * dim)) return unusable;
  const RowMajor<double> map = ViewOf(settings.residual_map(), dim).cast<double>();
  const RowMajor<double> inverse = map.inverse();
  if (!(map.norm() * inverse.norm() < kWorstCondition)) return unusable;
  planes.residual_map_ = PackedMatrix<double>(map);
  planes.query_map_ = PackedMatrix<double>(inverse.transpose());
  return planes;
}

// A float32 product of a normal and a unit vector errs by at most (dim + 2) roundings of the normal's length,
// and that exceeds sqrt(dim) + 8 with a chance under 1e-13. A picked hyperplane is over 1 from the query.
// The last term covers lengths, and the maps.
float Hyperplanes::CosineSlack(size_t dim) {
  const auto size = static_cast<float>(dim);
  return (0x1p-24F * (size + 2) * (std::sqrt(size) + 8)) + 1e-5F;
}

RowMajor<double> Hyperplanes::Map(const RowMajor<double>& residuals) const {
  return Mapped(residuals, residual_map_);
}

void Hyperplanes::Sign(const Matrix& directions, std::span<Bits> columns) const {
  constexpr Eigen::Index kWord = 64;
  constexpr size_t kAtOnce = 64;  // hyperplanes, whose products fit the nearest cache
  static_assert(PackedMatrix<float>::kPanel == kWord);
  alignas(64) std::array<float, kAtOnce * kWord> products;
  for (Eigen::Index item = 0; item < directions.rows(); item += kWord) {
    const PackedMatrix<float> items(
        directions.middleRows(item, std::min(kWord, directions.rows() - item)).transpose());
    for (size_t plane = 0; plane < kHyperplanes; plane += kAtOnce) {
      items.Multiply(RowOf(normals_, plane).data(), kAtOnce, products.data());
      StoreSigns(products, item / kWord, &columns[plane]);
    }
  }
}

// In double precision, so that the order is that of the exact distances.
void Hyperplanes::Pick(MatrixView queries, std::span<Picks> picks) const {
  constexpr size_t kAtOnce = 24;
  thread_local std::vector<double> distances(kAtOnce * kHyperplanes);
  const RowMajor<double> mapped = Mapped(queries.cast<double>(), query_map_);
  for (size_t query = 0; query < picks.size(); ++query) {
    if (query % kAtOnce == 0)
      packed_normals_.Multiply(RowOf(mapped, query).data(), std::min(kAtOnce, picks.size() - query),
                               distances.data());
    const std::span own = std::span(distances).subspan(query % kAtOnce * kHyperplanes, kHyperplanes);
    const double length = mapped.row(static_cast<Eigen::Index>(query)).norm();
    picks[query].inverse_length = static_cast<float>(1 / length);
    PickSide(own, length, 1, 0, picks[query]);
    PickSide(own, length, -1, kStepPlanes / 2, picks[query]);
  }
}

}  // namespace genpin
