#include "search/codes/code_kernels.h"

#include <algorithm>
#include <bit>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/code_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/contrib/math/math-inl.h"
#include "hwy/highway.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<uint64_t> kWords;
constexpr hn::ScalableTag<uint8_t> kBytes;
constexpr size_t kWordLanes = hn::MaxLanes(kWords);
constexpr size_t kTileWords = kTileItems / 64;
using Words = hn::Vec<decltype(kWords)>;

size_t KeysOf(const float* needs, size_t count, const float* inverse_lengths, const int32_t* ends, Key tile,
              Key* keys) {
  constexpr hn::ScalableTag<float> kFloats;
  constexpr hn::ScalableTag<Key> kKeys;
  constexpr float kLeastLength = 1e-37F;  // far below any tile's longest
  size_t kept = 0;
  for (size_t i = 0; i < count; i += hn::MaxLanes(kKeys)) {
    const auto length = hn::Mul(hn::LoadU(kFloats, needs + i), hn::LoadU(kFloats, inverse_lengths + i));
    const auto log = hn::Log(kFloats, hn::Max(length, hn::Set(kFloats, kLeastLength)));
    const auto steps = hn::Clamp(hn::FloorInt(hn::Mul(log, hn::Set(kFloats, kStepsPerE))),
                                 hn::Set(kKeys, -kMostSteps), hn::Set(kKeys, kMostSteps));
    const auto key = hn::Or(hn::ShiftLeft<kQueryBits>(steps), hn::Iota(kKeys, i));
    const auto level = hn::ShiftRight<kLevelBits>(hn::Sub(key, hn::Set(kKeys, tile)));
    const auto visits = hn::And(hn::Lt(level, hn::LoadU(kKeys, ends + i)), hn::FirstN(kKeys, count - i));
    kept += KeepLanes(kKeys, key, visits, keys + kept);
  }
  return kept;
}

// Counting is bit-sliced: a vector holds one binary digit of the counts of as many items as it has bits.
// This adds `a` and `b`, or with kOpposite `a` and the opposite of `b`, to a digit. Returns the carry.
template <bool kOpposite>
#if HWY_TARGET == HWY_EMU128
HWY_NOINLINE  // or its loops over lanes take minutes to compile
#else
HWY_INLINE
#endif
    Words Add(Words& digit, Words a, Words b) {
#if HWY_TARGET <= HWY_AVX3
  asm("" : "+v"(b.raw));  // or GCC loads it twice
  // The carry is taken from the sum, so that neither instruction needs a copy of what it overwrites.
  digit.raw = _mm512_ternarylogic_epi64(digit.raw, a.raw, b.raw, kOpposite ? 0x69 : 0x96);
  return Words{_mm512_ternarylogic_epi64(a.raw, b.raw, digit.raw, kOpposite ? 0x71 : 0xd4)};
#else
  const Words differ = hn::Xor(digit, a);
  const Words both = hn::And(digit, a);
  digit = kOpposite ? hn::Not(hn::Xor(differ, b)) : hn::Xor(differ, b);
  return hn::Or(both, kOpposite ? hn::AndNot(b, differ) : hn::And(b, differ));
#endif
}

// Fills each byte with one of its bits.
HWY_INLINE Words Spread(hn::Vec<decltype(kBytes)> bytes, int bit) {
#if HWY_TARGET <= HWY_AVX3_DL
  return Words{_mm512_gf2p8affine_epi64_epi8(bytes.raw, _mm512_set1_epi8(static_cast<char>(1 << bit)), 0)};
#else
  return hn::BitCast(kWords, hn::VecFromMask(kBytes, hn::TestBit(bytes, hn::Set(kBytes, 1 << bit))));
#endif
}

// For each byte of `classes`, the start at that many levels above `level`. Below the first it is 0.
HWY_INLINE hn::Vec<decltype(kBytes)> StartsOf(const CounterStarts& starts, int level, Words classes) {
  constexpr hn::RebindToSigned<decltype(kBytes)> kSigned;
  const auto at =
      hn::SaturatedAdd(hn::BitCast(kSigned, classes), hn::Set(kSigned, static_cast<int8_t>(level)));
#if HWY_TARGET <= HWY_AVX3_DL
  return hn::Vec<decltype(kBytes)>{_mm512_maskz_permutexvar_epi8(
      hn::Ge(at, hn::Zero(kSigned)).raw, hn::Min(at, hn::Set(kSigned, kBarLevels - 1)).raw,
      hn::ResizeBitCast(kBytes, hn::LoadU(hn::Full256<uint8_t>(), starts.data())).raw)};
#else
  static_assert(kBarLevels == 32);
  const auto in = [&](int8_t first) HWY_ATTR {
    const auto place = hn::Min(hn::SaturatedSub(at, hn::Set(kSigned, first)), hn::Set(kSigned, 15));
    return hn::TableLookupBytesOr0(hn::LoadDup128(kBytes, &starts[first]), hn::BitCast(kBytes, place));
  };
  return hn::Max(in(0), in(16));
#endif
}

// One look at some items of a tile, unrolled. A digit takes the bits of a low pick and of a high one at a
// time, and the carries of the digit below two at a time.
template <size_t kNumber>
class Counter {
 public:
  // `starts` has the first count of each 8 items, in their byte.
  HWY_INLINE explicit Counter(hn::Vec<decltype(kBytes)> starts) {
#pragma GCC unroll 8
    for (int digit = 0; digit < kDigits; ++digit) digits_[digit] = Spread(starts, digit);
  }

  // The items whose count overflows.
  HWY_INLINE Words Overflows(const uint64_t* codes, const Pick* picks) {
    AddRanks(codes, picks, std::make_integer_sequence<int, kLook.ranks[0]>());
    Flush<1, kLook.Carried(kLook.ranks[0])>();
    return over_;
  }

 private:
  static constexpr Look kLook = kLooks[kNumber];
  static constexpr int kDigits = kLook.Digits();

  template <int... kRanks>
  HWY_INLINE void AddRanks(const uint64_t* codes, const Pick* picks, std::integer_sequence<int, kRanks...>) {
    (AddRank<kRanks>(codes, picks), ...);
  }

  template <int kRank>
  HWY_INLINE void AddRank(const uint64_t* codes, const Pick* picks) {
    constexpr int kDigit = std::countr_zero(static_cast<unsigned>(kLook.HighWeight(kRank)));
    const size_t low = picks[2 * kRank];
    const size_t high = picks[(2 * kRank) + 1];
    Carry<kDigit + 1, kLook.Carried(kRank)>(
        Add<true>(digits_[kDigit], hn::Load(kWords, codes + low), hn::Load(kWords, codes + high)));
    if constexpr (kDigit > 0) {
      Carry<kDigit, kLook.Carried(kRank) + (2 << kDigit)>(
          Add<true>(digits_[kDigit - 1], hn::Load(kWords, codes + kTileWords + low),
                    hn::Load(kWords, codes + kTileWords + high)));
    }
  }

  template <int kDigit, int kCarried>
  HWY_INLINE void Carry(Words carry) {
    if constexpr (kDigit == kDigits) {
      over_ = hn::Or(over_, carry);
    } else if constexpr ((kCarried >> kDigit) % 2 == 1) {
      Carry<kDigit + 1, kCarried>(Add<false>(digits_[kDigit], waiting_[kDigit], carry));
    } else {
      waiting_[kDigit] = carry;
    }
  }

  // Adds the carries that still wait. No sum is needed after those.
  template <int kDigit, int kCarried>
  HWY_INLINE void Flush() {
    if constexpr (kDigit < kDigits) {
      constexpr int kWaiting = kCarried & (1 << kDigit);
      if constexpr (kWaiting != 0) Carry<kDigit + 1, kCarried>(hn::And(digits_[kDigit], waiting_[kDigit]));
      Flush<kDigit + 1, kCarried + kWaiting>();
    }
  }

  Words digits_[kDigits];
  Words waiting_[kDigits];
  Words over_ = hn::Zero(kWords);
};

class Visiting {
 public:
  Visiting(const CodedTile& tile, const LookPlan& plan, const CodedQuery* const* queries, Ahead& ahead,
           Pair* pairs)
      : tile_(tile),
        plan_(plan),
        queries_(queries),
        ahead_(ahead),
        pairs_(reinterpret_cast<uint32_t*>(pairs)) {}

  Passed All(std::span<const Key> visitors) {
    while (!visitors.empty()) {
      const std::span some = visitors.first(std::min(visitors.size(), kMostVisits));
      visitors = visitors.subspan(some.size());
      Look<LookPlan::kNoLook>(some.data(), some.data() + some.size());
      ListPairs();
    }
    return passed_;
  }

 private:
  static constexpr size_t kMostVisits = 256;
  static constexpr int kLinesASpan = HWY_TARGET <= HWY_AVX3 ? 32 : 48;  // read while one is fetched
  static constexpr hn::ScalableTag<uint32_t> kParts{};
  static constexpr size_t kPartLanes = hn::MaxLanes(kParts);
  static constexpr size_t kMostWaiting = kMostVisits * kTileItems / 32;

  // The first visitors take the longest looks.
  template <size_t kNumber>
  HWY_INLINE void Look(const Key* first, const Key* end) {
    const Key until = plan_.Until(kNumber, tile_.key, tile_.usual_class);
    if (*first < until) first = Visit<kNumber>(first, end, until);
    if constexpr (kNumber > 0) {
      if (first != end) Look<kNumber - 1>(first, end);
    }
  }

  // Takes the visitors up to `until`, and returns the next. Each part of 32 items in which some passed then
  // waits to be listed, with the pair of its first item.
  template <size_t kNumber>
  HWY_NOINLINE const Key* Visit(const Key* const first, const Key* const end, const Key until) {
    const CodedQuery* const* const queries = queries_;
    const Bits* const own = tile_.own;
    uint32_t* const firsts = pairs_ + passed_.pairs;
    size_t waiting = waiting_;
    const Key* visitor = nullptr;
#pragma GCC unroll 1
    for (size_t word = 0; word < kTileWords; word += kWordLanes) {
      const Words shown_to_all = hn::Not(hn::Load(kWords, &tile_.hidden->words[word]));
      const auto first_items = hn::ShiftLeft<5>(hn::Iota(kParts, 2 * word));
      const auto keep = [&](Words failed) HWY_ATTR {
        const Words shown =
            own == nullptr ? shown_to_all : hn::Not(hn::Load(kWords, &own[QueryOf(*visitor)].words[word]));
        const auto part = hn::BitCast(kParts, hn::AndNot(failed, shown));
        const auto some = hn::Ne(part, hn::Zero(kParts));
        const auto pairs = hn::OrAnd(first_items, hn::ShiftLeft<16>(hn::Set(kParts, *visitor)),
                                     hn::Set(kParts, QueryOf(-1) << 16U));
        KeepLanes(kParts, part, some, parts_ + waiting);
        waiting += KeepLanes(kParts, pairs, some, firsts + waiting);
      };
      visitor = first;
      if constexpr (kNumber == LookPlan::kNoLook) {
        for (; visitor != end && *visitor < until; ++visitor) keep(hn::Zero(kWords));
      } else {
        constexpr genpin::Look kLook = kLooks[kNumber];
        const Key first_key = tile_.key + (plan_.first_level(kNumber) << kLevelBits);
        const auto classes = [word, all = tile_.classes, used = tile_.own_classes ? -1 : 0](Key of)
                                 HWY_ATTR { return hn::Load(kWords, &all[QueryOf(of & used)].words[word]); };
        const uint64_t* codes = &tile_.codes->high.words[word];
        Ahead::Stream stream = ahead_.stream;
        // Each look waits for its query and its starts, so those are found during the look before it.
        const CodedQuery* query = queries[QueryOf(*visitor)];
        auto starts = StartsOf(query->starts[kNumber], LevelOf(*visitor, first_key), classes(*visitor));
        do {
          const Key next = *std::min(visitor + 1, end - 1);
          const CodedQuery* const next_query = queries[QueryOf(next)];
          for (int pick = 0; pick < 2 * kLook.ranks[0]; pick += 32)
            __builtin_prefetch(&next_query->picks[pick]);
          const auto next_starts =
              StartsOf(next_query->starts[kNumber], LevelOf(next, first_key), classes(next));
          stream.Fetch<(kLook.Lines() / kLinesASpan) + 1>();
          ahead_.Fetch<(kLook.Lines() / kLinesASpan) + 1>();
          // Or GCC works out addresses before the loop, and keeps them on the stack.
          asm volatile("" : "+r"(codes), "+r"(query));
          const auto over =
              hn::BitCast(kBytes, Counter<kNumber>(starts).Overflows(codes, query->picks.data()));
          keep(hn::BitCast(kWords, hn::IfThenZeroElse(hn::Eq(starts, hn::Zero(kBytes)), over)));
          query = next_query;
          starts = next_starts;
          ++visitor;
        } while (visitor != end && *visitor < until);
        ahead_.stream = stream;
        if (word == 0) passed_.lines += (visitor - first) * kLook.Lines();
      }
    }
    waiting_ = waiting;
    return visitor;
  }

  // Takes the lowest bit of each part that waits, and queues what is left of it. That has hardly a branch to
  // mispredict.
  HWY_NOINLINE void ListPairs() {
    uint32_t* firsts = pairs_ + passed_.pairs;
    size_t head = 0;
    for (size_t tail = std::exchange(waiting_, 0); head < tail;) {
      if (head >= kMostWaiting) {
        std::copy(parts_ + head, parts_ + tail, parts_);
        firsts += head;
        tail -= std::exchange(head, 0);
      }
      const size_t taken = std::min(kPartLanes, tail - head);
      const auto part = hn::LoadU(kParts, parts_ + head);
      const auto first = hn::LoadU(kParts, firsts + head);
      hn::StoreU(hn::Or(first, hn::TrailingZeroCount(part)), kParts, firsts + head);
      const auto rest = hn::And(part, hn::Sub(part, hn::Set(kParts, 1)));
      const auto more = hn::And(hn::Ne(rest, hn::Zero(kParts)), hn::FirstN(kParts, taken));
      KeepLanes(kParts, rest, more, parts_ + tail);
      tail += KeepLanes(kParts, first, more, firsts + tail);
      head += taken;
    }
    passed_.pairs = firsts + head - pairs_;
  }

  const CodedTile tile_;
  const LookPlan& plan_;
  const CodedQuery* const* const queries_;
  Ahead& ahead_;
  uint32_t* const pairs_;
  Passed passed_;
  size_t waiting_ = 0;
  alignas(64) uint32_t parts_[2 * (kMostWaiting + kPadding)];
};

Passed LookAtTile(const CodedTile& tile, const LookPlan& plan, std::span<const Key> visitors,
                  const CodedQuery* const* queries, Ahead& ahead, Pair* pairs) {
  return Visiting(tile, plan, queries, ahead, pairs).All(visitors);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(KeysOf);
HWY_EXPORT(LookAtTile);

size_t KeysOf(std::span<const float> needs, const float* inverse_lengths, const int32_t* ends, Key tile,
              Key* keys) {
  return HWY_DYNAMIC_DISPATCH(KeysOf)(needs.data(), needs.size(), inverse_lengths, ends, tile, keys);
}

Passed LookAtTile(const CodedTile& tile, const LookPlan& plan, std::span<const Key> visitors,
                  const CodedQuery* const* queries, Ahead& ahead, Pair* pairs) {
  if (visitors.empty()) return {};
  return HWY_DYNAMIC_DISPATCH(LookAtTile)(tile, plan, visitors, queries, ahead, pairs);
}

}  // namespace genpin
#endif
