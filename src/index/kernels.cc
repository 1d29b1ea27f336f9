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
constexpr hn::RebindToUnsigned<decltype(kInts)> kNumbers;
using Ints = hn::Vec<decltype(kInts)>;
using Floats = hn::Vec<decltype(kFloats)>;

constexpr size_t kLanes = hn::MaxLanes(kInts);
constexpr size_t kParts = kBlockSize / kLanes;  // registers to a block
// A tile's sums stay in registers: 16 of the 32 that AVX-512 has, or 8 of the 16 of AVX2.
constexpr size_t kTileBlocks = kParts == 1 ? 4 : 1;
constexpr size_t kTileQueries = 4;
constexpr size_t kRowsAhead = Candidates::kSlack - kBlockSize;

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

HWY_INLINE int32_t Start(const CodeRow& query) { return -kCodeBias * query.sum; }
HWY_INLINE int32_t Start(const HeadQuery& query) { return -query.head_bar; }

// Multiplies kBlocks blocks from `block` on by kQueries queries from `query` on, and passes each
// query's sums [kBlocks * kParts] to `sink`. The first tile of a strip prefetches as many blocks at `ahead`.
template <size_t kBlocks, size_t kQueries, bool kFirst, class Row, class Sink>
HWY_INLINE void Tile(const Blocks& blocks, size_t block, const Row* queries, size_t query,
                     const uint8_t* ahead, Sink& sink) {
  constexpr size_t kColumns = kBlocks * kParts;
  const size_t block_bytes = kBlockSize * blocks.width;
  const uint8_t* codes = blocks.codes + block * block_bytes;
  Ints sums[kQueries][kColumns];
#pragma GCC unroll 16
  for (size_t i = 0; i < kQueries * kColumns; ++i) {
    sums[i / kColumns][i % kColumns] = hn::Set(kInts, Start(queries[query + i / kColumns]));
  }
  size_t i = 0;
  do {
    for (size_t b = 0; kFirst && b < kBlocks; ++b) hwy::Prefetch(ahead + (i * kBlocks + 4 * b) * kBlockSize);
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
  for (size_t q = 0; q < kQueries; ++q) sink(query + q, block, sums[q]);
}

// Passes all queries over kBlocks blocks, which stay in the first cache meanwhile.
template <size_t kBlocks, class Row, class Sink>
HWY_INLINE void Strip(const Blocks& blocks, size_t block, std::span<const Row> queries, const uint8_t* next,
                      Sink& sink) {
  constexpr size_t kBlocksAhead = 8;
  const size_t block_bytes = kBlockSize * blocks.width;
  const size_t far = block + std::min(kBlocksAhead, blocks.count);
  const uint8_t* ahead =
      far < blocks.count ? blocks.codes + far * block_bytes : next + (far - blocks.count) * block_bytes;
  // The odd queries go first, so that the rest fill whole tiles.
  size_t query = (queries.size() - 1) % kTileQueries + 1;
  if (query == 1) Tile<kBlocks, 1, true>(blocks, block, queries.data(), 0, ahead, sink);
  if (query == 2) Tile<kBlocks, 2, true>(blocks, block, queries.data(), 0, ahead, sink);
  if (query == 3) Tile<kBlocks, 3, true>(blocks, block, queries.data(), 0, ahead, sink);
  if (query == 4) Tile<kBlocks, 4, true>(blocks, block, queries.data(), 0, ahead, sink);
  for (; query < queries.size(); query += kTileQueries) {
    Tile<kBlocks, kTileQueries, false>(blocks, block, queries.data(), query, ahead, sink);
  }
}

template <class Row, class Sink>
HWY_INLINE void Sweep(const Blocks blocks, std::span<const Row> queries, const uint8_t* next, Sink& sink) {
  if (queries.empty()) return;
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
  HWY_INLINE void operator()(size_t query, size_t block, const Ints (&sums)[kColumns]) const {
    const Floats scale = hn::Set(kFloats, queries[query].scale);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const size_t first = block * kBlockSize + c * kLanes;
      hn::StoreU(hn::Mul(Scaled(sums[c], scales + first), scale), kFloats, out + query * stride + first);
    }
  }

  const CodeRow* queries;
  const float* scales;
  float* out;
  size_t stride;
};

// The sums started at minus the bar, so those that reach it are not negative.
struct CandidateSink {
  template <size_t kColumns>
  HWY_INLINE void operator()(size_t query, size_t block, const Ints (&sums)[kColumns]) {
    Ints signs = sums[0];
#pragma GCC unroll 4
    for (size_t c = 1; c < kColumns; ++c) signs = hn::And(signs, sums[c]);
    if (HWY_LIKELY(hn::AllTrue(kInts, hn::IsNegative(signs)))) return;
    const auto label = hn::Set(kNumbers, queries[query].label);
    const Ints bar = hn::Set(kInts, queries[query].row_bar);
    Candidates to = out;
    auto places = hn::Iota(kNumbers, first_place + block * kBlockSize);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const auto reached = hn::RebindMask(kNumbers, hn::Ge(sums[c], hn::Zero(kInts)));
      hn::StoreU(hn::Compress(places, reached), kNumbers, to.places + to.size);
      hn::StoreU(label, kNumbers, to.labels + to.size);
      hn::StoreU(bar, kInts, to.values + to.size);
      to.size += hn::CountTrue(kNumbers, reached);
      places = hn::Add(places, hn::Set(kNumbers, kLanes));
    }
    out.size = to.size;
  }

  const HeadQuery* queries;
  uint32_t first_place;
  Candidates out;
};

// Keeps each lane's best score and where it was found, [queries, kLanes] each.
struct BestSink {
  template <size_t kColumns>
  HWY_INLINE void operator()(size_t query, size_t block, const Ints (&sums)[kColumns]) const {
    Floats best = hn::LoadU(kFloats, best_scores + query * kLanes);
    Ints place = hn::LoadU(kInts, best_places + query * kLanes);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const size_t first = block * kBlockSize + c * kLanes;
      const Floats score = hn::MulAdd(Scaled(sums[c], scales + first), hn::Set(kFloats, queries[query].scale),
                                      hn::LoadU(kFloats, biases + first));
      place = hn::IfThenElse(hn::RebindMask(kInts, hn::Gt(score, best)), hn::Set(kInts, first), place);
      best = hn::Max(best, score);
    }
    hn::StoreU(best, kFloats, best_scores + query * kLanes);
    hn::StoreU(place, kInts, best_places + query * kLanes);
  }

  const CodeRow* queries;
  const float* scales;
  const float* biases;
  float* best_scores;
  int32_t* best_places;
};

void ScoreBlocksImpl(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride) {
  StoreSink sink{queries.data(), blocks.scales, out, stride};
  Sweep(blocks, queries, blocks.codes, sink);
}

void FilterHeadsImpl(const Blocks& heads, uint32_t first_place, std::span<const HeadQuery> queries,
                     const uint8_t* next, Candidates& out) {
  CandidateSink sink{queries.data(), first_place, out};
  Sweep(heads, queries, next, sink);
  out.size = sink.out.size;
}

void BestInBlocksImpl(const Blocks& blocks, const float* biases, std::span<const CodeRow> queries,
                      uint32_t* best) {
  std::vector<float> scores(queries.size() * kLanes, std::numeric_limits<float>::lowest());
  std::vector<int32_t> places(scores.size());
  BestSink sink{queries.data(), blocks.scales, biases, scores.data(), places.data()};
  Sweep(blocks, queries, blocks.codes, sink);
  for (size_t q = 0; q < queries.size(); ++q) {
    const float* lanes = &scores[q * kLanes];
    const size_t lane = std::max_element(lanes, lanes + kLanes) - lanes;
    best[q] = places[q * kLanes + lane] + lane;
  }
}

// Multiplies kCount rows by their queries. Each level of this tree halves the lanes that a row's
// sum takes, so kLanes rows end up with one lane each. kWidth is `width` if known, or else 0.
template <size_t kCount, size_t kWidth>
HWY_INLINE Ints RowSums(const uint8_t* rows, const int8_t* queries, size_t width, const uint32_t* places,
                        const uint32_t* labels) {
  if constexpr (kCount == 1) {
    const size_t bytes = kWidth != 0 ? kWidth : width;
    Ints sum = hn::Zero(kInts);
    for (size_t i = 0; i < bytes; i += 4 * kLanes) {
      if (i % 64 == 0) hwy::Prefetch(rows + places[kRowsAhead] * bytes + i);
      sum = hn::SumOfMulQuadAccumulate(kInts, hn::LoadU(kBytes, rows + *places * bytes + i),
                                       hn::LoadU(kSignedBytes, queries + (*labels >> 8) * bytes + i), sum);
    }
    return sum;
  } else {
    constexpr size_t kHalf = kCount / 2;
    const Ints low = RowSums<kHalf, kWidth>(rows, queries, width, places, labels);
    const Ints high = RowSums<kHalf, kWidth>(rows, queries, width, places + kHalf, labels + kHalf);
    return hn::Add(hn::ConcatEven(kInts, high, low), hn::ConcatOdd(kInts, high, low));
  }
}

template <size_t kWidth>
HWY_INLINE size_t FilterRowsOf(const uint8_t* rows, const int8_t* queries, size_t width, const Candidates in,
                               Candidates out) {
  for (size_t i = 0; i < in.size; i += kLanes) {
    const Ints sums = RowSums<kLanes, kWidth>(rows, queries, width, in.places + i, in.labels + i);
    const auto reached = hn::Ge(sums, hn::LoadU(kInts, in.values + i));
    const auto kept = hn::RebindMask(kNumbers, reached);
    hn::StoreU(hn::Compress(hn::LoadU(kNumbers, in.places + i), kept), kNumbers, out.places + out.size);
    hn::StoreU(hn::Compress(hn::LoadU(kNumbers, in.labels + i), kept), kNumbers, out.labels + out.size);
    hn::StoreU(hn::Compress(sums, reached), kInts, out.values + out.size);
    out.size += hn::CountTrue(kInts, reached);
  }
  return out.size;
}

void FilterRowsImpl(const uint8_t* rows, const int8_t* queries, size_t width, bool all, Candidates& in,
                    Candidates& out) {
  std::fill_n(in.places + in.size, Candidates::kSlack, 0);
  std::fill_n(in.labels + in.size, Candidates::kSlack, 0);
  std::fill_n(in.values + in.size, Candidates::kSlack, std::numeric_limits<int32_t>::max());
  Candidates now = in;
  if (!all) now.size = (in.size - std::min(in.size, kRowsAhead)) / kLanes * kLanes;
  out.size = width == 128 ? FilterRowsOf<128>(rows, queries, width, now, out)
                          : FilterRowsOf<0>(rows, queries, width, now, out);
  in.DropFirst(now.size);
}

int32_t DotFineImpl(const uint8_t* row, const uint8_t* nibbles, const int8_t* query,
                    const uint8_t* query_nibbles, size_t width) {
  const size_t half = width / 2;
  const auto fifteen = hn::Set(kBytes, 15);
  const auto centred = [](auto nibble) HWY_ATTR {
    return hn::Sub(hn::BitCast(kSignedBytes, nibble), hn::Set(kSignedBytes, kFineSteps / 2));
  };
  Ints first = hn::Zero(kInts);
  Ints second = hn::Zero(kInts);
  for (size_t i = 0; i < half; i += 4 * kLanes) {
    const size_t left = half - i;
    const auto of_query = hn::LoadN(kBytes, query_nibbles + i, left);
    const auto of_row = hn::LoadN(kBytes, nibbles + i, left);
    first = hn::SumOfMulQuadAccumulate(kInts, hn::LoadN(kBytes, row + i, left),
                                       centred(hn::And(of_query, fifteen)), first);
    first = hn::SumOfMulQuadAccumulate(kInts, hn::LoadN(kBytes, row + half + i, left),
                                       centred(hn::ShiftRight<4>(of_query)), first);
    second = hn::SumOfMulQuadAccumulate(kInts, hn::And(of_row, fifteen),
                                        hn::LoadN(kSignedBytes, query + i, left), second);
    second = hn::SumOfMulQuadAccumulate(kInts, hn::ShiftRight<4>(of_row),
                                        hn::LoadN(kSignedBytes, query + half + i, left), second);
  }
  return hn::ReduceSum(kInts, hn::Add(first, second));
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

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(ScoreBlocksImpl);
void ScoreBlocks(const Blocks& blocks, std::span<const CodeRow> queries, float* out, size_t stride) {
  HWY_DYNAMIC_DISPATCH(ScoreBlocksImpl)(blocks, queries, out, stride);
}

HWY_EXPORT(FilterHeadsImpl);
void FilterHeads(const Blocks& heads, uint32_t first_place, std::span<const HeadQuery> queries,
                 const uint8_t* next, Candidates& out) {
  HWY_DYNAMIC_DISPATCH(FilterHeadsImpl)(heads, first_place, queries, next, out);
}

HWY_EXPORT(FilterRowsImpl);
void FilterRows(const uint8_t* rows, const int8_t* queries, size_t width, bool all, Candidates& in,
                Candidates& out) {
  HWY_DYNAMIC_DISPATCH(FilterRowsImpl)(rows, queries, width, all, in, out);
}

HWY_EXPORT(DotFineImpl);
int32_t DotFine(const uint8_t* row, const uint8_t* nibbles, const int8_t* query, const uint8_t* query_nibbles,
                size_t width) {
  return HWY_DYNAMIC_DISPATCH(DotFineImpl)(row, nibbles, query, query_nibbles, width);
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

HWY_EXPORT(MaxMagnitudeImpl);
float MaxMagnitude(std::span<const float> vector) { return HWY_DYNAMIC_DISPATCH(MaxMagnitudeImpl)(vector); }

HWY_EXPORT(RoundToCodesImpl);
int32_t RoundToCodes(std::span<const float> vector, float factor, int8_t* codes) {
  return HWY_DYNAMIC_DISPATCH(RoundToCodesImpl)(vector, factor, codes);
}

}  // namespace genpin
#endif
