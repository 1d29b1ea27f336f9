// For processors without AVX-512's shuffles of bytes. A line takes two vectors, and a shuffle reads a table
// of only 16 bytes. See journal/scan-avx2.md.
#include "hwy/base.h"
#include "search/dealt/kernels.h"

#if HWY_ARCH_X86_64
#include <immintrin.h>

#include <bit>
#include <cstring>
#include <utility>

HWY_PUSH_ATTRIBUTES("avx2,bmi,bmi2,popcnt")
#define GENPIN_INLINED __attribute__((always_inline))

// NOLINTBEGIN(portability-simd-intrinsics)
namespace genpin {
namespace {

using Half = __m256i;  // of a line
constexpr size_t kHalf = sizeof(Half);

HWY_INLINE Half Load(const void* at) { return _mm256_loadu_si256(static_cast<const Half*>(at)); }
HWY_INLINE __m128i Load16(const void* at) { return _mm_loadu_si128(static_cast<const __m128i*>(at)); }
HWY_INLINE Half Twice(const void* at) { return _mm256_broadcastsi128_si256(Load16(at)); }
HWY_INLINE Half Join(const void* low, const void* high) {
  return _mm256_inserti128_si256(_mm256_castsi128_si256(Load16(low)), Load16(high), 1);
}
HWY_INLINE void Store(void* at, Half value) { _mm256_storeu_si256(static_cast<Half*>(at), value); }
HWY_INLINE Half Bytes(int value) { return _mm256_set1_epi8(static_cast<char>(value)); }
HWY_INLINE Half Shorts(size_t value) { return _mm256_set1_epi16(static_cast<int16_t>(value)); }
HWY_INLINE Half AndNot(Half no, Half yes) { return _mm256_andnot_si256(no, yes); }
HWY_INLINE Half IsZero(Half bytes) { return _mm256_cmpeq_epi8(bytes, Half{}); }
HWY_INLINE uint32_t MaskOf(Half bytes) { return _mm256_movemask_epi8(bytes); }
HWY_INLINE Half Numbers() {
  return _mm256_setr_epi64x(0x0706050403020100, 0x0f0e0d0c0b0a0908, 0x1716151413121110, 0x1f1e1d1c1b1a1918);
}
HWY_INLINE Half Capped(Half depths) { return _mm256_min_epu8(depths, Bytes(kDepths - 1)); }

// Each 16 bytes are held as what they change from those before, since a negative index gives 0.
template <int kSize>
class Table {
 public:
  HWY_INLINE explicit Table(const uint8_t* bytes) {
    changes_[0] = Twice(bytes);
#pragma GCC unroll 8
    for (int i = 1; i < kSize / 16; ++i)
      changes_[i] = Twice(bytes + (16 * i)) ^ Twice(bytes + (16 * (i - 1)));
  }

  HWY_INLINE Half operator[](Half at) const {
    Half found = _mm256_shuffle_epi8(changes_[0], at);
#pragma GCC unroll 8
    for (int i = 1; i < kSize / 16; ++i) {
      at = _mm256_sub_epi8(at, Bytes(16));
      found ^= _mm256_shuffle_epi8(changes_[i], at);
    }
    return found;
  }

 private:
  Half changes_[kSize / 16];
};

// For each byte, `number` of each bit that is set, lowest first.
template <class T>
constexpr std::array<std::array<T, 8>, 256> SetBits(auto number) {
  std::array<std::array<T, 8>, 256> all{};
  for (unsigned byte = 0; byte < all.size(); ++byte) {
    for (unsigned rest = byte, i = 0; rest != 0; rest &= rest - 1)
      all[byte][i++] = number(std::countr_zero(rest));
  }
  return all;
}

// Interleaves the first half of `from` with the second, in units of so many bytes.
template <int kCount, int kUnit>
HWY_INLINE void Riffle(const Half* from, Half* to) {
#pragma GCC unroll 8
  for (int i = 0; i < kCount / 2; ++i) {
    const Half a = from[2 * i];
    const Half b = from[(2 * i) + 1];
    if constexpr (kUnit == 1) {
      to[i] = _mm256_unpacklo_epi8(a, b);
      to[i + (kCount / 2)] = _mm256_unpackhi_epi8(a, b);
    } else if constexpr (kUnit == 2) {
      to[i] = _mm256_unpacklo_epi16(a, b);
      to[i + (kCount / 2)] = _mm256_unpackhi_epi16(a, b);
    } else {
      to[i] = _mm256_unpacklo_epi32(a, b);
      to[i + (kCount / 2)] = _mm256_unpackhi_epi32(a, b);
    }
  }
}

// Transposes the two squares of 16 bytes that `row` gives, and calls `take` with each column.
HWY_INLINE void Transpose(auto row, auto take) {
  Half eighths[2][8];
#pragma GCC unroll 2
  for (int part = 0; part < 2; ++part) {
    Half rows[8];
#pragma GCC unroll 8
    for (int i = 0; i < 8; ++i) rows[i] = row((8 * part) + i);
    Riffle<8, 1>(rows, eighths[part]);
    Riffle<8, 2>(eighths[part], rows);
    Riffle<8, 4>(rows, eighths[part]);
  }
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i) {
    const int column = (i % 2 * 8) + (i / 2 % 2 * 4) + (i / 4 * 2);
    take(column, _mm256_unpacklo_epi64(eighths[0][i], eighths[1][i]));
    take(column + 1, _mm256_unpackhi_epi64(eighths[0][i], eighths[1][i]));
  }
}

void Turn(const uint8_t* from, size_t stride, size_t rows, CrowdBytes* to) {
  for (size_t first = 0; first < rows; first += kHalf) {
    for (size_t column = 0; column < 32; column += 16) {
      const uint8_t* const corner = from + (first * stride) + column;
      Transpose([&](int i)
                    GENPIN_INLINED { return Join(corner + (i * stride), corner + ((i + 16) * stride)); },
                [&](int i, Half bytes) GENPIN_INLINED { Store(&to[column + i][first], bytes); });
    }
  }
}

// FoursOf, for 32 queries.
HWY_INLINE Half FoursFrom(const uint16_t* shown) {
  const auto of = [&](size_t first) GENPIN_INLINED {
    return _mm256_srli_epi16(_mm256_add_epi16(Load(shown + first), _mm256_set1_epi16(3)), 2);
  };
  return _mm256_permute4x64_epi64(_mm256_packs_epi16(of(0), of(16)), 0xd8);
}

// The depth of a tile's shallowest list, for the 32 queries from `first`.
Half LeastDepths(const LaneTile& tile, const Crowd& crowd, size_t first) {
  Half least = Bytes(UINT8_MAX);
  for (const LaneTile::Part& part : tile.parts())
    least = _mm256_min_epu8(least,
                            _mm256_subs_epu8(Load(&crowd.depths[part.slot][first]), Bytes(part.least_class)));
  return least;
}

// For the 32 queries from `first`, given their soft depths and those of their deepest lanes.
HWY_INLINE Half ShapesFor(const LaneTile& tile, const Crowd& crowd, size_t first, Half soft, Half most) {
  most = _mm256_and_si256(most, IsZero(_mm256_subs_epu8(Load(&crowd.least_depths[first]), soft)));
  const LookRules& rules = *crowd.rules;
  Half fours = Bytes(FoursOf(kTileItems));
  if (crowd.shown != nullptr) {
    fours = FoursFrom(crowd.shown + first);
    soft = _mm256_subs_epu8(soft, Table<128>(kThinning.data())[fours]);
  }
  Half shapes = _mm256_max_epu8(Table<kDepths>(rules.shapes.data())[Capped(soft)],
                                Table<kDepths>(rules.least_shapes.data())[Capped(most)]);
  const Half skipped = IsZero(_mm256_min_epu8(most, fours)) |
                       _mm256_cmpgt_epi8(Numbers(), Bytes(static_cast<int>(crowd.size - first - 1)));
  const Half blind = IsZero(_mm256_subs_epu8(fours, Table<16>(rules.most_blind.data())[shapes]));
  const auto is_deep = [&](Half depths) GENPIN_INLINED {
    return IsZero(_mm256_subs_epu8(Bytes(rules.sweep_depth), depths));
  };
  if (const Half deep = AndNot(skipped, is_deep(soft)); MaskOf(deep) != 0)
    shapes = _mm256_max_epu8(shapes, deep & is_deep(LeastDepths(tile, crowd, first)) & Bytes(kSwept));
  return _mm256_blendv_epi8(_mm256_blendv_epi8(shapes, Bytes(kBlind), blind), Bytes(kSkipped), skipped);
}

constexpr auto kSetBits = SetBits<uint8_t>([](int bit) { return bit; });

// Writes the numbers of the set bits of so many vectors' masks, and up to 8 other bytes. Returns how many.
template <int kVectors>
HWY_INLINE size_t ListBits(const uint32_t* masks, uint8_t* numbers) {
  size_t count = 0;
#pragma GCC unroll 16
  for (int i = 0; i < 4 * kVectors; ++i) {
    const uint32_t some = (masks[i / 4] >> (i % 4 * 8)) & UINT8_MAX;
    const uint64_t own = std::bit_cast<uint64_t>(kSetBits[some]) + (i * uint64_t{0x0808080808080808});
    std::memcpy(numbers + count, &own, sizeof own);
    count += std::popcount(some);
  }
  return count;
}

// A bit for each shape that occurs.
template <int kVectors>
HWY_INLINE uint32_t ShapesAmong(const Half* shapes) {
  static_assert(kSkipped == 15);
  const Half low_bits = _mm256_setr_epi64x(0x8040201008040201, 0, 0x8040201008040201, 0);
  const Half high_bits = _mm256_setr_epi64x(0, 0x0040201008040201, 0, 0x0040201008040201);
  Half low{};
  Half high{};
#pragma GCC unroll 4
  for (int i = 0; i < kVectors; ++i) {
    low |= _mm256_shuffle_epi8(low_bits, shapes[i]);
    high |= _mm256_shuffle_epi8(high_bits, shapes[i]);
  }
  const Half both = _mm256_unpacklo_epi8(low, high) | _mm256_unpackhi_epi8(low, high);
  const __m128i half = _mm256_castsi256_si128(both) | _mm256_extracti128_si256(both, 1);
  uint64_t all = _mm_cvtsi128_si64(half | _mm_unpackhi_epi64(half, half));
  all |= all >> 32U;
  return (all | (all >> 16U)) & UINT16_MAX;
}

// Fills the plan with the numbers of `shapes`.
template <int kVectors>
HWY_INLINE void Order(const Half* shapes, TilePlan& plan) {
  static constexpr auto kCosts = [] {
    std::array<std::pair<int, int>, kSwept + 1> costs{};
    for (int i = 0; i < kShapeCount; ++i) costs[i] = {kShapes[i].look.Lines(), WorkOf(kShapes[i])};
    return costs;
  }();
  size_t size = 0;
  size_t lines = 0;
  size_t work = 0;
  Half firsts{};
  for (uint32_t left = ShapesAmong<kVectors>(shapes); left != 0; left = _blsr_u32(left)) {
    const int shape = std::countr_zero(left);
    uint32_t masks[kVectors];
#pragma GCC unroll 4
    for (int i = 0; i < kVectors; ++i) masks[i] = MaskOf(_mm256_cmpeq_epi8(shapes[i], Bytes(shape)));
    const size_t count = ListBits<kVectors>(masks, &plan.order[size]);
    size += count;
    firsts =
        _mm256_blendv_epi8(firsts, Bytes(static_cast<int>(size)), _mm256_cmpgt_epi8(Numbers(), Bytes(shape)));
    lines += count * kCosts[shape].first;
    work += count * kCosts[shape].second;
  }
  _mm_storeu_si128(reinterpret_cast<__m128i*>(plan.firsts.data()), _mm256_castsi256_si128(firsts));
  plan.lines = lines;
  plan.work = work;
}

template <int kVectors>
void PlanFor(const LaneTile& tile, const Crowd& crowd, TilePlan& plan) {
  static_assert(kFade <= 9, "so that the gains end within the table");
  const Table<32> gains(kSoftGains.data());
  Half soft[kVectors]{};
  Half most[kVectors]{};
  // Each part waits for the last, so the vectors go side by side.
  for (const LaneTile::Part& part : tile.parts()) {
#pragma GCC unroll 4
    for (int i = 0; i < kVectors; ++i) {
      const Half list = Load(&crowd.depths[part.slot][kHalf * i]);
      const Half own = _mm256_subs_epu8(list, Bytes(part.lag));
      most[i] = _mm256_max_epu8(most[i], _mm256_subs_epu8(list, Bytes(part.least_class)));
      const Half high = _mm256_max_epu8(soft[i], own);
      const Half low = _mm256_min_epu8(soft[i], own);
      const Half gap = _mm256_min_epu8(_mm256_sub_epi8(high, low), Bytes(31));
      soft[i] = _mm256_adds_epu8(high, _mm256_min_epu8(low, gains[gap]));
    }
  }
  Half shapes[kVectors];
#pragma GCC unroll 4
  for (int i = 0; i < kVectors; ++i) shapes[i] = ShapesFor(tile, crowd, kHalf * i, soft[i], most[i]);
  Order<kVectors>(shapes, plan);
}

void Plan(const LaneTile& tile, const Crowd& crowd, TilePlan& plan) {
  constexpr std::array kPlans{PlanFor<1>, PlanFor<2>, PlanFor<3>, PlanFor<4>};
  kPlans[(crowd.size - 1) / kHalf](tile, crowd, plan);
}

// Adds up a shortfall for each item of half a tile, with a vector for each digit. Bits come in twos, held as
// one of them and whether the other is the same. Two of those are added in 8 operations, where two full
// adders take 10 (Demenkov, Kojevnikov, Kulikov and Yaroslavtsev, 2010).
template <int kNumber>
class Counter {
 public:
  HWY_INLINE explicit Counter(Half starts) : within_(Bytes(UINT8_MAX)) {
#pragma GCC unroll 8
    for (int d = 0; d < kDigits; ++d) digits_[d] = DigitOf(starts, d);
  }

  // The items whose counters do not overflow.
  template <int... kRanks>
  HWY_INLINE Half Within(const uint64_t* codes, const Pick* picks, std::integer_sequence<int, kRanks...>) {
    (AddRank<kRanks>(codes + picks[2 * kRanks], codes + picks[(2 * kRanks) + 1]), ...);
    Flush<0, Added(kLook.ranks[0]), false>(Half{});
    return within_;
  }

 private:
  static constexpr Look kLook = kShapes[kNumber].look;
  static constexpr int kDigits = kShapes[kNumber].digits;

  struct Two {
    Half one;
    Half same;
  };

  // Fills each byte with that bit of it. Most take one operation, since a shuffle reads only four bits and
  // the sign.
  static HWY_INLINE Half DigitOf(Half starts, int digit) {
    alignas(kHalf) static constexpr auto kFilled = [] {
      std::array<std::array<uint8_t, kHalf>, 4> filled{};
      for (size_t i = 0; i < 4 * kHalf; ++i)
        filled[i / kHalf][i % kHalf] = (i >> (i / kHalf)) % 2 * UINT8_MAX;
      return filled;
    }();
    if (kDigits < 8 && digit == kDigits - 1) return _mm256_cmpgt_epi8(starts, Bytes((1 << digit) - 1));
    if (kDigits < 8 && digit < 4) return _mm256_shuffle_epi8(Load(&kFilled[digit]), starts);
    return _mm256_cmpeq_epi8(starts & Bytes(1 << digit), Bytes(1 << digit));
  }

  // A bit at the low end, and the opposite of one at the high end.
  static HWY_INLINE Two TwoAt(const uint64_t* low, const uint64_t* high) {
    Half one = Load(low);
    asm("" : "+x"(one));  // Or GCC loads it twice.
    return {one, one ^ Load(high)};
  }

  template <int kRank>
  HWY_INLINE void AddRank(const uint64_t* low, const uint64_t* high) {
    constexpr int kDigit = std::countr_zero(static_cast<unsigned>(kLook.HighWeight(kRank)));
    Add<kDigit, Added(kRank)>(TwoAt(low, high));
    if constexpr (kDigit > 0)
      Add<kDigit - 1, Added(kRank) + (1 << kDigit)>(TwoAt(low + (kAxisWords / 2), high + (kAxisWords / 2)));
  }

  // The weight of the first ranks' twos. Its binary digits tell where one waits for a second.
  static constexpr int Added(int ranks) {
    int sum = 0;
    for (int rank = 0; rank < ranks; ++rank) sum += kLook.HighWeight(rank) * 3 / 2;
    return sum;
  }

  template <int kDigit, int kAdded>
  HWY_INLINE void Add(Two two) {
    if constexpr (kDigit == kDigits) {
      within_ &= AndNot(two.one, two.same);
    } else if constexpr ((kAdded >> kDigit) % 2 == 0) {
      waiting_[kDigit] = two;
    } else {
      const Two first = waiting_[kDigit];
      const Half between = digits_[kDigit] ^ first.same;  // the opposite of the digit after the first
      const Half first_change = AndNot(first.one ^ digits_[kDigit], first.same);
      const Half second_change = AndNot(two.one ^ between, two.same);
      digits_[kDigit] = between ^ two.same;
      Add<kDigit + 1, kAdded>({first_change ^ between, first_change ^ second_change});
    }
  }

  // Adds the twos that still wait, and a single bit if there is one. No sum is needed after those.
  template <int kDigit, int kAdded, bool kSingle>
  HWY_INLINE void Flush(Half single) {
    if constexpr (kDigit == kDigits) {
      if constexpr (kSingle) within_ = AndNot(single, within_);
    } else if constexpr ((kAdded >> kDigit) % 2 == 0) {
      Flush<kDigit + 1, kAdded, kSingle>(single & digits_[kDigit]);
    } else {
      const Two two = waiting_[kDigit];
      const Half digit = digits_[kDigit];
      const Half carry = digit ^ ((two.one ^ digit) & two.same);
      if constexpr (kSingle) {
        Add<kDigit + 1, kAdded>({carry, ~carry ^ AndNot(digit ^ two.same, single)});
        Flush<kDigit + 1, kAdded + (2 << kDigit), false>(Half{});
      } else {
        Flush<kDigit + 1, kAdded, true>(carry);
      }
    }
  }

  Half digits_[kDigits];
  Two waiting_[kDigits];
  Half within_;
};

// What all looks at a tile read of it, for each half.
struct Lanes {
  // A query's mask is its number times the step from this.
  const Bits* hidden;
  size_t hidden_step;
  Half classes[2];
  // A shuffle by the first finds the slots under 16, and by the second the others.
  Half low_slots[2];
  Half high_slots[2];
};

// For the queries that take one shape, if there are any.
template <int kNumber, size_t kDensity>
HWY_INLINE void LookWith(const LaneTile& tile, const Lanes& lanes, const Crowd& crowd, const TilePlan& plan,
                         Bits* passed, const char*& ahead, size_t pace) {
  constexpr Shape kShape = kShapes[kNumber];
  constexpr bool kLast = kNumber == kShapeCount - 1;
  const uint8_t* place = &plan.order[plan.firsts[kNumber]];
  const uint8_t* const end = &plan.order[plan.firsts[kNumber + 1]];
  if (place == end) return;
  auto* out = reinterpret_cast<Half*>(passed + plan.firsts[kNumber]);
  const Pacer<WorkOf(kShape), kDensity> pacer(pace);
  const uint64_t* const codes = tile.codes()->high.words.data();
  const uint8_t least = kLast ? 0 : crowd.rules->floors[kNumber];
  const Table<kLast ? kDepths : kSpread> table(&crowd.rules->table.starts[kNumber][least]);
  const Half classes[2]{_mm256_adds_epu8(lanes.classes[0], Bytes(least)),
                        _mm256_adds_epu8(lanes.classes[1], Bytes(least))};
  do {
    const size_t query = *place;
    const Pick* picks = crowd.picks[query].data();
    const Bits* const hidden = lanes.hidden + (query * lanes.hidden_step);
    const auto shown = [&](size_t half) GENPIN_INLINED { return ~Load(&hidden->words[4 * half]); };
    pacer.Step(ahead);
    if constexpr (kShape.digits == 0) {
      Half bits[2]{shown(0), shown(1)};
      constexpr int kLines = kShape.look.Lines();
#pragma GCC unroll 16
      for (int i = 0; i < kLines; i += 2) {
        for (int half = 0; half < 2; ++half)
          bits[half] =
              bits[half] & Load(codes + picks[i + 1] + (4 * half)) & ~Load(codes + picks[i] + (4 * half));
      }
      Store(out++, bits[0]);
      Store(out++, bits[1]);
    } else {
      const Half low_lists = Twice(crowd.windows[query].data());
      const Half high_lists = Twice(&crowd.windows[query][16]);
      Half starts[2];
#pragma GCC unroll 2
      for (int half = 0; half < 2; ++half) {
        const Half depths = _mm256_subs_epu8(_mm256_shuffle_epi8(low_lists, lanes.low_slots[half]) |
                                                 _mm256_shuffle_epi8(high_lists, lanes.high_slots[half]),
                                             classes[half]);
        starts[half] = table[kLast ? Capped(depths) : depths];
      }
#pragma GCC unroll 1
      for (int half = 0; half < 2; ++half) {
        const uint64_t* own = codes + (4 * half);
        // Or GCC works out addresses before the loop, and keeps them on the stack.
        asm volatile("" : "+r"(own), "+r"(picks));
        const Half within = Counter<kNumber>(starts[half])
                                .Within(own, picks, std::make_integer_sequence<int, kShape.look.ranks[0]>());
        Store(out++, shown(half) & (kLast ? within | IsZero(starts[half]) : within));
      }
    }
  } while (++place != end);
}

template <size_t kDensity, int... kNumbers>
HWY_NOINLINE void LookFor(const LaneTile& tile, const Lanes& lanes, const Crowd& crowd, const TilePlan& plan,
                          Bits* HWY_RESTRICT passed, Fetching& fetching) {
  const char* ahead = fetching.stream.next;
  (LookWith<kNumbers, kDensity>(tile, lanes, crowd, plan, passed, ahead, fetching.pace), ...);
  fetching.stream.next = ahead;
}

void LookAt(const LaneTile& tile, const Bits& hidden, const Crowd& crowd, const TilePlan& plan,
            VisitRoom& room, Fetching& fetching) {
  Lanes lanes;
  lanes.hidden = crowd.hidden == nullptr ? &hidden : crowd.hidden;
  lanes.hidden_step = crowd.hidden == nullptr ? 0 : 1;
  for (size_t half = 0; half < 2; ++half) {
    const Half slots = Load(&tile.slots[half * kHalf]);
    lanes.classes[half] = Load(&tile.classes[half * kHalf]);
    lanes.low_slots[half] = _mm256_add_epi8(slots, Bytes(128 - 16));
    lanes.high_slots[half] = _mm256_sub_epi8(slots, Bytes(16));
  }
  constexpr auto kAll = std::make_integer_sequence<int, kShapeCount>();
  constexpr auto kByDensity = []<int... kNumbers>(std::integer_sequence<int, kNumbers...>) {
    return std::array{LookFor<0, kNumbers...>, LookFor<1, kNumbers...>, LookFor<2, kNumbers...>};
  }(kAll);
  kByDensity[fetching.density](tile, lanes, crowd, plan, room.passed.data(), fetching);
  for (size_t i = plan.firsts[kBlind]; i < plan.lookers(); ++i) {
    for (size_t word = 0; word < kTileItems / 64; word += 4)
      Store(&room.passed[i].words[word], ~Load(&lanes.hidden[plan.order[i] * lanes.hidden_step].words[word]));
  }
}

// Lists the words in which some item passed. Then it takes the lowest bit of each, and queues those that have
// more. That has hardly a branch to mispredict.
size_t List(size_t lookers, VisitRoom& room) {
  // The shuffle below mixes the two halves' words.
  alignas(16) static constexpr auto kWords =
      SetBits<uint16_t>([](int bit) { return (bit % 2) + (bit / 2 % 2 * 4) + (bit / 4 * 2); });
  uint16_t* queue = room.parts.data();
  size_t size = 0;
  __m128i first{};
  for (size_t i = 0; i < lookers; ++i, first = _mm_add_epi16(first, _mm_set1_epi16(8))) {
    const auto empty = [&](size_t word) GENPIN_INLINED {
      return _mm256_castsi256_ps(_mm256_cmpeq_epi64(Load(&room.passed[i].words[word]), Half{}));
    };
    const unsigned some = _mm256_movemask_ps(_mm256_shuffle_ps(empty(0), empty(4), 0x88)) ^ UINT8_MAX;
    _mm_storeu_si128(reinterpret_cast<__m128i*>(queue + size), _mm_add_epi16(Load16(&kWords[some]), first));
    size += std::popcount(some);
  }
  uint64_t* const words = room.passed[0].words.data();
  uint32_t* pairs = room.pairs.data();
  while (size > 0) {
    size_t left = 0;
    for (const uint32_t word : std::span(queue, size)) {
      const uint64_t bits = words[word];
      *pairs++ = (64 * word) + _tzcnt_u64(bits);
      queue[left] = word;
      left += (words[word] = _blsr_u64(bits)) != 0 ? 1 : 0;
    }
    size = left;
  }
  return pairs - room.pairs.data();
}

// The codes of up to kSievePiece axes, with a byte for each axis. A byte has the codes of a lane's four even
// items, or of its odd ones.
struct alignas(64) TurnedCodes : std::array<std::array<uint8_t, kSievePiece>, 2 * kTileLanes> {};

void TurnCodes(const Codes* codes, size_t axes, TurnedCodes& turned, Ahead::Stream& stream) {
  for (size_t axis = 0; axis < axes; axis += kHalf) {
    for (size_t lane = 0; lane < kTileLanes; lane += 16) {
      stream.Fetch<1>();
      const auto* const corner = reinterpret_cast<const uint8_t*>(codes + axis) + lane;
      const auto row = [&](size_t at)
                           GENPIN_INLINED { return Join(corner + at, corner + at + (16 * sizeof(Codes))); };
      Half odd[16];
      Transpose(
          [&](int i) GENPIN_INLINED {
            const Half high = row(i * sizeof(Codes));
            const Half low = row((i * sizeof(Codes)) + sizeof(Bits));
            const Half trade = (_mm256_srli_epi16(low, 1) ^ high) & Bytes(0x55);
            odd[i] = high ^ trade;
            return low ^ _mm256_add_epi8(trade, trade);
          },
          [&](int i, Half bytes) GENPIN_INLINED { Store(&turned[2 * (lane + i)][axis], bytes); });
      asm volatile("" : "+m"(odd));
      Transpose([&](int i) GENPIN_INLINED { return odd[i]; },
                [&](int i, Half bytes) GENPIN_INLINED { Store(&turned[(2 * (lane + i)) + 1][axis], bytes); });
    }
  }
}

// The sum of each of the eight vectors of 16 bits that `parts` gives.
HWY_INLINE __m128i SumEach(auto parts) {
  const auto two = [&](int i) GENPIN_INLINED {
    const Half a = parts(i);
    const Half b = parts(i + 1);
    return _mm256_add_epi16(_mm256_unpacklo_epi16(a, b), _mm256_unpackhi_epi16(a, b));
  };
  const auto four = [&](int i) GENPIN_INLINED {
    const Half a = two(i);
    const Half b = two(i + 2);
    return _mm256_add_epi16(_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
  };
  const Half a = four(0);
  const Half b = four(4);
  const Half all = _mm256_add_epi16(_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
  return _mm_add_epi16(_mm256_castsi256_si128(all), _mm256_extracti128_si256(all, 1));
}

// Notes where each pair's codes and weights lie, and starts its sum and depth. It takes 32 pairs at a time,
// since one at a time this would take as long as their products.
void Locate(const LaneTile& tile, const Crowd& crowd, const TilePlan& plan, size_t count, VisitRoom& room) {
  const Table<kCrowd> order(plan.order.data());
  const Table<kTileLanes> slots(tile.slots.data());
  const Table<kTileLanes> classes(tile.classes.data());
  const Table<kCrowd> low_starts(crowd.sieve_starts[0].data());
  const Table<kCrowd> high_starts(crowd.sieve_starts[1].data());
  for (size_t first = 0; first < count; first += kHalf) {
    const auto pairs_at = [&](size_t at) GENPIN_INLINED {
      return _mm256_permute4x64_epi64(_mm256_packus_epi32(Load(&room.pairs[at]), Load(&room.pairs[at + 8])),
                                      0xd8);
    };
    const Half pairs[2]{pairs_at(first), pairs_at(first + 16)};
    // Unpacking undoes the order that packing gives.
    const auto field = [&](int shift, int values) GENPIN_INLINED {
      return _mm256_packus_epi16(_mm256_srli_epi16(pairs[0], shift) & Shorts(values - 1),
                                 _mm256_srli_epi16(pairs[1], shift) & Shorts(values - 1));
    };
    const Half lanes = field(3, kTileLanes);
    const Half queries = order[field(9, kCrowd)];
    const Half own_slots = slots[lanes];
    const Half own_classes = classes[lanes];
    const Half lows = low_starts[queries];
    const Half highs = high_starts[queries];
    VisitRoom::Located& located = room.located[first / kHalf];
    alignas(kHalf) std::array<uint16_t, kHalf> in_windows;
#pragma GCC unroll 2
    for (size_t half = 0; half < 2; ++half) {
      const auto widen = [&](Half low, Half high) GENPIN_INLINED {
        return half == 0 ? _mm256_unpacklo_epi8(low, high) : _mm256_unpackhi_epi8(low, high);
      };
      const size_t at = 16 * half;
      static_assert(kSievePiece == 128 && kWindow == 32);
      Store(&located.codes[at], _mm256_slli_epi16(pairs[half] & Shorts(kTileItems - kLaneItems), 5) |
                                    _mm256_slli_epi16(pairs[half] & Shorts(1), 7));
      Store(&located.fields[at], pairs[half] & Shorts(6));
      Store(&located.weights[at], _mm256_mullo_epi16(widen(queries, Half{}), Shorts(crowd.axes / 8)));
      Store(&in_windows[at], _mm256_slli_epi16(widen(queries, Half{}), 5) | widen(own_slots, Half{}));
      Store(&room.sums[first + at], widen(lows, highs));
      Store(&located.classes[at], widen(own_classes, Half{}));
    }
    asm volatile("" : "+m"(in_windows));  // Or GCC takes the vectors apart.
    const auto* const windows = reinterpret_cast<const uint8_t*>(&crowd.windows);
#pragma GCC unroll 32
    for (size_t i = 0; i < kHalf; ++i) {
      located.lists[i] = windows[in_windows[i]];
      asm volatile("");  // Or it puts them together lane by lane.
    }
  }
}

// Adds weight times code, over so many vectors of axes, to each pair's sum.
template <int kVectors>
void AddPiece(const TurnedCodes& turned, const int8_t* weights, size_t count, VisitRoom& room) {
  struct alignas(16) Field {
    uint64_t shift;
    uint32_t mask;
  };
  static constexpr std::array<Field, 4> kFields{
      {{0, 0x03030303}, {2, 0x0c0c0c0c}, {4, 0x30303030}, {6, 0xc0c0c0c0}}};
  for (size_t first = 0; first < count; first += 8) {
    const VisitRoom::Located& located = room.located[first / kHalf];
    const uint16_t* const places = &located.codes[first % kHalf];
    const uint16_t* const fields = &located.fields[first % kHalf];
    const uint16_t* const rows = &located.weights[first % kHalf];
    const __m128i more = SumEach([&](int i) GENPIN_INLINED {
      const uint8_t* const codes = reinterpret_cast<const uint8_t*>(&turned) + places[i];
      const int8_t* const own = weights + (size_t{8} * rows[i]);
      const auto& field = *reinterpret_cast<const Field*>(&kFields[0].shift + fields[i]);
      const Half mask = _mm256_set1_epi32(static_cast<int>(field.mask));
      Half sum{};
#pragma GCC unroll 4
      for (size_t at = 0; at < kVectors * kHalf; at += kHalf)
        sum = _mm256_add_epi16(sum, _mm256_maddubs_epi16(Load(codes + at) & mask, Load(own + at)));
      return _mm256_sra_epi16(sum, Load16(&field));
    });
    _mm_storeu_si128(reinterpret_cast<__m128i*>(&room.sums[first]),
                     _mm_add_epi16(Load16(&room.sums[first]), more));
  }
}

// Moves to the front the pairs whose sums reach the cuts of their depths, and returns how many.
size_t KeepPassing(const Crowd& crowd, size_t count, VisitRoom& room) {
  const Table<kDepths> table(crowd.rules->table.cuts.data());
  const Half unit = _mm256_set1_epi16(static_cast<int16_t>(-CutUnit(crowd.axes) / 2 & UINT8_MAX));
  size_t kept = 0;
  for (size_t first = 0; first < count; first += kHalf) {
    // Unpacking undoes the order that packing gives.
    const VisitRoom::Located& located = room.located[first / kHalf];
    const auto depths = [&](size_t at) GENPIN_INLINED {
      return _mm256_sub_epi16(Load(&located.lists[at]), Load(&located.classes[at]));
    };
    const Half cuts = table[Capped(_mm256_packus_epi16(depths(0), depths(16)))];
    const auto margins = [&](size_t at, Half own) GENPIN_INLINED {
      return _mm256_adds_epi16(Load(&room.sums[at]), _mm256_maddubs_epi16(own, unit));
    };
    const Half lost =
        AndNot(IsZero(cuts), _mm256_packs_epi16(margins(first, _mm256_unpacklo_epi8(cuts, cuts)),
                                                margins(first + 16, _mm256_unpackhi_epi8(cuts, cuts))));
    const uint32_t passed =
        _bzhi_u32(~MaskOf(_mm256_permute4x64_epi64(lost, 0xd8)), std::min(kHalf, count - first));
    Half pairs[4];
#pragma GCC unroll 4
    for (size_t i = 0; i < 4; ++i) pairs[i] = Load(&room.pairs[first + (8 * i)]);
#pragma GCC unroll 4
    for (size_t i = 0; i < 4; ++i) {
      const uint8_t own = passed >> (8 * i);
      const Half places = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kSetBits[own]));
      Store(&room.pairs[kept], _mm256_permutevar8x32_epi32(pairs[i], places));
      kept += std::popcount(own);
    }
  }
  return kept;
}

size_t SieveAll(const LaneTile& tile, const Crowd& crowd, const TilePlan& plan, size_t count, VisitRoom& room,
                Fetching& fetching) {
  std::fill_n(&room.pairs[count], kHalf, room.pairs[0]);
  Locate(tile, crowd, plan, count, room);
  Ahead::Stream stream = fetching.stream;
  TurnedCodes turned;
  for (size_t axis = 0; axis < crowd.axes; axis += kSievePiece) {
    constexpr std::array kAdders{AddPiece<1>, AddPiece<2>, AddPiece<3>, AddPiece<4>};
    const size_t axes = std::min(kSievePiece, crowd.axes - axis);
    TurnCodes(tile.codes() + axis, axes, turned, stream);
    kAdders[(axes / kHalf) - 1](turned, crowd.weight_rows + axis, count, room);
  }
  fetching.stream = stream;
  return KeepPassing(crowd, count, room);
}

}  // namespace

const DealtKernels kAvx2DealtKernels{Turn, Plan, LookAt, List, SieveAll, 56, 3.5};

}  // namespace genpin
// NOLINTEND(portability-simd-intrinsics)

HWY_POP_ATTRIBUTES
#endif
