#include "search/dealt/strict_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/dealt/strict_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<uint8_t, kTileLanes> kBytes;
using Bytes = hn::Vec<decltype(kBytes)>;

// The depths of a vector of a tile's lanes, for any query.
class LaneDepths {
 public:
  HWY_INLINE LaneDepths(const LaneTile& tile, size_t lane)
      : slots_(hn::Load(kBytes, &tile.slots[lane])), classes_(hn::Load(kBytes, &tile.classes[lane])) {}

  HWY_INLINE Bytes Of(const Crowd& crowd, size_t query) const {
    static_assert(kWindow == 32);
    const uint8_t* const window = crowd.windows[query].data();
    const auto places = hn::And(slots_, hn::Set(kBytes, 15));
    const auto lists =
        hn::IfThenElse(hn::Eq(slots_, places), hn::TableLookupBytes(hn::LoadDup128(kBytes, window), places),
                       hn::TableLookupBytes(hn::LoadDup128(kBytes, window + 16), places));
    return hn::SaturatedSub(lists, classes_);
  }

 private:
  Bytes slots_;
  Bytes classes_;
};

void ChooseLooks(const LaneTile& tile, const Crowd& crowd, const LookCosts& costs,
                 std::span<const uint8_t> visitors, Choice* choices) {
  constexpr hn::Repartition<uint64_t, decltype(kBytes)> kFours;
  constexpr hn::FixedTag<uint16_t, LookCosts::kLookCount> kAll;
  for (const uint8_t query : visitors) {
    // Each has the sums of four looks, in 16 bits each.
    hn::Vec<decltype(kFours)> sums[2]{hn::Zero(kFours), hn::Zero(kFours)};
    for (size_t lane = 0; lane < kTileLanes; lane += hn::Lanes(kBytes)) {
      static_assert(LookCosts::kDepthsInAStep == 1 << 3);
      const auto steps =
          hn::ShiftRight<3>(hn::Min(LaneDepths(tile, lane).Of(crowd, query), hn::Set(kBytes, kDepths - 1)));
#pragma GCC unroll 8
      for (size_t look = 0; look < LookCosts::kLookCount; ++look) {
        const auto own = hn::TableLookupBytes(hn::LoadDup128(kBytes, costs.lanes[look].data()), steps);
        sums[look / 4] =
            hn::Add(sums[look / 4], hn::ShiftLeftSame(hn::SumsOf8(own), static_cast<int>(look % 4 * 16)));
      }
    }
    auto pairs =
        hn::BitCast(kAll, hn::Dup128VecFromValues(hn::Full128<uint64_t>(), hn::ReduceSum(kFours, sums[0]),
                                                  hn::ReduceSum(kFours, sums[1])));
    if (crowd.shown != nullptr)
      pairs = hn::MulHigh(pairs, hn::Set(kAll, crowd.shown[query] * (UINT16_MAX / kTileItems)));
    const auto whole = hn::SaturatedAdd(pairs, hn::Load(kAll, costs.lines.data()));
    const auto named = hn::Or(hn::AndNot(hn::Set(kAll, LookCosts::kLookCount - 1), whole), hn::Iota(kAll, 0));
    *choices++ = (hn::ReduceMin(kAll, named) << kQueryBits) | query;
  }
}

void FindClasses(const LaneTile& tile, const Crowd& crowd, std::span<const Key> visitors, Bits* classes) {
  for (size_t lane = 0; lane < kTileLanes; lane += hn::Lanes(kBytes)) {
    const LaneDepths lanes(tile, lane);
    for (const Key visitor : visitors) {
      const auto depths = lanes.Of(crowd, QueryOf(visitor));
      // From the last depth on, a window's bytes may have been cut off.
      const auto own = hn::IfThenElse(
          hn::Lt(depths, hn::Set(kBytes, kDepths - 1)),
          hn::Sub(hn::Set(kBytes, static_cast<uint8_t>(kLevels - LevelOf(visitor, 0))), depths),
          hn::Set(kBytes, static_cast<uint8_t>(INT8_MIN)));
      hn::Store(own, kBytes, reinterpret_cast<uint8_t*>(&classes[QueryOf(visitor)]) + lane);
    }
  }
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(ChooseLooks);
HWY_EXPORT(FindClasses);

void ChooseLooks(const LaneTile& tile, const Crowd& crowd, const LookCosts& costs,
                 std::span<const uint8_t> visitors, Choice* choices) {
  HWY_DYNAMIC_DISPATCH(ChooseLooks)(tile, crowd, costs, visitors, choices);
}

void FindClasses(const LaneTile& tile, const Crowd& crowd, std::span<const Key> visitors, Bits* classes) {
  HWY_DYNAMIC_DISPATCH(FindClasses)(tile, crowd, visitors, classes);
}

}  // namespace genpin
#endif
