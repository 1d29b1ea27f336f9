#include "search/filter/tiled/mask_program.h"

#include <algorithm>
#include <array>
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

// Even an unrolled loop makes GCC keep the arrays that it indexes on the stack.
template <size_t kTile = 0, class Body>
HWY_INLINE void ForEachTile(const Body& body) {
  body(kTile);
  if constexpr (kTile + 1 < kTogether) ForEachTile<kTile + 1>(body);
}

// One vector's width of a block's masks.
class BlockWords {
 public:
  HWY_INLINE BlockWords(const Bits* block, size_t word) : first_(&block->words[word]) {
    asm("" : "+r"(first_));  // or GCC keeps an offset for each tile, on the stack
  }
  HWY_INLINE Words operator[](size_t tile) const { return hn::Load(kWords, first_ + (tile * kTileWords)); }

 private:
  const uint64_t* first_;
};

// Marks the ranks that reach an odd number of the bounds. One reaches a bound if it carries out of the top
// when 2^digits less the bound is added.
template <size_t kBounds>
HWY_INLINE void MarkFrom(std::array<uint32_t, kBounds> bounds, size_t digits, const Bits* ranks,
                         size_t stride, size_t word, Words* marked) {
  Words other[kTogether];
  ForEachTile([&](size_t i) HWY_ATTR { marked[i] = other[i] = hn::Zero(kWords); });
  for (size_t digit = 0; digit < digits; ++digit, ranks += stride) {
    const BlockWords own(ranks, word);
    const auto carry = [&](Words before, Words rank, uint32_t bound) HWY_ATTR {
      static constexpr std::array<uint64_t, 2> kFilled{0, UINT64_MAX};
      const Words added = hn::Set(kWords, kFilled[(-bound >> digit) & 1U]);
#if HWY_TARGET <= HWY_AVX3
      return Words{_mm512_ternarylogic_epi64(before.raw, added.raw, rank.raw, 0xe8)};
#else
      return hn::Xor(before, hn::AndNot(hn::Xor(added, rank), hn::Xor(before, added)));
#endif
    };
    ForEachTile([&](size_t i) HWY_ATTR {
      const Words rank = own[i];
      marked[i] = carry(marked[i], rank, bounds.front());
      if constexpr (kBounds == 2) other[i] = carry(other[i], rank, bounds.back());
    });
  }
  ForEachTile([&](size_t i) HWY_ATTR { marked[i] = hn::Xor(marked[i], other[i]); });
}

// The open sets of branches, with the innermost last.
class Branches {
 public:
  HWY_INLINE void Take(Step::Kind kind, Words* hidden) {
    if (kind == Step::Kind::kFirstBranch) {
      Open& open = open_[depth_++];
      return ForEachTile([&](size_t i) HWY_ATTR {
        open.before[i] = hidden[i];
        open.by_all[i] = hn::Set(kWords, UINT64_MAX);
      });
    }
    Open& open = open_[depth_ - 1];
    const bool ends = kind == Step::Kind::kEndBranches;
    const Words* const next = ends ? open.by_all : open.before;
    ForEachTile([&](size_t i) HWY_ATTR {
      open.by_all[i] = hn::And(open.by_all[i], hidden[i]);
      hidden[i] = next[i];
    });
    depth_ -= ends ? 1 : 0;
  }

 private:
  struct Open {
    Words before[kTogether];  // what was hidden when it began
    Words by_all[kTogether];  // and by each of its branches that has ended
  };

  size_t depth_ = 0;
  Open open_[kMostNesting];
};

// Hides the step's items that are marked, or those that are not.
template <bool kMarked>
HWY_INLINE void HideOf(const Step& step, size_t tile, size_t word, const Words* marked, Words* hidden) {
  const auto chosen = [&](size_t i) HWY_ATTR { return kMarked ? marked[i] : hn::Not(marked[i]); };
  if (step.items == nullptr)
    return ForEachTile([&](size_t i) HWY_ATTR { hidden[i] = hn::Or(hidden[i], chosen(i)); });
  const BlockWords items(step.items + tile, word);
  ForEachTile([&](size_t i) HWY_ATTR { hidden[i] = hn::OrAnd(hidden[i], items[i], chosen(i)); });
}

HWY_INLINE void HideOutside(const Step& step, size_t tile, size_t word, Words* hidden) {
  const Bits* const ranks = step.ranks + tile;
  Words marked[kTogether];
  // All ranks of a narrow range have the same first digits, which need only be equal.
  const size_t digits =
      step.first == 0 || step.end == 0 ? step.digits : std::bit_width(step.first ^ (step.end - 1));
  if (digits < step.digits) {
    ForEachTile([&](size_t i) HWY_ATTR { marked[i] = hn::Zero(kWords); });
    for (size_t digit = digits; digit < step.digits; ++digit) {
      const BlockWords own(ranks + (digit * step.stride), word);
      const Words wanted = hn::Set(kWords, -uint64_t{(step.first >> digit) & 1U});
      ForEachTile([&](size_t i) HWY_ATTR { marked[i] = hn::Or(marked[i], hn::Xor(own[i], wanted)); });
    }
    HideOf<true>(step, tile, word, marked, hidden);
  }
  const uint64_t low = (uint64_t{1} << digits) - 1;
  // AVX2 has too few registers to compare with both at once.
  if (HWY_TARGET <= HWY_AVX3 && (step.first & low) != 0 && (step.end & low) != 0) {
    MarkFrom<2>({step.first, step.end}, digits, ranks, step.stride, word, marked);
    return HideOf<false>(step, tile, word, marked, hidden);
  }
  if ((step.first & low) != 0) {
    MarkFrom<1>({step.first}, digits, ranks, step.stride, word, marked);
    HideOf<false>(step, tile, word, marked, hidden);
  }
  if ((step.end & low) != 0) {
    MarkFrom<1>({step.end}, digits, ranks, step.stride, word, marked);
    HideOf<true>(step, tile, word, marked, hidden);
  }
}

// For one vector's width of kTogether tiles, which stay in registers. It takes one step, or a list and the
// step that empties it, and returns the next.
HWY_INLINE const Step* TakeSteps(const Step* step, Blocks blocks, size_t tile, size_t word, Words* hidden) {
  const auto add = [&](Words* to) HWY_ATTR {
    if ((step->blocks & blocks) == 0) return;
    const BlockWords items(step->items + tile, word);
    ForEachTile([&](size_t i) HWY_ATTR { to[i] = hn::Or(to[i], items[i]); });
  };
  Words marked[kTogether];
  if (step->kind == Step::Kind::kHide) {
    add(hidden);
  } else if (step->kind == Step::Kind::kHideOutside) {
    HideOutside(*step, tile, word, hidden);
  } else {
    ForEachTile([&](size_t i) HWY_ATTR { marked[i] = hn::Zero(kWords); });
    for (; step->kind == Step::Kind::kList; ++step) add(marked);
    if (step->kind == Step::Kind::kHideListed) {
      HideOf<true>(*step, tile, word, marked, hidden);
    } else {
      HideOf<false>(*step, tile, word, marked, hidden);
    }
  }
  return step + 1;
}

// Branches would cost other steps their registers.
template <bool kHasBranches>
HWY_NOINLINE HWY_FLATTEN void HideWith(std::span<const Step> steps, size_t tile, MaskBlock& out) {
  const Blocks blocks = BlockOf(tile) | BlockOf(tile + kTogether - 1);
  for (size_t word = 0; word < kTileWords; word += kLanes) {
    Words hidden[kTogether];
    ForEachTile([&](size_t i) HWY_ATTR { hidden[i] = hn::Zero(kWords); });
    Branches branches;
    for (const Step* step = steps.data(); step != steps.data() + steps.size();) {
      if (kHasBranches && step->kind >= Step::Kind::kFirstBranch) {
        branches.Take(step++->kind, hidden);
      } else {
        step = TakeSteps(step, blocks, tile, word, hidden);
      }
    }
    ForEachTile([&](size_t i) HWY_ATTR { hn::Store(hidden[i], kWords, &out[i].words[word]); });
  }
}

void HideBy(std::span<const Step> steps, size_t tile, MaskBlock& hidden) {
  const bool has_branches = std::ranges::find(steps, Step::Kind::kFirstBranch, &Step::kind) != steps.end();
  (has_branches ? HideWith<true> : HideWith<false>)(steps, tile, hidden);
}

// Each lane has some of the count of a mask's bits.
HWY_INLINE Words CountBits(const Words* mask) {
#if HWY_TARGET <= HWY_AVX3_DL
  return hn::PopulationCount(*mask);
#else
  constexpr hn::Repartition<uint8_t, decltype(kWords)> kBytes;
  auto sums = hn::Zero(kBytes);
#pragma GCC unroll 8
  for (size_t i = 0; i < kTileWords / kLanes; ++i)
    sums = hn::Add(sums, hn::PopulationCount(hn::BitCast(kBytes, mask[i])));
  return hn::SumsOf8(sums);
#endif
}

void JoinMasks(std::span<const Bits* const> blocks, size_t tiles, const MaskProgram::Output& out) {
  // The counts of so many tiles fit a lane.
  constexpr size_t kAtOnce = 4;
  constexpr size_t kEach = kTileWords / kLanes;
  const auto [all_hidden, all_shown, stride] = out;
  for (size_t first = 0; first < tiles; first += kAtOnce) {
    Words hidden[kAtOnce * kEach];
    const auto words = [&](const Bits* block, size_t i) HWY_ATTR {
      return hn::Load(kWords, reinterpret_cast<const uint64_t*>(block + first) + (i * kLanes));
    };
#pragma GCC unroll 32
    for (size_t i = 0; i < kAtOnce * kEach; ++i) hidden[i] = words(blocks[0], i);
    for (const Bits* const block : blocks.subspan(1)) {
#pragma GCC unroll 32
      for (size_t i = 0; i < kAtOnce * kEach; ++i) hidden[i] = hn::Or(hidden[i], words(block, i));
    }
    Words counts = hn::Zero(kWords);
#pragma GCC unroll 4
    for (size_t i = 0; i < kAtOnce; ++i)
      counts = hn::Or(counts, hn::ShiftLeftSame(CountBits(&hidden[i * kEach]), static_cast<int>(16 * i)));
    const uint64_t sums = hn::ReduceSum(kWords, counts);
#pragma GCC unroll 4
    for (size_t i = 0; i < kAtOnce; ++i) {
      if (first + i == tiles) break;
#pragma GCC unroll 8
      for (size_t k = 0; k < kEach; ++k)
        hn::Store(hidden[(i * kEach) + k], kWords, &all_hidden[(first + i) * stride].words[k * kLanes]);
      all_shown[(first + i) * stride] = kTileItems - static_cast<uint16_t>(sums >> (16 * i));
    }
  }
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(HideBy);
HWY_EXPORT(JoinMasks);

void MaskProgram::Start(size_t first_tile, size_t tiles, const FoundLists* found_lists) {
  found_lists_ = found_lists;
  first_tile_ = first_tile;
  tiles_ = tiles;
  steps_.clear();
  bounds_.clear();
  // A thread would else keep, for each query of a pass, the most that any filter has needed.
  masks_.resize(std::min<size_t>(masks_.size(), 1));
  masks_used_ = 0;
}

Bits* MaskProgram::NewMasks() {
  if (masks_used_ == masks_.size()) masks_.emplace_back();
  masks_[masks_used_].assign(tiles_ + kTogether, {});
  return masks_[masks_used_++].data();
}

void MaskProgram::Shrink() {
  constexpr size_t kMostMasks = 4;
  if (masks_used_ <= kMostMasks) return;
  std::vector<Bits> hidden(tiles_ + kTogether);
  std::vector<uint16_t> shown(tiles_);
  Run(first_tile_, std::span(hidden).first(tiles_), {hidden.data(), shown.data(), 1});
  Start(first_tile_, tiles_);
  masks_[masks_used_++] = std::move(hidden);
  Add({.kind = Step::Kind::kHide, .items = masks_[0].data()});
}

void MaskProgram::AddRange(const Step& step, const Condition& condition, std::span<const Value> values) {
  if (values.empty() || condition.min > values.back() || condition.max < values.front())
    return Add({.kind = Step::Kind::kHideUnlisted, .items = step.items});
  const size_t before = bounds_.size();
  if (condition.min > values.front())
    bounds_.emplace_back(values, values, condition.min, steps_.size(), false);
  if (condition.max < values.back())
    bounds_.emplace_back(values, values, condition.max + 1, steps_.size(), true);
  if (bounds_.size() > before) Add(step);
}

// Returns whether any has more than one value left.
inline bool MaskProgram::HalveBounds() {
  size_t most = 0;
  for (Bound& bound : bounds_) {
    const size_t half = bound.left.size() / 2;
    const std::span left = bound.left.subspan(half & -static_cast<size_t>(bound.left[half] < bound.value),
                                              bound.left.size() - half);
    __builtin_prefetch(&left[left.size() / 2]);
    most = std::max(most, left.size());
    bound.left = left;
  }
  return most > 1;
}

// What is left of each search is the last value that is less. A step's end comes after its first.
void MaskProgram::SetBounds() {
  for (const Bound& bound : bounds_) {
    Step& step = steps_[bound.step];
    (bound.is_end ? step.end : step.first) = bound.left.data() + 1 - bound.all.data();
    if (bound.is_end && step.first >= step.end)
      step = {.kind = Step::Kind::kHideUnlisted, .items = step.items};
  }
  bounds_.clear();
}

void MaskProgram::FindBounds(std::span<MaskProgram> programs) {
  for (bool open = true; std::exchange(open, false);) {
    for (MaskProgram& program : programs) open |= program.HalveBounds();
  }
  for (MaskProgram& program : programs) program.SetBounds();
}

void MaskProgram::FindRoughBounds() {
  constexpr uint32_t kLeastParts = 64;
  const std::vector<Bound> bounds = bounds_;
  FindBounds({this, 1});
  for (size_t last = SIZE_MAX; const Bound& bound : bounds) {
    Step& step = steps_[bound.step];
    if (std::exchange(last, bound.step) == bound.step || step.kind != Step::Kind::kHideOutside) continue;
    // Where values repeat much, as counts do, the first few may have most of the items.
    if (2 * bound.all.size() < tiles_ * kTileItems) continue;
    const size_t width = (step.end == 0 ? bound.all.size() : step.end) - step.first;
    const int dropped = std::bit_width(width / (2 * kLeastParts));
    step.ranks += size_t{step.stride} * dropped;
    step.digits -= dropped;
    step.first = (step.first + (1U << dropped) - 1) >> dropped;
    step.end >>= dropped;
  }
}

void MaskProgram::Run(size_t tile, std::span<const Bits> base, const Output& out) {
  if (!bounds_.empty()) FindBounds({this, 1});
  for (size_t done = 0; done < base.size(); done += kTogether) {
    const size_t own = tile + done - first_tile_;
    for (const Step& step : steps_) {
      if ((step.blocks & BlockOf(own + kTogether)) != 0)
        step.ForEachMask([&](const Bits* masks) { FetchBlock(masks + own + kTogether); });
    }
    MaskBlock hidden;
    MaskBlock spare;
    HideBy(steps_, own, hidden);
    const std::array blocks{WholeBlock(base.subspan(done), spare), std::as_const(hidden).data()};
    JoinMasks(blocks, std::min(kTogether, base.size() - done),
              {out.hidden + (done * out.stride), out.shown + (done * out.stride), out.stride});
  }
}

void HideBy(std::span<const MaskProgram::Step> steps, size_t tile, MaskBlock& hidden) {
  HWY_DYNAMIC_DISPATCH(HideBy)(steps, tile, hidden);
}

void JoinMasks(std::span<const Bits* const> blocks, size_t tiles, const MaskProgram::Output& out) {
  HWY_DYNAMIC_DISPATCH(JoinMasks)(blocks, tiles, out);
}

}  // namespace genpin
#endif
