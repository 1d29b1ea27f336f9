#include "search/filter/tiled/mask_program.h"

#include <algorithm>
#include <bit>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/filter/tiled/mask_program.cc"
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
constexpr size_t kTogether = MaskProgram::kTogether;
using Words = hn::Vec<decltype(kWords)>;
using Step = MaskProgram::Step;

template <class Body>
HWY_INLINE void ForEachTile(const Body& body) {
#pragma GCC unroll 8
  for (size_t i = 0; i < kTogether; ++i) body(i);
}

// For one vector's width of kTogether tiles, which stay in registers.
HWY_INLINE void TakeStep(const Step& step, size_t tile, size_t word, Words* hidden, Words* listed) {
  const uint64_t* first = &step.items[tile].words[word];
  asm("" : "+r"(first));  // or GCC keeps an offset for each tile, on the stack
  const auto items = [&](size_t i) HWY_ATTR { return hn::Load(kWords, first + (i * kTileWords)); };
  // Other queries run, and the tiles are scanned, before the next ones are wanted.
  ForEachTile([&](size_t i) HWY_ATTR { __builtin_prefetch(first + ((kTogether + i) * kTileWords)); });
  if (step.kind == Step::Kind::kHide)
    return ForEachTile([&](size_t i) HWY_ATTR { hidden[i] = hn::Or(hidden[i], items(i)); });
  if (step.kind == Step::Kind::kList)
    return ForEachTile([&](size_t i) HWY_ATTR { listed[i] = hn::Or(listed[i], items(i)); });

  // A number is at least the bound if adding 2^digits - bound to it carries out of the top.
  const size_t digits = step.digits;
  const uint64_t addend = (uint64_t{1} << digits) - step.bound;
  for (size_t digit = std::countr_zero(addend); digit < digits; ++digit) {
    const Words added = hn::Set(kWords, -((addend >> digit) & 1U));
    const uint64_t* numbers = &step.numbers[(tile * digits) + digit].words[word];
    ForEachTile([&](size_t i) HWY_ATTR {
      asm("" : "+r"(numbers));
      const Words own = hn::Load(kWords, std::exchange(numbers, numbers + (digits * kTileWords)));
#if HWY_TARGET <= HWY_AVX3
      listed[i].raw = _mm512_ternarylogic_epi64(listed[i].raw, added.raw, own.raw, 0xe8);
#else
      listed[i] = hn::Or(hn::And(listed[i], own), hn::And(hn::Or(listed[i], own), added));
#endif
    });
  }
  const Words flip = hn::Set(kWords, step.kind == Step::Kind::kHideFrom ? 0 : UINT64_MAX);
  ForEachTile([&](size_t i) HWY_ATTR {
    hidden[i] = hn::OrAnd(hidden[i], items(i), hn::Xor(listed[i], flip));
    listed[i] = hn::Zero(kWords);
  });
}

HWY_INLINE void RunTogether(std::span<const Step> steps, size_t tile, const Bits* base, size_t tiles,
                            const MaskProgram::Output& out) {
  // Each tile's count of hidden items has 16 bits of these.
  Words counts[kTogether / 4] = {hn::Zero(kWords), hn::Zero(kWords)};
  for (size_t word = 0; word < kTileWords; word += kLanes) {
    Words hidden[kTogether];
    Words listed[kTogether];
    ForEachTile([&](size_t i) HWY_ATTR {
      hidden[i] = hn::Load(kWords, &base[std::min(i, tiles - 1)].words[word]);
      listed[i] = hn::Zero(kWords);
    });
    for (const Step& step : steps) TakeStep(step, tile, word, hidden, listed);
    ForEachTile([&](size_t i) HWY_ATTR {
      if (i < tiles) hn::Store(hidden[i], kWords, &out.hidden[i * out.stride].words[word]);
      counts[i / 4] = hn::Add(counts[i / 4], hn::ShiftLeftSame(hn::PopulationCount(hidden[i]), 16 * (i % 4)));
    });
  }
  const std::array sums{hn::ReduceSum(kWords, counts[0]), hn::ReduceSum(kWords, counts[1])};
  ForEachTile([&](size_t i) HWY_ATTR {
    if (i < tiles)
      out.shown[i * out.stride] = kTileItems - static_cast<uint16_t>(sums[i / 4] >> (16 * (i % 4)));
  });
}

void RunSteps(std::span<const Step> steps, size_t tile, std::span<const Bits> base,
              const MaskProgram::Output& out) {
  for (size_t done = 0; done < base.size(); done += kTogether) {
    const MaskProgram::Output own{out.hidden + (done * out.stride), out.shown + (done * out.stride),
                                  out.stride};
    if (base.size() - done < kTogether)
      return RunTogether(steps, tile + done, &base[done], base.size() - done, own);
    RunTogether(steps, tile + done, &base[done], kTogether, own);
  }
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RunSteps);

void MaskProgram::Start(size_t first_tile, size_t tiles) {
  first_tile_ = first_tile;
  tiles_ = tiles;
  steps_.clear();
  // A thread would else keep, for each query of a pass, the most that any filter has needed.
  masks_.resize(std::min<size_t>(masks_.size(), 1));
  masks_used_ = 0;
}

Bits* MaskProgram::NewMasks() {
  if (masks_used_ == masks_.size()) masks_.emplace_back();
  masks_[masks_used_].assign(tiles_ + kTogether, {});
  return masks_[masks_used_++].data();
}

void MaskProgram::Run(size_t tile, std::span<const Bits> base, const Output& out) const {
  HWY_DYNAMIC_DISPATCH(RunSteps)(steps_, tile - first_tile_, base, out);
}

}  // namespace genpin
#endif
