#include "search/codes/prepared_queries.h"

#include "hwy/contrib/sort/vqsort.h"
#include "search/codes/row_kernels.h"

namespace genpin {

// The bars hold for any picks that depend on the query's coordinates alone, so close ones may come in any
// order.
void CodeQuery(std::span<const double> coordinates, const LookPlan& plan, double miss_chance,
               CodedQuery& coded) {
  constexpr uint32_t kAxisMask = kMostAxes - 1;
  std::array<uint32_t, kMostAxes> keys;
  const auto axes = static_cast<uint32_t>(coordinates.size());
  for (uint32_t axis = 0; axis < axes; ++axis)
    keys[axis] = (OrderedBits(static_cast<float>(coordinates[axis])) & ~kAxisMask) | axis;
  hwy::VQSort(keys.data(), axes, hwy::SortAscending());

  std::array<double, std::tuple_size_v<decltype(coded.picks)>> picked;
  for (int look = 0, rank = 0; look < std::ssize(kLooks); ++look) {
    if (!plan.bars(look)) continue;
    for (; rank < kLooks[look].ranks[0]; ++rank) {
      const uint32_t low = keys[rank] & kAxisMask;
      const uint32_t high = keys[axes - 1 - rank] & kAxisMask;
      coded.picks[2 * rank] = low * kAxisWords;
      coded.picks[(2 * rank) + 1] = high * kAxisWords;
      picked[2 * rank] = -coordinates[low];
      picked[(2 * rank) + 1] = coordinates[high];
    }
    const bool shared = plan.shared_starts() && miss_chance >= plan.miss_chance();
    coded.starts[look] = shared ? (*plan.shared_starts())[look] : plan.bars(look)->For(picked, miss_chance);
  }
}

size_t PreparedQueries::Bytes(size_t dim) {
  return sizeof(Query) + sizeof(CodedQuery) + ByteWidth(dim) + ByteWidth(CodeAxes(dim));
}

PreparedQueries::PreparedQueries(MatrixView units, const Rotation& rotation, const LookPlan& plan,
                                 absl::FunctionRef<double(size_t)> share_of)
    : queries_(units.rows()),
      coded_(std::make_unique_for_overwrite<CodedQuery[]>(units.rows())),
      bytes_(units.rows() * ByteWidth(units.cols())),
      rotated_bytes_(units.rows() * ByteWidth(rotation.axes())) {
  const Rotation::Rotated rotated = rotation.Rotate(units);
  const int range = RowKernelsHere().query_range;
  for (Eigen::Index i = 0; i < units.rows(); ++i) {
    CodeQuery(RowOf(rotated.coordinates, i), plan, share_of(i) * plan.miss_chance(), coded_[i]);
    int8_t* const bytes = &bytes_[i * ByteWidth(units.cols())];
    const float scale = ByteScale(RowOf(units, i), range);
    int8_t* const rotated_bytes = &rotated_bytes_[i * ByteWidth(rotation.axes())];
    const double margin =
        SieveMargin(RotatedDim(rotation.dim()),
                    share_of(i) * kSieveShare * std::min(plan.miss_chance(), kGuaranteedMissChance));
    queries_[i] = {&coded_[i],
                   bytes,
                   static_cast<float>(1 / rotated.lengths[i]),
                   1 / scale,
                   RoundToBytes(RowOf(units, i), scale, bytes),
                   rotated_bytes,
                   PrepareForSieve(rotation.dim(), RowOf(rotated.coordinates, i), margin, rotated_bytes)};
  }
}

}  // namespace genpin
