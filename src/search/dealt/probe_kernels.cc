#include "search/dealt/probe_kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/dealt/probe_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/math/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLine = 64;
constexpr hn::CappedTag<uint8_t, kLine> kBytes;
constexpr hn::CappedTag<uint16_t, kStripItems> kShorts;
constexpr hn::Rebind<uint8_t, decltype(kShorts)> kNarrow;
constexpr size_t kShortLanes = hn::MaxLanes(kShorts);

// Copies `first` for each of so many strips from its own, while their worth is `least` or more. Returns how
// many.
HWY_INLINE size_t Repeat(Probe first, const int16_t* worths, size_t most, int16_t least, Probe* probes) {
  constexpr hn::CappedTag<int16_t, kWindow> kWorths;
  constexpr hn::Repartition<uint64_t, decltype(kWorths)> kProbes;
  static_assert(offsetof(Probe, strip) == 0 && std::endian::native == std::endian::little);
  auto next = hn::Iota(kProbes, std::bit_cast<uint64_t>(first));
  for (size_t count = 0;;) {
    for (size_t i = 0; i < hn::Lanes(kWorths); i += hn::Lanes(kProbes)) {
      hn::StoreU(hn::BitCast(kBytes, next), kBytes, reinterpret_cast<uint8_t*>(probes + count + i));
      next = hn::Add(next, hn::Set(kProbes, hn::Lanes(kProbes)));
    }
    const size_t more = hn::CountTrue(
        kWorths, hn::And(hn::Ge(hn::LoadU(kWorths, worths + first.strip + count), hn::Set(kWorths, least)),
                         hn::FirstN(kWorths, std::min(kWindow, most - count))));
    count += more;
    if (more < hn::Lanes(kWorths)) return count;
  }
}

size_t ListProbes(const Strips& strips, ProbedLists lists, Probe* HWY_RESTRICT probes) {
  constexpr hn::CappedTag<int16_t, kWindow> kWorths;
  constexpr size_t kAtOnce = 1024;
  std::array<int16_t, kAtOnce + kWindow> wanted;
  size_t written = 0;
  for (size_t first = lists.first; first < lists.end; first += kAtOnce) {
    size_t count = 0;
    for (size_t i = 0, size = std::min(kAtOnce, lists.end - first); i < size; i += hn::Lanes(kWorths)) {
      const auto depths = hn::SaturatedAdd(hn::LoadU(kWorths, lists.reaches + first + i),
                                           hn::LoadU(kWorths, strips.list_worths() + first + i));
      count += KeepLanes(kWorths, hn::Iota(kWorths, i),
                         hn::And(hn::Ge(depths, hn::Set(kWorths, static_cast<int16_t>(lists.least_depth))),
                                 hn::FirstN(kWorths, std::min(kWindow, size - i))),
                         &wanted[count]);
    }
    for (const int16_t i : std::span(wanted).first(count)) {
      const Strips::List& list = strips.ListAt(first + i);
      const int reach = lists.reaches[first + i];
      const float rise = lists.slope * RiseAt(reach + list.middle_size);
      written += Repeat({list.first, lists.query, static_cast<uint16_t>(rise)}, strips.worths(), list.strips,
                        static_cast<int16_t>(lists.least_depth - reach), probes + written);
    }
  }
  return written;
}

// The sum of its blocks of 16 bytes.
template <class Vector>
HWY_INLINE auto Folded(Vector bytes) {
  if constexpr (hn::MaxLanes(hn::DFromV<Vector>()) == kStripItems) {
    return bytes;
  } else {
    constexpr hn::Half<hn::DFromV<Vector>> kHalf;
    return Folded(hn::Add(hn::LowerHalf(kHalf, bytes), hn::UpperHalf(kHalf, bytes)));
  }
}

using Totals = hn::Vec<decltype(kShorts)>[kStripItems / kShortLanes];

HWY_INLINE void AddAgreements(const uint8_t* plane, size_t bytes, const ProbeTerms& query, Totals& totals) {
  constexpr size_t kPieceBytes = kStripItems * kProbePiece / 8;
  for (size_t first = 0; first < bytes; first += kPieceBytes) {
    auto sum = hn::Zero(kBytes);
    for (size_t at = first; at < std::min(bytes, first + kPieceBytes); at += hn::Lanes(kBytes)) {
      const auto own = hn::Load(kBytes, plane + at);
      const uint8_t* const tables = query.tables + (at / kLine * kLine) + at;
      sum = hn::Add(sum,
                    hn::Add(hn::TableLookupBytes(hn::Load(kBytes, tables), hn::And(own, hn::Set(kBytes, 15))),
                            hn::TableLookupBytes(hn::Load(kBytes, tables + kLine), hn::ShiftRight<4>(own))));
    }
    const auto piece = Folded(sum);
    if constexpr (kShortLanes == kStripItems) {
      totals[0] = hn::Add(totals[0], hn::PromoteTo(kShorts, hn::ResizeBitCast(kNarrow, piece)));
    } else {
      const auto whole = hn::ResizeBitCast(hn::Repartition<uint8_t, decltype(kShorts)>(), piece);
      totals[0] = hn::Add(totals[0], hn::PromoteLowerTo(kShorts, whole));
      std::end(totals)[-1] = hn::Add(std::end(totals)[-1], hn::PromoteUpperTo(kShorts, whole));
    }
  }
}

// A bit for each item that passes, by the agreements of so many planes.
template <size_t kPlanes>
HWY_INLINE uint32_t Passing(const Totals& totals, const Ratios& all_ratios, const ProbeTerms& query,
                            uint16_t rise) {
  uint32_t passed = 0;
  for (size_t i = 0; i < kStripItems; i += kShortLanes) {
    const auto ratios = hn::Load(kShorts, &all_ratios[i]);
    auto rises = hn::MulHigh(ratios, hn::Set(kShorts, rise));
    const auto tested = hn::Ge(rises, hn::Set(kShorts, query.least_rise));
    // Whole codes agree 2.25 times as much more as signs do.
    if constexpr (kPlanes == 2)
      rises = hn::SaturatedAdd(hn::SaturatedAdd(rises, rises), hn::ShiftRight<2>(rises));
    const auto bars = hn::SaturatedAdd(rises, hn::Set(kShorts, query.bases[kPlanes - 1]));
    const auto lost = hn::And(tested, hn::Lt(totals[i / kShortLanes], bars));
    passed |= hn::BitsFromMask(kShorts, hn::AndNot(lost, hn::Ne(ratios, hn::Zero(kShorts)))) << i;
  }
  return passed;
}

template <size_t kPlanes>
HWY_INLINE size_t RunWith(const Strips& strips, size_t bytes, const ProbeTerms* queries,
                          std::span<Probe> probes, uint16_t* HWY_RESTRICT passed) {
  if (probes.empty()) return 0;
  constexpr size_t kAhead = 32;
  const std::array planes = strips.planes();
  const Ratios* const ratios = strips.ratios();
  const auto fetch = [&](size_t i) HWY_ATTR {
    const size_t strip = probes[std::min(i, probes.size() - 1)].strip;
    FetchSoon(planes[kPlanes - 1] + (strip * bytes), static_cast<ptrdiff_t>(bytes));
    __builtin_prefetch(ratios + strip);
  };
  // Most pages are touched first, for the reason that scoring_burst.h gives. At first, neighbours share
  // theirs.
  constexpr size_t kApart = kPlanes == 1 ? 6 : 1;
  for (size_t i = 0; i < probes.size(); i += kApart) {
    __builtin_prefetch(planes[kPlanes - 1] + (probes[i].strip * bytes));
    if constexpr (kPlanes == 1) __builtin_prefetch(ratios + probes[i].strip);
  }
  for (size_t i = 0; i < kAhead; ++i) fetch(i);
  for (size_t i = 0; const Probe& probe : probes) {
    fetch(i + kAhead);
    Totals totals;
    for (auto& total : totals) total = hn::Zero(kShorts);
    for (size_t plane = 0; plane < kPlanes; ++plane) {
      for (auto& total : totals) total = hn::Add(total, total);
      AddAgreements(planes[plane] + (probe.strip * bytes), bytes, queries[probe.query], totals);
    }
    passed[i++] = Passing<kPlanes>(totals, ratios[probe.strip], queries[probe.query], probe.rise);
  }
  size_t count = 0;
  for (size_t i = 0; i < probes.size(); ++i) {
    probes[count] = probes[i];
    count += (passed[count] = passed[i]) != 0 ? 1 : 0;
  }
  return count;
}

size_t RunProbes(const Strips& strips, const ProbeTerms* queries, std::span<Probe> probes, uint16_t* passed) {
  const auto run = [&](auto bytes) HWY_ATTR {
    return RunWith<2>(strips, bytes, queries,
                      probes.first(RunWith<1>(strips, bytes, queries, probes, passed)), passed);
  };
  constexpr std::integral_constant<size_t, kStripItems * CodeAxes(1) / 8> kUsual;  // is worth unrolling
  return strips.sign_bytes() == kUsual ? run(kUsual) : run(strips.sign_bytes());
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(ListProbes);
HWY_EXPORT(RunProbes);

const std::array<float, 3 * kLevels> kRises = [] {
  std::array<float, 3 * kLevels> rises{};
  for (int depth = kLeastRiseDepth; float& rise : rises)
    rise = static_cast<float>(65536. / Ratios::kUnit * CosineAt(kLevels - depth++));
  return rises;
}();

namespace {

// The second test is so much sharper that it can forgive more at little cost.
constexpr double kFurtherDeviations = 0.7;

// By bit and by four bits, all ones if that is set.
constexpr auto kSet = [] {
  std::array<std::array<uint16_t, 16>, 4> set{};
  for (size_t i = 0; i < 64; ++i) set[i / 16][i % 16] = (i >> (i / 16)) % 2 * UINT16_MAX;
  return set;
}();

}  // namespace

ProbeTerms PrepareProbes(std::span<const double> coordinates, size_t rotated_dim, double deviations,
                         uint8_t* tables) {
  double total = 0;
  double most = kProbePiece / 2.;
  for (size_t first = 0; first < coordinates.size(); first += kProbePiece) {
    double piece = 0;
    for (const double z : coordinates.subspan(first, std::min(kProbePiece, coordinates.size() - first)))
      piece += std::abs(z);
    total += piece;
    most = std::max(most, piece);
  }
  // Each of a piece's tables may round up by a half.
  const double scale = (UINT8_MAX - (kProbePiece / 8.)) / most;
  for (size_t axis = 0; axis < coordinates.size(); axis += 4) {
    // In 256ths, from a half.
    std::array<uint16_t, 16> sums;
    sums.fill(128);
    for (size_t bit = 0; bit < 4; ++bit) {
      const auto z = static_cast<int>(256 * scale * coordinates[axis + bit]);
      const auto unset = static_cast<uint16_t>(std::max(0, -z));
#pragma GCC unroll 1
      for (size_t i = 0; i < sums.size(); ++i) sums[i] += unset + (static_cast<uint16_t>(z) & kSet[bit][i]);
    }
    uint8_t* const table = tables + (axis / 32 * 128) + (axis / 4 % 2 * 64) + (axis / 8 % 4 * 16);
    std::ranges::transform(sums, table, [](uint16_t sum) { return sum >> 8U; });
  }
  const auto axes = static_cast<double>(coordinates.size());
  // A code's mean square, and its mean product with the coordinate.
  const auto base_for = [&](double weight, double square, double product, double margin) {
    const double noise =
        std::sqrt(axes * (square - (product * product * axes / static_cast<double>(rotated_dim))));
    return static_cast<uint16_t>(std::max(0., scale * ((weight * total) - (margin * noise)) / 2));
  };
  constexpr double kSignProduct = std::numbers::sqrt2 * std::numbers::inv_sqrtpi;
  const double slope = scale * axes * kSignProduct / 2;
  return {
      tables,
      {base_for(1, 1, kSignProduct, deviations), base_for(3, 3.74, 1.81, deviations + kFurtherDeviations)},
      static_cast<float>(slope),
      static_cast<uint16_t>(slope * CosineAt(0))};
}

size_t ListProbes(const Strips& strips, const ProbedLists& lists, Probe* probes) {
  return HWY_DYNAMIC_DISPATCH(ListProbes)(strips, lists, probes);
}

size_t RunProbes(const Strips& strips, const ProbeTerms* queries, std::span<Probe> probes, uint16_t* passed) {
  return HWY_DYNAMIC_DISPATCH(RunProbes)(strips, queries, probes, passed);
}

}  // namespace genpin
#endif
