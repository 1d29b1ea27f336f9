#include "search/signatures/kernels.h"

#include <algorithm>
#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/signatures/kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<uint64_t> kWords;
constexpr size_t kWordLanes = hn::MaxLanes(kWords);
constexpr size_t kTileWords = kTileItems / 64;
using Words = hn::Vec<decltype(kWords)>;

void StoreSigns(const float* products, size_t size, size_t word, Bits* columns) {
  constexpr hn::ScalableTag<float> kFloats;
  for (size_t column = 0; column < size / 64; ++column, products += 64) {
    uint64_t signs = 0;
    for (size_t i = 0; i < 64; i += hn::MaxLanes(kFloats))
      signs |= hn::BitsFromMask(kFloats, hn::Gt(hn::LoadU(kFloats, products + i), hn::Zero(kFloats))) << i;
    columns[column].words[word] = signs;
  }
}

size_t KeysAbove(const double* values, size_t size, double side, double least, uint64_t* keys) {
  constexpr hn::ScalableTag<double> kDoubles;
  size_t count = 0;
  Words index = hn::Iota(kWords, 0);
  for (size_t i = 0; i < size; i += kWordLanes, index = hn::Add(index, hn::Set(kWords, kWordLanes))) {
    const auto value = hn::Mul(hn::LoadU(kDoubles, values + i), hn::Set(kDoubles, side));
    const Words key = hn::OrAnd(index, hn::BitCast(kWords, value), hn::Set(kWords, ~(kHyperplanes - 1)));
    const auto above = hn::RebindMask(kWords, hn::Gt(value, hn::Set(kDoubles, least)));
    hn::StoreU(hn::Compress(key, above), kWords, keys + count);
    count += hn::CountTrue(kWords, above);
  }
  return count;
}

// Counting is bit-sliced: a vector holds one binary digit of the counts of as many items as it has bits.
struct Sum {
  Words low;
  Words carry;
};

// A full adder. With kNegated it adds the opposite of `c`, and `low` comes out negated. Negating all three
// inputs negates both outputs, so no input ever has to be negated in fact.
template <bool kNegated = false>
HWY_INLINE Sum Add(Words a, Words b, Words c) {
#if HWY_TARGET <= HWY_AVX3
  // The carry is taken from the sum, so that neither instruction needs a copy of what it overwrites.
  const Words low{_mm512_ternarylogic_epi64(c.raw, a.raw, b.raw, 0x96)};
  return {low, Words{_mm512_ternarylogic_epi64(a.raw, b.raw, low.raw, kNegated ? 0xe8 : 0xd4)}};
#else
  const Words differ = hn::Xor(a, b);
  return {hn::Xor(differ, c), hn::Or(hn::And(a, b), kNegated ? hn::AndNot(c, differ) : hn::And(c, differ))};
#endif
}

// Each count starts at kHighestBar less the bar, so an item fails when its count overflows.
class Counts {
 public:
  HWY_INLINE Counts(size_t bar, Words hidden) : failed_(hidden) {
#pragma GCC unroll 8
    for (size_t digit = 0; digit < kDigits; ++digit) digits_[digit] = hn::Set(kWords, kStarts[bar][digit]);
  }

  // A set bit disagrees in the second half of a step, and a clear one in the first. A name that starts with
  // "not" holds its digit negated. The running digits come in last, so that steps overlap in the processor.
  HWY_INLINE void AddStep(const uint64_t* tile, const ColumnOffset* offsets) {
    const auto in = [&](size_t i) HWY_ATTR { return hn::Load(kWords, tile + offsets[i]); };
    const Sum not_a = Add(in(0), in(1), in(2));
    const Sum not_b = Add(in(3), in(4), in(5));
    const Sum not_c = Add(in(6), not_a.low, not_b.low);
    const Sum not_twos = Add(not_a.carry, not_b.carry, not_c.carry);
    const Sum a = Add(in(8), in(9), in(10));
    const Sum b = Add(in(11), in(12), in(13));
    const Sum c = Add(in(14), a.low, b.low);
    const Sum twos = Add(a.carry, b.carry, c.carry);
    const Sum mixed_ones = Add<true>(in(7), not_c.low, c.low);  // `low` is plain, and `carry` negated
    const Sum ones = Add(in(15), mixed_ones.low, digits_[0]);
    const Sum mixed_twos = Add<true>(mixed_ones.carry, not_twos.low, twos.low);
    const Sum all_twos = Add(ones.carry, mixed_twos.low, digits_[1]);
    const Sum mixed_fours = Add<true>(mixed_twos.carry, not_twos.carry, twos.carry);
    const Sum fours = Add(all_twos.carry, mixed_fours.low, digits_[2]);
    const Sum eights = Add<true>(fours.carry, digits_[3], mixed_fours.carry);
    digits_[0] = ones.low;
    digits_[1] = all_twos.low;
    digits_[2] = fours.low;
    digits_[3] = hn::Not(eights.low);
    Words carry = eights.carry;
#pragma GCC unroll 4
    for (size_t digit = 4; digit < kDigits; ++digit) {
      digits_[digit] = hn::Xor(digits_[digit], carry);
      carry = hn::AndNot(digits_[digit], carry);
    }
    failed_ = hn::Or(failed_, carry);
  }

  HWY_INLINE Words failed() const { return failed_; }

 private:
  static constexpr size_t kDigits = std::bit_width(Look::kHighestBar);
  alignas(64) static constexpr auto kStarts = [] {
    std::array<std::array<uint64_t, 8>, Look::kHighestBar + 1> starts{};
    for (size_t bar = 0; bar < starts.size(); ++bar) {
      for (size_t digit = 0; digit < kDigits; ++digit) starts[bar][digit] = ((bar >> digit) & 1U) - 1;
    }
    return starts;
  }();

  Words digits_[kDigits];
  Words failed_;
};

// Takes the lowest bit of every word until none is left, which has no branch to mispredict.
HWY_INLINE size_t ListPassed(uint64_t* words, uint64_t* firsts, size_t count, Pair* passed) {
  size_t listed = 0;
  while (count > 0) {
    size_t kept = 0;
    for (size_t i = 0; i < count; i += kWordLanes) {
      const Words word = hn::Load(kWords, words + i);
      const Words first = hn::Load(kWords, firsts + i);
      const Words less = hn::Sub(word, hn::Set(kWords, 1));
      const Words pairs = hn::Add(first, hn::ShiftLeft<32>(hn::PopulationCount(hn::AndNot(word, less))));
      hn::StoreU(pairs, kWords, reinterpret_cast<uint64_t*>(passed + listed + i));
      const Words rest = hn::And(word, less);
      const auto more = hn::And(hn::Ne(rest, hn::Zero(kWords)), hn::FirstN(kWords, count - i));
      hn::StoreU(hn::Compress(rest, more), kWords, words + kept);
      hn::StoreU(hn::Compress(first, more), kWords, firsts + kept);
      kept += hn::CountTrue(kWords, more);
    }
    listed += std::exchange(count, kept);
  }
  return listed;
}

size_t LookAtTile(const Bits* columns, const Bits& hidden, uint32_t first_place, const Visit* visits,
                  size_t count, Ahead ahead, Pair* passed) {
  alignas(64) uint64_t words[(kMostVisits + 1) * kTileWords];
  alignas(64) uint64_t firsts[(kMostVisits + 1) * kTileWords];
  for (size_t v = 0; v < count; ++v) {
    for (size_t line = 0; line < ahead.for_each_visit; ++line) __builtin_prefetch(ahead.first++, 0, 2);
    const Visit& visit = visits[v];
    const ColumnOffset* later = visits[std::min(v + 2, count - 1)].columns;
    for (size_t word = 0; word < kTileWords; word += kWordLanes) {
      Counts counts(visit.look.bar, hn::Load(kWords, &hidden.words[word]));
      for (size_t at = 0; at < visit.look.steps * kStepPlanes; at += kStepPlanes) {
        __builtin_prefetch(later + at);
        counts.AddStep(&columns->words[word], visit.columns + at);
      }
      hn::Store(hn::Not(counts.failed()), kWords, &words[(v * kTileWords) + word]);
    }
  }

  size_t kept = 0;
  for (size_t at = 0; at < count * kTileWords; at += kWordLanes) {
    const Words word = hn::Load(kWords, &words[at]);
    const auto pair = std::bit_cast<uint64_t>(
        Pair{visits[at / kTileWords].query, static_cast<uint32_t>(first_place + (at % kTileWords * 64))});
    const Words first = hn::Add(hn::Set(kWords, pair), hn::ShiftLeft<32 + 6>(hn::Iota(kWords, 0)));
    const auto some = hn::Ne(word, hn::Zero(kWords));
    hn::StoreU(hn::Compress(word, some), kWords, &words[kept]);
    hn::StoreU(hn::Compress(first, some), kWords, &firsts[kept]);
    kept += hn::CountTrue(kWords, some);
  }
  return ListPassed(words, firsts, kept, passed);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(StoreSigns);
HWY_EXPORT(KeysAbove);
HWY_EXPORT(LookAtTile);

void StoreSigns(std::span<const float> products, size_t word, Bits* columns) {
  HWY_DYNAMIC_DISPATCH(StoreSigns)(products.data(), products.size(), word, columns);
}

size_t KeysAbove(std::span<const double> values, double side, double least, uint64_t* keys) {
  return HWY_DYNAMIC_DISPATCH(KeysAbove)(values.data(), values.size(), side, least, keys);
}

size_t LookAtTile(const Bits* columns, const Bits& hidden, uint32_t first_place,
                  std::span<const Visit> visits, Ahead ahead, Pair* passed) {
  return HWY_DYNAMIC_DISPATCH(LookAtTile)(columns, hidden, first_place, visits.data(), visits.size(), ahead,
                                          passed);
}

}  // namespace genpin
#endif
