#include "search/filter/tiled/mask_kernels.h"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/filter/tiled/mask_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<uint64_t> kWords;
constexpr size_t kLanes = hn::MaxLanes(kWords);
constexpr size_t kTileWords = kTileItems / 64;
using Words = hn::Vec<decltype(kWords)>;

HWY_INLINE Words Load(const Bits& bits, size_t word) { return hn::Load(kWords, &bits.words[word]); }
HWY_INLINE void Hide(Words items, Bits& hidden, size_t word) {
  hn::Store(hn::Or(Load(hidden, word), items), kWords, &hidden.words[word]);
}

void HideAll(const Bits* items, Bits* hidden, size_t tiles) {
  for (size_t tile = 0; tile < tiles; ++tile) {
    for (size_t word = 0; word < kTileWords; word += kLanes)
      Hide(Load(items[tile], word), hidden[tile], word);
  }
}

void HideAllBut(const Bits* among, const Bits* kept, Bits* hidden, size_t tiles) {
  for (size_t tile = 0; tile < tiles; ++tile) {
    for (size_t word = 0; word < kTileWords; word += kLanes)
      Hide(hn::AndNot(Load(kept[tile], word), Load(among[tile], word)), hidden[tile], word);
  }
}

// A number is at least `bound` if adding 2^digits - bound to it carries out of the top. Several tiles go
// together, since each digit waits for the carry of the last.
template <size_t kTiles>
HWY_INLINE void HideByCarry(const Bits* among, const Bits* planes, int digits, uint64_t bound, bool below,
                            Bits* hidden) {
  const uint64_t addend = (uint64_t{1} << digits) - bound;
  const Words flip = hn::Set(kWords, below ? UINT64_MAX : 0);
  for (size_t word = 0; word < kTileWords; word += kLanes) {
    Words carries[kTiles];
    for (Words& carry : carries) carry = hn::Zero(kWords);
    for (int digit = std::countr_zero(addend); digit < digits; ++digit) {
      const Words added = hn::Set(kWords, -((addend >> digit) & 1U));
      for (size_t tile = 0; tile < kTiles; ++tile) {
        const Words own = Load(planes[(tile * digits) + digit], word);
        carries[tile] = hn::Or(hn::And(carries[tile], own), hn::And(hn::Or(carries[tile], own), added));
      }
    }
    for (size_t tile = 0; tile < kTiles; ++tile)
      Hide(hn::And(Load(among[tile], word), hn::Xor(carries[tile], flip)), hidden[tile], word);
  }
}

// `bound` is from 1 to 2^digits.
void HideByBound(const Bits* among, SlicedNumbers numbers, uint64_t bound, bool below, Bits* hidden,
                 size_t tiles) {
  constexpr size_t kTogether = 8;
  const auto [planes, digits] = numbers;
  size_t tile = 0;
  for (; tile + kTogether <= tiles; tile += kTogether)
    HideByCarry<kTogether>(among + tile, planes + (tile * digits), digits, bound, below, hidden + tile);
  for (; tile < tiles; ++tile)
    HideByCarry<1>(among + tile, planes + (tile * digits), digits, bound, below, hidden + tile);
}

size_t CountShown(const Bits* hidden, size_t tiles, uint16_t* counts) {
  size_t sum = 0;
  for (size_t tile = 0; tile < tiles; ++tile) {
    Words ones = hn::Zero(kWords);
    for (size_t word = 0; word < kTileWords; word += kLanes)
      ones = hn::Add(ones, hn::PopulationCount(Load(hidden[tile], word)));
    counts[tile] = kTileItems - hn::ReduceSum(kWords, ones);
    sum += counts[tile];
  }
  return sum;
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(HideAll);
HWY_EXPORT(HideAllBut);
HWY_EXPORT(HideByBound);
HWY_EXPORT(CountShown);

void HideAll(const Bits* items, std::span<Bits> hidden) {
  HWY_DYNAMIC_DISPATCH(HideAll)(items, hidden.data(), hidden.size());
}

void HideAllBut(const Bits* among, const Bits* kept, std::span<Bits> hidden) {
  HWY_DYNAMIC_DISPATCH(HideAllBut)(among, kept, hidden.data(), hidden.size());
}

void HideOutside(const Bits* among, SlicedNumbers numbers, uint64_t first, uint64_t end,
                 std::span<Bits> hidden) {
  if (first >= end) return HideAll(among, hidden);
  if (first > 0) HWY_DYNAMIC_DISPATCH(HideByBound)(among, numbers, first, true, hidden.data(), hidden.size());
  if (end < uint64_t{1} << numbers.digits)
    HWY_DYNAMIC_DISPATCH(HideByBound)(among, numbers, end, false, hidden.data(), hidden.size());
}

size_t CountShown(std::span<const Bits> hidden, uint16_t* counts) {
  return HWY_DYNAMIC_DISPATCH(CountShown)(hidden.data(), hidden.size(), counts);
}

}  // namespace genpin
#endif
