#include "search/codes/exact_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/exact_rows.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/floats-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::RebindToUnsigned<decltype(kFloats)> kNumbers;
constexpr size_t kLanes = hn::MaxLanes(kFloats);
using Vector = hn::Vec<decltype(kFloats)>;

// Calls `body(rows, dim)`, with the rows' own type. The usual dimension is worth unrolling.
template <class Body>
HWY_INLINE auto WithRows(const Items& items, const Body& body) {
  return WithValues(items.rows, [&](const auto* rows) HWY_ATTR {
    if (items.dim == 128) return body(rows, std::integral_constant<size_t, 128>());
    return body(rows, items.dim);
  });
}

// The vector from `at` on, with zeros past the end.
template <class T>
HWY_INLINE Vector LoadPart(const T* values, size_t at, size_t dim) {
  if (at + kLanes <= dim) return LoadFloats(kFloats, values + at);
  return at < dim ? LoadFloats(kFloats, values + at, dim - at) : hn::Zero(kFloats);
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

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(MeasureRounding);
HWY_EXPORT(RoundRows);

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

}  // namespace genpin
#endif
