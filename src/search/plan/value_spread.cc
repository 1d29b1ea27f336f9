#include "search/plan/value_spread.h"

#include <algorithm>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

constexpr double kLargestShare = 1. / 32;      // of a bin
constexpr uint64_t kSign = uint64_t{1} << 63;  // Flipping it orders Values as unsigned numbers.

std::vector<ValueSpread::Bin> BinsOf(const Column& column, const Sample& sample) {
  std::vector<hwy::K64V64> held;
  held.reserve(column.size());
  double all = 0;
  double left = 0;
  for (uint32_t item = 0; item < column.size(); ++item) {
    all += sample.weight(item);
    if (column[item].size() != 1) continue;
    held.push_back({.value = item, .key = static_cast<uint64_t>(column[item][0]) ^ kSign});
    left += sample.weight(item);
  }
  hwy::VQSort(held.data(), held.size(), hwy::SortAscending());
  std::vector<ValueSpread::Bin> bins;
  double before = 0;
  double room = 0;  // in the last bin
  for (const hwy::K64V64& one : held) {
    const auto value = static_cast<Value>(one.key ^ kSign);
    const double weight = sample.weight(one.value);
    if (weight > room) {
      bins.push_back({value, value, 0});
      room = std::min({before, left / 2, kLargestShare * all});
    }
    bins.back().high = value;
    bins.back().share += weight / all;
    room -= weight;
    before += weight;
    left -= weight;
  }
  return bins;
}

}  // namespace

ValueSpread::ValueSpread(const Sample& sample) {
  const Attributes& attributes = sample.attributes().attributes();
  for (const pb::Attribute& attribute : attributes.schema) {
    const Column& column = attributes.columns[bins_.size()];
    bins_.push_back(TakesRanges(attribute) ? BinsOf(column, sample) : std::vector<Bin>());
    peaks_.push_back(TakesRanges(attribute) ? PeaksOf(column, sample) : std::vector<Peak>());
    peaks_.back().push_back({INT64_MIN, 1});
  }
}

// The sample keeps the same items apart as the shards do, so its tiles stand for theirs.
std::vector<ValueSpread::Peak> ValueSpread::PeaksOf(const Column& column, const Sample& sample) {
  const Tiles& tiles = sample.tiles();
  std::vector<Peak> peaks(tiles.all().size(), {INT64_MIN, 0});
  double all = 0;
  for (size_t place = 0; place < tiles.items().size(); ++place) {
    if (!tiles.every_item().Admits(place / kTileItems, place % kTileItems)) continue;
    const uint32_t item = tiles.items()[place];
    Peak& peak = peaks[place / kTileItems];
    if (column[item].size() == 1) peak.value = std::max(peak.value, column[item][0]);
    peak.share += sample.weight(item);
    all += sample.weight(item);
  }
  std::ranges::sort(peaks, std::greater(), &Peak::value);
  for (double before = 0; Peak& peak : peaks) peak.share = before += peak.share / all;
  return peaks;
}

double ValueSpread::TilesReaching(uint32_t attribute, Value min) const {
  const std::vector<Peak>& peaks = peaks_[attribute];
  const auto end = std::ranges::upper_bound(peaks, min, std::greater(), &Peak::value);
  return end == peaks.begin() ? 0 : std::prev(end)->share;
}

Value ValueSpread::PeakOfShare(uint32_t attribute, double share) const {
  return std::ranges::lower_bound(peaks_[attribute], share, {}, &Peak::share)->value;
}

}  // namespace genpin
