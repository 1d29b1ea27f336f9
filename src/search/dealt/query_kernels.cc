#include "search/dealt/query_kernels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#include "hwy/contrib/sort/vqsort.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/dealt/query_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/contrib/math/math-inl.h"
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

const DealtKernels* DealtKernelsHere() {
#if HWY_ARCH_X86_64 && HWY_TARGET < HWY_AVX3
  return &kAvx512DealtKernels;
#elif HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return &kAvx2DealtKernels;
#else
  return &kPortableDealtKernels;
#endif
}

// For so many queries.
template <size_t kRows>
void ScoreRows(const ListPanel& panel, const int16_t* queries, const float* offsets, float* scores,
               size_t stride) {
  constexpr hn::CappedTag<int32_t, 16> kInts;
  constexpr hn::Repartition<int16_t, decltype(kInts)> kShorts;
  constexpr hn::RebindToFloat<decltype(kInts)> kFloats;
  constexpr size_t kLanes = hn::MaxLanes(kInts);
  constexpr size_t kVectors = HWY_TARGET <= HWY_AVX3 || HWY_ARCH_ARM_A64 || kRows <= 2 ? 4 : 2;
  for (size_t first = 0; first < ListPanel::kLists; first += kVectors * kLanes) {
    hn::Vec<decltype(kInts)> sums[kRows * kVectors];
#pragma GCC unroll 16
    for (auto& sum : sums) sum = hn::Zero(kInts);
    for (size_t pair = 0; pair < panel.pairs; ++pair) {
      const int16_t* const lists = panel.rounded + (2 * ((pair * ListPanel::kLists) + first));
#pragma GCC unroll 16
      for (size_t i = 0; i < kRows * kVectors; ++i) {
        int32_t two = 0;
        std::memcpy(&two, queries + (2 * (((i / kVectors) * panel.pairs) + pair)), sizeof two);
        const auto own = hn::BitCast(kShorts, hn::Set(kInts, two));
        const auto some = hn::Load(kShorts, lists + (i % kVectors * 2 * kLanes));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
        // With the intrinsic, GCC copies each sum.
        asm("vpdpwssd %2, %1, %0" : "+v"(sums[i].raw) : "v"(own.raw), "v"(some.raw));
#else
        sums[i] = hn::Add(sums[i], hn::WidenMulPairwiseAdd(kInts, own, some));
#endif
      }
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kRows * kVectors; ++i) {
      const size_t row = i / kVectors;
      const size_t list = first + (i % kVectors * kLanes);
      const auto rest = hn::Add(hn::LoadU(kFloats, panel.errors + list), hn::Set(kFloats, offsets[row]));
      hn::StoreU(hn::MulAdd(hn::ConvertTo(kFloats, sums[i]), hn::LoadU(kFloats, panel.scales + list), rest),
                 kFloats, scores + (row * stride) + list);
    }
  }
}

void ScorePanel(const ListPanel& panel, const int16_t* queries, std::span<const float> offsets, float* scores,
                size_t stride) {
  constexpr std::array kByRows{ScoreRows<1>, ScoreRows<2>, ScoreRows<3>, ScoreRows<4>};
  for (size_t query = 0; query < offsets.size(); query += kByRows.size()) {
    kByRows[std::min(kByRows.size(), offsets.size() - query) - 1](
        panel, queries + (2 * query * panel.pairs), &offsets[query], scores + (query * stride), stride);
  }
}

void FindReaches(const float* scores, size_t count, float threshold, float offset, int16_t* reaches) {
  constexpr hn::ScalableTag<float> kFloats;
  constexpr hn::Rebind<int16_t, decltype(kFloats)> kShorts;
  constexpr float kLeastNeed = 1e-37F;  // far below any residual's length
  constexpr float kMostNeed = 1e38F;
  for (size_t i = 0; i < count; i += hn::Lanes(kFloats)) {
    const auto score = hn::LoadU(kFloats, scores + i);
    const auto need = hn::Clamp(hn::Sub(hn::Set(kFloats, threshold), score), hn::Set(kFloats, kLeastNeed),
                                hn::Set(kFloats, kMostNeed));
    const auto reach =
        hn::NegMulAdd(hn::Log(kFloats, need), hn::Set(kFloats, kLevelsPerE), hn::Set(kFloats, offset));
    hn::StoreU(hn::DemoteTo(kShorts, hn::CeilInt(reach)), kShorts, reaches + i);
  }
}

void FillWindows(const int16_t* const* reaches, std::span<const uint8_t> queries, const int16_t* sizes,
                 size_t first_list, Crowd& crowd) {
  constexpr hn::CappedTag<int16_t, kWindow> kShorts;
  constexpr hn::Rebind<uint8_t, decltype(kShorts)> kBytes;
  for (const size_t query : queries) {
    const int16_t* const own = reaches[query] + first_list;
    for (size_t i = 0; i < kWindow; i += hn::Lanes(kShorts)) {
      const auto depths =
          hn::SaturatedAdd(hn::LoadU(kShorts, own + i), hn::LoadU(kShorts, sizes + first_list + i));
      hn::StoreU(hn::DemoteTo(kBytes, depths), kBytes, &crowd.windows[query][i]);
    }
    __builtin_prefetch(own + kWindow + (kWindow / 2) - 1);
  }
}

void FloorSums(PartedSums sums, int16_t* HWY_RESTRICT steps, uint64_t* HWY_RESTRICT near) {
  constexpr size_t kAtOnce = 32;
  constexpr hn::CappedTag<float, kAtOnce> kFloats;
  constexpr hn::Rebind<int16_t, decltype(kFloats)> kShorts;
  constexpr size_t kLanes = hn::MaxLanes(kFloats);
  for (size_t first = 0; first < sums.errors.size(); first += kAtOnce) {
    hn::Vec<decltype(kFloats)> totals[kAtOnce / kLanes];
#pragma GCC unroll 8
    for (auto& total : totals) total = hn::Zero(kFloats);
    for (size_t part = 0; part < sums.count; ++part) {
#pragma GCC unroll 8
      for (size_t i = 0; i < kAtOnce; i += kLanes)
        totals[i / kLanes] =
            hn::Add(totals[i / kLanes], hn::LoadU(kFloats, &sums.parts[(part * sums.stride) + first + i]));
    }
    uint64_t sure = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kAtOnce; i += kLanes) {
      const auto value = hn::Mul(totals[i / kLanes], hn::Set(kFloats, sums.scale));
      const auto error = hn::MulAdd(hn::LoadU(kFloats, &sums.errors[first + i]),
                                    hn::Set(kFloats, sums.error_scale), hn::Set(kFloats, sums.least_error));
      sure |= hn::BitsFromMask(kFloats, hn::Gt(hn::AbsDiff(value, hn::Round(value)), error)) << i;
      const auto within = hn::Clamp(value, hn::Set(kFloats, -256), hn::Set(kFloats, 255));
      hn::StoreU(hn::DemoteTo(kShorts, hn::FloorInt(within)), kShorts, steps + first + i);
    }
    near[first / 64] |= (sure ^ UINT32_MAX) << (first % 64);
  }
}

double MixedDot(const float* a, const double* b, size_t size) {
  constexpr hn::ScalableTag<double> kDoubles;
  constexpr hn::Rebind<float, decltype(kDoubles)> kFloats;
  auto sums = hn::Zero(kDoubles);
  size_t i = 0;
  for (; i + hn::Lanes(kDoubles) <= size; i += hn::Lanes(kDoubles))
    sums = hn::MulAdd(hn::PromoteTo(kDoubles, hn::LoadU(kFloats, a + i)), hn::LoadU(kDoubles, b + i), sums);
  return std::inner_product(a + i, a + size, b + i, hn::ReduceSum(kDoubles, sums));
}

// A key is a step above an axis. Sorting is far faster if that fits 16 bits.
template <class Key>
void SortAndPick(const int16_t* steps, size_t axes, Picks& picks) {
  constexpr int kAxisBits = sizeof(Key) == 2 ? 7 : std::countr_zero(kMostAxes);
  constexpr hn::ScalableTag<Key> kKeys;
  constexpr hn::Rebind<int16_t, decltype(kKeys)> kSteps;
  alignas(64) std::array<Key, 1 << kAxisBits> keys;
  for (size_t axis = 0; axis < axes; axis += hn::Lanes(kKeys)) {
    auto own = hn::Zero(kKeys);
    if constexpr (sizeof(Key) == 2) {
      own = hn::LoadU(kSteps, steps + axis);
    } else {
      own = hn::PromoteTo(kKeys, hn::LoadU(kSteps, steps + axis));
    }
    hn::Store(hn::Or(hn::ShiftLeft<kAxisBits>(own), hn::Iota(kKeys, axis)), kKeys, &keys[axis]);
  }
  hwy::VQSort(keys.data(), axes, hwy::SortAscending());
  constexpr hn::FixedTag<Key, 4> kFour;
  constexpr hn::FixedTag<Pick, 4> kPicks;
  const auto picks_at = [&](size_t first) HWY_ATTR {
    const auto own = hn::And(hn::LoadU(kFour, &keys[first]), hn::Set(kFour, keys.size() - 1));
    const auto places = hn::ShiftLeft<std::countr_zero(kAxisWords)>(own);
    if constexpr (sizeof(Key) == 2) {
      return hn::BitCast(kPicks, places);
    } else {
      return hn::DemoteTo(kPicks, places);
    }
  };
  for (size_t rank = 0; rank < picks.size() / 2; rank += 4)
    hn::StoreInterleaved2(picks_at(rank), hn::Reverse(kPicks, picks_at(axes - 4 - rank)), kPicks,
                          &picks[2 * rank]);
}

// Writes WeightOf each, and returns the sieve's start.
int Weigh(const int16_t* steps, size_t axes, int8_t* weights) {
  constexpr hn::ScalableTag<int16_t> kShorts;
  constexpr hn::Rebind<int8_t, decltype(kShorts)> kBytes;
  static_assert(kSieveSums == 4);
  constexpr hn::Repartition<uint64_t, decltype(kShorts)> kFours;
  auto total = hn::Zero(kShorts);
  int all_falls = 0;
  bool saturates = false;
  for (size_t first = 0; first < axes; first += kSievePiece) {
    auto rises = hn::Zero(kShorts);
    auto falls = hn::Zero(kShorts);
    for (size_t axis = first; axis < std::min(axes, first + kSievePiece); axis += hn::Lanes(kShorts)) {
      const auto weight = hn::ShiftRight<4>(hn::Add(hn::LoadU(kShorts, steps + axis), hn::Set(kShorts, 8)));
      hn::StoreU(hn::DemoteTo(kBytes, weight), kBytes, weights + axis);
      rises = hn::Add(rises, hn::ZeroIfNegative(weight));
      falls = hn::Add(falls, hn::ZeroIfNegative(hn::Neg(weight)));
      total = hn::Add(total, weight);
    }
    all_falls += hn::ReduceSum(kShorts, falls);
    const uint64_t sums =
        hn::ReduceSum(kFours, hn::BitCast(kFours, rises)) | hn::ReduceSum(kFours, hn::BitCast(kFours, falls));
    saturates |= (sums & 0xff80'ff80'ff80'ff80) != 0;
  }
  if (saturates) return (3 * all_falls) + (UINT8_MAX * CutUnit(axes) / 2);
  // A code's two bits weigh 3 together. The test of shapes.h counts from its middle, and is twice this one.
  return (-3 * hn::ReduceSum(kShorts, total)) >> 1;
}

void PickAxes(const int16_t* steps, size_t axes, Picks& picks, int8_t* weights) {
  if (axes == 128) {
    SortAndPick<int16_t>(steps, 128, picks);
  } else {
    SortAndPick<int32_t>(steps, axes, picks);
  }
  picks.sieve_start = static_cast<int16_t>(Weigh(steps, axes, weights));
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(DealtKernelsHere);
HWY_EXPORT(ScorePanel);
HWY_EXPORT(FindReaches);
HWY_EXPORT(FillWindows);
HWY_EXPORT(FloorSums);
HWY_EXPORT(MixedDot);
HWY_EXPORT(PickAxes);

const DealtKernels& DealtKernelsHere() { return *HWY_DYNAMIC_DISPATCH(DealtKernelsHere)(); }

void ScorePanel(const ListPanel& panel, const int16_t* queries, std::span<const float> offsets, float* scores,
                size_t stride) {
  HWY_DYNAMIC_DISPATCH(ScorePanel)(panel, queries, offsets, scores, stride);
}

void FindReaches(std::span<const float> scores, float threshold, float offset, int16_t* reaches) {
  HWY_DYNAMIC_DISPATCH(FindReaches)(scores.data(), scores.size(), threshold, offset, reaches);
}

void FillWindows(const int16_t* const* reaches, std::span<const uint8_t> queries, const int16_t* sizes,
                 size_t first_list, Crowd& crowd) {
  HWY_DYNAMIC_DISPATCH(FillWindows)(reaches, queries, sizes, first_list, crowd);
}

void FloorSums(const PartedSums& sums, int16_t* steps, uint64_t* near) {
  HWY_DYNAMIC_DISPATCH(FloorSums)(sums, steps, near);
}

double MixedDot(const float* a, std::span<const double> b) {
  return HWY_DYNAMIC_DISPATCH(MixedDot)(a, b.data(), b.size());
}

void PickAxes(std::span<const int16_t> steps, Picks& picks, int8_t* weights) {
  HWY_DYNAMIC_DISPATCH(PickAxes)(steps.data(), steps.size(), picks, weights);
}

}  // namespace genpin
#endif
