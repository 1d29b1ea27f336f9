#include "search/codes/code_kernels.h"

#include <algorithm>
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

void StoreCodes(const double* coordinates, size_t size, size_t word, Codes* codes) {
  constexpr hn::ScalableTag<double> kDoubles;
  for (size_t axis = 0; axis < size / 64; ++axis, coordinates += 64) {
    const auto above = [&](double edge) HWY_ATTR {
      uint64_t bits = 0;
      for (size_t i = 0; i < 64; i += kWordLanes) {
        bits |=
            hn::BitsFromMask(kDoubles, hn::Gt(hn::LoadU(kDoubles, coordinates + i), hn::Set(kDoubles, edge)))
            << i;
      }
      return bits;
    };
    const uint64_t high = codes[axis].high.words[word] = above(0);
    codes[axis].low.words[word] = above(-kOuterEdge) ^ high ^ above(kOuterEdge);
  }
}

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
HWY_INLINE Words Add(Words& digit, Words a, Words b) {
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
  const auto at = hn::Add(hn::BitCast(kSigned, classes), hn::Set(kSigned, static_cast<int8_t>(level)));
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

// One look at some items of a tile, unrolled. Each digit first takes its own bits, those of a low pick and of
// a high one at a time. Then it takes the carries of the digit below, two at a time.
template <size_t kNumber>
class Counter {
 public:
  // `starts` has the first count of each 8 items, in their byte.
  HWY_INLINE Counter(const uint64_t* codes, const Pick* picks, hn::Vec<decltype(kBytes)> starts)
      : codes_(codes), picks_(picks) {
#pragma GCC unroll 8
    for (int digit = 0; digit < kDigits; ++digit) digits_[digit] = Spread(starts, digit);
  }

  // The items whose count overflows.
  template <int kLast = -1>
  HWY_INLINE Words Overflows() {
    constexpr int kCarry = kLast < 0 ? Carries(kDigits - 1) - 1 : kLast;
    if constexpr (kCarry == 0) {
      return Carry<kDigits - 1, 0>();
    } else {
      const Words earlier = Overflows<kCarry - 1>();
      return hn::Or(earlier, Carry<kDigits - 1, kCarry>());
    }
  }

 private:
  static constexpr Look kLook = kLooks[kNumber];
  static constexpr int kDigits = kLook.Digits();
  static constexpr int Carries(int digit) {
    return digit < 0 ? 0 : kLook.Bits(digit) + ((Carries(digit - 1) + 1) / 2);
  }

  template <int kDigit, int kCarry>
  HWY_INLINE Words Carry() {
    if constexpr (kCarry < kLook.Bits(kDigit)) {
      constexpr int kRank = kLook.Ranks(kDigit + 2) + kCarry;
      const uint64_t* bits = codes_ + (kRank < kLook.Ranks(kDigit + 1) ? kTileWords : 0);
      return Add<true>(digits_[kDigit], hn::Load(kWords, bits + picks_[2 * kRank]),
                       hn::Load(kWords, bits + picks_[(2 * kRank) + 1]));
    } else {
      constexpr int kBelow = 2 * (kCarry - kLook.Bits(kDigit));
      const Words first = Carry<kDigit - 1, kBelow>();
      if constexpr (kBelow + 1 == Carries(kDigit - 1)) {
        return hn::And(digits_[kDigit], first);  // the last one, so no sum is needed
      } else {
        return Add<false>(digits_[kDigit], first, Carry<kDigit - 1, kBelow + 1>());
      }
    }
  }

  const uint64_t* codes_;
  const Pick* picks_;
  Words digits_[kDigits];
};

class Visiting {
 public:
  Visiting(const CodedTile& tile, const LookPlan& plan, std::span<const Key> visitors,
           const CodedQuery* const* queries, Ahead ahead, Pair* pairs)
      : tile_(tile),
        plan_(plan),
        first_(visitors.data()),
        end_(first_ + visitors.size()),
        queries_(queries),
        ahead_(ahead.data()),
        ahead_end_(ahead_ + ahead.size()),
        pace_((ahead.size() + visitors.size() - 1) / visitors.size()),
        pairs_(pairs) {}

  // Takes the visitors from the last, whose look is the shortest.
  template <size_t kNumber = 0>
  HWY_INLINE Passed All() {
    if constexpr (kNumber > LookPlan::kNoLook) {
      ListPairs();
      passed_.items = items_.words;
      return passed_;
    } else {
      const Key least = kNumber == LookPlan::kNoLook
                            ? INT32_MIN
                            : tile_.key + (plan_.From(kNumber, tile_.usual_class) << kLevelBits);
      while (end_ > first_ && end_[-1] >= least) {
        if (words_ + kTileWords > kMostWords / 2) ListPairs();
        Visit<kNumber>(least);
      }
      return All<kNumber + 1>();
    }
  }

 private:
  static constexpr size_t kMostWords = 512;

  // Keeps the words in which some item passed, without a branch, until there is no room.
  template <size_t kNumber>
  HWY_NOINLINE void Visit(Key least) {
    const Key* visitor = end_;
    const Key* const stop = end_ - std::min<size_t>(end_ - first_, kMostWords / 2 / kTileWords);
    const char* const* ahead = ahead_;
    size_t words = words_;
    const Key first_key =
        kNumber == LookPlan::kNoLook ? 0 : tile_.key + (plan_.first_level(kNumber) << kLevelBits);
    do {
      for (const auto* const until = std::min(ahead + pace_, ahead_end_); ahead < until; ++ahead) {
        __builtin_prefetch(*ahead, 0, 2);
        __builtin_prefetch(*ahead + 64, 0, 2);
      }
      const Key key = *--visitor;
      if constexpr (kNumber != LookPlan::kNoLook) {
        const CodedQuery* later = queries_[QueryOf(*std::max(first_, visitor - 2))];
        __builtin_prefetch(&later->starts[kNumber]);
        constexpr int kPicks = 2 * kLooks[kNumber].ranks[0];
#pragma GCC unroll 16
        for (int pick = 0; pick < kPicks; pick += 32) __builtin_prefetch(&later->picks[pick]);
      }
#pragma GCC unroll 1
      for (size_t word = 0; word < kTileWords; word += kWordLanes) {
        Words failed = hn::Load(kWords, &tile_.hidden->words[word]);
        if constexpr (kNumber != LookPlan::kNoLook) {
          const uint64_t* codes = &tile_.codes->high.words[word];
          const CodedQuery* query = queries_[QueryOf(key)];
          // Or GCC works out every address before the loop, and keeps them on the stack.
          asm volatile("" : "+r"(codes), "+r"(query));
          const auto starts = StartsOf(query->starts[kNumber], std::min(LevelOf(key, first_key), kBarLevels),
                                       hn::Load(kWords, &tile_.classes->words[word]));
          const Words over = Counter<kNumber>(codes, query->picks.data(), starts).Overflows();
          failed = hn::Or(failed, hn::BitCast(kWords, hn::IfThenZeroElse(hn::Eq(starts, hn::Zero(kBytes)),
                                                                         hn::BitCast(kBytes, over))));
        }
        const Words passing = hn::Not(failed);
        uint64_t* const items = &items_.words[word];
        hn::Store(hn::Or(hn::Load(kWords, items), passing), kWords, items);
        const auto some = hn::Ne(passing, hn::Zero(kWords));
        const Words firsts = hn::Add(hn::Set(kWords, (QueryOf(key) << 16U) + (64 * word)),
                                     hn::ShiftLeft<6>(hn::Iota(kWords, 0)));
        KeepLanes(kWords, passing, some, passing_ + words);
        words += KeepLanes(kWords, firsts, some, firsts_ + words);
      }
    } while (visitor > stop && visitor[-1] >= least);
    if constexpr (kNumber != LookPlan::kNoLook) passed_.lines += (end_ - visitor) * kLooks[kNumber].Lines();
    end_ = visitor;
    ahead_ = ahead;
    words_ = words;
  }

  // Takes the lowest bit of every word until none is left, which has no branch to mispredict.
  HWY_NOINLINE void ListPairs() {
    constexpr hn::Rebind<uint32_t, decltype(kWords)> kPairs;
    auto* out = reinterpret_cast<uint32_t*>(pairs_ + passed_.pairs);
    for (size_t count = std::exchange(words_, 0); count > 0;) {
      size_t kept = 0;
      for (size_t i = 0; i < count; i += kWordLanes) {
        const Words word = hn::Load(kWords, passing_ + i);
        const Words first = hn::Load(kWords, firsts_ + i);
        const Words less = hn::Sub(word, hn::Set(kWords, 1));
        hn::StoreU(hn::TruncateTo(kPairs, hn::Add(first, hn::PopulationCount(hn::AndNot(word, less)))),
                   kPairs, out + i);
        const Words rest = hn::And(word, less);
        const auto more = hn::And(hn::Ne(rest, hn::Zero(kWords)), hn::FirstN(kWords, count - i));
        KeepLanes(kWords, rest, more, passing_ + kept);
        kept += KeepLanes(kWords, first, more, firsts_ + kept);
      }
      out += std::exchange(count, kept);
    }
    passed_.pairs = reinterpret_cast<Pair*>(out) - pairs_;
  }

  const CodedTile tile_;
  const LookPlan& plan_;
  const Key* const first_;
  const Key* end_;
  const CodedQuery* const* const queries_;
  const char* const* ahead_;
  const char* const* const ahead_end_;
  const size_t pace_;
  Pair* const pairs_;
  Passed passed_;
  Bits items_;
  size_t words_ = 0;
  alignas(64) uint64_t passing_[kMostWords + kTileWords];
  alignas(64) uint64_t firsts_[kMostWords + kTileWords];  // the pair of each word's first item
};

Passed LookAtTile(const CodedTile& tile, const LookPlan& plan, std::span<const Key> visitors,
                  const CodedQuery* const* queries, Ahead ahead, Pair* pairs) {
  return Visiting(tile, plan, visitors, queries, ahead, pairs).All();
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(StoreCodes);
HWY_EXPORT(KeysOf);
HWY_EXPORT(LookAtTile);

void StoreCodes(std::span<const double> coordinates, size_t word, Codes* codes) {
  HWY_DYNAMIC_DISPATCH(StoreCodes)(coordinates.data(), coordinates.size(), word, codes);
}

size_t KeysOf(std::span<const float> needs, const float* inverse_lengths, const int32_t* ends, Key tile,
              Key* keys) {
  return HWY_DYNAMIC_DISPATCH(KeysOf)(needs.data(), needs.size(), inverse_lengths, ends, tile, keys);
}

Passed LookAtTile(const CodedTile& tile, const LookPlan& plan, std::span<const Key> visitors,
                  const CodedQuery* const* queries, Ahead ahead, Pair* pairs) {
  if (visitors.empty()) return {};
  return HWY_DYNAMIC_DISPATCH(LookAtTile)(tile, plan, visitors, queries, ahead, pairs);
}

}  // namespace genpin
#endif
