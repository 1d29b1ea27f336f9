#include "index/kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/kernels.cc"
#include "hwy/cache_control.h"
#include "hwy/foreach_target.h"
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<int32_t, kBlockSize> kInts;
constexpr hn::Rebind<float, decltype(kInts)> kFloats;
constexpr hn::Repartition<uint8_t, decltype(kInts)> kBytes;
constexpr hn::Repartition<int8_t, decltype(kInts)> kSignedBytes;
using Ints = hn::Vec<decltype(kInts)>;
using Floats = hn::Vec<decltype(kFloats)>;

constexpr size_t kLanes = hn::MaxLanes(kInts);
constexpr size_t kParts = kBlockSize / kLanes;  // registers to a block
// A tile's sums stay in registers: 16 of the 32 that AVX-512 has, or 8 of the 16 of AVX2.
constexpr size_t kTileBlocks = kParts == 1 ? 4 : 1;
constexpr size_t kTileQueries = 4;

// Adds the products of four dimensions of a query, and the same four of each vector in `codes`.
HWY_INLINE Ints Accumulate(hn::Vec<decltype(kBytes)> codes, const int8_t* query, Ints sum) {
  int32_t four = 0;
  std::memcpy(&four, query, sizeof four);
  const auto repeated = hn::BitCast(kSignedBytes, hn::Set(kInts, four));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
  // Highway picks this instruction too, but GCC 14 then copies each sum twice a step and spills
  // some. It takes both this and EndSums to stop that.
  asm("vpdpbusd %2, %1, %0" : "+v"(sum.raw) : "v"(codes.raw), "v"(repeated.raw));
  return sum;
#else
  return hn::SumOfMulQuadAccumulate(kInts, codes, repeated, sum);
#endif
}

template <size_t kRows, size_t kColumns>
HWY_INLINE void EndSums([[maybe_unused]] Ints (&sums)[kRows][kColumns]) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
#pragma GCC unroll 16
  for (size_t i = 0; i < kRows * kColumns; ++i) asm volatile("" : "+v"(sums[i / kColumns][i % kColumns].raw));
#endif
}

HWY_INLINE Floats Scaled(Ints sum, const float* scales) {
  return hn::Mul(hn::ConvertTo(kFloats, sum), hn::LoadU(kFloats, scales));
}

// Scores kBlocks blocks from `block` on against kQueries queries from `query` on, and passes each
// query's scores [kBlocks * kParts] to `sink`. Prefetches one block's bytes at `ahead`.
template <size_t kBlocks, size_t kQueries, class Sink>
HWY_INLINE void Tile(const Blocks& blocks, size_t block, const CodeRow* queries, size_t query,
                     const uint8_t* ahead, Sink& sink) {
  constexpr size_t kColumns = kBlocks * kParts;
  const size_t block_bytes = kBlockSize * blocks.width;
  const uint8_t* codes = blocks.codes + block * block_bytes;
  Ints sums[kQueries][kColumns];
#pragma GCC unroll 4
  for (size_t q = 0; q < kQueries; ++q) {
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) sums[q][c] = hn::Set(kInts, -kCodeBias * queries[query + q].sum);
  }
  size_t i = 0;
  do {
    hwy::Prefetch(ahead + i * kBlockSize);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const auto column =
          hn::LoadU(kBytes, codes + c / kParts * block_bytes + i * kBlockSize + c % kParts * kLanes * 4);
#pragma GCC unroll 4
      for (size_t q = 0; q < kQueries; ++q) {
        sums[q][c] = Accumulate(column, queries[query + q].codes + i, sums[q][c]);
      }
    }
    i += 4;
  } while (i < blocks.width);
  EndSums(sums);
#pragma GCC unroll 4
  for (size_t q = 0; q < kQueries; ++q) {
    Floats scores[kColumns];
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      scores[c] = Scaled(sums[q][c], blocks.scales + block * kBlockSize + c * kLanes);
    }
    sink(query + q, block, scores);
  }
}

// Passes all queries over kBlocks blocks, which stay in the first cache meanwhile.
template <size_t kBlocks, class Sink>
HWY_INLINE void Strip(const Blocks& blocks, size_t block, std::span<const CodeRow> queries,
                      const uint8_t* next, Sink& sink) {
  const size_t block_bytes = kBlockSize * blocks.width;
  const uint8_t* ahead =
      block + kBlocks < blocks.count ? blocks.codes + (block + kBlocks) * block_bytes : next;
  const uint8_t* const last_ahead = ahead + (kTileBlocks - 1) * block_bytes;
  size_t query = 0;
  for (; query + kTileQueries <= queries.size(); query += kTileQueries) {
    Tile<kBlocks, kTileQueries>(blocks, block, queries.data(), query, ahead, sink);
    ahead = std::min(ahead + block_bytes, last_ahead);
  }
  if (query + 2 <= queries.size()) {
    Tile<kBlocks, 2>(blocks, block, queries.data(), query, ahead, sink);
    query += 2;
  }
  if (query < queries.size()) Tile<kBlocks, 1>(blocks, block, queries.data(), query, last_ahead, sink);
}

template <class Sink>
HWY_INLINE void Sweep(const Blocks blocks, std::span<const CodeRow> queries, const uint8_t* next, Sink sink) {
  size_t block = 0;
  for (; block + kTileBlocks <= blocks.count; block += kTileBlocks) {
    Strip<kTileBlocks>(blocks, block, queries, next, sink);
  }
  if constexpr (kTileBlocks == 4) {
    if (block + 3 == blocks.count) Strip<3>(blocks, block, queries, next, sink);
    if (block + 2 == blocks.count) Strip<2>(blocks, block, queries, next, sink);
    if (block + 1 == blocks.count) Strip<1>(blocks, block, queries, next, sink);
  }
}

struct StoreSink {
  template <size_t kColumns>
  HWY_INLINE void operator()(size_t query, size_t block, const Floats (&scores)[kColumns]) const {
    const Floats scale = hn::Set(kFloats, queries[query].scale);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      hn::StoreU(hn::Mul(scores[c], scale), kFloats, out + query * stride + block * kBlockSize + c * kLanes);
    }
  }

  const CodeRow* queries;
  float* out;
  size_t stride;
};

// Keeps the blocks in which a head reaches the bar, and starts to fetch their tails.
struct HeadSink {
  template <size_t kColumns>
  HWY_INLINE void operator()(size_t query, size_t block, const Floats (&scores)[kColumns]) {
    const Floats bar = hn::Set(kFloats, bars[query].head);
    Floats highest = scores[0];
#pragma GCC unroll 4
    for (size_t c = 1; c < kColumns; ++c) highest = hn::Max(highest, scores[c]);
    if (HWY_LIKELY(hn::AllFalse(kFloats, hn::Ge(highest, bar)))) return;
    Survivor* next = out;
    uint64_t wanted = 0;
#pragma GCC unroll 4
    for (size_t b = 0; b < kColumns / kParts; ++b) {
      bool reached = false;
#pragma GCC unroll 4
      for (size_t part = 0; part < kParts; ++part) {
        hn::StoreU(scores[b * kParts + part], kFloats, &next->scores[part * kLanes]);
        reached |= !hn::AllFalse(kFloats, hn::Ge(scores[b * kParts + part], bar));
      }
      next->query = query;
      next->block = block + b;
      next += reached ? 1 : 0;
      wanted |= uint64_t{reached} << (block + b);
    }
    out = next;
    for (uint64_t fresh = wanted & ~fetched; fresh != 0; fresh &= fresh - 1) {
      const Blocks tail = tails.Slice(std::countr_zero(fresh), 1);
      hwy::Prefetch(tail.scales);
      for (size_t i = 0; i < tail.width; i += 4) hwy::Prefetch(tail.codes + i * kBlockSize);
    }
    fetched |= wanted;
  }

  const Bar* bars;
  const Blocks& tails;
  Survivor*& out;
  uint64_t fetched = 0;  // a bit for each block
};

// The scores of the vectors from `lane` on in one block.
HWY_INLINE Floats ScoreBlock(const Blocks& blocks, size_t block, size_t lane, const int8_t* query,
                             int32_t sum) {
  const uint8_t* codes = blocks.codes + block * kBlockSize * blocks.width + lane * 4;
  Ints even = hn::Set(kInts, -kCodeBias * sum);
  Ints odd = hn::Zero(kInts);
  for (size_t i = 0; i < blocks.width; i += 8) {
    even = Accumulate(hn::LoadU(kBytes, codes + i * kBlockSize), query + i, even);
    odd = Accumulate(hn::LoadU(kBytes, codes + (i + 4) * kBlockSize), query + i + 4, odd);
  }
  return Scaled(hn::Add(even, odd), blocks.scales + block * kBlockSize + lane);
}

// Adds the tails of kCount survivors, side by side to hide the sums' latency. Moves those that
// reach the whole bar to `out`, which may trail `in`.
template <size_t kCount>
HWY_INLINE Survivor* AddTails(const ListBlocks& list, const CodeRow* queries, const Bar* bars,
                              const Survivor* in, Survivor* out) {
  const Blocks& tails = list.tails;
  Ints sums[kCount][kParts];
  const uint8_t* codes[kCount];
  const int8_t* query[kCount];
#pragma GCC unroll 4
  for (size_t s = 0; s < kCount; ++s) {
    codes[s] = tails.codes + in[s].block * kBlockSize * tails.width;
    query[s] = queries[in[s].query].codes + list.heads.width;
    for (Ints& sum : sums[s]) sum = hn::Set(kInts, -kCodeBias * bars[in[s].query].tail_sum);
  }
  for (size_t i = 0; i < tails.width; i += 4) {
#pragma GCC unroll 4
    for (size_t s = 0; s < kCount; ++s) {
#pragma GCC unroll 4
      for (size_t part = 0; part < kParts; ++part) {
        const auto column = hn::LoadU(kBytes, codes[s] + i * kBlockSize + part * kLanes * 4);
        sums[s][part] = Accumulate(column, query[s] + i, sums[s][part]);
      }
    }
  }
  EndSums(sums);
#pragma GCC unroll 4
  for (size_t s = 0; s < kCount; ++s) {
    const Floats bar = hn::Set(kFloats, bars[in[s].query].whole);
    uint64_t lanes = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kParts; ++part) {
      const Floats scores =
          hn::Add(hn::LoadU(kFloats, &in[s].scores[part * kLanes]),
                  Scaled(sums[s][part], tails.scales + in[s].block * kBlockSize + part * kLanes));
      hn::StoreU(scores, kFloats, &out->scores[part * kLanes]);
      lanes |= hn::BitsFromMask(kFloats, hn::Ge(scores, bar)) << (part * kLanes);
    }
    out->query = in[s].query;
    out->block = in[s].block;
    out->lanes = lanes;
    out += lanes != 0 ? 1 : 0;
  }
  return out;
}

// Keeps each lane's best score and where it was found, [queries, kLanes] each.
struct BestSink {
  template <size_t kColumns>
  HWY_INLINE void operator()(size_t query, size_t block, const Floats (&scores)[kColumns]) const {
    Floats best = hn::LoadU(kFloats, best_scores + query * kLanes);
    Ints place = hn::LoadU(kInts, best_places + query * kLanes);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const size_t first = block * kBlockSize + c * kLanes;
      const Floats score =
          hn::MulAdd(scores[c], hn::Set(kFloats, queries[query].scale), hn::LoadU(kFloats, biases + first));
      place = hn::IfThenElse(hn::RebindMask(kInts, hn::Gt(score, best)), hn::Set(kInts, first), place);
      best = hn::Max(best, score);
    }
    hn::StoreU(best, kFloats, best_scores + query * kLanes);
    hn::StoreU(place, kInts, best_places + query * kLanes);
  }

  const CodeRow* queries;
  const float* biases;
  float* best_scores;
  int32_t* best_places;
};

void ScoreBlocksImpl(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride) {
  Sweep(blocks, queries, blocks.codes, StoreSink{queries.data(), out, stride});
}

size_t FilterListImpl(const ListBlocks list, std::span<const CodeRow> queries, const Bar* bars,
                      const uint8_t* next, Survivor* out) {
  Survivor* end = out;
  Sweep(list.heads, queries, next, HeadSink{bars, list.tails, end});
  constexpr size_t kAtOnce = kParts == 1 ? 4 : 2;
  const Survivor* in = out;
  Survivor* kept = out;
  for (; in + kAtOnce <= end; in += kAtOnce) kept = AddTails<kAtOnce>(list, queries.data(), bars, in, kept);
  for (; in < end; ++in) kept = AddTails<1>(list, queries.data(), bars, in, kept);
  return kept - out;
}

void BestInBlocksImpl(const Blocks& blocks, const float* biases, std::span<const CodeRow> queries,
                      uint32_t* best) {
  std::vector<float> scores(queries.size() * kLanes, std::numeric_limits<float>::lowest());
  std::vector<int32_t> places(scores.size());
  Sweep(blocks, queries, blocks.codes, BestSink{queries.data(), biases, scores.data(), places.data()});
  for (size_t q = 0; q < queries.size(); ++q) {
    const float* lanes = &scores[q * kLanes];
    const size_t lane = std::max_element(lanes, lanes + kLanes) - lanes;
    best[q] = places[q * kLanes + lane] + lane;
  }
}

void AddBlockScoresImpl(const ListBlocks& list, size_t block, const int8_t* query, CodeSums sums,
                        float weight, float* scores) {
  for (size_t lane = 0; lane < kBlockSize; lane += kLanes) {
    const Floats added = hn::Add(ScoreBlock(list.heads, block, lane, query, sums.head),
                                 ScoreBlock(list.tails, block, lane, query + list.heads.width, sums.tail));
    hn::StoreU(hn::MulAdd(added, hn::Set(kFloats, weight), hn::LoadU(kFloats, scores + lane)), kFloats,
               scores + lane);
  }
}

template <size_t kRows>
HWY_INLINE void MultiplySomeRows(const float* in, size_t inner, const float* matrix, size_t columns,
                                 float* out) {
  for (size_t column = 0; column < columns; column += kLanes) {
    Floats sums[kRows];
    for (Floats& sum : sums) sum = hn::Zero(kFloats);
    for (size_t i = 0; i < inner; ++i) {
      const Floats part = hn::LoadN(kFloats, matrix + i * columns + column, columns - column);
      for (size_t r = 0; r < kRows; ++r)
        sums[r] = hn::MulAdd(hn::Set(kFloats, in[r * inner + i]), part, sums[r]);
    }
    for (size_t r = 0; r < kRows; ++r)
      hn::StoreN(sums[r], kFloats, out + r * columns + column, columns - column);
  }
}

void MultiplyRowsImpl(std::span<const float> in, size_t inner, std::span<const float> matrix, float* out) {
  const size_t rows = in.size() / inner;
  const size_t columns = matrix.size() / inner;
  size_t r = 0;
  for (; r + 8 <= rows; r += 8)
    MultiplySomeRows<8>(&in[r * inner], inner, matrix.data(), columns, out + r * columns);
  for (; r < rows; ++r) MultiplySomeRows<1>(&in[r * inner], inner, matrix.data(), columns, out + r * columns);
}

float DotImpl(const float* a, const float* b, size_t size) {
  Floats sum = hn::Zero(kFloats);
  for (size_t i = 0; i < size; i += kLanes) {
    sum = hn::MulAdd(hn::LoadN(kFloats, a + i, size - i), hn::LoadN(kFloats, b + i, size - i), sum);
  }
  return hn::ReduceSum(kFloats, sum);
}

int32_t DotCodesImpl(const int8_t* a, const int8_t* b, size_t size) {
  Ints sum = hn::Zero(kInts);
  for (size_t i = 0; i < size; i += 4 * kLanes) {
    sum = hn::SumOfMulQuadAccumulate(kInts, hn::LoadN(kSignedBytes, a + i, size - i),
                                     hn::LoadN(kSignedBytes, b + i, size - i), sum);
  }
  return hn::ReduceSum(kInts, sum);
}

float MaxMagnitudeImpl(std::span<const float> vector) {
  Floats highest = hn::Zero(kFloats);
  for (size_t i = 0; i < vector.size(); i += kLanes) {
    highest = hn::Max(highest, hn::Abs(hn::LoadN(kFloats, &vector[i], vector.size() - i)));
  }
  return hn::ReduceMax(kFloats, highest);
}

int32_t RoundToCodesImpl(std::span<const float> vector, float factor, int8_t* codes) {
  constexpr hn::Rebind<int8_t, decltype(kInts)> kNarrow;
  Ints sum = hn::Zero(kInts);
  for (size_t i = 0; i < vector.size(); i += kLanes) {
    const Floats values = hn::LoadN(kFloats, &vector[i], vector.size() - i);
    const Ints rounded = hn::NearestInt(hn::Mul(values, hn::Set(kFloats, factor)));
    hn::StoreN(hn::DemoteTo(kNarrow, rounded), kNarrow, codes + i, vector.size() - i);
    sum = hn::Add(sum, rounded);
  }
  return hn::ReduceSum(kInts, sum);
}

void UnpackNibblesImpl(const uint8_t* packed, size_t width, int8_t* codes) {
  const size_t half = width / 2;
  const auto eight = hn::Set(kSignedBytes, 8);
  for (size_t i = 0; i < half; i += 4 * kLanes) {
    const auto both = hn::LoadN(kBytes, packed + i, half - i);
    const auto low = hn::BitCast(kSignedBytes, hn::And(both, hn::Set(kBytes, 15)));
    const auto high = hn::BitCast(kSignedBytes, hn::ShiftRight<4>(both));
    hn::StoreN(hn::Sub(low, eight), kSignedBytes, codes + i, half - i);
    hn::StoreN(hn::Sub(high, eight), kSignedBytes, codes + half + i, half - i);
  }
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(ScoreBlocksImpl);
void ScoreBlocks(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride) {
  HWY_DYNAMIC_DISPATCH(ScoreBlocksImpl)(blocks, queries, out, stride);
}

HWY_EXPORT(FilterListImpl);
size_t FilterList(const ListBlocks& list, std::span<const CodeRow> queries, const Bar* bars,
                  const uint8_t* next, Survivor* out) {
  return HWY_DYNAMIC_DISPATCH(FilterListImpl)(list, queries, bars, next, out);
}

HWY_EXPORT(AddBlockScoresImpl);
void AddBlockScores(const ListBlocks& list, size_t block, const int8_t* query, CodeSums sums, float weight,
                    float* scores) {
  HWY_DYNAMIC_DISPATCH(AddBlockScoresImpl)(list, block, query, sums, weight, scores);
}

HWY_EXPORT(BestInBlocksImpl);
void BestInBlocks(const Blocks& blocks, const float* biases, std::span<const CodeRow> queries,
                  uint32_t* best) {
  HWY_DYNAMIC_DISPATCH(BestInBlocksImpl)(blocks, biases, queries, best);
}

HWY_EXPORT(MultiplyRowsImpl);
void MultiplyRows(std::span<const float> in, size_t inner, std::span<const float> matrix, float* out) {
  HWY_DYNAMIC_DISPATCH(MultiplyRowsImpl)(in, inner, matrix, out);
}

HWY_EXPORT(DotImpl);
float Dot(const float* a, const float* b, size_t size) { return HWY_DYNAMIC_DISPATCH(DotImpl)(a, b, size); }

HWY_EXPORT(DotCodesImpl);
int32_t DotCodes(const int8_t* a, const int8_t* b, size_t size) {
  return HWY_DYNAMIC_DISPATCH(DotCodesImpl)(a, b, size);
}

HWY_EXPORT(MaxMagnitudeImpl);
float MaxMagnitude(std::span<const float> vector) { return HWY_DYNAMIC_DISPATCH(MaxMagnitudeImpl)(vector); }

HWY_EXPORT(RoundToCodesImpl);
int32_t RoundToCodes(std::span<const float> vector, float factor, int8_t* codes) {
  return HWY_DYNAMIC_DISPATCH(RoundToCodesImpl)(vector, factor, codes);
}

HWY_EXPORT(UnpackNibblesImpl);
void UnpackNibbles(const uint8_t* packed, size_t width, int8_t* codes) {
  HWY_DYNAMIC_DISPATCH(UnpackNibblesImpl)(packed, width, codes);
}

}  // namespace genpin
#endif
