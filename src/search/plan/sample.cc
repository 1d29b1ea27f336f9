#include "search/plan/sample.h"

#include <algorithm>
#include <cmath>

#include "base/parallel_try.h"
#include "base/status.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/plan/leaders.h"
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
// In standard deviations of a tile's scores: its best item's usual lead, and the least that is looked for.
constexpr float kUsualLead = 1.6;
constexpr float kLeastLead = 1.5;
// A find of the mean weight raises the threshold, which saves about this share of the whole scan, in visits
// to the sample. The search ends when it has spent that many more than its latest finds have earned.
constexpr float kWorthOfAFind = 1.F / 1400;
constexpr size_t kLeastPatience = 10;
// Beyond this goal a find is one of many, and is worth less, down to that share.
constexpr double kUsualGoal = 600;
constexpr double kLeastWorth = 0.4;
constexpr size_t kCheaperScan = 4;  // so many times, if it leaves tiles out
constexpr size_t kGuesses = 4;
constexpr size_t kFetchedAhead = 2;  // tiles

int LevelAt(float cosine) {
  return kLevels + static_cast<int>(std::floor(kLevelsPerE * std::log(std::clamp(cosine, 1e-3F, 1.F))));
}

}  // namespace

// Visits the tiles one at a time, the most promising first. It works on several at once, since each step
// waits for memory: the next ones' codes are on the way, one is looked at, and one has its rows scored.
class Sample::Search {
 public:
  Cut Run(const Sample& sample, Goal goal, float share, std::span<const float> unit,
          const PreparedQueries::Query& query, IdCheck check, const Eligibility* eligible) {
    sample_ = &sample;
    eligible_ = eligible == nullptr ? &tiles().every_item() : eligible;
    query_ = &query;
    goal_ = &goal;
    OrderTiles(unit);
    if (eligible_ != &tiles().every_item())
      std::erase_if(order_, [&](hwy::K32V32 tile) { return eligible_->HidesAllOf(tile.value); });
    leaders_.Reset(goal);
    const double worth = std::clamp(std::sqrt(kUsualGoal / goal.items), kLeastWorth, 1.);
    patience_ = static_cast<size_t>(worth * static_cast<double>(sample.patience_));
    patience_ = std::max(kLeastPatience, patience_ / (share < 1 ? kCheaperScan : 1));
    if (goal.thinned) patience_ += kLeastPatience;
    least_cosine_ = goal.thinned ? 0 : kLeastLead * sample.cosine_spread_;
    const size_t visited = VisitTiles(kGuesses, check);
    // In a small sample the items sought lead by less, and most were left out. Their score is at least this.
    if (!goal.thinned && !order_.empty() && NeededCosine(TileAt(visited / 4)) <= least_cosine_) {
      leaders_.Reset(goal, leaders_.Finish());
      least_cosine_ = 0;
      VisitTiles(0, check);
    }
    const float threshold = leaders_.Finish();
    Describe(unit, threshold);
    return {threshold,
            static_cast<int16_t>(share < 1 && Threshold() != kNoThreshold ? EndLevel(share) : kLevels),
            best_};
  }

 private:
  struct Pairs {
    size_t tile = 0;
    size_t count = 0;
    std::vector<Pair> all = std::vector<Pair>(kTileItems + kPadding);
  };

  const Tiles& tiles() const { return sample_->tiles_; }
  float Threshold() const { return leaders_.least(); }

  void Describe(std::span<const float> unit, float threshold) {
    best_.clear();
    lists_.clear();
    for (const Leaders::Entry& entry : leaders_.entries()) {
      const Place& place = sample_->places_[entry.place];
      best_.push_back({.id = place.id,
                       .item = place.item,
                       .score = std::max(threshold, entry.score - entry.slack),
                       .reach = place.radius / query_->inverse_length,
                       .weight = entry.weight});
      lists_.push_back(RowOf(sample_->lists_, place.list).data());
    }
    list_scores_.resize(lists_.size());
    Dots(lists_, unit.data(), unit.size(), list_scores_.data());
    for (size_t i = 0; i < best_.size(); ++i) best_[i].given = list_scores_[i];
  }

  // Until there is a threshold, a level is only a guess. After so many of those, tiles are scored whole.
  // Returns how many it has visited.
  size_t VisitTiles(size_t guesses, IdCheck check) {
    passed_.count = 0;
    size_t next = 0;
    for (size_t first = 0; first < kFetchedAhead; ++first) FetchCodes(first);
    const auto patience = static_cast<float>(patience_);
    for (float left = patience; next < order_.size() && left > 0; ++next) {
      LookAt(TileAt(next), Threshold() == kNoThreshold && next >= guesses);
      ScoreRows();
      FetchRows();
      FetchCodes(next + kFetchedAhead);
      const float earned = patience * AddFinds(check) / sample_->mean_weight_;
      left = Threshold() == kNoThreshold ? patience : std::min(patience, left - 1 + earned);
      std::swap(passed_, passing_);
    }
    ScoreRows();
    AddFinds(check);
    return next;
  }

  void OrderTiles(std::span<const float> unit) {
    const float lead = kUsualLead * sample_->cosine_spread_ / query_->inverse_length;
    centroid_scores_.resize(tiles().runs().size());
    Dots(sample_->centroids_, unit.data(), unit.size(), centroid_scores_.data());
    order_.resize(tiles().all().size());
    for (uint32_t number = 0; const Tiles::Tile& tile : tiles().all()) {
      order_[number] = {.value = number,
                        .key = OrderedBits(centroid_scores_[tile.run] + (lead * tile.radius))};
      ++number;
    }
    ordered_ = 0;
  }

  // Few are visited, so they are sorted as they are wanted.
  size_t TileAt(size_t place) {
    if (place >= ordered_) {
      const std::span rest = std::span(order_).subspan(ordered_);
      const size_t more = std::min(rest.size(), (3 * patience_) + place);
      if (more < rest.size()) hwy::VQSelect(rest.data(), rest.size(), more, hwy::SortDescending());
      hwy::VQSort(rest.data(), more, hwy::SortDescending());
      ordered_ += more;
    }
    return order_[place].value;
  }

  float NeededCosine(size_t number) const {
    const Tiles::Tile& tile = tiles().all()[number];
    const float need = Threshold() - centroid_scores_[tile.run];
    return std::max(least_cosine_, need * query_->inverse_length / tile.radius);
  }
  int NeededLevel(size_t tile) const { return std::min(kLevels - 1, LevelAt(NeededCosine(tile))); }

  int EndLevel(float share) {
    for (hwy::K32V32& tile : order_) tile.key = OrderedBits(NeededCosine(tile.value));
    const auto last = static_cast<size_t>(share * static_cast<float>(order_.size()));
    hwy::VQSelect(order_.data(), order_.size(), last, hwy::SortAscending());
    return NeededLevel(order_[last].value) + 1;
  }

  void FetchCodes(size_t place) {
    if (place >= order_.size()) return;
    const size_t number = TileAt(place);
    const CodedTile tile = tiles().Coded(number, eligible_->HiddenIn(number));
    __builtin_prefetch(tile.classes);
    __builtin_prefetch(tile.hidden);
    const size_t look = sample_->plan_.For(NeededLevel(number), tile.usual_class);
    if (look == LookPlan::kNoLook) return;
    for (int i = 0; i < 2 * kLooks[look].ranks[0]; ++i) {
      const Codes& codes = tile.codes[query_->coded->picks[i] / kAxisWords];
      FetchSoon(&codes.high, sizeof codes.high);
      if (i < 2 * kLooks[look].ranks[1]) FetchSoon(&codes.low, sizeof codes.low);
    }
  }

  void LookAt(size_t number, bool whole) {
    const CodedTile tile = tiles().Coded(number, eligible_->HiddenIn(number));
    const Key visitor = tile.key + ((whole ? -kClasses : NeededLevel(number)) << kLevelBits);
    passing_.tile = number;
    passing_.count =
        LookAtTile(tile, sample_->plan_, {&visitor, 1}, &query_->coded, ahead_, passing_.all.data()).pairs;
  }

  void FetchRows() const {
    const size_t width = ByteWidth(tiles().dim());
    for (const Pair& pair : std::span(passing_.all).first(passing_.count)) {
      FetchSoon(tiles().Rows(passing_.tile) + (pair.item * width), static_cast<ptrdiff_t>(width));
    }
  }

  // Leaves the finds, and asks for their weights.
  void ScoreRows() {
    finds_ = 0;
    if (passed_.count == 0) return;
    const Tiles::Tile& tile = tiles().all()[passed_.tile];
    const float slack =
        LikelySlack(tiles().dim()) * (tile.rounding.error + (query_->rounding.error * tile.rounding.longest));
    const float base = centroid_scores_[tile.run] - tiles().runs()[tile.run].score_error;
    const float need = Threshold() - base;
    const float no_error = 0;
    std::array<int32_t, kPadding> start;
    FindStarts({&need, 1}, {&query_->inverse_scale, &no_error, &query_->rounding.sum, 0},
               {tile.rounding.scale}, start.data());
    finds_ = TestPairs({tiles().Rows(passed_.tile), ByteWidth(tiles().dim()), &query_->bytes, start.data()},
                       std::span(passed_.all).first(passed_.count), ahead_, margins_.data());
    for (size_t i = 0; i < finds_; ++i) {
      const int64_t product = int64_t{margins_[i]} - start[0] - (kRowBias * query_->rounding.sum);
      const float score = base + (static_cast<float>(product) / query_->inverse_scale * tile.rounding.scale);
      found_[i] = {static_cast<uint32_t>((passed_.tile * kTileItems) + passed_.all[i].item), score, slack};
      __builtin_prefetch(&sample_->places_[found_[i].place].weight);
    }
  }

  // Returns the weight of those that are now among the best.
  float AddFinds(IdCheck check) {
    float found = 0;
    for (Leaders::Entry find : std::span(found_).first(finds_)) {
      const Place& place = sample_->places_[find.place];
      if (goal_->handicap) find.score -= (*goal_->handicap)(place.item);
      if (!(find.score > Threshold()) || (check && !(*check)(place.id))) continue;
      find.weight = place.weight;
      leaders_.Add(find);
      found += find.weight;
    }
    leaders_.Tighten();
    return found;
  }

  const Sample* sample_ = nullptr;
  const PreparedQueries::Query* query_ = nullptr;
  const Goal* goal_ = nullptr;
  const Eligibility* eligible_;
  size_t patience_ = 0;
  float least_cosine_ = 0;
  std::vector<float> centroid_scores_;
  std::vector<hwy::K32V32> order_;
  size_t ordered_ = 0;  // of its first
  Leaders leaders_;
  std::vector<Find> best_;
  std::vector<const float*> lists_;  // by find
  std::vector<float> list_scores_;
  Ahead ahead_;  // always empty
  Pairs passing_;
  Pairs passed_;
  std::array<int32_t, kTileItems + kPadding> margins_;
  std::array<Leaders::Entry, kTileItems> found_;
  size_t finds_ = 0;  // of those
};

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
      tie_breaker_(TieBreaker(items)),
      cosine_spread_(cosine_spread),
      patience_(static_cast<size_t>(kWorthOfAFind * static_cast<float>(catalog_items) / kTileItems)),
      plan_(rotation_.dim(), kMissChance, cosine_spread, {RowCost(tiles_.dim())}) {
  weights_.assign(items.sampling.weights.begin(), items.sampling.weights.end());
  weights_.resize(size_, mean_weight_);
  for (size_t run = 0; run < tiles_.runs().size(); ++run)
    centroids_.push_back(RowOf(tiles_.centroids(), run).data());
  plan_.ShareBars(rotation_.dim());
}

// It visits about twice as many tiles as its patience.
Duration Sample::CutTime() const {
  constexpr Duration kVisit = std::chrono::nanoseconds(1500);
  return 2 * static_cast<int>(std::max(kLeastPatience, patience_)) * kVisit;
}

Sample::Cut Sample::CutAt(Goal goal, float share, std::span<const float> unit,
                          const PreparedQueries::Query& prepared, IdCheck check,
                          const Eligibility* eligible) const {
  thread_local Search search;
  return goal.items > mean_weight_ * static_cast<float>(size_)
             ? Cut()
             : search.Run(*this, goal, share, unit, prepared, check, eligible);
}

Eligibility Sample::Hide(absl::FunctionRef<bool(int64_t)> hide) const {
  std::vector<int64_t> ids(size_);
  for (const Place& place : places_) ids[place.item] = place.id;
  return tiles_.Hide([&](uint32_t item) { return hide(ids[item]); });
}

std::optional<size_t> FindsFor(HeadCount::Goal goal, std::span<const Sample::Find> finds,
                               Sample::IdCheck eligible) {
  HeadCount count;
  for (size_t size = 0; const Sample::Find& find : finds) {
    ++size;
    if (eligible && !(*eligible)(find.id)) continue;
    count.Add(find.weight);
    if (count.Meets(goal)) return size;
  }
  return std::nullopt;
}

}  // namespace genpin
