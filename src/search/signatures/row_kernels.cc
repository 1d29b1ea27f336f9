#include "search/signatures/row_kernels.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/signatures/row_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<int32_t> kInts;
constexpr hn::ScalableTag<float> kFloats;
constexpr hn::ScalableTag<uint8_t> kUnsigned;
constexpr hn::ScalableTag<int8_t> kSigned;
constexpr size_t kLanes = hn::MaxLanes(kInts);
using Ints = hn::Vec<decltype(kInts)>;

// Without an instruction for four products, x86 adds two in 16 bits. Those must not saturate.
constexpr bool kInTwoSteps = HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3_DL;

HWY_INLINE Ints AddProducts(hn::Vec<decltype(kUnsigned)> row, hn::Vec<decltype(kSigned)> query, Ints sum) {
  if constexpr (kInTwoSteps) {
    constexpr hn::ScalableTag<int16_t> kShorts;
    const auto pairs = hn::SatWidenMulPairwiseAdd(kShorts, row, query);
    return hn::Add(sum, hn::WidenMulPairwiseAdd(kInts, pairs, hn::Set(kShorts, 1)));
  } else {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
    // With the intrinsic, GCC copies every sum twice in each turn of a loop, which doubles a sweep's time.
    asm("vpdpbusd %2, %1, %0" : "+v"(sum.raw) : "v"(row.raw), "v"(query.raw));
    return sum;
#else
    return hn::SumOfMulQuadAccumulate(kInts, row, query, sum);
#endif
  }
}

RowKernels RowKernelsHere() { return {kInTwoSteps ? 63 : 127, kLanes, kInTwoSteps ? 330.F : 140.F}; }

// The products of kPairs pairs, each spread over as many neighbouring lanes as that leaves it.
template <size_t kPairs>
HWY_INLINE Ints Products(const uint8_t* rows, const int8_t* const* queries, size_t width, const Pair* pairs) {
  if constexpr (kPairs > 1) {
    const auto low = Products<kPairs / 2>(rows, queries, width, pairs);
    const auto high = Products<kPairs / 2>(rows, queries, width, pairs + (kPairs / 2));
    return AddNeighbours(kInts, low, high);
  } else {
    const uint8_t* row = rows + (pairs->place * width);
    const int8_t* query = queries[pairs->query];
    auto sum = hn::Zero(kInts);
    for (size_t i = 0; i < width; i += hn::MaxLanes(kSigned))
      sum = AddProducts(hn::Load(kUnsigned, row + i), hn::Load(kSigned, query + i), sum);
    return sum;
  }
}

void MultiplyPairs(const uint8_t* rows, const int8_t* const* queries, size_t width, Pair* pairs, size_t count,
                   int32_t* products) {
  std::fill_n(pairs + count, kLanes, pairs[0]);
  const auto multiply = [&](auto known_width) HWY_ATTR {
    for (size_t i = 0; i < count; i += kLanes)
      hn::StoreU(Products<kLanes>(rows, queries, known_width, pairs + i), kInts, products + i);
  };
  // The usual widths are worth unrolling.
  if (width == 128) return multiply(std::integral_constant<size_t, 128>());
  if (width == 64) return multiply(std::integral_constant<size_t, 64>());
  multiply(width);
}

// A block is these vectors, and then one for each four bytes of its queries.
enum Field : uint8_t { kNegatedBias, kSlack, kLeast, kQuery, kFields };

void AddToBlocks(hwy::AlignedVector<int32_t>& blocks, size_t width, size_t at, uint32_t query,
                 const int8_t* bytes, const RowBound& bound) {
  const size_t block_ints = (kFields + (width / 4)) * kLanes;
  blocks.resize(std::max(blocks.size(), (at / kLanes + 1) * block_ints));
  int32_t* lane = &blocks[(at / kLanes * block_ints) + (at % kLanes)];
  // No comparison with this holds, so the unused lanes keep nothing.
  if (at % kLanes == 0)
    std::fill_n(lane + (kLeast * kLanes), kLanes,
                std::bit_cast<int32_t>(std::numeric_limits<float>::quiet_NaN()));
  lane[kNegatedBias * kLanes] = -bound.bias;
  lane[kSlack * kLanes] = std::bit_cast<int32_t>(bound.slack);
  lane[kLeast * kLanes] = std::bit_cast<int32_t>(bound.least);
  lane[kQuery * kLanes] = static_cast<int32_t>(query);
  for (size_t i = 0; i < width / 4; ++i) std::memcpy(lane + ((kFields + i) * kLanes), bytes + (4 * i), 4);
}

struct Tile {
  const uint8_t* rows;
  const float* scales;
  const Bits& hidden;
  uint32_t first_place;
};

// Eight rows where there are 32 registers.
constexpr size_t kSweptRows = HWY_TARGET <= HWY_AVX3 || HWY_ARCH_ARM_A64 ? 8 : 4;
constexpr size_t kSweptBlocks = kSweptRows == 8 ? 3 : 2;

template <size_t kBlocks>
HWY_NOINLINE Pair* SweepBlocks(const int32_t* blocks, size_t width, const Tile& tile, Pair* kept) {
  const size_t block_ints = (kFields + (width / 4)) * kLanes;
  const auto field = [&](size_t block, size_t number) {
    return blocks + (block * block_ints) + (number * kLanes);
  };
  const auto floats = [&](size_t block, size_t number)
                          HWY_ATTR { return hn::BitCast(kFloats, hn::Load(kInts, field(block, number))); };
  for (size_t item = 0; item < kTileItems; item += kSweptRows) {
    constexpr uint64_t kAll = (1U << kSweptRows) - 1;
    const uint64_t hidden = (tile.hidden.words[item / 64] >> (item % 64)) & kAll;
    if (hidden == kAll) continue;
    const uint8_t* rows = tile.rows + (item * width);
    Ints sums[kBlocks * kSweptRows];
#pragma GCC unroll 24
    for (size_t i = 0; i < kBlocks * kSweptRows; ++i)
      sums[i] = hn::Load(kInts, field(i / kSweptRows, kNegatedBias));
#pragma GCC unroll 1
    for (size_t at = 0; at == 0 || at < width; at += 4) {
      __builtin_prefetch(rows + (2 * kSweptRows * width) + (at * kSweptRows));
#pragma GCC unroll 8
      for (size_t row = 0; row < kSweptRows; ++row) {
        int32_t four = 0;
        std::memcpy(&four, rows + (row * width) + at, sizeof four);
#pragma GCC unroll 3
        for (size_t block = 0; block < kBlocks; ++block) {
          Ints& sum = sums[(block * kSweptRows) + row];
          sum = AddProducts(hn::BitCast(kUnsigned, hn::Set(kInts, four)),
                            hn::BitCast(kSigned, hn::Load(kInts, field(block, kFields + (at / 4)))), sum);
        }
      }
    }
    // A bit for each sum that meets its bound, so that one loop finds them all.
    std::array<uint16_t, kBlocks * kSweptRows> met;
#pragma GCC unroll 24
    for (size_t i = 0; i < kBlocks * kSweptRows; ++i) {
      const auto bound = hn::Mul(hn::Add(hn::ConvertTo(kFloats, sums[i]), floats(i / kSweptRows, kSlack)),
                                 hn::Set(kFloats, tile.scales[item + (i % kSweptRows)]));
      met[i] = hn::BitsFromMask(kFloats, hn::Ge(bound, floats(i / kSweptRows, kLeast)));
    }
    for (size_t i = 0; i < met.size(); i += 4) {
      uint64_t bits = 0;
      for (std::memcpy(&bits, &met[i], sizeof bits); bits != 0; bits &= bits - 1) {
        const size_t sum = i + (std::countr_zero(bits) / 16);
        *kept = {static_cast<uint32_t>(field(sum / kSweptRows, kQuery)[std::countr_zero(bits) % 16]),
                 static_cast<uint32_t>(tile.first_place + item + (sum % kSweptRows))};
        kept += ~hidden >> (sum % kSweptRows) & 1U;
      }
    }
  }
  return kept;
}

size_t Sweep(const int32_t* blocks, size_t width, size_t first, size_t count, const uint8_t* rows,
             const float* scales, const Bits& hidden, uint32_t first_place, Pair* kept) {
  const Tile tile{rows, scales, hidden, first_place};
  Pair* end = kept;
  for (size_t block = first / kLanes, left = (count + kLanes - 1) / kLanes; left > 0;) {
    const size_t taken = std::min(left, kSweptBlocks);
    const auto sweep = taken == kSweptBlocks ? SweepBlocks<kSweptBlocks>
                       : taken == 1          ? SweepBlocks<1>
                                             : SweepBlocks<2>;
    end = sweep(blocks + (block * (kFields + (width / 4)) * kLanes), width, tile, end);
    block += taken;
    left -= taken;
  }
  return end - kept;
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RowKernelsHere);
HWY_EXPORT(MultiplyPairs);
HWY_EXPORT(AddToBlocks);
HWY_EXPORT(Sweep);

RowKernels RowKernelsHere() { return HWY_DYNAMIC_DISPATCH(RowKernelsHere)(); }

void MultiplyPairs(const uint8_t* rows, const int8_t* const* queries, size_t width, std::span<Pair> pairs,
                   int32_t* products) {
  HWY_DYNAMIC_DISPATCH(MultiplyPairs)(rows, queries, width, pairs.data(), pairs.size(), products);
}

void QueryBlocks::Clear(size_t width) {
  width_ = width;
  size_ = 0;
}

void QueryBlocks::Add(uint32_t query, const int8_t* bytes, const RowBound& bound) {
  HWY_DYNAMIC_DISPATCH(AddToBlocks)(blocks_, width_, size_++, query, bytes, bound);
}

size_t QueryBlocks::Sweep(size_t first, size_t count, const uint8_t* rows, const float* scales,
                          const Bits& hidden, uint32_t first_place, Pair* kept) const {
  return HWY_DYNAMIC_DISPATCH(Sweep)(blocks_.data(), width_, first, count, rows, scales, hidden, first_place,
                                     kept);
}

}  // namespace genpin
#endif
