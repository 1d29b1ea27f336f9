#include "search/dealt/probe_kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>

#include "search/codes/messages.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/dealt/probe_kernels.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"
#include "search/dealt/own_codes-inl.h"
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

// Whole codes agree 2.25 times as much more as signs do, and their weights are four times as fine.
constexpr int kRiseOfCodes = 9;

// Returns the sum of the weights.
int FillTables(std::span<const double> coordinates, double scale, uint8_t* HWY_RESTRICT tables) {
  // In 256ths. A weight is four times that, and fits a byte.
  constexpr int kMost = 127 * 64;
  std::array<int16_t, kMostAxes> sizes;
  int weight = 0;
  for (size_t i = 0; i < coordinates.size(); ++i) {
    sizes[i] =
        static_cast<int16_t>(std::clamp(static_cast<int>(256 * scale * coordinates[i]), -kMost, kMost));
    const int own = (sizes[i] + 32) >> 6;
    tables[(4 * coordinates.size()) + i] = own;
    weight += own;
  }
  for (size_t axis = 0; axis < coordinates.size(); axis += 4) {
    uint8_t* const table = tables + (axis / 32 * 128) + (axis / 4 % 2 * 64) + (axis / 8 % 4 * 16);
    int unset = 128;
    for (size_t bit = 0; bit < 4; ++bit) unset += std::max(0, -sizes[axis + bit]);
    for (size_t i = 0; i < kStripItems; i += kShortLanes) {
      auto sums = hn::Set(kShorts, unset);
#pragma GCC unroll 4
      for (size_t bit = 0; bit < 4; ++bit) {
        const auto set = hn::TestBit(hn::Iota(kShorts, i), hn::Set(kShorts, 1U << bit));
        sums = hn::Add(sums, hn::IfThenElseZero(set, hn::Set(kShorts, sizes[axis + bit])));
      }
      hn::StoreU(hn::TruncateTo(kNarrow, hn::ShiftRight<8>(sums)), kNarrow, table + i);
    }
  }
  return weight;
}

// Copies `first` for each of so many strips from its own, while their worth is `least` or more. Returns how
// many.
HWY_INLINE size_t Repeat(Probe first, const int16_t* worths, size_t most, int16_t least, Probe* probes) {
  constexpr hn::CappedTag<int16_t, 16> kWorths;
  constexpr hn::CappedTag<uint64_t, 8> kProbes;
  static_assert(offsetof(Probe, strip) == 0 && std::endian::native == std::endian::little);
  auto next = hn::Iota(kProbes, std::bit_cast<uint64_t>(first));
  for (size_t count = 0;;) {
#pragma GCC unroll 4
    for (size_t i = 0; i < hn::MaxLanes(kWorths); i += hn::MaxLanes(kProbes)) {
      hn::StoreU(hn::BitCast(kBytes, next), kBytes, reinterpret_cast<uint8_t*>(probes + count + i));
      next = hn::Add(next, hn::Set(kProbes, hn::Lanes(kProbes)));
    }
    const size_t more = std::countr_one(hn::BitsFromMask(
        kWorths, hn::Ge(hn::LoadU(kWorths, worths + first.strip + count), hn::Set(kWorths, least))));
    const size_t before = std::exchange(count, std::min(most, count + more));
    if (count < before + hn::Lanes(kWorths)) return count;
  }
}

// Writes kMostLists times the query plus the list from `first`, for each list that a query wants.
HWY_INLINE size_t ListVisits(const Strips& strips, size_t first, size_t size,
                             std::span<const ProbeTerms> queries, size_t first_query, int16_t* visits) {
  constexpr hn::CappedTag<int16_t, kWindow> kWorths;
  static_assert(kMostQueries * ProbeBlock::kMostLists <= 1U << 16U);
  const int16_t* const worths = strips.list_worths() + first;
  size_t count = 0;
  for (size_t query = first_query; query < queries.size(); ++query) {
    const int16_t* const reaches = queries[query].reaches + first;
    const auto least = hn::Set(kWorths, queries[query].least_depth);
    for (size_t i = 0; i < size; i += hn::Lanes(kWorths)) {
      __builtin_prefetch(reaches + size + i + kWindow - 1);
      const auto depths = hn::SaturatedAdd(hn::LoadU(kWorths, reaches + i), hn::LoadU(kWorths, worths + i));
      count +=
          KeepLanes(kWorths, hn::Iota(kWorths, static_cast<int16_t>((query * ProbeBlock::kMostLists) + i)),
                    hn::And(hn::Ge(depths, least), hn::FirstN(kWorths, size - i)), visits + count);
    }
  }
  return count;
}

void ListProbes(const Strips& strips, size_t first, size_t end, std::span<const ProbeTerms> queries,
                size_t first_query, ProbeBlock& block) {
  constexpr size_t kQueriesAtOnce = 128;
  const Strips::List* const lists = &strips.ListAt(first);
  const int16_t* const worths = strips.worths();
  block.Reserve(strips.CountIn(first, end), queries.size() - first_query);
  Probe* next = block.probes.data();
  std::array<uint32_t, ProbeBlock::kMostLists> read{};
  std::array<int16_t, (kQueriesAtOnce * ProbeBlock::kMostLists) + kWindow> visits;
  for (; first_query < queries.size(); first_query += kQueriesAtOnce) {
    const std::span some = queries.first(std::min(queries.size(), first_query + kQueriesAtOnce));
    for (const uint16_t visit :
         std::span(visits).first(ListVisits(strips, first, end - first, some, first_query, visits.data()))) {
      const size_t i = visit % ProbeBlock::kMostLists;
      const uint16_t query = visit / ProbeBlock::kMostLists;
      const ProbeTerms& terms = queries[query];
      const int reach = terms.reaches[first + i];
      const auto rise = static_cast<uint16_t>(terms.slope * RiseAt(reach + lists[i].middle_size));
      const uint32_t count = Repeat({lists[i].first, query, rise}, worths, lists[i].strips,
                                    static_cast<int16_t>(terms.least_depth - reach), next);
      next += count;
      read[i] = std::max(read[i], count);
    }
  }
  block.probes = {block.probes.data(), next};
  uint32_t* strip = block.strips.data();
  for (size_t i = 0; i < end - first; strip += read[i++]) {
    constexpr hn::CappedTag<uint32_t, 16> kStrips;
    for (size_t done = 0; done == 0 || done < read[i]; done += hn::Lanes(kStrips))
      hn::StoreU(hn::Iota(kStrips, lists[i].first + done), kStrips, strip + done);
  }
  block.strips = {block.strips.data(), strip};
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
    const size_t end = std::min(bytes, first + kPieceBytes);
#pragma GCC unroll 8
    for (size_t at = first; at < end; at += hn::MaxLanes(kBytes)) {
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

// A bit for each item whose signs pass.
HWY_INLINE uint32_t Passing(const Strip& strip, size_t sign_bytes, const ProbeTerms& query, uint16_t rise) {
  Totals totals;
  for (auto& total : totals) total = hn::Zero(kShorts);
  AddAgreements(strip.signs(), sign_bytes, query, totals);
  uint32_t lost = 0;
  for (size_t i = 0; i < kStripItems; i += kShortLanes) {
    const auto ratios = hn::ShiftLeft<8>(hn::PromoteTo(kShorts, hn::Load(kNarrow, &strip.ratios[i])));
    const auto rises = hn::MulHigh(ratios, hn::Set(kShorts, rise));
    const auto tested = hn::Ge(rises, hn::Set(kShorts, query.least_rise));
    const auto bars = hn::Add(rises, hn::Set(kShorts, query.base));
    lost |= hn::BitsFromMask(kShorts, hn::And(tested, hn::Lt(totals[i / kShortLanes], bars))) << i;
  }
  return lost ^ UINT16_MAX;
}

// Fetches the `coming` strips evenly, so that memory is busy all the time.
HWY_NOINLINE void TestSigns(const Strips& strips, auto stride, const ProbeTerms* queries,
                            std::span<const Probe> probes, std::span<const uint32_t> coming,
                            uint16_t* HWY_RESTRICT passed) {
  constexpr size_t kStep = 4;
  constexpr size_t kAhead = 8;  // probes, for the way from the second cache to the nearest
  const auto* const all = reinterpret_cast<const char*>(&strips.At(0));
  const size_t each = probes.empty() ? 0 : ((kStep * coming.size()) + probes.size() - 1) / probes.size();
  const auto fetch_one = [&](size_t strip) HWY_ATTR __attribute__((always_inline)) {
#pragma GCC unroll 5
    for (size_t at = 0; at < size_t{stride}; at += kLine) __builtin_prefetch(all + (strip * stride) + at);
  };
  const auto fetch = [&](size_t count) HWY_ATTR __attribute__((always_inline)) {
    for (const size_t strip : coming.first(count)) fetch_one(strip);
    coming = coming.subspan(count);
  };
  for (size_t i = 0; const Probe& probe : probes) {
    if (i % kStep == 0) fetch(std::min(each, coming.size()));
    fetch_one(probes[std::min(i + kAhead, probes.size() - 1)].strip);
    passed[i++] = Passing(*reinterpret_cast<const Strip*>(all + (probe.strip * stride)),
                          stride - sizeof(Strip), queries[probe.query], probe.rise);
  }
  fetch(coming.size());
}

// Takes the lowest bit of each probe, and queues those that have more. That has hardly a branch to
// mispredict.
HWY_NOINLINE void ListItems(const Strips& strips, std::span<const Probe> probes, uint16_t* passed,
                            std::vector<ProbedItem>& items) {
  constexpr hn::CappedTag<uint32_t, kStripItems> kNumbers;
  constexpr hn::Rebind<uint16_t, decltype(kNumbers)> kMasks;
  thread_local std::vector<uint32_t> room;
  room.resize(std::max(room.size(), probes.size() + kStripItems));
  uint32_t* const queue = room.data();
  size_t left = 0;
  auto counts = hn::Zero(kNumbers);
  std::fill_n(passed + probes.size(), kStripItems, 0);
  for (size_t i = 0; i < probes.size(); i += hn::Lanes(kNumbers)) {
    const auto bits = hn::PromoteTo(kNumbers, hn::LoadU(kMasks, passed + i));
    left += KeepLanes(kNumbers, hn::Iota(kNumbers, i), hn::Ne(bits, hn::Zero(kNumbers)), queue + left);
    counts = hn::Add(counts, hn::PopulationCount(bits));
  }
  items.resize(hn::ReduceSum(kNumbers, counts));
  ProbedItem* next = items.data();
  while (left > 0) {
    for (const uint32_t i : std::span(queue, std::exchange(left, 0))) {
      const Probe probe = probes[i];
      const uint32_t bits = passed[i];
      const size_t item = std::countr_zero(bits);
      const uint32_t ratio = strips.At(probe.strip).ratios[item];
      if (ratio == Strip::kPadded) continue;
      *next++ = {strips.PlaceOf(probe.strip, item), probe.query,
                 static_cast<uint16_t>(ratio * probe.rise / 256)};
      queue[left] = i;
      left += (passed[i] = bits & (bits - 1)) != 0 ? 1 : 0;
    }
  }
  items.resize(next - items.data());
}

HWY_NOINLINE void TestCodes(const LaneTiles& tiles, size_t axes, const ProbeTerms* queries,
                            std::vector<ProbedItem>& items) {
  const size_t ahead = std::min<size_t>(items.size(), 32);
  const auto fetch = [&, bytes = static_cast<ptrdiff_t>(CodeBytes(axes))](size_t i) HWY_ATTR {
    FetchSoon(tiles.OwnCodes(items[std::min(i, items.size() - 1)].place), bytes);
  };
  for (size_t i = 0; i < ahead; ++i) fetch(i);
  size_t kept = 0;
  for (size_t i = ahead; const ProbedItem item : items) {
    fetch(i++);
    const ProbeTerms& query = queries[item.query];
    const auto* const weights = reinterpret_cast<const int8_t*>(query.tables + (4 * axes));
    const int sum = WeighOwnCodes(tiles.OwnCodes(item.place), weights, axes);
    items[kept] = item;
    kept += static_cast<size_t>(item.rise < query.least_rise) |
            static_cast<size_t>(sum >= query.codes_base + (kRiseOfCodes * item.rise));
  }
  items.resize(kept);
}

size_t RunProbes(const Strips& strips, const LaneTiles& tiles, const ProbeTerms* queries,
                 std::span<const Probe> probes, std::span<const uint32_t> coming,
                 std::vector<ProbedItem>& items) {
  thread_local std::vector<uint16_t> passed;
  passed.resize(std::max(passed.size(), probes.size() + kStripItems));
  constexpr std::integral_constant<size_t, kStripItems * Strips::BytesForAnItem(1)>
      kUsual;  // is worth unrolling
  if (strips.stride() == kUsual) {
    TestSigns(strips, kUsual, queries, probes, coming, passed.data());
  } else {
    TestSigns(strips, strips.stride(), queries, probes, coming, passed.data());
  }
  ListItems(strips, probes, passed.data(), items);
  const size_t tested = items.size();
  TestCodes(tiles, 8 * (strips.stride() - sizeof(Strip)) / kStripItems, queries, items);
  return tested;
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(FillTables);
HWY_EXPORT(ListProbes);
HWY_EXPORT(RunProbes);

const std::array<float, 3 * kLevels> kRises = [] {
  std::array<float, 3 * kLevels> rises{};
  for (int depth = kLeastRiseDepth; float& rise : rises)
    rise = static_cast<float>(256. / Strip::kRatioUnit * CosineAt(kLevels - depth++));
  return rises;
}();

namespace {

// The second test is sharper, so it can forgive a little more at little cost.
constexpr double kFurtherDeviations = 0.2;

}  // namespace

ProbeTerms PrepareProbes(std::span<const double> coordinates, size_t rotated_dim, double deviations,
                         uint8_t* tables) {
  double total = 0;
  double most = kProbePiece / 2.;
  for (size_t first = 0; first < coordinates.size(); first += kProbePiece) {
    const std::span some = coordinates.subspan(first, std::min(kProbePiece, coordinates.size() - first));
    const double piece = std::transform_reduce(some.begin(), some.end(), 0., std::plus(),
                                               [](double z) { return std::abs(z); });
    total += piece;
    most = std::max(most, piece);
  }
  // Each of a piece's tables may round up by a half.
  const double scale = (UINT8_MAX - (kProbePiece / 8.)) / most;
  const int weight = HWY_DYNAMIC_DISPATCH(FillTables)(coordinates, scale, tables);
  const auto axes = static_cast<double>(coordinates.size());
  // From a code's mean square, and its mean product with the coordinate.
  const auto noise = [&](double square, double product) {
    return scale *
           std::sqrt(axes * (square - (product * product * axes / static_cast<double>(rotated_dim)))) / 2;
  };
  constexpr double kSignProduct = std::numbers::sqrt2 * std::numbers::inv_sqrtpi;
  const double slope = scale * axes * kSignProduct / 2;
  return {
      .tables = tables,
      .base =
          static_cast<uint16_t>(std::max(0., (scale * total / 2) - (deviations * noise(1, kSignProduct)))),
      .least_rise = static_cast<uint16_t>(slope * CosineAt(0)),
      .slope = static_cast<float>(slope),
      .codes_base =
          static_cast<int32_t>((1.5 * weight) - (4 * (deviations + kFurtherDeviations) * noise(3.74, 1.81)))};
}

void ProbeBlock::Reserve(size_t strip_count, size_t queries) {
  if (const size_t most = (strip_count * queries) + kWindow; most > most_probes_)
    probe_room_ = std::make_unique_for_overwrite<Probe[]>(most_probes_ = std::bit_ceil(most));
  strip_room_.resize(std::max(strip_room_.size(), strip_count + kWindow));
  probes = {probe_room_.get(), 0};
  strips = {strip_room_.data(), 0};
}

void ListProbes(const Strips& strips, size_t first_list, size_t end_list, std::span<const ProbeTerms> queries,
                size_t first_query, ProbeBlock& block) {
  HWY_DYNAMIC_DISPATCH(ListProbes)(strips, first_list, end_list, queries, first_query, block);
}

size_t RunProbes(const Strips& strips, const LaneTiles& tiles, const ProbeTerms* queries,
                 std::span<const Probe> probes, std::span<const uint32_t> coming,
                 std::vector<ProbedItem>& passed) {
  return HWY_DYNAMIC_DISPATCH(RunProbes)(strips, tiles, queries, probes, coming, passed);
}

}  // namespace genpin
#endif
