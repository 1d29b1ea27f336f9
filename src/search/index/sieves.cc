#include "search/index/sieves.h"

#include <algorithm>
#include <array>
#include <limits>

#include "search/index/messages.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/index/sieves.cc"
#include "hwy/foreach_target.h"
#include "search/index/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

constexpr size_t kLineBytes = 64;
constexpr size_t kTailsAhead = Candidates::kSlack - kBlockSize;

template <class Vector, class Mask, class T>
HWY_INLINE void Keep(Vector values, Mask kept, T* out) {
  const hn::DFromV<Vector> tag;
  hn::StoreU(hn::Compress(values, hn::RebindMask(tag, kept)), tag, out);
}

// Here the queries are in the lanes, and the centroids are the rows.
struct VisitorSink {
  template <size_t kColumns>
  HWY_INLINE void operator()(size_t row, size_t block, const Ints (&sums)[kColumns]) const {
    const ListHeader list = lists[row];
    Visitors to = out[row];
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const QueryLanes& query = queries[block + c / kParts];
      const size_t lane = c % kParts * kLanes;
      const Floats scale = At(&query.scale[lane]);
      const Floats cosine =
          hn::MulAdd(hn::Mul(AsFloats(sums[c]), scale), All(list.centroid_scale), At(&query.offset[lane]));
      const Floats head = hn::Mul(At(&query.head_unit[lane]), All(list.head_spread));
      const Floats tail = hn::Mul(At(&query.tail_unit[lane]), All(list.tail_spread));
      // Rounding the query moves a whole list's scores at once, which matters for lists of near copies.
      const Floats rounding = hn::MulAdd(scale, All(kRoundingError * list.centroid_length), All(kFloatError));
      const Floats deviation =
          RoughRoot(hn::MulAdd(head, head, hn::MulAdd(tail, tail, hn::Mul(rounding, rounding))));
      const Floats reach = hn::MulAdd(hn::Sub(At(&query.depth[lane]), All(list.handicap)), deviation, cosine);
      // A direction that scores below zero does best at the shortest length.
      const Floats best = hn::Max(hn::Mul(reach, All(list.longest)), hn::Mul(reach, All(list.shortest)));
      const auto wanted =
          hn::Or(hn::Ge(best, At(&query.threshold[lane])), hn::Eq(At(&query.depth[lane]), All(kEveryList)));
      if (kParts > 1 && hn::AllFalse(kFloats, wanted)) continue;
      Keep(hn::Iota(kNumbers, block * kBlockSize + c * kLanes), wanted, to.queries + to.size);
      Keep(cosine, wanted, to.cosines + to.size);
      Keep(deviation, wanted, to.deviations + to.size);
      to.size += hn::CountTrue(kFloats, wanted);
    }
    out[row].size = to.size;
  }

  const ListHeader* lists;
  const QueryLanes* queries;
  Visitors* out;
};

void ChooseListsImpl(const ShardFile& shard, size_t first, const uint8_t* codes,
                     std::span<const QueryLanes> queries, std::span<Visitors> out) {
  std::array<CodeRow, kListsAtOnce> centroids;
  for (size_t i = 0; i < out.size(); ++i) {
    centroids[i] = shard.Centroid(first + i);
    out[i].size = 0;
  }
  VisitorSink sink{&shard.lists[first], queries.data(), out.data()};
  Sweep({codes, nullptr, queries.size(), CodeWidth(shard.dim), kCodeBias}, {centroids.data(), out.size()},
        sink);
}

// By how much each head of a strip passes the bar, for the visits where any does. Whether one does is a
// coin toss, so they are collected without a branch, and only those are then sorted out.
struct Excesses {
  HWY_ALIGN float values[kMostCompany + 1][kStripBlocks * kBlockSize];
  const Visit* visits[kMostCompany + 1];
};

template <size_t kBlocks, size_t kVisits, bool kFetch>
HWY_INLINE void HeadTile(const uint8_t* heads, size_t width, const uint8_t* ahead, const Company& company,
                         size_t first, Excesses& excesses, size_t& kept) {
  constexpr size_t kColumns = kBlocks * kParts;
  const Visit* visits[kVisits];
  const int8_t* rows[kVisits];
  Ints sums[kVisits][kColumns];
#pragma GCC unroll 4
  for (size_t v = 0; v < kVisits; ++v) {
    visits[v] = &company.visits[company.numbers[first + v]];
    rows[v] = visits[v]->codes;
#pragma GCC unroll 4
    for (Ints& sum : sums[v]) sum = hn::Zero(kInts);
  }
  Multiply<kFetch>(heads, HeadBlockBytes(width), width, rows, ahead, sums);
#pragma GCC unroll 4
  for (size_t v = 0; v < kVisits; ++v) {
    auto any = hn::MaskFalse(kFloats);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) {
      const auto* inverse_lengths =
          reinterpret_cast<const float*>(heads + c / kParts * HeadBlockBytes(width) + kBlockSize * width);
      const Floats excess = hn::Sub(
          AsFloats(sums[v][c]),
          hn::MulAdd(At(inverse_lengths + c % kParts * kLanes), All(visits[v]->slope), All(visits[v]->bar)));
      hn::Store(excess, kFloats, &excesses.values[kept][c * kLanes]);
      any = hn::Or(any, hn::Ge(excess, hn::Zero(kFloats)));
    }
    excesses.visits[kept] = visits[v];
    kept += hn::AllFalse(kFloats, any) ? 0 : 1;
  }
}

template <size_t kBlocks>
HWY_INLINE void FilterStrip(const uint8_t* heads, size_t width, const uint8_t* ahead, const Company company,
                            size_t block, float inverse_length, Candidates& out) {
  constexpr size_t kVisits = std::max<size_t>(1, 4 / kParts);
  Excesses excesses;
  size_t kept = 0;
  // The odd visits go first, so that the rest fill whole tiles.
  size_t first = (company.size - 1) % kVisits + 1;
  if (first == 1) HeadTile<kBlocks, 1, true>(heads, width, ahead, company, 0, excesses, kept);
  if (first == 2) HeadTile<kBlocks, 2, true>(heads, width, ahead, company, 0, excesses, kept);
  if (first == 3) HeadTile<kBlocks, 3, true>(heads, width, ahead, company, 0, excesses, kept);
  if (first == 4) HeadTile<kBlocks, 4, true>(heads, width, ahead, company, 0, excesses, kept);
  for (; first < company.size; first += kVisits) {
    HeadTile<kBlocks, kVisits, false>(heads, width, ahead, company, first, excesses, kept);
  }

  Candidates to = out;
  for (size_t i = 0; i < kept; ++i) {
    const Visit visit = *excesses.visits[i];
    const auto label = hn::Set(kNumbers, visit.label | (inverse_length > visit.edge ? kEdgeTag : 0));
#pragma GCC unroll 4
    for (size_t c = 0; c < kBlocks * kParts; ++c) {
      const Floats excess = hn::Load(kFloats, &excesses.values[i][c * kLanes]);
      const auto passed = hn::Ge(excess, hn::Zero(kFloats));
      Keep(hn::Iota(kNumbers, block * kBlockSize + c * kLanes), passed, to.places + to.size);
      Keep(hn::ConvertTo(kInts, hn::MulAdd(excess, All(-2), All(visit.tail_bar))), passed, to.bars + to.size);
      hn::StoreU(label, kNumbers, to.labels + to.size);
      to.size += hn::CountTrue(kFloats, passed);
    }
  }
  out.size = to.size;
}

void FilterHeadsImpl(const ShardFile& shard, size_t block, size_t blocks, const uint8_t* ahead,
                     Company& company, Candidates& out) {
  const float inverse_length = shard.blocks[block].inverse_length;
  const Company before = company;
  size_t staying = 0;
  for (size_t i = 0; i < before.size; i += kLanes) {
    const Floats limits = At(before.limits + i);
    const auto stays = hn::And(hn::Ge(limits, All(inverse_length)), hn::FirstN(kFloats, before.size - i));
    // Whole vectors are written, but never beyond the one just read.
    Keep(hn::LoadU(kNumbers, before.numbers + i), stays, before.numbers + staying);
    Keep(limits, stays, before.limits + staying);
    staying += hn::CountTrue(kFloats, stays);
  }
  company.size = staying;
  if (staying == 0) return;
  const size_t width = shard.head_width[0];
  const uint8_t* heads = shard.HeadsAt(block);
  for (size_t b = 0; b < blocks; ++b) hwy::Prefetch(ahead + (blocks * width + 4 * b) * kBlockSize);
  if (blocks == 1) return FilterStrip<1>(heads, width, ahead, company, block, inverse_length, out);
  FilterStrip<kStripBlocks>(heads, width, ahead, company, block, inverse_length, out);
}

// Sums the lanes of each of kCount vectors. Each level of this tree halves the lanes that a sum
// takes, so kLanes vectors end up with one lane each.
template <size_t kCount, class Leaf>
HWY_INLINE auto SumEach(size_t first, const Leaf& leaf) {
  if constexpr (kCount == 1) {
    return leaf(first);
  } else {
    const auto low = SumEach<kCount / 2>(first, leaf);
    const auto high = SumEach<kCount / 2>(first + kCount / 2, leaf);
    const hn::DFromV<decltype(low)> tag;
    return hn::Add(hn::ConcatEven(tag, high, low), hn::ConcatOdd(tag, high, low));
  }
}

// kWidth is the width if that is known, and then the tail is its last line. Otherwise it is 0.
template <size_t kWidth>
struct TailProduct {
  HWY_INLINE Ints operator()(size_t i) const {
    const size_t bytes = kWidth != 0 ? kWidth : width;
    const size_t head = kWidth != 0 ? kWidth - kLineBytes : head_width;
    Ints sum = hn::Zero(kInts);
    for (size_t at = head / kLineBytes * kLineBytes; at < bytes; at += 4 * kLanes) {
      if (at % kLineBytes == 0) hwy::Prefetch(rows + in.places[i + kTailsAhead] * bytes + at);
      SignedBytes query = hn::LoadU(kSignedBytes, queries + (in.labels[i] >> 8) * bytes + at);
      if (at < head) query = hn::IfThenZeroElse(hn::FirstN(kSignedBytes, head - at), query);
      sum =
          hn::SumOfMulQuadAccumulate(kInts, hn::LoadU(kBytes, rows + in.places[i] * bytes + at), query, sum);
    }
    return sum;
  }

  const uint8_t* rows;
  const int8_t* queries;
  size_t width;
  size_t head_width;
  Candidates in;
};

template <size_t kWidth>
HWY_INLINE size_t FilterTailsOf(const ShardFile& shard, const int8_t* queries, const Candidates in,
                                Candidates out) {
  const TailProduct<kWidth> product{shard.codes.data(), queries, CodeWidth(shard.dim), shard.head_width[0],
                                    in};
  for (size_t i = 0; i < in.size; i += kLanes) {
    const auto reached = hn::Ge(SumEach<kLanes>(i, product), hn::LoadU(kInts, in.bars + i));
    Keep(hn::LoadU(kNumbers, in.places + i), reached, out.places + out.size);
    Keep(hn::LoadU(kNumbers, in.labels + i), reached, out.labels + out.size);
    out.size += hn::CountTrue(kInts, reached);
  }
  return out.size;
}

// Fills the room after the last candidate with ones that are safe to read, and reach no bar.
void Pad(const Candidates& items) {
  std::fill_n(items.places + items.size, Candidates::kSlack, 0);
  std::fill_n(items.labels + items.size, Candidates::kSlack, 0);
  std::fill_n(items.bars + items.size, Candidates::kSlack, std::numeric_limits<int32_t>::max());
}

void FilterTailsImpl(const ShardFile& shard, const int8_t* queries, bool all, Candidates& in,
                     Candidates& out) {
  Pad(in);
  Candidates now = in;
  if (!all) now.size = (in.size - std::min(in.size, kTailsAhead)) / kLanes * kLanes;
  out.size = CodeWidth(shard.dim) == 128 && shard.head_width[0] == 64
                 ? FilterTailsOf<128>(shard, queries, now, out)
                 : FilterTailsOf<0>(shard, queries, now, out);
  in.DropFirst(now.size);
}

// kWidth is the width if that is known, or else 0.
template <size_t kWidth>
struct RowProduct {
  HWY_INLINE Floats operator()(size_t i) const {
    const size_t bytes = kWidth != 0 ? kWidth : CodeWidth(shard.dim);
    const size_t half = bytes / 2;
    const size_t place = in.places[i];
    const size_t list = shard.blocks[place / kBlockSize].list;
    const size_t number = in.labels[i] >> 8;
    Ints row = hn::Zero(kInts);
    Ints row_fine = row;
    Ints centroid = row;
    Ints centroid_fine = row;
    for (size_t at = 0; at < half; at += 4 * kLanes) {
      const size_t left = half - at;
      const Bytes row_nibbles = hn::LoadN(kBytes, &shard.nibbles[place * half + at], left);
      const Bytes query_nibbles = hn::LoadN(kBytes, nibbles[number] + at, left);
#pragma GCC unroll 2
      for (size_t high = 0; high < 2; ++high) {
        const auto nibble = [&](Bytes both) HWY_ATTR {
          return high != 0 ? hn::ShiftRight<4>(both) : hn::And(both, hn::Set(kBytes, 15));
        };
        const size_t from = high * half + at;
        const Bytes codes = hn::LoadN(kBytes, &shard.codes[place * bytes + from], left);
        const SignedBytes centre = hn::LoadN(kSignedBytes, &shard.centroids[list * bytes + from], left);
        const SignedBytes query = hn::LoadN(kSignedBytes, queries + number * bytes + from, left);
        const Bytes fine = nibble(query_nibbles);
        row = hn::SumOfMulQuadAccumulate(kInts, codes, query, row);
        row_fine = Accumulate(nibble(row_nibbles), query, row_fine);
        row_fine = Accumulate(
            codes, hn::Sub(hn::BitCast(kSignedBytes, fine), hn::Set(kSignedBytes, kFineSteps / 2)), row_fine);
        centroid =
            Accumulate(hn::Xor(hn::BitCast(kBytes, query), hn::Set(kBytes, kCodeBias)), centre, centroid);
        centroid_fine = Accumulate(fine, centre, centroid_fine);
      }
    }
    const auto whole = [](Ints coarse, Ints fine)
                           HWY_ATTR { return hn::MulAdd(AsFloats(coarse), All(kFineSteps), AsFloats(fine)); };
    const ListHeader& header = shard.lists[list];
    return hn::MulAdd(whole(row, row_fine), All(header.scale),
                      hn::Mul(whole(centroid, centroid_fine), All(header.centroid_scale)));
  }

  const ShardFile& shard;
  const int8_t* queries;
  const uint8_t* const* nibbles;
  Candidates in;
};

template <size_t kWidth>
HWY_INLINE void ScoreRowsOf(const RowProduct<kWidth> product, size_t count, float* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    Floats rows[kLanes];
    for (size_t lane = 0; lane < kLanes; ++lane)
      rows[lane] = i + lane < count ? product(i + lane) : hn::Zero(kFloats);
    hn::StoreU(SumEach<kLanes>(0, [&](size_t lane) HWY_ATTR { return rows[lane]; }), kFloats, out + i);
  }
}

void ScoreRowsImpl(const ShardFile& shard, const int8_t* queries, const uint8_t* const* query_nibbles,
                   const Candidates& in, size_t count, float* out) {
  if (CodeWidth(shard.dim) == 128) return ScoreRowsOf<128>({shard, queries, query_nibbles, in}, count, out);
  ScoreRowsOf<0>({shard, queries, query_nibbles, in}, count, out);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(ChooseListsImpl);
void ChooseLists(const ShardFile& shard, size_t first, const uint8_t* codes,
                 std::span<const QueryLanes> queries, std::span<Visitors> out) {
  HWY_DYNAMIC_DISPATCH(ChooseListsImpl)(shard, first, codes, queries, out);
}

HWY_EXPORT(FilterHeadsImpl);
void FilterHeads(const ShardFile& shard, size_t block, size_t blocks, const uint8_t* ahead, Company& company,
                 Candidates& out) {
  HWY_DYNAMIC_DISPATCH(FilterHeadsImpl)(shard, block, blocks, ahead, company, out);
}

HWY_EXPORT(FilterTailsImpl);
void FilterTails(const ShardFile& shard, const int8_t* queries, bool all, Candidates& in, Candidates& out) {
  HWY_DYNAMIC_DISPATCH(FilterTailsImpl)(shard, queries, all, in, out);
}

HWY_EXPORT(ScoreRowsImpl);
void ScoreRows(const ShardFile& shard, const int8_t* queries, const uint8_t* const* query_nibbles,
               const Candidates& in, size_t count, float* out) {
  HWY_DYNAMIC_DISPATCH(ScoreRowsImpl)(shard, queries, query_nibbles, in, count, out);
}

}  // namespace genpin
#endif
