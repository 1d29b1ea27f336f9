#include "search/index/kernels.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/index/kernels.cc"
#include "hwy/foreach_target.h"
#include "search/index/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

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
  Sweep(blocks, queries, sink);
}

void BestInBlocksImpl(const Blocks& blocks, const float* biases, std::span<const CodeRow> queries,
                      uint32_t* best) {
  std::vector<float> scores(queries.size() * kLanes, std::numeric_limits<float>::lowest());
  std::vector<int32_t> places(scores.size());
  BestSink sink{queries.data(), blocks.scales, biases, scores.data(), places.data()};
  Sweep(blocks, queries, sink);
  for (size_t q = 0; q < queries.size(); ++q) {
    const float* lanes = &scores[q * kLanes];
    const size_t lane = std::max_element(lanes, lanes + kLanes) - lanes;
    best[q] = places[q * kLanes + lane] + lane;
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

float MaxMagnitudeImpl(std::span<const float> vector) {
  Floats highest = hn::Zero(kFloats);
  for (size_t i = 0; i < vector.size(); i += kLanes) {
    highest = hn::Max(highest, hn::Abs(hn::LoadN(kFloats, &vector[i], vector.size() - i)));
  }
  return hn::ReduceMax(kFloats, highest);
}

// Dividing by the largest value first keeps the squares within float32's range.
double NormaliseImpl(std::span<const float> vector, float* unit) {
  const float largest = MaxMagnitudeImpl(vector);
  const auto divide = [&](const float* from, float by) HWY_ATTR {
    for (size_t i = 0; i < vector.size(); i += kLanes) {
      const size_t left = vector.size() - i;
      hn::StoreN(hn::Div(hn::LoadN(kFloats, from + i, left), All(by > 0 ? by : 1)), kFloats, unit + i, left);
    }
  };
  divide(vector.data(), largest);
  const float length = std::sqrt(DotImpl(unit, unit, vector.size()));
  divide(unit, length);
  return double{largest} * length;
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

HWY_EXPORT(NormaliseImpl);
double Normalise(std::span<const float> vector, float* unit) {
  return HWY_DYNAMIC_DISPATCH(NormaliseImpl)(vector, unit);
}

HWY_EXPORT(MaxMagnitudeImpl);
float MaxMagnitude(std::span<const float> vector) { return HWY_DYNAMIC_DISPATCH(MaxMagnitudeImpl)(vector); }

HWY_EXPORT(RoundToCodesImpl);
int32_t RoundToCodes(std::span<const float> vector, float factor, int8_t* codes) {
  return HWY_DYNAMIC_DISPATCH(RoundToCodesImpl)(vector, factor, codes);
}

}  // namespace genpin
#endif
