#include "search/build/weighted_sample.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/threads.h"
#include "search/format/runs.h"

namespace genpin {
namespace {

constexpr Eigen::Index kMostJudged = 1 << 25;  // values
constexpr size_t kMostQueries = 2048;
constexpr double kUsualCount = 200;
// The shares of the items that lie above the lowest edge between grades, and above the highest.
constexpr double kAboveLowest = 0.8;
constexpr double kAboveHighest = 0.001;
// Each kind is taken to have been among the best so many more times, and expected there as often.
constexpr double kImaginedHits = 3;
// The root would be best, but users favour the same kinds more than items do.
constexpr double kPower = 0.7;
// No item's chance is under this share of the mean. That bounds the harm to users who want other kinds.
constexpr float kLeastRate = 0.25F;
// Nor is a recent item's under this. A request for those alone takes its best from far down the ranking.
constexpr float kLeastRecentRate = 2;

// A build has no users, so some of the items ask for the `count` others that score best.
std::vector<uint32_t> BestForOneAnother(const Matrix& items, size_t count) {
  constexpr size_t kAtOnce = PackedMatrix<float>::kPanel;
  constexpr size_t kRows = 96;
  const size_t size = items.rows();
  const size_t queries = std::min(kMostQueries, size) / kAtOnce * kAtOnce;
  using Scored = std::pair<float, uint32_t>;
  std::vector<std::vector<Scored>> heaps(queries);
  ParallelFor(queries / kAtOnce, [&](size_t block) {
    const auto asker = [&](size_t i) { return ((block * kAtOnce) + i) * size / queries; };
    Matrix units(kAtOnce, items.cols());
    Eigen::Array<float, 1, kAtOnce> least;
    for (Eigen::Index i = 0; i < least.size(); ++i)
      least[i] = Normalise(RowOf(items, asker(i)), units.row(i).data()) > 0 ? -INFINITY : INFINITY;
    const PackedMatrix<float> packed(units.transpose());
    Matrix scores(kRows, kAtOnce);
    for (size_t item = 0; item < size; ++item) {
      if (item % kRows == 0)
        packed.Multiply(RowOf(items, item).data(), std::min(kRows, size - item), scores.data());
      const Eigen::Map<const decltype(least)> own(RowOf(scores, item % kRows).data());
      if (!((own - least).maxCoeff() > 0)) continue;
      for (Eigen::Index i = 0; i < least.size(); ++i) {
        if (!(own[i] > least[i]) || item == asker(i)) continue;
        std::vector<Scored>& heap = heaps[(block * kAtOnce) + i];
        heap.emplace_back(own[i], item);
        std::ranges::push_heap(heap, std::greater());
        if (heap.size() <= count) continue;
        std::ranges::pop_heap(heap, std::greater());
        heap.pop_back();
        least[i] = heap.front().first;
      }
    }
  });
  std::vector<uint32_t> best;
  for (const std::vector<Scored>& heap : heaps)
    std::ranges::transform(heap, std::back_inserter(best), &Scored::second);
  return best;
}

}  // namespace

WeightedSample::WeightedSample(MatrixView even, std::span<const uint32_t> even_items,
                               const Partition& partition, const Lists& lists)
    : partition_(partition), lists_(lists), directions_(lists.centroids()), kinds_(partition.of_item.size()) {
  for (auto row : directions_.rowwise()) Normalise(Flat(row), row.data());
  const Eigen::Index step = ((even.size() - 1) / kMostJudged) + 1;
  const Matrix judged = even(Eigen::seq(0, Eigen::placeholders::last, step), Eigen::placeholders::all);
  const auto size = static_cast<double>(judged.rows());
  std::vector<Part> parts(judged.rows());
  for (size_t i = 0; i < parts.size(); ++i) parts[i] = partition.of_item[even_items[i * step]];
  std::vector<Lengths> lengths;
  for (const Nearest& nearest : lists.AssignAll(ViewOf(Flat(judged), judged.cols()), parts))
    lengths.push_back(LengthsOf(RowOf(judged, lengths.size()), nearest));
  for (size_t side = 0; side < edges_.size(); ++side) {
    std::vector<float> values(lengths.size());
    std::ranges::transform(lengths, values.begin(), [&](const Lengths& own) { return own[side]; });
    std::ranges::sort(values, std::greater());
    for (double edge = 0; float& value : edges_[side]) {
      const double above = kAboveLowest * std::pow(kAboveHighest / kAboveLowest, edge++ / (kGrades - 2));
      value = values[static_cast<size_t>(above * size)];
    }
  }

  std::array<double, kGrades * kGrades> shares{};
  std::array<double, kGrades * kGrades> hits{};
  for (const Lengths& own : lengths) shares[KindOf(own)] += 1 / size;
  const std::vector<uint32_t> best = BestForOneAnother(
      judged, static_cast<size_t>(std::ceil(kUsualCount * size / static_cast<double>(kinds_.size()))));
  for (const uint32_t item : best) ++hits[KindOf(lengths[item])];
  for (size_t kind = 0; kind < rates_.size(); ++kind) {
    const double expected = shares[kind] * static_cast<double>(best.size());
    rates_[kind] =
        static_cast<float>(std::pow((hits[kind] + kImaginedHits) / (expected + kImaginedHits), kPower));
  }
  const auto mean = static_cast<float>(std::inner_product(shares.begin(), shares.end(), rates_.begin(), 0.));
  for (float& rate : rates_) rate = std::max(kLeastRate, rate / mean);
}

WeightedSample::Lengths WeightedSample::LengthsOf(std::span<const float> row, const Nearest& nearest) const {
  return {Dot(row.data(), row.data(), row.size()),
          Dot(row.data(), RowOf(directions_, nearest.centroid).data(), row.size())};
}

uint8_t WeightedSample::KindOf(const Lengths& lengths) const {
  const auto grade = [&](size_t side) {
    return std::ranges::count_if(edges_[side], [&](float edge) { return lengths[side] > edge; });
  };
  return static_cast<uint8_t>((grade(0) * kGrades) + grade(1));
}

void WeightedSample::Classify(size_t first, MatrixView rows, std::span<const Nearest> nearest) {
  for (size_t row = 0; row < nearest.size(); ++row)
    kinds_[first + row] = KindOf(LengthsOf(RowOf(rows, row), nearest[row]));
}

// Each item waits a random time, which is shorter at a higher rate, and the first are taken.
void WeightedSample::Draw(size_t count, uint64_t seed) {
  const auto rate = [&](size_t item) {
    return std::max(rates_[kinds_[item]],
                    partition_.of_item[item] >= partition_.first_recent ? kLeastRecentRate : 0);
  };
  const auto for_each_wait = [&](auto take) {
    std::mt19937_64 random(seed);
    std::uniform_real_distribution<double> uniform;
    for (size_t item = 0; item < kinds_.size(); ++item) take(item, uniform(random) / rate(item));
  };
  std::vector<double> first;
  double end = INFINITY;  // the wait of the first that is not taken
  const auto cut = [&] {
    if (first.size() <= count) return;
    std::ranges::nth_element(first, first.begin() + static_cast<ptrdiff_t>(count));
    end = first[count];
    first.resize(count);
  };
  for_each_wait([&](size_t, double wait) {
    if (wait < end) first.push_back(wait);
    if (first.size() > 2 * count) cut();
  });
  cut();
  for_each_wait([&](size_t item, double wait) {
    if (wait >= end) return;
    chosen_.push_back(item);
    weights_.push_back(static_cast<float>(std::max(1., 1 / (end * rate(item)))));
  });
  kinds_ = {};
  rows_.resize(chosen_.size() * directions_.cols());
}

void WeightedSample::Collect(size_t first, MatrixView rows) {
  for (auto item = std::ranges::lower_bound(chosen_, first);
       item < chosen_.end() && *item < first + rows.rows(); ++item)
    std::ranges::copy(RowOf(rows, *item - first), &rows_[(item - chosen_.begin()) * rows.cols()]);
}

Items WeightedSample::Finish(std::span<const int64_t> ids, const Attributes& attributes) && {
  std::vector<int64_t> own(chosen_.size());
  std::ranges::transform(chosen_, own.begin(), [&](uint32_t item) { return ids[item]; });
  Items sample{.dim = static_cast<size_t>(directions_.cols()), .attributes = attributes.Select(chosen_)};
  sample.attributes.texts = {};
  sample.rows = sample.Keep(std::move(rows_));
  sample.ids = sample.Keep(std::move(own));
  std::vector<uint32_t> own_lists;
  std::ranges::transform(lists_.AssignAll(ViewOf(sample.rows.float32(), sample.dim), partition_.Of(chosen_)),
                         std::back_inserter(own_lists), &Nearest::centroid);
  const std::span centroids = Flat(lists_.centroids());
  sample.sampling = {sample.Keep(std::move(weights_)), sample.Keep(std::move(own_lists)),
                     sample.Keep(std::vector(centroids.begin(), centroids.end()))};
  CutIntoRuns(sample);
  return sample;
}

void WeightedSample::CutIntoRuns(Items& sample) const {
  std::vector<Part> parts = partition_.Of(chosen_);
  // A sample that is split by value too gives plain requests lower thresholds.
  for (Part& part : parts) part = part >= partition_.first_recent ? 1 : 0;
  std::array<size_t, 2> counts{};
  for (const Part part : parts) ++counts[part];
  for (size_t& count : counts) count /= kSampleListItems;
  const MatrixView rows = ViewOf(sample.rows.float32(), sample.dim);
  const Lists own(rows, parts, counts);
  sample.CutIntoRuns(own.centroids(), own.AssignAll(rows, parts));
}

}  // namespace genpin
