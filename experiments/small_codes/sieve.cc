#include "small_codes/sieve.h"

#include <immintrin.h>

#include <algorithm>
#include <cmath>

#include "index/messages.h"

namespace genpin {
namespace {

constexpr size_t kTile = 4;  // blocks, and queries
constexpr float kLookupUnit = 3;

// A line is 64 bytes of a block. Each field of its bytes makes one operand for all 16 items.
template <int kBits, bool kLookup>
struct Kernel {
  static constexpr int kFieldBits = kLookup ? 4 : kBits;
  static constexpr size_t kFields = 8 / kFieldBits;
  static constexpr size_t kLines = kDim * kBits / 32;

  static __m512i Field(__m512i line, size_t field) {
    if (kBits == 8) return line;
    const __m512i value =
        _mm512_srli_epi16(line, field * kFieldBits) & _mm512_set1_epi8((1 << kFieldBits) - 1);
    // Each of an item's four bytes has its own quarter of the table.
    return kLookup ? value | _mm512_set1_epi32(0x30201000) : value;
  }

  // Inline assembly, for the reason given in index/kernels.cc.
  static void Add(__m512i& sum, __m512i field, const int8_t* operand, size_t step) {
    const __m512i left = kLookup ? _mm512_set1_epi8(1) : field;
    const __m512i right =
        kLookup ? _mm512_permutexvar_epi8(field, _mm512_load_si512(operand + 64 * step))
                : _mm512_set1_epi32(Load<int32_t>(reinterpret_cast<const char*>(operand) + 4 * step));
    asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(left), "v"(right));
  }

  template <size_t kBlocks>
  [[gnu::always_inline]] void Pass(const __m512i (&sums)[kBlocks], size_t block, const SieveVisit& visit) {
    __m512 scores[kBlocks];
    __m512 best = _mm512_set1_ps(-std::numeric_limits<float>::infinity());
#pragma GCC unroll 4
    for (size_t b = 0; b < kBlocks; ++b) {
      scores[b] = _mm512_cvtepi32_ps(sums[b]) * _mm512_load_ps(blocks.scales + (block + b) * kBlockSize);
      best = _mm512_max_ps(scores[b], best);  // in this order it ignores NaN
    }
    const __m512 bar = _mm512_set1_ps(visit.bar);
    if (_mm512_cmp_ps_mask(best, bar, _CMP_GE_OQ) == 0) [[likely]]
      return;
    const __m512i lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
#pragma GCC unroll 4
    for (size_t b = 0; b < kBlocks; ++b) {
      const __mmask16 passed = _mm512_cmp_ps_mask(scores[b], bar, _CMP_GE_OQ);
      const __m512i places = lanes | _mm512_set1_epi32(first_place + (block + b) * kBlockSize);
      _mm512_storeu_si512(out.places + out.size, _mm512_maskz_compress_epi32(passed, places));
      _mm512_storeu_si512(out.labels + out.size, _mm512_set1_epi32(visit.label));
      _mm512_storeu_si512(out.values + out.size, _mm512_set1_epi32(visit.row_bar));
      out.size += __builtin_popcount(passed);
    }
  }

  template <size_t kBlocks, size_t kQueries>
  [[gnu::always_inline]] void Tile(size_t block, const SieveVisit* visits, const uint8_t* ahead) {
    const uint8_t* codes = blocks.codes + block * kLines * 64;
    __m512i sums[kQueries][kBlocks];
#pragma GCC unroll 16
    for (size_t i = 0; i < kQueries * kBlocks; ++i)
      sums[i / kBlocks][i % kBlocks] = _mm512_set1_epi32(visits[i / kBlocks].start);
#pragma GCC unroll 1
    for (size_t line = 0; line < kLines; ++line) {
      __builtin_prefetch(ahead + line * 64);
#pragma GCC unroll 16
      for (size_t i = 0; i < kFields * kBlocks; ++i) {
        const __m512i field =
            Field(_mm512_load_si512(codes + (i % kBlocks * kLines + line) * 64), i / kBlocks);
#pragma GCC unroll 4
        for (size_t q = 0; q < kQueries; ++q)
          Add(sums[q][i % kBlocks], field, visits[q].operand, line * kFields + i / kBlocks);
      }
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kQueries * kBlocks; ++i) asm volatile("" : "+v"(sums[i / kBlocks][i % kBlocks]));
#pragma GCC unroll 4
    for (size_t q = 0; q < kQueries; ++q) Pass(sums[q], block, visits[q]);
  }

  template <size_t kBlocks>
  [[gnu::always_inline]] void Strip(size_t block, std::span<const SieveVisit> visits, const uint8_t* next) {
    const uint8_t* ahead =
        block + kBlocks < blocks.count ? blocks.codes + (block + kBlocks) * kLines * 64 : next;
    const uint8_t* const last_ahead = ahead + (kTile - 1) * kLines * 64;
    for (; visits.size() >= kTile; visits = visits.subspan(kTile)) {
      Tile<kBlocks, kTile>(block, visits.data(), ahead);
      ahead = std::min(ahead + kLines * 64, last_ahead);
    }
    if (visits.size() >= 2) Tile<kBlocks, 2>(block, visits.data(), ahead);
    if (visits.size() % 2 == 1) Tile<kBlocks, 1>(block, &visits.back(), last_ahead);
  }

  [[gnu::always_inline]] size_t Sweep(std::span<const SieveVisit> visits, const uint8_t* next) {
    size_t block = 0;
    for (; block + kTile <= blocks.count; block += kTile) Strip<kTile>(block, visits, next);
    if (block + 3 == blocks.count) Strip<3>(block, visits, next);
    if (block + 2 == blocks.count) Strip<2>(block, visits, next);
    if (block + 1 == blocks.count) Strip<1>(block, visits, next);
    return out.size;
  }

  Blocks blocks;
  uint32_t first_place;
  Candidates out;
};

float Middle(Coding coding) { return static_cast<float>((1 << coding.bits) - 1) / 2; }

}  // namespace

float Encode(Coding coding, std::span<const float> residual, size_t lane, uint8_t* block) {
  const float squares = Dot(residual.data(), residual.data(), kDim);
  if (squares < 1e-30F) return 0;
  const float middle = Middle(coding);
  // With few bits, the even step that loses least on a Gaussian.
  const float step = coding.bits == 8 ? MaxMagnitude(residual) / middle
                                      : std::sqrt(squares / kDim) * (coding.bits == 4 ? 0.3352F : 0.9957F);
  std::array<int32_t, kDim> codes{};
  std::array<float, kDim> levels{};
  for (size_t i = 0; i < kDim; ++i) {
    codes[i] =
        std::clamp(static_cast<int>(std::nearbyint(residual[i] / step + middle)), 0, (1 << coding.bits) - 1);
    levels[i] = static_cast<float>(codes[i]) - middle;
  }
  // Four dimensions at a time, one to a byte. A lookup pairs a dimension with the one four further.
  for (size_t i = 0, bit = 0; i < kDim; i += 4, bit += coding.bits) {
    char* at = reinterpret_cast<char*>(block) + bit / 8 * 64 + lane * 4;
    const uint32_t four = codes[i] | codes[i + 1] << 8 | codes[i + 2] << 16 | codes[i + 3] << 24;
    Put(at, Load<uint32_t>(at) | four << bit % 8);
  }
  return squares / Dot(residual.data(), levels.data(), kDim);
}

SieveQuery::SieveQuery(Coding coding, std::span<const int8_t> query, float margin)
    : unit(coding.lookup ? kLookupUnit : 1) {
  std::copy_n(query.begin(), kDim, codes.begin());
  int32_t sum = 0;
  int32_t squares = 0;
  for (const int8_t code : codes) {
    sum += code;
    squares += code * code;
  }
  // In steps. At 8 bits the query's own rounding adds as much again.
  const float error = coding.bits == 8 ? 0.41F : 0.32F;
  start = static_cast<int32_t>(margin * error * std::sqrt(static_cast<float>(squares)) / unit -
                               (coding.lookup ? 0 : Middle(coding) * static_cast<float>(sum)));
}

LookupTable::LookupTable(const SieveQuery& query) {
  const __m512 low = _mm512_setr_ps(0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3);
  const __m512 high = _mm512_setr_ps(0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3);
  alignas(64) std::array<float, kDim> values{};
  std::ranges::copy(query.codes, values.begin());
  for (size_t pair = 0; pair < kDim / 2; ++pair) {
    const float* first = &values[pair / 4 * 8 + pair % 4];
    const __m512 products = (low - 1.5F) / kLookupUnit * first[0] + (high - 1.5F) / kLookupUnit * first[4];
    _mm_storeu_epi8(&entries[pair * 16],
                    _mm512_maskz_cvtsepi32_epi8(0xffff, _mm512_maskz_cvtps_epi32(0xffff, products)));
  }
}

void Sieve(Coding coding, const Blocks& blocks, uint32_t first_place, std::span<const SieveVisit> visits,
           const uint8_t* next, Candidates& out) {
  out.size = coding.lookup      ? Kernel<2, true>{blocks, first_place, out}.Sweep(visits, next)
             : coding.bits == 2 ? Kernel<2, false>{blocks, first_place, out}.Sweep(visits, next)
             : coding.bits == 4 ? Kernel<4, false>{blocks, first_place, out}.Sweep(visits, next)
                                : Kernel<8, false>{blocks, first_place, out}.Sweep(visits, next);
}

}  // namespace genpin
