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

void FindTileDepths(const LaneTile& tile, const Crowd& crowd, TileDepths& depths) {
  constexpr uint8_t kNoGainFrom = 20;  // a quarter of what a gap lacks of this is nearly its kSoftGains
  for (size_t first = 0; first < crowd.size; first += hn::Lanes(kBytes)) {
    auto deepest = hn::Zero(kBytes);
    auto soft = deepest;
    for (const LaneTile::Part& part : tile.parts()) {
      const auto list = hn::Load(kBytes, &crowd.depths[part.slot][first]);
      deepest = hn::Max(deepest, hn::SaturatedSub(list, hn::Set(kBytes, part.least_class)));
      const auto own = hn::SaturatedSub(list, hn::Set(kBytes, part.lag));
      const auto lack = hn::SaturatedSub(hn::Set(kBytes, kNoGainFrom), hn::AbsDiff(soft, own));
      soft = hn::SaturatedAdd(hn::Max(soft, own), hn::ShiftRight<2>(lack));
    }
    hn::Store(deepest, kBytes, &depths.deepest[first]);
    hn::Store(hn::Min(soft, deepest), kBytes, &depths.soft[first]);
  }
}

void FindClasses(const LaneTile& tile, const Crowd& crowd, std::span<const Key> visitors, Bits* classes) {
  static_assert(kWindow == 32);
  for (size_t lane = 0; lane < kTileLanes; lane += hn::Lanes(kBytes)) {
    const auto slots = hn::Load(kBytes, &tile.slots[lane]);
    const auto places = hn::And(slots, hn::Set(kBytes, 15));
    const auto early = hn::Eq(slots, places);
    const auto below = hn::Load(kBytes, &tile.classes[lane]);
    for (const Key visitor : visitors) {
      const uint8_t* const window = crowd.windows[QueryOf(visitor)].data();
      const auto lists = hn::IfThenElse(early, hn::TableLookupBytes(hn::LoadDup128(kBytes, window), places),
                                        hn::TableLookupBytes(hn::LoadDup128(kBytes, window + 16), places));
      const auto depths = hn::SaturatedSub(lists, below);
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

HWY_EXPORT(FindTileDepths);
HWY_EXPORT(FindClasses);

void FindTileDepths(const LaneTile& tile, const Crowd& crowd, TileDepths& depths) {
  HWY_DYNAMIC_DISPATCH(FindTileDepths)(tile, crowd, depths);
}

void FindClasses(const LaneTile& tile, const Crowd& crowd, std::span<const Key> visitors, Bits* classes) {
  HWY_DYNAMIC_DISPATCH(FindClasses)(tile, crowd, visitors, classes);
}

}  // namespace genpin
#endif
