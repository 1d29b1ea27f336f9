// These lean on shuffles of bytes across a whole line, which Highway has no single operation for.
#include "hwy/base.h"
#include "search/dealt/kernels.h"

#if HWY_ARCH_X86_64
#include <immintrin.h>

#include <bit>
#include <cstring>
#include <utility>

HWY_PUSH_ATTRIBUTES(
    "avx2,bmi,bmi2,popcnt,avx512f,avx512vl,avx512dq,avx512bw,avx512vbmi,avx512vbmi2,avx512vpopcntdq,gfni")
#define GENPIN_INLINED __attribute__((always_inline))

// NOLINTBEGIN(portability-simd-intrinsics)
namespace genpin {
namespace {

using Line = __m512i;

HWY_INLINE Line Load(const void* at) { return _mm512_loadu_si512(at); }
HWY_INLINE void Store(void* at, Line value) { _mm512_storeu_si512(at, value); }
HWY_INLINE Line Bytes(int value) { return _mm512_set1_epi8(static_cast<char>(value)); }
HWY_INLINE Line Shorts(int value) { return _mm512_set1_epi16(static_cast<int16_t>(value)); }
// In a table of 64 bytes, and of 128.
HWY_INLINE Line LookUp64(const void* table, Line at) { return _mm512_permutexvar_epi8(at, Load(table)); }
HWY_INLINE Line LookUp(const void* table, Line at) {
  return _mm512_permutex2var_epi8(Load(table), at, Load(static_cast<const char*>(table) + 64));
}
HWY_INLINE Line Capped(Line depths) { return _mm512_min_epu8(depths, Bytes(kDepths - 1)); }

struct alignas(64) Pattern : std::array<uint8_t, 64> {
  constexpr explicit Pattern(auto value) : array() {
    for (int i = 0; i < 64; ++i) (*this)[i] = value(i);
  }
};
constexpr Pattern kIota([](int i) { return i; });
constexpr Pattern kFourths([](int i) { return 4 * i; });
constexpr Pattern kBitOf([](int i) { return 1 << i % 8; });
constexpr Pattern kLowerHalves([](int i) { return (i / 2) + (i % 2 * 64); });
constexpr Pattern kUpperHalves([](int i) { return (i / 2) + (i % 2 * 64) + 32; });

// Rotates the bits of each byte's number among 32 lines by one.
HWY_INLINE void Riffle(const Line* from, Line* to) {
#pragma GCC unroll 32
  for (int i = 0; i < 32; ++i)
    to[i] = _mm512_permutex2var_epi8(from[i / 2], Load(i % 2 ? &kUpperHalves : &kLowerHalves),
                                     from[16 + (i / 2)]);
}

void Turn(const uint8_t* from, size_t stride, size_t rows, CrowdBytes* to) {
  for (size_t first = 0; first < rows; first += 64) {
    const auto row = [&](size_t i) GENPIN_INLINED {
      return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from + ((first + i) * stride)));
    };
    Line one[32];
    Line other[32];
#pragma GCC unroll 32
    for (size_t i = 0; i < 32; ++i)
      one[i] = _mm512_inserti64x4(_mm512_castsi256_si512(row(2 * i)), row((2 * i) + 1), 1);
#pragma GCC unroll 3
    for (int round = 0; round < 3; ++round) {
      Riffle(one, other);
      Riffle(other, one);
    }
#pragma GCC unroll 32
    for (size_t i = 0; i < 32; ++i) Store(&to[i][first], one[i]);
  }
}

// FoursOf, for 64 queries.
HWY_INLINE Line FoursFrom(const uint16_t* shown) {
  const auto of = [&](size_t first) GENPIN_INLINED {
    return _mm512_cvtepi16_epi8(_mm512_srli_epi16(_mm512_add_epi16(Load(shown + first), Shorts(3)), 2));
  };
  return _mm512_min_epu8(_mm512_inserti64x4(_mm512_castsi256_si512(of(0)), of(32), 1), Bytes(127));
}

// For the 64 queries from `first`.
HWY_INLINE Line ShapesFor(const LaneTile& tile, const Crowd& crowd, size_t first) {
  Line soft{};
  Line most{};
  Line least = Bytes(UINT8_MAX);
  for (const LaneTile::Part& part : tile.parts()) {
    const Line list = Load(&crowd.depths[part.slot][first]);
    const Line own = _mm512_subs_epu8(list, Bytes(part.lag));
    const Line longest = _mm512_subs_epu8(list, Bytes(part.least_class));
    most = _mm512_max_epu8(most, longest);
    least = _mm512_min_epu8(least, longest);
    const Line high = _mm512_max_epu8(soft, own);
    const Line low = _mm512_min_epu8(soft, own);
    const Line gap = _mm512_min_epu8(_mm512_sub_epi8(high, low), Bytes(63));
    soft = _mm512_adds_epu8(high, _mm512_min_epu8(low, LookUp64(&kSoftGains, gap)));
  }
  const LookRules& rules = *crowd.rules;
  most = _mm512_maskz_mov_epi8(_mm512_cmpge_epu8_mask(soft, Load(&crowd.least_depths[first])), most);
  const Line fours = crowd.shown == nullptr ? Bytes(FoursOf(kTileItems)) : FoursFrom(crowd.shown + first);
  soft = _mm512_subs_epu8(soft, LookUp(&kThinning, fours));
  const Line shapes =
      _mm512_max_epu8(LookUp(&rules.shapes, Capped(soft)), LookUp(&rules.least_shapes, Capped(most)));
  const Line some = _mm512_min_epu8(most, fours);
  const __mmask64 visits =
      _mm512_mask_test_epi8_mask(_bzhi_u64(~uint64_t{0}, crowd.size - first), some, some);
  const __mmask64 looks = _mm512_mask_cmpgt_epu8_mask(visits, fours, LookUp64(&rules.most_blind, shapes));
  const __mmask64 deep =
      _mm512_mask_cmpge_epu8_mask(looks, _mm512_min_epu8(least, soft), Bytes(rules.sweep_depth));
  return _mm512_mask_mov_epi8(_mm512_mask_mov_epi8(Bytes(kSkipped), visits, Bytes(kBlind)), looks,
                              _mm512_mask_mov_epi8(shapes, deep, Bytes(kSwept)));
}

// Each of these is compiled for crowds that fit one line, and two.
template <int kHalves>
void PlanFor(const LaneTile& tile, const Crowd& crowd, TilePlan& plan) {
  Line shapes[kHalves];
  for (int half = 0; half < kHalves; ++half) shapes[half] = ShapesFor(tile, crowd, 64 * half);
  size_t size = 0;
  size_t lines = 0;
  size_t work = 0;
#pragma GCC unroll 16
  for (int shape = 0; shape <= kSwept; ++shape) {
    const size_t first = plan.firsts[shape] = size;
#pragma GCC unroll 2
    for (int half = 0; half < kHalves; ++half) {
      const __mmask64 own = _mm512_cmpeq_epi8_mask(shapes[half], Bytes(shape));
      const Line numbers = Load(&kIota) | Bytes(64 * half);
      // On Zen, the form that zeroes the rest waits for the register's last value.
      Store(&plan.order[size], _mm512_mask_compress_epi8(numbers, own, numbers));
      size += std::popcount(uint64_t{own});
    }
    if (shape >= kBlind) continue;
    lines += (size - first) * kShapes[shape].look.Lines();
    work += (size - first) * WorkOf(kShapes[shape]);
  }
  plan.firsts[kSkipped] = size;
  plan.lines = lines;
  plan.work = work;
}

void Plan(const LaneTile& tile, const Crowd& crowd, TilePlan& plan) {
  (crowd.size > 64 ? PlanFor<2> : PlanFor<1>)(tile, crowd, plan);
}

// Adds up a shortfall for each item of a tile, with a line for each digit. A full adder takes two bits at
// once, and a carry waits until there is a second for its digit.
template <int kNumber>
class Counter {
 public:
  static constexpr int kDigits = kShapes[kNumber].digits;

  // `digit_of` gives each digit's first value.
  HWY_INLINE explicit Counter(auto digit_of) {
#pragma GCC unroll 8
    for (int d = 0; d < kDigits; ++d) digits_[d] = digit_of(d);
  }

  template <int... kRanks>
  HWY_INLINE Line Overflows(const uint64_t* codes, const Pick* picks, std::integer_sequence<int, kRanks...>) {
    uint64_t four = 0;
    (AddRank<kRanks>(codes, picks, four), ...);
    Flush<1, kLook.Carried(kLook.ranks[0])>();
    return over_;
  }

 private:
  static constexpr Look kLook = kShapes[kNumber].look;

  // Adds `a` and `b` to the digit, and returns the carry.
  static HWY_INLINE Line Add(Line& digit, Line a, Line b) {
    digit = _mm512_ternarylogic_epi64(digit, a, b, 0x96);
    return _mm512_ternarylogic_epi64(a, b, digit, 0xd4);
  }
  // The same for one line and the opposite of another. GCC would load the second twice, or add up addresses
  // first.
  template <size_t kOffset>
  static HWY_INLINE Line AddLines(Line& digit, const uint64_t* codes, size_t low, size_t high) {
    Line carry;
    Line other;
    asm("vmovdqa64 %c6(%3,%4,8), %1\n\t"
        "vmovdqa64 %c6(%3,%5,8), %2\n\t"
        "vpternlogq $0x69, %2, %1, %0\n\t"
        "vpternlogq $0x71, %0, %2, %1"
        : "+v"(digit), "=&v"(carry), "=&v"(other)
        : "r"(codes), "r"(low), "r"(high), "i"(kOffset));
    return carry;
  }

  template <int kRank>
  HWY_INLINE void AddRank(const uint64_t* codes, const Pick* picks, uint64_t& four) {
    // Looks are bound by their loads, so one fetches four picks.
    four >>= 32U;
    if constexpr (kRank % 2 == 0) std::memcpy(&four, picks + (2 * kRank), sizeof four);
    asm("" : "+r"(four));
    const size_t low = four & UINT16_MAX;
    const size_t high = static_cast<uint32_t>(four) >> 16U;
    constexpr int kDigit = std::countr_zero(static_cast<unsigned>(kLook.HighWeight(kRank)));
    Carry<kDigit + 1, kLook.Carried(kRank)>(AddLines<0>(digits_[kDigit], codes, low, high));
    if constexpr (kDigit > 0)
      Carry<kDigit, kLook.Carried(kRank) + (2 << kDigit)>(
          AddLines<sizeof(Bits)>(digits_[kDigit - 1], codes, low, high));
  }

  template <int kDigit, int kCarried>
  HWY_INLINE void Carry(Line carry) {
    if constexpr (kDigit == kDigits) {
      over_ |= carry;
    } else if constexpr ((kCarried >> kDigit) % 2 == 1) {
      Carry<kDigit + 1, kCarried>(Add(digits_[kDigit], waiting_[kDigit], carry));
    } else {
      waiting_[kDigit] = carry;
    }
  }

  // Adds the carries that still wait. No sum is needed after those.
  template <int kDigit, int kCarried>
  HWY_INLINE void Flush() {
    if constexpr (kDigit < kDigits) {
      constexpr int kWaiting = kCarried & (1 << kDigit);
      if constexpr (kWaiting != 0) Carry<kDigit + 1, kCarried>(digits_[kDigit] & waiting_[kDigit]);
      Flush<kDigit + 1, kCarried + kWaiting>();
    }
  }

  Line digits_[kDigits];
  Line waiting_[kDigits];
  Line over_{};
};

// Fills each byte with that bit of it.
HWY_INLINE Line DigitOf(Line bytes, int digit) {
  return _mm512_gf2p8affine_epi64_epi8(bytes, Bytes(1 << digit), 0);
}

// For the queries that take one shape, if there are any.
template <int kNumber, size_t kDensity>
HWY_INLINE void LookWith(const LaneTile& tile, Line shown, const Crowd& crowd, const TilePlan& plan,
                         Bits* passed, const char*& ahead, size_t pace) {
  constexpr Shape kShape = kShapes[kNumber];
  constexpr bool kLast = kNumber == kShapeCount - 1;
  const uint8_t* place = &plan.order[plan.firsts[kNumber]];
  const uint8_t* const end = &plan.order[plan.firsts[kNumber + 1]];
  if (place == end) return;
  passed += plan.firsts[kNumber];
  const Pacer<WorkOf(kShape), kDensity> pacer(pace);
  const uint64_t* codes = tile.codes()->high.words.data();
  const Line slots = Load(&tile.slots);
  const uint8_t least = kLast ? 0 : crowd.rules->floors[kNumber];
  const Line classes = _mm512_adds_epu8(Load(&tile.classes), Bytes(least));
  const uint8_t* const starts = &crowd.rules->table.starts[kNumber][least];
  Line digits[kShape.digits + 1];  // by depth
#pragma GCC unroll 8
  for (int d = 0; d < kShape.digits; ++d) digits[d] = DigitOf(Load(starts), d);
  const auto depths_of = [&](size_t query) GENPIN_INLINED {
    const Line lists =
        _mm512_castsi256_si512(_mm256_load_si256(reinterpret_cast<const __m256i*>(&crowd.windows[query])));
    return _mm512_subs_epu8(_mm512_permutexvar_epi8(slots, lists), classes);
  };
  // Each look waits for its depths, so those are found during the look before it.
  size_t next_query = *place;
  Line next_depths = depths_of(next_query);
  do {
    const Pick* picks = crowd.picks[std::exchange(next_query, *++place)].data();
    pacer.Step(ahead);
    // Or GCC works out addresses before the loop, and keeps them on the stack.
    asm volatile("" : "+r"(codes), "+r"(picks));
    Line bits = shown;
    if constexpr (kShape.digits == 0) {
      constexpr int kLines = kShape.look.Lines();
#pragma GCC unroll 16
      for (int i = 0; i < kLines; i += 2)
        bits = _mm512_ternarylogic_epi64(bits, Load(codes + picks[i]), Load(codes + picks[i + 1]), 0x20);
    } else {
      const Line own = LookUp(starts, Capped(next_depths));
      Counter<kNumber> counter([&](int d) GENPIN_INLINED {
        return kLast ? DigitOf(own, d) : _mm512_permutexvar_epi8(next_depths, digits[d]);
      });
      const __mmask64 counted = _mm512_test_epi8_mask(own, own);
      next_depths = depths_of(next_query);
      const Line over =
          counter.Overflows(codes, picks, std::make_integer_sequence<int, kShape.look.ranks[0]>());
      bits &= ~(kLast ? _mm512_maskz_mov_epi8(counted, over) : over);
    }
    Store(passed++, bits);
  } while (place != end);
}

template <size_t kDensity, int... kNumbers>
HWY_NOINLINE void LookFor(const LaneTile& tile, const Bits& hidden, const Crowd& crowd, const TilePlan& plan,
                          Bits* HWY_RESTRICT passed, Fetching& fetching) {
  const char* ahead = fetching.stream.next;
  const Line shown = ~Load(&hidden);
  (LookWith<kNumbers, kDensity>(tile, shown, crowd, plan, passed, ahead, fetching.pace), ...);
  fetching.stream.next = ahead;
}

void LookAt(const LaneTile& tile, const Bits& hidden, const Crowd& crowd, const TilePlan& plan,
            VisitRoom& room, Fetching& fetching) {
  constexpr auto kAll = std::make_integer_sequence<int, kShapeCount>();
  constexpr auto kByDensity = []<int... kNumbers>(std::integer_sequence<int, kNumbers...>) {
    return std::array{LookFor<0, kNumbers...>, LookFor<1, kNumbers...>, LookFor<2, kNumbers...>};
  }(kAll);
  kByDensity[fetching.density](tile, hidden, crowd, plan, room.passed.data(), fetching);
  const Bits* const own = crowd.hidden;
  if (own == nullptr) return;
  const size_t looked = plan.firsts[kBlind];
  for (size_t i = 0; i < looked; ++i)
    Store(&room.passed[i], Load(&room.passed[i]) & ~Load(&own[plan.order[i]]));
  for (size_t i = looked, end = plan.lookers(); i < end; ++i)
    Store(&room.passed[i], ~Load(&own[plan.order[i]]));
}

// Lists the parts of 32 items in which some passed, four lines at a time.
HWY_INLINE size_t ListParts(size_t lookers, VisitRoom& room) {
  std::fill_n(&room.passed[lookers], 3, Bits{});
  size_t parts = 0;
  Line first{};
  for (size_t i = 0; i < lookers; i += 4, first = _mm512_add_epi16(first, Shorts(64))) {
    const auto of = [&](size_t k) GENPIN_INLINED {
      return _mm512_test_epi32_mask(Load(&room.passed[i + k]), Load(&room.passed[i + k]));
    };
    const uint64_t some = _mm512_kunpackd(_mm512_kunpackw(of(3), of(2)), _mm512_kunpackw(of(1), of(0)));
    const Line numbers = _mm512_mask_compress_epi8(Load(&kIota), some, Load(&kIota));
    Store(&room.parts[parts], _mm512_cvtepu8_epi16(_mm512_castsi512_si256(numbers)) | first);
    if (std::popcount(some) > 32)
      Store(&room.parts[parts + 32], _mm512_cvtepu8_epi16(_mm512_extracti64x4_epi64(numbers, 1)) | first);
    parts += std::popcount(some);
  }
  Store(&room.parts[parts], Line{});
  return parts;
}

// Takes the lowest bit of each part, and queues what is left of it. That has hardly a branch to mispredict.
size_t List(size_t lookers, VisitRoom& room) {
  const size_t parts = ListParts(lookers, room);
  size_t count = 0;
  size_t tail = 0;
  const auto take = [&](Line bits, Line firsts, size_t left) GENPIN_INLINED {
    const size_t taken = std::min<size_t>(16, left);
    const Line less = _mm512_add_epi32(bits, _mm512_set1_epi32(-1));
    Store(&room.pairs[count], firsts | _mm512_popcnt_epi32(~bits & less));
    const __mmask16 more = _mm512_mask_test_epi32_mask(_bzhi_u32(~0U, taken), bits, less);
    Store(&room.bits[tail], _mm512_mask_compress_epi32(bits, more, bits & less));
    Store(&room.firsts[tail], _mm512_mask_compress_epi32(firsts, more, firsts));
    tail += std::popcount(uint32_t{more});
    count += taken;
  };
  for (size_t i = 0; i < parts; i += 16) {
    const Line numbers =
        _mm512_cvtepu16_epi32(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&room.parts[i])));
    take(_mm512_i32gather_epi32(numbers, room.passed.data(), 4), _mm512_slli_epi32(numbers, 5), parts - i);
  }
  for (size_t head = 0; head < tail; head = count - parts)
    take(Load(&room.bits[head]), Load(&room.firsts[head]), tail - head);
  return count;
}

// 64 pairs side by side, each in a byte. A shuffle picks each one's byte from a line of the tile as it lies,
// and another its query's weight. So nothing is transposed, and nothing is summed across lanes.
template <int kHalves>
class SievedPairs {
 public:
  HWY_INLINE SievedPairs(const uint32_t* pairs, const TilePlan& plan)
      : lanes_(Field(pairs, 3)),
        queries_(LookUp(&plan.order, Field(pairs, 9))),
        bit_(LookUp64(&kBitOf, Field(pairs, 0))) {}

  HWY_INLINE void Start(const Crowd& crowd) {
    const Line low = ByQuery(crowd.sieve_starts[0]);
    const Line high = ByQuery(crowd.sieve_starts[1]);
    sums_[0] = _mm512_unpacklo_epi8(low, high);
    sums_[1] = _mm512_unpackhi_epi8(low, high);
  }

  static constexpr int kLast = kHalves - 1;
  // What all pairs read of one axis.
  struct Axis {
    Line high;
    Line low;
    Line weights[2];
  };
  HWY_INLINE void Add(const Axis& axis, size_t sum) {
    const Line weight = kHalves == 1 ? _mm512_permutexvar_epi8(queries_, axis.weights[0])
                                     : _mm512_permutex2var_epi8(axis.weights[0], queries_, axis.weights[1]);
    AddWhereSet(highs_[sum], axis.high, weight);
    AddWhereSet(lows_[sum], axis.low, weight);
  }

  HWY_INLINE void Widen() {
    const Line worths = Shorts(2 + (1 << 8));
#pragma GCC unroll 4
    for (size_t i = 0; i < kSieveSums; ++i) {
      sums_[0] =
          _mm512_add_epi16(sums_[0], _mm512_maddubs_epi16(worths, _mm512_unpacklo_epi8(highs_[i], lows_[i])));
      sums_[1] =
          _mm512_add_epi16(sums_[1], _mm512_maddubs_epi16(worths, _mm512_unpackhi_epi8(highs_[i], lows_[i])));
      highs_[i] = lows_[i] = Line{};
    }
  }

  HWY_INLINE uint64_t Lost(const LaneTile& tile, const Crowd& crowd) {
    const Line cuts = LookUp(&crowd.rules->table.cuts, Depths(tile, crowd));
    const Line unit = Shorts(-CutUnit(crowd.axes) / 2 & UINT8_MAX);
    sums_[0] = _mm512_add_epi16(sums_[0], _mm512_maddubs_epi16(_mm512_unpacklo_epi8(cuts, cuts), unit));
    sums_[1] = _mm512_add_epi16(sums_[1], _mm512_maddubs_epi16(_mm512_unpackhi_epi8(cuts, cuts), unit));
    return _mm512_movepi8_mask(_mm512_packs_epi16(sums_[0], sums_[1])) & _mm512_test_epi8_mask(cuts, cuts);
  }

 private:
  // Of each pair, the eight bits from `shift`.
  static HWY_INLINE Line Field(const uint32_t* pairs, int shift) {
    const auto at = [&](int i) GENPIN_INLINED { return _mm512_srli_epi32(Load(pairs + (16 * i)), shift); };
    return _mm512_mask_blend_epi64(0xf0, _mm512_permutex2var_epi8(at(0), Load(&kFourths), at(1)),
                                   _mm512_permutex2var_epi8(at(2), Load(&kFourths), at(3)));
  }
  HWY_INLINE Line ByQuery(const CrowdBytes& bytes) const {
    return kHalves == 1 ? LookUp64(&bytes, queries_) : LookUp(&bytes, queries_);
  }

  HWY_INLINE void AddWhereSet(Line& sum, Line line, Line weight) const {
    // With the intrinsic, GCC copies the sum each time.
    asm("vpaddsb %2, %0, %0%{%1%}"
        : "+v"(sum)
        : "Yk"(_mm512_test_epi8_mask(_mm512_permutexvar_epi8(lanes_, line), bit_)), "v"(weight));
  }

  HWY_INLINE Line Depths(const LaneTile& tile, const Crowd& crowd) const {
    const Line slots = LookUp64(&tile.slots, lanes_);
    Line lists{};
    for (const LaneTile::Part& part : tile.parts())
      lists = _mm512_mask_mov_epi8(lists, _mm512_cmpeq_epi8_mask(slots, Bytes(part.slot)),
                                   ByQuery(crowd.depths[part.slot]));
    return Capped(_mm512_subs_epu8(lists, LookUp64(&tile.classes, lanes_)));
  }

  Line lanes_;
  Line queries_;
  Line bit_;      // of the item in its lane
  Line sums_[2];  // in 16 bits, in the order that unpacking gives
  Line highs_[kSieveSums]{};
  Line lows_[kSieveSums]{};
};

// Two sets of pairs share their loads.
template <class First, class... More>
HWY_INLINE void SumCodes(const LaneTile& tile, const Crowd& crowd, Ahead::Stream& stream, First& first,
                         More&... more) {
  (first.Start(crowd), ..., more.Start(crowd));
  const Codes* codes = tile.codes();
  const CrowdBytes* weights = crowd.weights;
  for (size_t done = 0; done < crowd.axes; done += kSievePiece) {
#pragma GCC unroll 1
    for (const Codes* const end = codes + std::min(kSievePiece, crowd.axes - done); codes != end;
         codes += 8, weights += 8) {
      stream.Fetch<1>();
#pragma GCC unroll 8
      for (size_t i = 0; i < 8; ++i) {
        typename First::Axis axis{
            Load(&codes[i].high), Load(&codes[i].low), {Load(weights[i].data()), Load(&weights[i][64])}};
        if constexpr (sizeof...(more) > 0)
          asm("" : "+v"(axis.high), "+v"(axis.low), "+v"(axis.weights[First::kLast]));
        (first.Add(axis, i % kSieveSums), ..., more.Add(axis, i % kSieveSums));
      }
    }
    (first.Widen(), ..., more.Widen());
  }
}

template <int kHalves>
size_t SieveFor(const LaneTile& tile, const Crowd& crowd, const TilePlan& plan, size_t count, uint32_t* pairs,
                Fetching& fetching) {
  Ahead::Stream stream = fetching.stream;
  size_t kept = 0;
  size_t first = 0;
  const auto keep = [&](SievedPairs<kHalves>& sieved) GENPIN_INLINED {
    const uint64_t passed = _bzhi_u64(~sieved.Lost(tile, crowd), std::min<size_t>(64, count - first));
#pragma GCC unroll 4
    for (size_t i = 0; i < 64; i += 16, first += 16) {
      const Line some = Load(pairs + first);
      const auto own = static_cast<uint16_t>(passed >> i);
      Store(pairs + kept, _mm512_mask_compress_epi32(some, own, some));
      kept += std::popcount(own);
    }
  };
  while (first + 64 < count) {
    SievedPairs<kHalves> some(pairs + first, plan);
    SievedPairs<kHalves> more(pairs + first + 64, plan);
    SumCodes(tile, crowd, stream, some, more);
    keep(some);
    keep(more);
  }
  if (first < count) {
    SievedPairs<kHalves> some(pairs + first, plan);
    SumCodes(tile, crowd, stream, some);
    keep(some);
  }
  fetching.stream = stream;
  return kept;
}

size_t SieveAll(const LaneTile& tile, const Crowd& crowd, const TilePlan& plan, size_t pairs, VisitRoom& room,
                Fetching& fetching) {
  return (crowd.size > 64 ? SieveFor<2> : SieveFor<1>)(tile, crowd, plan, pairs, room.pairs.data(), fetching);
}

}  // namespace

const DealtKernels kAvx512DealtKernels{Turn, Plan, LookAt, List, SieveAll, 8};

}  // namespace genpin
// NOLINTEND(portability-simd-intrinsics)

HWY_POP_ATTRIBUTES
#endif
