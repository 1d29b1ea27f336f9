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

template <class Body>
HWY_INLINE void ForEachTile(const Body& body) {
#pragma GCC unroll 8
  for (size_t i = 0; i < kTogether; ++i) body(i);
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

// Marks the ranks that reach `bound`. Those are the ones that carry out of the top if 2^digits less the bound
// is added. A digit of 0 in that lets the carry on only where the rank's is set, and a 1 also starts one there.
HWY_INLINE void MarkFrom(const Step& step, uint32_t bound, const Bits* ranks, size_t word, Words* marked) {
  ForEachTile([&](size_t i) HWY_ATTR { marked[i] = hn::Zero(kWords); });
  uint32_t added = -bound;
#if HWY_TARGET <= HWY_AVX3
  for (size_t left = step.digits; left > 0; --left, ranks += step.stride, added >>= 1U) {
    const BlockWords own(ranks, word);
    const Words digit = hn::Set(kWords, -uint64_t{added & 1U});
    ForEachTile([&](size_t i) HWY_ATTR {
      marked[i].raw = _mm512_ternarylogic_epi64(marked[i].raw, digit.raw, own[i].raw, 0xe8);
    });
  }
#else
  // A turn takes a 1 and then a 0. For one that is not next, it reads masks that change nothing.
  static constexpr std::array<Bits, kTogether> kNone{};
  static constexpr auto kAll = [] {
    std::array<Bits, kTogether> all{};
    for (Bits& tile : all) tile.words.fill(UINT64_MAX);
    return all;
  }();
  for (size_t left = step.digits; left > 0;) {
    const auto take = [&](size_t is_next, const Bits* neutral) HWY_ATTR {
      const std::array<const Bits*, 2> either{neutral, ranks};
      const BlockWords own(either[is_next], word);
      left -= is_next;
      ranks += step.stride & -is_next;
      added >>= is_next;
      return own;
    };
    const BlockWords starts = take(added & 1U, kNone.data());
    const BlockWords goes_on = take(~added & (left > 0 ? 1U : 0U), kAll.data());
    ForEachTile([&](size_t i) HWY_ATTR { marked[i] = hn::And(hn::Or(marked[i], starts[i]), goes_on[i]); });
  }
#endif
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
    if (step->first != 0) {
      MarkFrom(*step, step->first, step->ranks + tile, word, marked);
      HideOf<false>(*step, tile, word, marked, hidden);
    }
    if (step->end != 0) {
      MarkFrom(*step, step->end, step->ranks + tile, word, marked);
      HideOf<true>(*step, tile, word, marked, hidden);
    }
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

// Branches would cost other programs their registers.
template <bool kHasBranches>
HWY_INLINE void RunTogether(std::span<const Step> steps, size_t tile, std::span<const Bits> base,
                            const MaskProgram::Output& out) {
  const size_t tiles = base.size();
  const Blocks blocks = BlockOf(tile) | BlockOf(tile + tiles - 1);
  // Each tile's count of hidden items has 16 bits of these.
  Words counts[kTogether / 4] = {hn::Zero(kWords), hn::Zero(kWords)};
  for (size_t word = 0; word < kTileWords; word += kLanes) {
    Words hidden[kTogether];
    ForEachTile([&](size_t i) HWY_ATTR {
      hidden[i] = hn::Load(kWords, &base[std::min(i, tiles - 1)].words[word]);
    });
    Branches branches;
    for (const Step* step = steps.data(); step != steps.data() + steps.size();) {
      if (kHasBranches && step->kind >= Step::Kind::kFirstBranch) {
        branches.Take(step++->kind, hidden);
      } else {
        step = TakeSteps(step, blocks, tile, word, hidden);
      }
    }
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

template <bool kHasBranches>
HWY_NOINLINE void RunBlock(std::span<const Step> steps, size_t tile, std::span<const Bits> base,
                           const MaskProgram::Output& out) {
  if (base.size() < kTogether) return RunTogether<kHasBranches>(steps, tile, base, out);
  RunTogether<kHasBranches>(steps, tile, base.first(kTogether), out);
}

void RunSteps(std::span<const Step> steps, bool has_branches, size_t tile, std::span<const Bits> base,
              const MaskProgram::Output& out) {
  (has_branches ? RunBlock<true> : RunBlock<false>)(steps, tile, base, out);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RunSteps);

void MaskProgram::Start(size_t first_tile, size_t tiles, const FoundLists* found_lists) {
  found_lists_ = found_lists;
  first_tile_ = first_tile;
  tiles_ = tiles;
  steps_.clear();
  has_branches_ = false;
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
    const size_t next = tile + done + kTogether - first_tile_;
    for (const Step& step : steps_) {
      if ((step.blocks & BlockOf(next)) != 0)
        step.ForEachMask([&](const Bits* masks) { FetchBlock(masks + next); });
    }
    RunBlock(tile + done, base.subspan(done, std::min(kTogether, base.size() - done)),
             {out.hidden + (done * out.stride), out.shown + (done * out.stride), out.stride});
  }
}

void MaskProgram::RunBlock(size_t tile, std::span<const Bits> base, const Output& out) const {
  HWY_DYNAMIC_DISPATCH(RunSteps)(steps_, has_branches_, tile - first_tile_, base, out);
}

}  // namespace genpin
#endif
