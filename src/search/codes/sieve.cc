#include "search/codes/sieve.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "search/codes/messages.h"
#include "search/codes/row_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/codes/sieve.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/codes/pairs-inl.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

using Bytes = hn::Vec<decltype(kUnsigned)>;
constexpr hn::ScalableTag<uint16_t> kShorts;
constexpr size_t kLine = sizeof(Bits);
constexpr size_t kVector = hn::MaxLanes(kUnsigned);
// A piece has 16 bytes for each slot. Byte j has the codes of axes j, j + 16, j + 32 and j + 48, from the
// top.
constexpr size_t kSlotBytes = kPieceAxes / 4;
constexpr size_t kPieceBytes = kTileItems * kSlotBytes;

// Interleaves the first half of `from` with the second. As many of these as kCount has bits transpose bytes.
template <int kCount>
HWY_INLINE void Riffle(const Bytes* from, Bytes* to) {
#pragma GCC unroll 8
  for (int i = 0; i < kCount / 2; ++i) {
    to[2 * i] = hn::InterleaveLower(kUnsigned, from[i], from[i + (kCount / 2)]);
    to[(2 * i) + 1] = hn::InterleaveUpper(kUnsigned, from[i], from[i + (kCount / 2)]);
  }
}

// Makes a byte of each item's bits in eight rows, the last row's at the bottom. kRowStep says where they go.
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
// Of 128 items, row r gets those from 16 r on.
constexpr size_t kRowStep = 16;
constexpr size_t kByteStep = 1;
HWY_INLINE void GatherBits(Bytes* rows) {
  Bytes other[8];
  Riffle<8>(rows, other);
  Riffle<8>(other, rows);
  Riffle<8>(rows, other);
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i)
    rows[i].raw = _mm512_gf2p8affine_epi64_epi8(_mm512_set1_epi64(static_cast<int64_t>(0x8040201008040201)),
                                                other[i].raw, 0);
}
#else
// Trades the bit kStep of a row's number for that of a bit's place in its byte.
template <int kStep>
HWY_INLINE void TradeBits(Bytes* rows) {
  const Bytes stays = hn::Set(kUnsigned, kStep == 4 ? 0x0f : kStep == 2 ? 0x33 : 0x55);
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i) {
    if ((i & kStep) != 0) continue;
    const Bytes up = hn::BitCast(kUnsigned, hn::ShiftLeft<kStep>(hn::BitCast(kShorts, rows[i + kStep])));
    const Bytes down = hn::BitCast(kUnsigned, hn::ShiftRight<kStep>(hn::BitCast(kShorts, rows[i])));
    rows[i] = hn::BitwiseIfThenElse(stays, rows[i], up);
    rows[i + kStep] = hn::BitwiseIfThenElse(stays, down, rows[i + kStep]);
  }
}

// Of 128 items, row r gets every eighth from r on.
constexpr size_t kRowStep = 1;
constexpr size_t kByteStep = 8;
HWY_INLINE void GatherBits(Bytes* rows) {
#pragma GCC unroll 4
  for (int i = 0; i < 4; ++i) std::swap(rows[i], rows[7 - i]);
  TradeBits<4>(rows);
  TradeBits<2>(rows);
  TradeBits<1>(rows);
}
#endif

// Transposes the bits of kPieceAxes axes: first into bytes of four codes, and then in squares of 16 bytes.
HWY_NOINLINE void Turn(const Codes* codes, uint8_t* piece, Ahead& ahead) {
  const auto line = [&](size_t row, size_t byte) {
    return piece + (((row * kRowStep) + (byte * kByteStep)) * kLine);
  };
  for (size_t byte = 0; byte < kSlotBytes; ++byte) {
    ahead.FetchBoth<2>();
    for (size_t at = 0; at < kLine; at += kVector) {
      Bytes rows[8];
#pragma GCC unroll 8
      for (size_t row = 0; row < 8; ++row) {
        const Codes& axis = codes[byte + (kSlotBytes * (row / 2))];
        rows[row] =
            hn::Load(kUnsigned, reinterpret_cast<const uint8_t*>(row % 2 == 0 ? &axis.high : &axis.low) + at);
      }
      GatherBits(rows);
#pragma GCC unroll 8
      for (size_t row = 0; row < 8; ++row) hn::Store(rows[row], kUnsigned, line(row, byte) + at);
    }
  }
  for (size_t row = 0; row < 8; ++row) {
    ahead.FetchBoth<2>();
    for (size_t at = 0; at < kLine; at += kVector) {
      Bytes bytes[kSlotBytes];
      Bytes other[kSlotBytes];
#pragma GCC unroll 16
      for (size_t i = 0; i < kSlotBytes; ++i) bytes[i] = hn::Load(kUnsigned, line(row, i) + at);
      Riffle<kSlotBytes>(bytes, other);
      Riffle<kSlotBytes>(other, bytes);
      Riffle<kSlotBytes>(bytes, other);
      Riffle<kSlotBytes>(other, bytes);
#pragma GCC unroll 16
      for (size_t i = 0; i < kSlotBytes; ++i) hn::Store(bytes[i], kUnsigned, line(row, i) + at);
    }
  }
}

// For each query, what multiplies an item's Fit, as two halves of 16 bits, and then its start.
HWY_INLINE void FindTerms(const SieveQueries& queries, float radius, int32_t* terms) {
  constexpr float kNearly = 0.9999F;  // for float32
  const auto one = hn::Set(kFloats, 1);
  const auto most = hn::Set(kFloats, INT16_MAX);
  for (size_t i = 0; i < queries.count; i += kLanes) {
    const auto cosine =
        hn::Clamp(hn::Mul(hn::LoadU(kFloats, queries.lengths + i), hn::Set(kFloats, kNearly / radius)),
                  hn::Zero(kFloats), hn::Set(kFloats, kNearly));
    const auto sine = hn::Sqrt(hn::NegMulAdd(cosine, cosine, one));
    const auto along = hn::Min(most, hn::Mul(cosine, hn::LoadU(kFloats, queries.alongs + i)));
    const auto across = hn::MulAdd(sine, hn::LoadU(kFloats, queries.acrosses + i), one);
    hn::StoreInterleaved2(
        hn::Or(hn::And(hn::Neg(hn::ConvertInRangeTo(kInts, along)), hn::Set(kInts, UINT16_MAX)),
               hn::ShiftLeft<16>(hn::ConvertInRangeTo(kInts, across))),
        hn::LoadU(kInts, queries.starts + i), kInts, terms + (2 * i));
  }
}

// The first lane has the products of two bytes and the halves of `terms[0]`, and the second has `terms[1]`.
HWY_INLINE Ints StartOf(const uint8_t* fit, const int32_t* terms) {
  constexpr hn::ScalableTag<int16_t> kHalves;
  const auto bytes = hn::PromoteTo(hn::Full128<int16_t>(), hn::LoadU(hn::Full64<uint8_t>(), fit));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  Ints both;
  asm("vmovq %1, %x0"
      : "=v"(both.raw)
      : "m"(*reinterpret_cast<const std::array<int32_t, 2>*>(terms)));  // as in LoadOne
#else
  const Ints both = hn::LoadN(kInts, terms, 2);
#endif
  return hn::IfThenElse(
      hn::FirstN(kInts, 1),
      hn::WidenMulPairwiseAdd(kInts, hn::BitCast(kHalves, both), hn::ResizeBitCast(kHalves, bytes)), both);
}

size_t SievePairs(const SievedTile& tile, SieveQueries queries, Pair* pairs, size_t count, Ahead& ahead,
                  uint8_t* turned, Pair* slots) {
  const size_t pieces = ByteWidth(tile.codes.size()) / kPieceAxes;
  for (size_t piece = 0; piece < pieces; ++piece)
    Turn(&tile.codes[piece * kPieceAxes], turned + (piece * kPieceBytes), ahead);
  std::array<int32_t, 2 * (kMostQueries + kPadding)> terms;
  FindTerms(queries, tile.radius, terms.data());

  // Each 128 bits of a vector take one of the four codes of a byte, where it lies. So all but the first count
  // for too little, until they are shifted.
  constexpr size_t kBlocks = kVector / kSlotBytes;
  const Ints shifts = hn::ShiftLeft<1>(hn::ShiftRight<2>(hn::Iota(kInts, 0)));
  const Bytes fields = hn::BitCast(
      kUnsigned, hn::Shr(hn::BitCast(hn::RebindToUnsigned<decltype(kInts)>(), hn::Set(kUnsigned, 0xc0)),
                         hn::BitCast(hn::RebindToUnsigned<decltype(kInts)>(), shifts)));
  const auto* const fits = reinterpret_cast<const uint8_t*>(tile.fits);
  std::fill_n(pairs + count, kLanes, pairs[0]);
  auto* const packed = reinterpret_cast<int32_t*>(pairs);
  // Each of `slots` is as its pair, with twice the item's slot in its place.
  for (size_t i = 0; i < count; i += kLanes) {
    const Ints some = hn::LoadU(kInts, packed + i);
    hn::StoreU(hn::Or3(hn::AndNot(hn::Set(kInts, UINT16_MAX), some),
                       hn::ShiftLeft<3>(hn::And(some, hn::Set(kInts, 127))),
                       hn::And(hn::ShiftRight<6>(some), hn::Set(kInts, 6))),
               kInts, reinterpret_cast<int32_t*>(slots + i));
  }
  const auto keep = [&](auto known_pieces) HWY_ATTR {
    size_t kept = 0;
    for (size_t i = 0; i < count; i += kLanes) {
      ahead.FetchBoth<2>();
      const auto parts = [&](size_t lane) HWY_ATTR __attribute__((always_inline)) {
        const size_t slot = slots[i + lane].item;
        const size_t query = slots[i + lane].query;
        Ints sum = StartOf(fits + slot, &terms[2 * query]);
        const int8_t* const bytes = queries.bytes[query];
        for (size_t piece = 0; piece < known_pieces; ++piece) {
          Bytes codes = hn::LoadDup128(kUnsigned, turned + (piece * kPieceBytes) + (slot * kSlotBytes / 2));
          for (size_t at = 0; at < kPieceAxes; at += kVector) {
            sum = AddProducts(hn::And(codes, fields), hn::Load(kSigned, bytes + (piece * kPieceAxes) + at),
                              sum);
            codes = hn::BitCast(kUnsigned, hn::ShiftLeft<2 * kBlocks>(hn::BitCast(kShorts, codes)));
          }
        }
        return sum;
      };
      const Ints margin = SumEach(parts, [&](Ints sums) HWY_ATTR { return hn::Shl(sums, shifts); });
      const auto reach = hn::And(hn::Ge(margin, hn::Zero(kInts)), hn::FirstN(kInts, count - i));
      kept += KeepLanes(kInts, hn::LoadU(kInts, packed + i), reach, packed + kept);
    }
    return kept;
  };
  return pieces == 2 ? keep(std::integral_constant<size_t, 2>()) : keep(pieces);
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {
namespace {

// A usual item has about 160 of these along its residual. None has over 255 of those across.
double AlongUnit(size_t dim) {
  return 0.0113 * static_cast<double>(CodeAxes(dim)) / std::sqrt(RotatedDim(dim));
}
double AcrossUnit(size_t dim) { return 3.01 * std::sqrt(CodeAxes(dim)) / 255; }

}  // namespace

HWY_EXPORT(SievePairs);

Fit FitOf(size_t dim, const CodeSums& sums, double longest_over_own) {
  const double along = sums.product / std::sqrt(RotatedDim(dim));
  const double across = std::sqrt(std::max(0., sums.squares - (along * along)));
  return {static_cast<uint8_t>(std::min(255., along * longest_over_own / AlongUnit(dim))),
          static_cast<uint8_t>(std::ceil(std::min(255., across / AcrossUnit(dim))))};
}

// The chance of being under -t is at most (1 - t^2)^(n / 2) / (t sqrt(2 pi n)). Any guess below t may stand
// for it in the divisor.
double SieveMargin(size_t rotated_dim, double chance) {
  const auto n = static_cast<double>(rotated_dim - 2);
  const double guess = std::sqrt(std::max(1., -std::log(chance)) / n);
  const double power = std::min(1., chance * guess * std::sqrt(2 * std::numbers::pi * n));
  return std::max(guess, std::sqrt(1 - std::pow(power, 2 / n)));
}

// The kernel adds up 64 times each code of 0 to 3, which is 32 times the code vector's coordinate, plus 96.
SieveTerms PrepareForSieve(size_t dim, std::span<const double> coordinates, double margin, int8_t* bytes) {
  std::array<float, kMostAxes> room;
  const std::span floats = std::span(room).first(coordinates.size());
  std::ranges::copy(coordinates, floats.begin());
  // With this floor, `across` fits 16 bits for any chance over 1e-80.
  const float scale = std::max(1.F / 127, ByteScale(floats, RowKernelsHere().query_range));
  const Rounding rounding = RoundToBytes(floats, scale, bytes);
  const double whole = 32 * std::sqrt(RotatedDim(dim)) / scale;
  const double error = std::min<double>(1e8, 32 * rounding.error / scale * 255 * AcrossUnit(dim));
  return {static_cast<float>(whole * AlongUnit(dim)),
          static_cast<float>(1.0001 * whole * AcrossUnit(dim) * margin),
          static_cast<int32_t>(std::ceil(error) - (96. * rounding.sum))};
}

size_t Sieve::Keep(const SievedTile& tile, const SieveQueries& queries, std::span<Pair> pairs, Ahead& ahead) {
  turned_.resize(std::max(turned_.size(), ByteWidth(tile.codes.size()) * sizeof(Codes)));
  slots_.resize(std::max(slots_.size(), pairs.size() + kPadding));
  return HWY_DYNAMIC_DISPATCH(SievePairs)(tile, queries, pairs.data(), pairs.size(), ahead, turned_.data(),
                                          slots_.data());
}

}  // namespace genpin
#endif
