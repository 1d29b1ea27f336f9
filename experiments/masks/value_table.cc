#include "search/filter/tiled/value_table.h"

#include <algorithm>
#include <bit>
#include <random>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/filter/tiled/value_table.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Probe = ValueTable::Probe;

constexpr hn::CappedTag<uint64_t, ValueTable::kSlots> kSlots;
constexpr size_t kLanes = hn::MaxLanes(kSlots);

// A lane for each probe, with its Where, or 0 if its line lacks the value.
template <size_t kCount = kLanes>
HWY_INLINE hn::Vec<decltype(kSlots)> WheresOf(const Probe* probes) {
  if constexpr (kCount > 1) {
    return AddNeighbours(kSlots, WheresOf<kCount / 2>(probes), WheresOf<kCount / 2>(probes + (kCount / 2)));
  } else {
    auto wheres = hn::Zero(kSlots);
    for (size_t i = 0; i < ValueTable::kSlots; i += kLanes) {
      const auto equal = hn::Eq(hn::Load(kSlots, &probes->line->values[i]), hn::Set(kSlots, probes->value));
      wheres = hn::Or(wheres, hn::IfThenElseZero(equal, hn::Load(kSlots, &probes->line->wheres[i])));
    }
    return wheres;
  }
}

HWY_INLINE ValueTable::Found SortOut(std::span<const uint64_t> wheres, uint32_t* places,
                                     ValueTable::Where* lists) {
  constexpr hn::CappedTag<uint64_t, ValueTable::kSpare / 2> kWheres;
  constexpr hn::Repartition<uint32_t, decltype(kWheres)> kHalves;
  ValueTable::Found found;
  for (size_t i = 0; i < wheres.size(); i += hn::Lanes(kWheres)) {
    const auto some = hn::LoadN(kWheres, &wheres[i], wheres.size() - i);
    const auto is_list = hn::Lt(hn::And(some, hn::Set(kWheres, UINT32_MAX)), hn::ShiftRight<32>(some));
    hn::StoreU(hn::BitCast(kHalves, hn::Compress(some, is_list)), kHalves, &lists[found.lists].first);
    found.lists += hn::CountTrue(kWheres, is_list);
    const auto own = hn::BitCast(kHalves, hn::IfThenZeroElse(is_list, some));
    found.places += KeepLanes(kHalves, hn::Not(own), hn::Ne(own, hn::Zero(kHalves)), places + found.places);
  }
  return found;
}

// There are at most kMostProbes, and a multiple of kSlots.
ValueTable::Found TakeProbes(std::span<const Probe> probes, uint32_t* places, ValueTable::Where* lists) {
  std::array<uint64_t, ValueTable::kMostProbes> wheres;
  for (size_t i = 0; i < probes.size(); i += kLanes) hn::StoreU(WheresOf(&probes[i]), kSlots, &wheres[i]);
  return SortOut(std::span(wheres).first(probes.size()), places, lists);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(TakeProbes);

ValueTable::ValueTable(size_t distinct)
    : seed_(std::mt19937_64(std::random_device()())()), lines_((distinct / 2) + 1), passed_(lines_.size()) {}

inline ValueTable::Home ValueTable::HomeOf(Value value) const {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  uint64_t hash = (static_cast<uint64_t>(value) ^ seed_) * (seed_ | 1U);
  hash = (hash ^ (hash >> 32U)) * kOdd;
  return {((hash >> 32U) * passed_.size()) >> 32U, static_cast<uint32_t>(hash) >> 29U};
}

void ValueTable::Add(Value value, Where where) {
  auto [number, bit] = HomeOf(value);
  for (; lines_[number].wheres.back() != 0; number = After(number)) passed_[number] |= 1U << bit;
  Line& line = lines_[number];
  const size_t slot = std::ranges::find(line.wheres, 0) - line.wheres.begin();
  line.values[slot] = value;
  line.wheres[slot] = std::bit_cast<uint64_t>(where);
}

ValueTable::Found ValueTable::Find(std::span<const Value> values, uint32_t* places, Where* lists) const {
  std::array<Probe, kMostProbes> probes;
  Found found;
  const auto take = [&](size_t count) {
    const Found more = HWY_DYNAMIC_DISPATCH(TakeProbes)(std::span(probes).first(count), places + found.places,
                                                        lists + found.lists);
    found = {found.places + more.places, found.lists + more.lists};
  };
  size_t count = 0;
  for (const Value value : values) {
    for (auto [number, bit] = HomeOf(value);; number = After(number)) {
      __builtin_prefetch(&lines_[number]);
      probes[count++] = {&lines_[number], static_cast<uint64_t>(value)};
      if (count == kMostProbes) [[unlikely]]
        take(std::exchange(count, 0));
      if (((passed_[number] >> bit) & 1U) == 0) [[likely]]
        break;
    }
  }
  static constexpr Line kEmpty;
  while (count % kSlots != 0) probes[count++] = {&kEmpty, 0};
  take(count);
  return found;
}

}  // namespace genpin
#endif
