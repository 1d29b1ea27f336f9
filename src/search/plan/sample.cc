#include "search/plan/sample.h"

#include <algorithm>
#include <utility>

#include "base/parallel_try.h"
#include "base/status.h"
#include "search/plan/tie_breaker.h"

namespace genpin {
namespace {

// Nothing is promised of this search, so its rotation need not be secret.
constexpr uint64_t kSeed = 0x5a3b1e0f7c9d2468;
// The bound is some times too cautious. Looks this loose let 2% more items reach a threshold than careful
// ones do, and read a third less.
constexpr double kMissChance = 0.9;
// One query reads alone, so codes and rows both come from memory, a line at a time.
float RowCost(size_t dim) { return (1 + (static_cast<float>(ByteWidth(dim)) / 64)); }
// A find of the mean weight raises the threshold, which saves about this share of the whole scan, in visits
// to the sample.
constexpr float kWorthOfAFind = 1.F / 1400;

}  // namespace

absl::StatusOr<Sample> Sample::Build(const Items& items, const pb::SearchSettings& settings,
                                     size_t catalog_items) {
  ASSIGN_OR_RETURN(Rotation rotation, Rotation::Make(items.dim, kSeed, settings));
  ASSIGN_OR_RETURN(Tiles tiles, Tiles::Build(items, rotation));
  Sample sample(std::move(rotation), std::move(tiles), items, CosineSpread(settings, items.dim),
                catalog_items);
  RETURN_IF_ERROR(sample.FillPlaces(items));
  return sample;
}

// If the shards' lists are not known, the sample's own stand for them.
absl::Status Sample::FillPlaces(const Items& items) {
  const bool known = !items.sampling.lists.empty();
  const std::span lists = known ? items.sampling.lists : items.runs;
  lists_ = ViewOf(known ? items.sampling.centroids : items.centroids, items.dim);
  ASSIGN_OR_RETURN(memory_, Pages::Allocate(tiles_.items().size() * sizeof(Place)));
  std::span memory = memory_.bytes();
  places_ = Carve<Place>(memory, tiles_.items().size());
  return ParallelTry(tiles_.all().size(), [&](size_t tile) {
    const std::span members = tiles_.items().subspan(tile * kTileItems, kTileItems);
    RowMajor<double> residuals = items.RowsOf(members).cast<double>();
    for (Eigen::Index i = 0; const uint32_t item : members)
      residuals.row(i++) -= lists_.row(lists[item]).cast<double>();
    const Eigen::VectorXf radii = rotation_.Map(residuals).rowwise().norm().cast<float>();
    for (Eigen::Index i = 0; const uint32_t item : members) {
      places_[(tile * kTileItems) + i] = {items.ids[item], item, weights_[item], lists[item], radii[i]};
      ++i;
    }
    return absl::OkStatus();
  });
}

Sample::Sample(Rotation rotation, Tiles tiles, const Items& items, float cosine_spread, size_t catalog_items)
    : rotation_(std::move(rotation)),
      tiles_(std::move(tiles)),
      attributes_(items.attributes.Copied(), tiles_.items(), tiles_.every_item()),
      size_(items.size()),
      mean_weight_(static_cast<float>(catalog_items) / static_cast<float>(std::max<size_t>(1, size_))),
      centroids_(tiles_.centroids().transpose()),
      order_tiles_(TileOrder::TilesOf(tiles_)),
      tie_breaker_(TieBreaker(items)),
      cosine_spread_(cosine_spread),
      patience_(static_cast<size_t>(kWorthOfAFind * static_cast<float>(catalog_items) / kTileItems)),
      plan_(rotation_.dim(), kMissChance, cosine_spread, {RowCost(tiles_.dim())}) {
  weights_.assign(items.sampling.weights.begin(), items.sampling.weights.end());
  weights_.resize(size_, mean_weight_);
  plan_.ShareBars(rotation_.dim());
}

SampleQueries Sample::Prepare(MatrixView units) const {
  SampleQueries prepared;
  prepared.coded_ = PreparedQueries(units, rotation_, plan_, [](size_t) { return 1; });
  // The centroids are read once for all queries.
  prepared.run_scores_.resize(units.rows() * centroids_.stride());
  if (units.rows() > 0) centroids_.Multiply(units.data(), units.rows(), prepared.run_scores_.data());
  for (size_t i = 0; std::cmp_less(i, units.rows()); ++i) {
    prepared.all_.push_back(
        {prepared.coded_[i],
         std::span(prepared.run_scores_).subspan(i * centroids_.stride(), tiles_.runs().size())});
  }
  return prepared;
}

Eligibility Sample::Hide(absl::FunctionRef<bool(int64_t)> hide) const {
  std::vector<int64_t> ids(size_);
  for (const Place& place : places_) ids[place.item] = place.id;
  return tiles_.Hide([&](uint32_t item) { return hide(ids[item]); });
}

std::optional<size_t> FindsFor(HeadCount::Goal goal, std::span<const Sample::Find> finds,
                               std::span<const uint8_t> excluded) {
  HeadCount count;
  for (size_t i = 0; i < finds.size(); ++i) {
    if (i < excluded.size() && excluded[i] != 0) continue;
    count.Add(finds[i].weight);
    if (count.Meets(goal)) return i + 1;
  }
  return std::nullopt;
}

}  // namespace genpin
