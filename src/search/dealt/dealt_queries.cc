#include "search/dealt/dealt_queries.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "search/dealt/query_kernels.h"

namespace genpin {
namespace {

// In depths. It is far more than any rounding adds.
constexpr float kMargin = 0.01F;

// The depth of a cosine, by its leading bits. That rounds it down, by at most a sixteenth of a depth.
constexpr float kLeastCosine = 0.125F;
constexpr uint32_t kDroppedBits = 13;
const auto kDepthsByBits = [] {
  std::array<uint8_t, (3U << (23 - kDroppedBits)) + 1> depths{};
  for (auto bits = std::bit_cast<uint32_t>(kLeastCosine); uint8_t& depth : depths) {
    depth = std::min(
        kDepths - 1,
        1 + static_cast<int>(kMargin - (kLevelsPerE * std::log(double{std::bit_cast<float>(bits)}))));
    bits += 1U << kDroppedBits;
  }
  return depths;
}();

}  // namespace

int DealtQueries::Query::Need(const Residual& item) const {
  return std::clamp(reaches[item.list] + item.size, 0, kDepths - 1);
}

int DealtQueries::Query::Has(const Residual& item, float score) const {
  const auto cosine =
      static_cast<float>((ProductUnder(score) - scores[item.list]) * inverse_length / item.radius);
  if (!(cosine >= kLeastCosine)) return kDepths - 1;
  return kDepthsByBits[(std::bit_cast<uint32_t>(std::min(1.F, cosine)) -
                        std::bit_cast<uint32_t>(kLeastCosine)) >>
                       kDroppedBits];
}

DealtQueries::DealtQueries(const ScanJob& job, const ListScorer& lists, const Rotation& rotation,
                           const Rulebook& rules)
    : queries_(job.size()),
      scores_(std::make_unique_for_overwrite<float[]>(job.size() * lists.stride())),
      // The last window may reach past the lists.
      reaches_(std::make_unique_for_overwrite<int16_t[]>(job.size() * (lists.stride() + kWindow))),
      bytes_(job.size() * ByteWidth(rotation.dim())),
      shorts_(bytes_.size()),
      probe_tables_(rules.lossy() ? job.size() * ByteWidth(rotation.axes() * kTableBytesForAnAxis) : 0),
      reach_terms_(job.size()),
      scored_(lists.stride() / ListPanel::kLists) {
  const size_t dim = rotation.dim();
  const size_t stride = lists.stride();
  const MatrixView units = ViewOf({job.vector(0), job.size() * dim}, dim);
  const auto [coordinates, lengths] = rotation.Rotate(units);
  rounded_ = lists.Round(units);
  std::vector<float> direction(dim);
  const int range = RowKernelsHere().query_range;
  for (size_t i = 0; i < job.size(); ++i) {
    const QueryHeader& header = job.header(i);
    // Each shard's rotation gives the length with another rounding, which this takes off again.
    const double length = std::max(static_cast<float>(lengths[static_cast<Eigen::Index>(i)]), 1e-30F);
    const bool probes = rules.Of(job, i) == nullptr;
    const int extra = probes ? 0 : rules.ExtraDepthOf(header);
    const int least_depth = header.end_level < kLevels ? kLevels - header.end_level + extra : 0;
    reach_terms_[i] = {ProductUnder(header.threshold),
                       static_cast<float>((kLevelsPerE * std::log(length)) + kMargin + extra)};
    int16_t* const reaches = &reaches_[i * (stride + kWindow)];
    std::fill_n(reaches + stride, kWindow, 0);
    int8_t* const bytes = &bytes_[i * ByteWidth(dim)];
    const float scale = ByteScale(RowOf(units, i), range);
    queries_[i] = {&scores_[i * stride],
                   reaches,
                   bytes,
                   1 / scale,
                   RoundToBytes(RowOf(units, i), scale, bytes),
                   1 / std::max(lengths[static_cast<Eigen::Index>(i)], 1e-30),
                   static_cast<float>(Normalise(RowOf(units, i), direction.data())),
                   static_cast<uint8_t>(std::clamp(least_depth, 0, UINT8_MAX))};
    queries_[i].fine = RoundFinely(RowOf(units, i), queries_[i].scores, &shorts_[i * ByteWidth(dim)]);
    if (!probes) continue;
    queries_[i].probe = PrepareProbes(RowOf(coordinates, i), RotatedDim(dim), rules.ProbeMarginOf(header),
                                      &probe_tables_[i * ByteWidth(rotation.axes() * kTableBytesForAnAxis)]);
    queries_[i].probe.least_depth = queries_[i].least_depth;
    queries_[i].probe.reaches = queries_[i].reaches;
  }
  // Probes read them all.
  if (rules.probed()) ScoreLists(lists, 0, stride);
}

size_t DealtQueries::ScoreLists(const ListScorer& lists, size_t first, size_t end) const {
  constexpr size_t kPanel = ListPanel::kLists;
  const size_t stride = lists.stride();
  for (first -= first % kPanel; first < std::min(end, stride); first += kPanel) {
    absl::call_once(scored_[first / kPanel], [&] {
      lists.Score(rounded_, first / kPanel, scores_.get());
      for (size_t i = 0; i < queries_.size(); ++i) {
        FindReaches({&scores_[(i * stride) + first], kPanel}, reach_terms_[i].threshold,
                    reach_terms_[i].offset, &reaches_[(i * (stride + kWindow)) + first]);
      }
    });
  }
  return first < stride ? first : SIZE_MAX;
}

RotatedQueries* DealtQueries::Claim(uint32_t group) const {
  Place& place = PlaceOf(group);
  if (place.claimed.load(std::memory_order_relaxed) || place.claimed.exchange(true)) return nullptr;
  place.rotated = std::make_unique<RotatedQueries>();
  return place.rotated.get();
}

}  // namespace genpin
