#include "search/codes/matrix_unit.h"

#include "absl/log/log.h"

#ifdef __x86_64__

#include <immintrin.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <bit>

#define GENPIN_MATRIX_TARGET __attribute__((target("amx-tile,amx-int8,avx512f,avx512bw,avx512vl,bmi")))

namespace genpin {
namespace {

constexpr size_t kLine = 64;
constexpr size_t kStepItems = 2 * kMatrixSide;
// Rows are fetched so many items before they are multiplied.
constexpr size_t kItemsAhead = 2 * kStepItems;

// All eight registers hold 16 lines.
struct alignas(kLine) RegisterShapes {
  std::array<uint8_t, 16> palette{1};
  std::array<uint16_t, 16> bytes{64, 64, 64, 64, 64, 64, 64, 64};
  std::array<uint8_t, 16> rows{16, 16, 16, 16, 16, 16, 16, 16};
};
constexpr RegisterShapes kShapes;

// The products of kStepItems items with one block of queries.
struct alignas(kLine) StepProducts {
  std::array<std::array<int32_t, kMatrixSide>, kStepItems> by_item;
  size_t first_item;
  size_t first_visitor;
};

// The compiler does not know that the unit's loads and stores touch memory.
void MemoryBarrier() { asm volatile("" ::: "memory"); }

// `bars` has the least product that will do for each visitor.
GENPIN_MATRIX_TARGET inline Pair* KeepPairs(const StepProducts& step, const int32_t* bars, const Bits& hidden,
                                            const Key* visitors, Pair* kept) {
  const __m512i bar = _mm512_load_si512(bars + step.first_visitor);
  for (size_t half = 0; half < kStepItems; half += kMatrixSide) {
    __m512i most = _mm512_load_si512(&step.by_item[half]);
#pragma GCC unroll 16
    for (size_t i = 1; i < kMatrixSide; ++i)
      most = _mm512_max_epi32(most, _mm512_load_si512(&step.by_item[half + i]));
    if (_mm512_cmpge_epi32_mask(most, bar) == 0) continue;

    std::array<uint16_t, kMatrixSide> lanes;
#pragma GCC unroll 16
    for (size_t i = 0; i < kMatrixSide; ++i)
      lanes[i] = _mm512_cmpge_epi32_mask(_mm512_load_si512(&step.by_item[half + i]), bar);
    const __m256i all = _mm256_loadu_epi16(lanes.data());
    const size_t first = step.first_item + half;
    for (uint64_t items = _mm256_test_epi16_mask(all, all) & ~(hidden.words[first / 64] >> (first % 64));
         items != 0; items &= items - 1) {
      const size_t i = std::countr_zero(items);
      for (uint32_t rest = lanes[i]; rest != 0; rest &= rest - 1) {
        *kept++ = {static_cast<uint16_t>(first + i),
                   static_cast<uint16_t>(QueryOf(visitors[step.first_visitor + std::countr_zero(rest)]))};
      }
    }
  }
  return kept;
}

// Registers 0 to 3 hold two lines of each item, 4 and 5 the same of the queries, and 6 and 7 the sums. Rows
// of up to two lines stay there from the first block to the last.
GENPIN_MATRIX_TARGET inline void MultiplyStep(const uint8_t* rows, size_t width, const int32_t* block,
                                              bool first_block) {
  const bool load_rows = first_block || width > 2 * kLine;
  const uint8_t* const later_rows = rows + (kMatrixSide * width);
  _tile_zero(6);
  _tile_zero(7);
  for (size_t at = 0; at < width; at += kLine) {
    if (load_rows) {
      _tile_loadd(0, rows + at, width);
      _tile_loadd(2, later_rows + at, width);
    }
    _tile_loadd(4, block + (at / 4 * kMatrixSide), kLine);
    _tile_dpbusd(6, 0, 4);
    _tile_dpbusd(7, 2, 4);
    at += kLine;
    if (at == width) break;
    if (load_rows) {
      _tile_loadd(1, rows + at, width);
      _tile_loadd(3, later_rows + at, width);
    }
    _tile_loadd(5, block + (at / 4 * kMatrixSide), kLine);
    _tile_dpbusd(6, 1, 5);
    _tile_dpbusd(7, 3, 5);
  }
}

}  // namespace

bool HasMatrixUnit() {
  constexpr int kRequestPermission = 0x1023;  // ARCH_REQ_XCOMP_PERM, which older headers lack
  constexpr int kTileData = 18;
  static const bool kHas =
      __builtin_cpu_supports("amx-int8") && syscall(SYS_arch_prctl, kRequestPermission, kTileData) == 0;
  return kHas;
}

// A step's products are compared during the next step, when their store has ended.
GENPIN_MATRIX_TARGET Pair* SweepOnMatrixUnit(const RowTest& test, const Bits& hidden, const int32_t* blocks,
                                             std::span<const Key> visitors, Pair* kept) {
  const size_t width = test.width;
  alignas(kLine) std::array<int32_t, Sweeper::kMostAtOnce> bars;
  bars.fill(INT32_MAX);  // which no product reaches
  for (size_t i = 0; i < visitors.size(); ++i) bars[i] = -test.starts[QueryOf(visitors[i])];
  const size_t block_count = (visitors.size() + kMatrixSide - 1) / kMatrixSide;
  const size_t fetched_lines = ((kStepItems * width / kLine) + block_count - 1) / block_count;

  std::array<StepProducts, 2> steps;
  size_t done = 0;
  MemoryBarrier();
  _tile_loadconfig(&kShapes);
  for (size_t item = 0; item < kTileItems; item += kStepItems) {
    if (static_cast<uint32_t>(hidden.words[item / 64] >> (item % 64)) == UINT32_MAX) continue;
    const uint8_t* const rows = test.rows + (item * width);
    const uint8_t* ahead = rows + (kItemsAhead * width);
    for (size_t visitor = 0; visitor < visitors.size(); visitor += kMatrixSide) {
      MultiplyStep(rows, width, blocks + (visitor * width / 4), visitor == 0);
      for (size_t i = 0; i < fetched_lines; ++i, ahead += kLine) __builtin_prefetch(ahead);
      if (done > 0) kept = KeepPairs(steps[(done - 1) % 2], bars.data(), hidden, visitors.data(), kept);
      StepProducts& step = steps[done++ % 2];
      step.first_item = item;
      step.first_visitor = visitor;
      MemoryBarrier();
      _tile_stored(6, step.by_item.data(), kLine);
      _tile_stored(7, &step.by_item[kMatrixSide], kLine);
      MemoryBarrier();
    }
  }
  // Or every switch of threads would save the registers' 8 kB.
  _tile_release();
  return done == 0 ? kept : KeepPairs(steps[(done - 1) % 2], bars.data(), hidden, visitors.data(), kept);
}

}  // namespace genpin

#else

namespace genpin {

bool HasMatrixUnit() { return false; }

Pair* SweepOnMatrixUnit(const RowTest&, const Bits&, const int32_t*, std::span<const Key>, Pair*) {
  LOG(FATAL) << "this processor has no matrix unit";
}

}  // namespace genpin

#endif
