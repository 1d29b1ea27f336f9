#include "search/plan/sample.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"
#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

// Each look may lose a tenth of this, of the items that barely reach the score sought.
constexpr double kMissChance = 2;
// One query reads alone, so columns and rows both come from memory, a line at a time.
float RowCost(size_t dim) { return (1 + (static_cast<float>(ByteWidth(dim)) / 64)); }
// In standard deviations of a tile's scores: its best item's usual lead, and the least that is looked for.
constexpr float kUsualLead = 2.5;
constexpr float kLeastLead = 2.5;
// A find raises the threshold, which saves about this share of the whole scan, in visits to the sample. The
// search ends when it has gone that long without one.
constexpr float kWorthOfAFind = 1.F / 700;
constexpr size_t kLeastPatience = 6;

}  // namespace

// Visits the tiles one at a time, the most promising first. It works on three at once, since each step waits
// for memory: one's columns are on the way, one is looked at, and one has its rows scored.
class Sample::Search {
 public:
  using Eligible = absl::FunctionRef<bool(int64_t)>;

  Cut Run(const Sample& sample, size_t rank, float share, std::span<const float> unit, const Picks& picks,
          Eligible eligible) {
    sample_ = &sample;
    rank_ = rank;
    bytes_.assign(ByteWidth(unit.size()), 0);
    query_ = PreparedQuery(unit, picks, bytes_.data());
    best_.clear();
    OrderTiles(unit);

    size_t fruitless = 0;
    passed_count_ = 0;
    for (size_t next = 0; next < order_.size(); ++next) {
      if (next + 1 < order_.size()) FetchColumns(order_[next + 1].value);
      const size_t passing = LookAt(order_[next].value);
      fruitless = ScoreRows(eligible) || best_.size() < rank_ ? 0 : fruitless + 1;
      passed_.swap(passing_);
      passed_count_ = passing;
      if (fruitless >= sample.patience_) break;
    }
    ScoreRows(eligible);
    return {Threshold(), share < 1 && best_.size() == rank_ ? MostNeeded(share) : kEveryTile};
  }

 private:
  const Tiles& tiles() const { return sample_->tiles_; }
  float Threshold() const { return best_.size() < rank_ ? kNoThreshold : best_.front(); }

  void OrderTiles(std::span<const float> unit) {
    const float lead = kUsualLead * sample_->cosine_spread_ / query_.inverse_length;
    centroid_scores_.resize(tiles().runs().size());
    for (size_t run = 0; run < centroid_scores_.size(); ++run)
      centroid_scores_[run] = Dot(unit.data(), RowOf(tiles().centroids(), run).data(), unit.size());
    order_.resize(sample_->run_of_tile_.size());
    for (uint32_t tile = 0; tile < order_.size(); ++tile) {
      const float promise =
          centroid_scores_[sample_->run_of_tile_[tile]] + (lead / tiles().inverse_radii()[tile]);
      order_[tile] = {.value = tile, .key = OrderedBits(promise)};
    }
    hwy::VQSort(order_.data(), order_.size(), hwy::SortDescending());
  }

  float NeededCosine(size_t tile) const {
    const float need = Threshold() - centroid_scores_[sample_->run_of_tile_[tile]];
    return std::max(kLeastLead * sample_->cosine_spread_,
                    need * query_.inverse_length * tiles().inverse_radii()[tile]);
  }

  float MostNeeded(float share) {
    for (hwy::K32V32& tile : order_) tile.key = OrderedBits(NeededCosine(tile.value));
    const auto last = static_cast<size_t>(share * static_cast<float>(order_.size()));
    hwy::VQSelect(order_.data(), order_.size(), last, hwy::SortAscending());
    return NeededCosine(order_[last].value);
  }

  void FetchColumns(size_t tile) const {
    const size_t columns = sample_->looks_.For(NeededCosine(tile)).steps * kStepPlanes;
    for (size_t i = 0; i < columns; ++i)
      __builtin_prefetch(tiles().Columns(tile)->words.data() + query_.columns[i], 0, 2);
  }

  size_t LookAt(size_t tile) {
    const float needed = NeededCosine(tile);
    // Until there is a threshold, `needed` is only a guess, and an item left out may be all that is lacking.
    const bool starved = best_.size() < rank_ && tile != order_[0].value && tile != order_[1].value;
    const Visit visit{query_.columns.data(), 0, starved ? Look() : sample_->looks_.For(needed)};
    const size_t count = LookAtTile(tiles().Columns(tile), tiles().padding()[tile], tile * kTileItems,
                                    {&visit, 1}, {}, passing_.data());
    for (const Pair& pair : std::span(passing_).first(count)) {
      for (size_t at = 0; at < bytes_.size(); at += 64)
        __builtin_prefetch(tiles().rows() + (pair.place * bytes_.size()) + at, 0, 2);
      __builtin_prefetch(&tiles().row_scales()[pair.place], 0, 2);
    }
    return count;
  }

  // Returns whether any of them is now among the best.
  bool ScoreRows(Eligible eligible) {
    if (passed_count_ == 0) return false;
    const std::span pairs = std::span(passed_).first(passed_count_);
    const int8_t* bytes = bytes_.data();
    MultiplyPairs(tiles().rows(), &bytes, bytes_.size(), pairs, products_.data());
    const size_t run_number = sample_->run_of_tile_[pairs[0].place / kTileItems];
    const Tiles::Run& run = tiles().runs()[run_number];
    // Three standard deviations of the rounding, or copies of the item would often score below it.
    const float deviations = std::min(1.F, 3 / std::sqrt(static_cast<float>(tiles().dim())));
    const float base = centroid_scores_[run_number] - run.score_error -
                       (deviations * query_.rounding.error * query_.rounding.scale * run.longest_row);
    bool found = false;
    for (size_t i = 0; i < pairs.size(); ++i) {
      const auto product = static_cast<float>(products_[i] - query_.product_bias());
      const float score = base + (((product * query_.rounding.scale) - (deviations * run.row_error)) *
                                  tiles().row_scales()[pairs[i].place]);
      if (!(score > Threshold()) || !eligible(sample_->ids_[tiles().items()[pairs[i].place]])) continue;
      if (best_.size() == rank_) {
        std::ranges::pop_heap(best_, std::greater());
        best_.pop_back();
      }
      best_.push_back(score);
      std::ranges::push_heap(best_, std::greater());
      found = true;
    }
    return found;
  }

  PreparedQuery query_;
  const Sample* sample_ = nullptr;
  size_t rank_ = 0;
  hwy::AlignedVector<int8_t> bytes_;
  std::vector<float> centroid_scores_;
  std::vector<hwy::K32V32> order_;
  std::vector<float> best_;  // a heap, with the lowest first
  std::vector<Pair> passing_ = std::vector<Pair>(kTileItems + kPairsPadding);
  std::vector<Pair> passed_ = passing_;
  size_t passed_count_ = 0;
  std::array<int32_t, kTileItems + kPairsPadding> products_;
};

absl::StatusOr<Sample> Sample::Build(const Items& items, const Hyperplanes& planes, float cosine_spread,
                                     size_t catalog_items) {
  ASSIGN_OR_RETURN(Tiles tiles, Tiles::Build(items, planes));
  return Sample(std::move(tiles), {items.ids.begin(), items.ids.end()}, cosine_spread, catalog_items);
}

Sample::Sample(Tiles tiles, std::vector<int64_t> ids, float cosine_spread, size_t catalog_items)
    : tiles_(std::move(tiles)),
      ids_(std::move(ids)),
      cosine_spread_(cosine_spread),
      patience_(
          std::max(kLeastPatience,
                   static_cast<size_t>(kWorthOfAFind * static_cast<float>(catalog_items) / kTileItems))),
      looks_(Bars::For(kMissChance), tiles_.dim(), cosine_spread, RowCost(tiles_.dim())) {
  for (uint32_t run = 0; run < tiles_.runs().size(); ++run)
    run_of_tile_.insert(run_of_tile_.end(), tiles_.runs()[run].tiles, run);
}

Sample::Cut Sample::CutAt(size_t rank, float share, std::span<const float> unit, const Picks& picks,
                          absl::FunctionRef<bool(int64_t)> eligible) const {
  thread_local Search search;
  return rank > size() ? Cut() : search.Run(*this, rank, share, unit, picks, eligible);
}

}  // namespace genpin
