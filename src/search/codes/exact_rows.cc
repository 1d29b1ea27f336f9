#include "search/codes/exact_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/exact_rows.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/floats-inl.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::RebindToUnsigned<decltype(kFloats)> kNumbers;
constexpr size_t kLanes = hn::MaxLanes(kFloats);
using Vector = hn::Vec<decltype(kFloats)>;

// Rows of Precision::kSplit32 take as much room as so many of these.
struct SplitFloat {
  std::array<uint16_t, 2> halves;
};

// Calls `body(rows, dim)`, with the rows' own type. The usual dimension is worth unrolling.
template <class Body>
HWY_INLINE auto WithRows(const Items& items, const Body& body) {
  const auto with = [&](const auto* rows) HWY_ATTR {
    if (items.dim == 128) return body(rows, std::integral_constant<size_t, 128>());
    return body(rows, items.dim);
  };
  const std::byte* const bytes = items.rows.bytes().data();
  if (items.rows.precision() == Precision::kSplit32) return with(reinterpret_cast<const SplitFloat*>(bytes));
  if (items.rows.precision() == Precision::kFloat32) return with(reinterpret_cast<const float*>(bytes));
  return with(reinterpret_cast<const hwy::float16_t*>(bytes));
}

// The vector from `at` on, with zeros past the end.
template <class Values>
HWY_INLINE Vector LoadPart(Values values, size_t at, size_t dim) {
  if (at + kLanes <= dim) return LoadFloats(kFloats, values + at);
  return at < dim ? LoadFloats(kFloats, values + at, dim - at) : hn::Zero(kFloats);
}
HWY_INLINE Vector LoadPart(const SplitFloat* row, size_t at, size_t dim) {
  const auto* const halves = reinterpret_cast<const uint16_t*>(row);
  return LoadPart(SplitValues{halves, halves + dim}, at, dim);
}

// A test reads so much of the start of a row for each value, unless the rows are of Precision::kFloat32.
constexpr size_t kTestedBytes = 2;

// Adds at least the products of `query` and a part of a row, but for the rounding of float32.
template <class T>
HWY_INLINE Vector AddBounds(Vector query, const T* row, size_t at, size_t dim, Vector sum) {
  return hn::MulAdd(query, LoadPart(row, at, dim), sum);
}
// A lower half adds less than a 128th to its value.
HWY_INLINE Vector AddBounds(Vector query, const SplitFloat* row, size_t at, size_t dim, Vector sum) {
  const uint16_t* const upper = reinterpret_cast<const uint16_t*>(row) + at;
  const Vector products =
      hn::Mul(query, at + kLanes <= dim ? LoadUpper(kFloats, upper) : LoadUpper(kFloats, upper, dim - at));
  return hn::Add(sum, hn::MulAdd(hn::ZeroIfNegative(products), hn::Set(kFloats, 0x1p-7F), products));
}

// Calls `body(place, row)` for each place that is not hidden, and fetches the rows ahead of that.
template <class T, class Body>
HWY_INLINE void ForEachRow(const TileResiduals& tile, const T* rows, size_t dim, const Body& body) {
  constexpr size_t kAhead = 16;
  std::array<uint16_t, kTileItems> places;
  size_t count = 0;
  for (size_t first = 0; const uint64_t word : tile.hidden.words) {
    for (uint64_t rest = ~word; rest != 0; rest &= rest - 1) places[count++] = first + std::countr_zero(rest);
    first += 64;
  }
  const auto row = [&, items = tile.items](size_t i) { return rows + (items[places[i]] * dim); };
  for (size_t i = 0; i < count + kAhead; ++i) {
    if (i < count) FetchSoon(row(i), static_cast<ptrdiff_t>(dim * sizeof(T)));
    if (i >= kAhead) body(places[i - kAhead], row(i - kAhead));
  }
}

// A sum with this is rounded to a whole number, and its lowest byte is that number plus kRowBias.
constexpr float kRounder = 0x1.8p23F + kRowBias;

TileRounding MeasureRounding(const TileResiduals& tile) {
  return WithRows(tile.all, [&](const auto* rows, auto dim) HWY_ATTR {
    const auto residual = [&](const auto* row, size_t at) HWY_ATTR {
      return hn::Sub(LoadPart(row, at, dim), LoadPart(tile.centroid, at, dim));
    };
    Vector most = hn::Zero(kFloats);
    ForEachRow(tile, rows, dim, [&](size_t, const auto* row) HWY_ATTR {
      Vector own = hn::Zero(kFloats);
      for (size_t at = 0; at < dim; at += kLanes) own = hn::Max(own, hn::Abs(residual(row, at)));
      most = hn::Max(most, own);
    });
    const float scale = ByteScale(std::array{hn::ReduceMax(kFloats, most)});
    const Vector inverse = hn::Set(kFloats, 1 / scale);
    float worst = 0;
    float longest = 0;
    ForEachRow(tile, rows, dim, [&](size_t, const auto* row) HWY_ATTR {
      Vector errors = hn::Zero(kFloats);
      Vector squares = hn::Zero(kFloats);
      for (size_t at = 0; at < dim; at += kLanes) {
        const Vector own = residual(row, at);
        const Vector rounded =
            hn::Sub(hn::MulAdd(own, inverse, hn::Set(kFloats, kRounder)), hn::Set(kFloats, kRounder));
        const Vector error = hn::MulSub(own, inverse, rounded);
        errors = hn::MulAdd(error, error, errors);
        squares = hn::MulAdd(rounded, rounded, squares);
      }
      worst = std::max(worst, hn::ReduceSum(kFloats, errors));
      longest = std::max(longest, hn::ReduceSum(kFloats, squares));
    });
    constexpr float kSlack = 1e-4F;  // covers the rounding of these sums, and of each residual and product
    return TileRounding{scale, scale * (std::sqrt(worst) + (kSlack * std::sqrt(static_cast<float>(dim)))),
                        scale * std::sqrt(longest)};
  });
}

void RoundRows(const TileResiduals& tile, float scale, uint8_t* bytes) {
  constexpr hn::ScalableTag<uint16_t> kShorts;
  constexpr hn::ScalableTag<uint8_t> kBytes;
  const Vector inverse = hn::Set(kFloats, 1 / scale);
  WithRows(tile.all, [&, centroid = tile.centroid](const auto* rows, auto dim) HWY_ATTR {
    ForEachRow(tile, rows, dim, [=](size_t place, const auto* row) HWY_ATTR {
      const auto rounded = [&](size_t at) HWY_ATTR {
        const Vector residual = hn::Sub(LoadPart(row, at, dim), LoadPart(centroid, at, dim));
        return hn::BitCast(kNumbers, hn::MulAdd(residual, inverse, hn::Set(kFloats, kRounder)));
      };
      const auto two = [&](size_t at) HWY_ATTR {
        return hn::OrderedTruncate2To(kShorts, rounded(at), rounded(at + kLanes));
      };
#pragma GCC unroll 4
      for (size_t at = 0; at < ByteWidth(dim); at += 4 * kLanes) {
        hn::Store(hn::OrderedTruncate2To(kBytes, two(at), two(at + (2 * kLanes))), kBytes,
                  bytes + (place * ByteWidth(dim)) + at);
      }
    });
  });
}

// Lane i gets the sum of the lanes of `parts(first + i)`.
template <size_t kCount = kLanes, class Parts>
HWY_INLINE Vector SumEach(const Parts& parts, size_t first = 0) {
  if constexpr (kCount == 1) {
    return parts(first);
  } else {
    const Vector low = SumEach<kCount / 2>(parts, first);
    return AddNeighbours(kFloats, low, SumEach<kCount / 2>(parts, first + (kCount / 2)));
  }
}

template <class T, class Dim>
HWY_NOINLINE size_t TestRows(const ExactTest& test, const T* rows, Dim dim, std::span<const PlacedPair> pairs,
                             uint32_t* numbers) {
  constexpr size_t kAhead = 32;
  const size_t last = pairs.size() - 1;
  const auto row = [&](size_t i) { return rows + (test.items[pairs[i].place] * size_t{dim}); };
  // Pages are found sooner if nothing else comes between the first fetches from them.
  for (const PlacedPair& pair : pairs) __builtin_prefetch(&test.items[pair.place]);
  for (size_t i = 0; i < pairs.size(); ++i) __builtin_prefetch(row(i), 0, 2);
  size_t fetched = 0;
  size_t kept = 0;
  for (size_t first = 0; first < pairs.size(); first += kLanes) {
    for (; fetched < std::min(pairs.size(), first + kLanes + kAhead); ++fetched) {
      FetchSoon(row(fetched), static_cast<ptrdiff_t>(dim * kTestedBytes));
    }
    std::array<Vector, kLanes> sums;
    HWY_ALIGN std::array<float, kLanes> thresholds;
#pragma GCC unroll 1
    for (size_t lane = 0; lane < kLanes; ++lane) {
      const size_t i = std::min(last, first + lane);
      const T* const own = row(i);
      const float* const query = test.vectors[pairs[i].query];
      thresholds[lane] = test.thresholds[pairs[i].query];
      // Two sums take turns, since each product would else wait for the last.
      Vector sum = hn::Zero(kFloats);
      Vector other = hn::Zero(kFloats);
#pragma GCC unroll 16
      for (size_t at = 0; at < dim; at += kLanes)
        sum = std::exchange(other, AddBounds(LoadPart(query, at, dim), own, at, dim, sum));
      sums[lane] = hn::Add(sum, other);
    }
    const Vector most =
        hn::Add(SumEach([&](size_t lane) HWY_ATTR { return sums[lane]; }), hn::Set(kFloats, test.error));
    const auto reach = hn::And(hn::Ge(most, hn::Load(kFloats, thresholds.data())),
                               hn::FirstN(kFloats, pairs.size() - first));
    kept += KeepLanes(kNumbers, hn::Iota(kNumbers, first), hn::RebindMask(kNumbers, reach), numbers + kept);
  }
  return kept;
}

size_t TestExactRows(const ExactTest& test, std::span<const PlacedPair> pairs, uint32_t* numbers) {
  return WithRows(test.all, [&](const auto* rows, auto dim)
                                HWY_ATTR { return TestRows(test, rows, dim, pairs, numbers); });
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(MeasureRounding);
HWY_EXPORT(RoundRows);
HWY_EXPORT(TestExactRows);

TileRounding MeasureRounding(const TileResiduals& tile) {
  return HWY_DYNAMIC_DISPATCH(MeasureRounding)(tile);
}

void RoundRows(const TileResiduals& tile, float scale, uint8_t* bytes) {
  HWY_DYNAMIC_DISPATCH(RoundRows)(tile, scale, bytes);
}

// A product errs by at most `dim` roundings of the length.
float ScoreError(size_t dim, float length) {
  return static_cast<float>((2 * dim) + 32) * ((0x1p-24F * length) + std::numeric_limits<float>::min());
}

size_t TestExactRows(const ExactTest& test, std::span<const PlacedPair> pairs, uint32_t* numbers) {
  return HWY_DYNAMIC_DISPATCH(TestExactRows)(test, pairs, numbers);
}

}  // namespace genpin
#endif
