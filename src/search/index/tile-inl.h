// The products of blocks of vectors and a few rows, which all kernels share. Highway compiles this
// once for each instruction set, hence the guard.
#if defined(GENPIN_INDEX_TILE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef GENPIN_INDEX_TILE_INL_H_
#undef GENPIN_INDEX_TILE_INL_H_
#else
#define GENPIN_INDEX_TILE_INL_H_
#endif

#include <algorithm>
#include <cstring>
#include <span>

#include "hwy/cache_control.h"
#include "hwy/highway.h"
#include "search/index/codes.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<int32_t, kBlockSize> kInts;
inline constexpr hn::Rebind<float, decltype(kInts)> kFloats;
inline constexpr hn::Repartition<uint8_t, decltype(kInts)> kBytes;
inline constexpr hn::Repartition<int8_t, decltype(kInts)> kSignedBytes;
inline constexpr hn::RebindToUnsigned<decltype(kInts)> kNumbers;
using Ints = hn::Vec<decltype(kInts)>;
using Floats = hn::Vec<decltype(kFloats)>;
using Bytes = hn::Vec<decltype(kBytes)>;
using SignedBytes = hn::Vec<decltype(kSignedBytes)>;

inline constexpr size_t kLanes = hn::MaxLanes(kInts);
inline constexpr size_t kParts = kBlockSize / kLanes;  // registers to a block

HWY_INLINE Floats All(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Floats At(const float* values) { return hn::LoadU(kFloats, values); }
HWY_INLINE Floats AsFloats(Ints values) { return hn::ConvertTo(kFloats, values); }
HWY_INLINE Floats Scaled(Ints sum, const float* scales) { return hn::Mul(AsFloats(sum), At(scales)); }

// To 12 bits or so. `squares` must be above zero.
HWY_INLINE Floats RoughRoot(Floats squares) {
  return hn::Mul(squares, hn::ApproximateReciprocalSqrt(squares));
}

// Adds four products to each lane. One side has short codes.
HWY_INLINE Ints Accumulate(Bytes a, SignedBytes b, Ints sum) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
  // Highway picks this instruction too, but GCC 14 then copies each sum twice a step and spills
  // some. It takes both this and EndSums to stop that.
  asm("vpdpbusd %2, %1, %0" : "+v"(sum.raw) : "v"(a.raw), "v"(b.raw));
  return sum;
#elif HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  // Left to itself, GCC 14 holds all of a step's products before it adds any, and runs out of registers.
  constexpr hn::Repartition<int16_t, decltype(kInts)> kPairs;
  Ints products;
  asm("vpmaddubsw %3, %2, %1; vpmaddwd %4, %1, %1; vpaddd %1, %0, %0"
      : "+v"(sum.raw), "=&v"(products.raw)
      : "v"(a.raw), "v"(b.raw), "v"(hn::Set(kPairs, 1).raw));
  return sum;
#else
  return hn::SumOfMulQuadAccumulate(kInts, a, b, sum);
#endif
}

template <size_t kRows, size_t kColumns>
HWY_INLINE void EndSums([[maybe_unused]] Ints (&sums)[kRows][kColumns]) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
#pragma GCC unroll 16
  for (size_t i = 0; i < kRows * kColumns; ++i) asm volatile("" : "+v"(sums[i / kColumns][i % kColumns].raw));
#endif
}

// Adds to `sums` the products of `rows` and the blocks at `codes`, which are `block_bytes` apart.
// With kFetch it meanwhile prefetches as many bytes at `ahead`.
template <bool kFetch, size_t kRows, size_t kColumns>
HWY_INLINE void Multiply(const uint8_t* codes, size_t block_bytes, size_t width,
                         const int8_t* const (&rows)[kRows], const uint8_t* ahead,
                         Ints (&sums)[kRows][kColumns]) {
  constexpr size_t kBlocks = kColumns / kParts;
  size_t i = 0;
  do {
    for (size_t b = 0; kFetch && b < kBlocks; ++b) hwy::Prefetch(ahead + (i * kBlocks + 4 * b) * kBlockSize);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const Bytes column =
          hn::LoadU(kBytes, codes + c / kParts * block_bytes + i * kBlockSize + c % kParts * kLanes * 4);
#pragma GCC unroll 4
      for (size_t r = 0; r < kRows; ++r) {
        int32_t four = 0;
        std::memcpy(&four, rows[r] + i, sizeof four);
        sums[r][c] = Accumulate(column, hn::BitCast(kSignedBytes, hn::Set(kInts, four)), sums[r][c]);
      }
    }
    i += 4;
  } while (i < width);
  EndSums(sums);
}

// Multiplies kBlocks blocks from `block` on by kRows rows from `first` on, and passes each row's
// sums [kBlocks * kParts] to `sink`.
template <size_t kBlocks, size_t kRows, bool kFetch, class Sink>
HWY_INLINE void Tile(const Blocks& blocks, size_t block, const CodeRow* all, size_t first, Sink& sink) {
  constexpr size_t kBlocksAhead = 8;
  const size_t block_bytes = kBlockSize * blocks.width;
  const int8_t* rows[kRows];
  Ints sums[kRows][kBlocks * kParts];
#pragma GCC unroll 4
  for (size_t r = 0; r < kRows; ++r) {
    rows[r] = all[first + r].codes;
#pragma GCC unroll 4
    for (Ints& sum : sums[r]) sum = hn::Set(kInts, -blocks.bias * all[first + r].sum);
  }
  Multiply<kFetch>(blocks.codes + block * block_bytes, block_bytes, blocks.width, rows,
                   blocks.codes + std::min(block + kBlocksAhead, blocks.count - kBlocks) * block_bytes, sums);
#pragma GCC unroll 4
  for (size_t r = 0; r < kRows; ++r) sink(first + r, block, sums[r]);
}

// Passes all rows over kBlocks blocks, which stay in the first cache meanwhile.
template <size_t kBlocks, class Sink>
HWY_INLINE void Strip(const Blocks& blocks, size_t block, std::span<const CodeRow> rows, Sink& sink) {
  // The odd rows go first, so that the rest fill whole tiles.
  size_t row = (rows.size() - 1) % 4 + 1;
  if (row == 1) Tile<kBlocks, 1, true>(blocks, block, rows.data(), 0, sink);
  if (row == 2) Tile<kBlocks, 2, true>(blocks, block, rows.data(), 0, sink);
  if (row == 3) Tile<kBlocks, 3, true>(blocks, block, rows.data(), 0, sink);
  if (row == 4) Tile<kBlocks, 4, true>(blocks, block, rows.data(), 0, sink);
  for (; row < rows.size(); row += 4) Tile<kBlocks, 4, false>(blocks, block, rows.data(), row, sink);
}

// Calls sink(row, first block, sums) for every row and every few blocks, with the bias taken off.
template <class Sink>
HWY_INLINE void Sweep(const Blocks blocks, std::span<const CodeRow> rows, Sink& sink) {
  // A tile's sums stay in registers: 16 of the 32 that AVX-512 has, or 8 of the 16 of AVX2.
  constexpr size_t kTileBlocks = kParts == 1 ? 4 : 1;
  if (rows.empty()) return;
  size_t block = 0;
  for (; block + kTileBlocks <= blocks.count; block += kTileBlocks)
    Strip<kTileBlocks>(blocks, block, rows, sink);
  for (; block < blocks.count; ++block) Strip<1>(blocks, block, rows, sink);
}

}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
