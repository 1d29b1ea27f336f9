#include "search/codes/row_kernels.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "search/codes/matrix_unit.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/row_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/codes/pairs-inl.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

bool SweepsOnMatrixUnit() { return HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_SPR && HasMatrixUnit(); }

RowKernels RowKernelsHere() {
  if (SweepsOnMatrixUnit()) return {127, kMatrixSide, 70};
  return {kInTwoSteps ? 63 : 127, kLanes, kInTwoSteps ? 330.F : 210.F};
}

// By Cauchy-Schwarz, each side's rounding changes a product by at most its error times the other's length.
void FindStarts(const float* needs, size_t count, const QueryRoundings& queries, const TileRounding& tile,
                int32_t* starts) {
  constexpr float kBeyond = 1.07e9F;  // any product of kMaxStoredDim bytes, and the sum of the two fits
  for (size_t i = 0; i < count; i += kLanes) {
    const auto load = [&](const float* values) HWY_ATTR { return hn::LoadN(kFloats, values + i, count - i); };
    const auto slack =
        hn::MulAdd(load(queries.errors), hn::Set(kFloats, tile.longest), hn::Set(kFloats, tile.error));
    const auto least = hn::Mul(hn::Mul(hn::NegMulAdd(slack, hn::Set(kFloats, queries.slack), load(needs)),
                                       load(queries.inverse_scales)),
                               hn::Set(kFloats, 1 / tile.scale));
    const Ints product =
        hn::FloorInt(hn::Clamp(least, hn::Set(kFloats, -kBeyond), hn::Set(kFloats, kBeyond)));
    const Ints bias = hn::Mul(hn::LoadN(kInts, queries.sums + i, count - i), hn::Set(kInts, kRowBias));
    hn::StoreU(hn::Neg(hn::Add(product, bias)), kInts, starts + i);
  }
}

HWY_INLINE Ints Margins(const RowTest& test, size_t width, const Pair* pairs) {
  const auto parts = [&](size_t lane) HWY_ATTR __attribute__((always_inline)) {
    const uint8_t* row = test.rows + (pairs[lane].item * width);
    const int8_t* query = test.queries[pairs[lane].query];
    Ints sum = LoadOne(kInts, test.starts[pairs[lane].query]);
    for (size_t i = 0; i < width; i += hn::MaxLanes(kSigned))
      sum = AddProducts(hn::Load(kUnsigned, row + i), hn::Load(kSigned, query + i), sum);
    return sum;
  };
  return SumEach(parts, [](Ints sums) HWY_ATTR { return sums; });
}

size_t TestPairs(RowTest test, Pair* pairs, size_t count, Ahead& ahead, int32_t* margins) {
  std::fill_n(pairs + count, kLanes, pairs[0]);
  auto* const packed = reinterpret_cast<int32_t*>(pairs);
  const auto keep = [&](auto known_width) HWY_ATTR {
    size_t kept = 0;
    for (size_t i = 0; i < count; i += kLanes) {
      ahead.FetchBoth<4>();
      const Ints margin = Margins(test, known_width, pairs + i);
      const auto reach = hn::And(hn::Ge(margin, hn::Zero(kInts)), hn::FirstN(kInts, count - i));
      if (margins != nullptr) KeepLanes(kInts, margin, reach, margins + kept);
      kept += KeepLanes(kInts, hn::LoadU(kInts, packed + i), reach, packed + kept);
    }
    return kept;
  };
  // The usual widths are worth unrolling.
  if (test.width == 128) return keep(std::integral_constant<size_t, 128>());
  if (test.width == 64) return keep(std::integral_constant<size_t, 64>());
  return keep(test.width);
}

// Eight rows where there are 32 registers.
constexpr size_t kSweptRows = HWY_TARGET <= HWY_AVX3 || HWY_ARCH_ARM_A64 ? 8 : 4;
constexpr size_t kSweptBlocks = kSweptRows == 8 ? 3 : 2;

// A block has a vector for each four bytes of its queries.
template <size_t kBlocks>
HWY_NOINLINE Pair* SweepBlocks(const RowTest& test, const Bits& hidden_items, const int32_t* blocks,
                               std::span<const Key> visitors, Pair* kept) {
  const size_t width = test.width;
  alignas(64) std::array<int32_t, kBlocks * kLanes> starts;
  starts.fill(INT32_MIN / 2);  // so that the unused lanes seldom stop the loop
  for (size_t i = 0; i < visitors.size(); ++i) starts[i] = test.starts[QueryOf(visitors[i])];
  for (size_t item = 0; item < kTileItems; item += kSweptRows) {
    constexpr uint64_t kAll = (1U << kSweptRows) - 1;
    const uint64_t hidden = (hidden_items.words[item / 64] >> (item % 64)) & kAll;
    if (hidden == kAll) continue;
    const uint8_t* rows = test.rows + (item * width);
    // Or GCC keeps the starts in registers that the loop needs.
    asm volatile("" : "+m"(starts));
    Ints sums[kBlocks * kSweptRows];
#pragma GCC unroll 24
    for (size_t i = 0; i < kBlocks * kSweptRows; ++i)
      sums[i] = hn::Load(kInts, &starts[i / kSweptRows * kLanes]);
#pragma GCC unroll 1
    for (size_t at = 0; at == 0 || at < width; at += 4) {
      __builtin_prefetch(rows + (64 * width) + (at * kSweptRows));
      Ints queries[kBlocks];
#pragma GCC unroll 3
      for (size_t block = 0; block < kBlocks; ++block)
        queries[block] = hn::Load(kInts, blocks + (((block * width) + at) * (kLanes / 4)));
#pragma GCC unroll 8
      for (size_t row = 0; row < kSweptRows; ++row) {
        int32_t four = 0;
        std::memcpy(&four, rows + (row * width) + at, sizeof four);
#pragma GCC unroll 3
        for (size_t block = 0; block < kBlocks; ++block) {
          Ints& sum = sums[(block * kSweptRows) + row];
          sum = AddProducts(hn::BitCast(kUnsigned, hn::Set(kInts, four)),
                            hn::BitCast(kSigned, queries[block]), sum);
        }
      }
    }
    // A bit for each margin that is not negative, so that one loop finds them all.
    std::array<uint16_t, kBlocks * kSweptRows> met;
#pragma GCC unroll 24
    for (size_t i = 0; i < kBlocks * kSweptRows; ++i)
      met[i] = hn::BitsFromMask(kInts, hn::Not(hn::IsNegative(sums[i])));
    for (size_t i = 0; i < met.size(); i += 4) {
      uint64_t bits = 0;
      for (std::memcpy(&bits, &met[i], sizeof bits); bits != 0; bits &= bits - 1) {
        const size_t sum = i + (std::countr_zero(bits) / 16);
        const size_t lane = (sum / kSweptRows * kLanes) + (std::countr_zero(bits) % 16);
        if (lane >= visitors.size()) continue;
        *kept = {static_cast<uint16_t>(item + (sum % kSweptRows)),
                 static_cast<uint16_t>(QueryOf(visitors[lane]))};
        kept += ~hidden >> (sum % kSweptRows) & 1U;
      }
    }
  }
  return kept;
}

size_t Sweep(const RowTest& test, const Bits& hidden, std::span<const Key> visitors, uint32_t* held,
             int32_t* blocks, Pair* kept) {
  const size_t block_ints = test.width / 4 * kLanes;
  for (size_t i = 0; i < visitors.size(); ++i) {
    const uint32_t query = QueryOf(visitors[i]);
    if (std::exchange(held[i], query) == query) continue;
    int32_t* const lane = blocks + (i / kLanes * block_ints) + (i % kLanes);
    const int8_t* const bytes = test.queries[query];
    for (size_t at = 0, fours = test.width / 4; at < fours; ++at)
      std::memcpy(lane + (at * kLanes), bytes + (4 * at), 4);
  }
  if (SweepsOnMatrixUnit()) return SweepOnMatrixUnit(test, hidden, blocks, visitors, kept) - kept;
  Pair* end = kept;
  for (; !visitors.empty(); blocks += kSweptBlocks * block_ints) {
    const std::span some = visitors.first(std::min(visitors.size(), kSweptBlocks * kLanes));
    constexpr std::array kSweeps{SweepBlocks<1>, SweepBlocks<2>, SweepBlocks<kSweptBlocks>};
    end = kSweeps[(some.size() - 1) / kLanes](test, hidden, blocks, some, end);
    visitors = visitors.subspan(some.size());
  }
  return end - kept;
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(RowKernelsHere);
HWY_EXPORT(FindStarts);
HWY_EXPORT(TestPairs);
HWY_EXPORT(Sweep);

RowKernels RowKernelsHere() { return HWY_DYNAMIC_DISPATCH(RowKernelsHere)(); }

void FindStarts(std::span<const float> needs, const QueryRoundings& queries, const TileRounding& tile,
                int32_t* starts) {
  HWY_DYNAMIC_DISPATCH(FindStarts)(needs.data(), needs.size(), queries, tile, starts);
}

size_t TestPairs(const RowTest& test, std::span<Pair> pairs, Ahead& ahead, int32_t* margins) {
  return HWY_DYNAMIC_DISPATCH(TestPairs)(test, pairs.data(), pairs.size(), ahead, margins);
}

size_t Sweeper::Sweep(const RowTest& test, const Bits& hidden, std::span<const Key> visitors, size_t first,
                      Pair* kept) {
  if (held_.size() < first + kMostAtOnce) {
    held_.resize(first + kMostAtOnce, UINT32_MAX);
    blocks_.resize(std::max(blocks_.size(), held_.size() * test.width / 4));
  }
  return HWY_DYNAMIC_DISPATCH(Sweep)(test, hidden,
                                     visitors.subspan(first, std::min(kMostAtOnce, visitors.size() - first)),
                                     &held_[first], &blocks_[first * test.width / 4], kept);
}

}  // namespace genpin
#endif
