// Sample::CutAt.
#include <algorithm>
#include <cmath>

#include "hwy/contrib/sort/vqsort.h"
#include "search/plan/leaders.h"
#include "search/plan/sample.h"

namespace genpin {
namespace {

// In standard deviations of a tile's scores: its best item's usual lead, and the least that is looked for.
constexpr float kUsualLead = 1.6;
constexpr float kLeastLead = 1.5;
// The search ends when it has spent its patience: so many more visits than its latest finds have earned.
constexpr size_t kLeastPatience = 10;
// Beyond this goal a find is one of many, and is worth that much less.
constexpr double kUsualGoal = 600;
constexpr size_t kCheaperScan = 4;  // so many times, if it leaves tiles out
constexpr size_t kGuesses = 4;
// From this goal on, the items sought stand out too little for a guess.
constexpr double kDeepGoal = 1500;
constexpr size_t kFetchedAhead = 2;  // tiles

int LevelAt(float cosine) {
  return kLevels + static_cast<int>(std::floor(kLevelsPerE * std::log(std::clamp(cosine, 1e-3F, 1.F))));
}

}  // namespace

// Visits the tiles one at a time, the most promising first. It works on several at once, since each step
// waits for memory: the next ones' codes are on the way, one is looked at, and one has its rows scored.
class Sample::Search {
 public:
  Cut Run(const Sample& sample, Goal goal, float share, std::span<const float> unit, const SampleQuery& query,
          IdCheck check, const Eligibility* eligible) {
    sample_ = &sample;
    eligible_ = eligible == nullptr ? &tiles().every_item() : eligible;
    query_ = &query;
    goal_ = &goal;
    order_.Start(sample.order_tiles_, query.run_scores,
                 kUsualLead * sample.cosine_spread_ / query.inverse_length,
                 eligible == &tiles().every_item() ? nullptr : eligible);
    leaders_.Reset(goal, goal.known);
    const size_t usual = std::max(kLeastPatience, sample.patience_ / (share < 1 ? kCheaperScan : 1)) +
                         (goal.thinned ? kLeastPatience : 0);
    const double worth = std::min(1., kUsualGoal / goal.items);
    visits_for_a_weight_ = static_cast<float>(worth * static_cast<double>(usual)) / sample.mean_weight_;
    patience_ =
        static_cast<float>(std::max<double>(kLeastPatience, std::sqrt(worth) * static_cast<double>(usual)));
    const bool guesses = !goal.thinned && goal.items < kDeepGoal;
    least_cosine_ = !guesses ? 0 : kLeastLead * sample.cosine_spread_;
    const size_t visited = VisitTiles(kGuesses, check);
    // In a small sample the items sought lead by less, and most were left out. Their score is at least this.
    if (guesses && visited > 0 && NeededCosine(visits_[visited / 4]) <= least_cosine_) {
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
    constexpr uint32_t kUnscored = UINT32_MAX;
    best_.clear();
    lists_.clear();
    // Many finds share a list, which is scored once.
    list_places_.assign(sample_->lists_.rows(), kUnscored);
    for (const Leaders::Entry& entry : leaders_.entries()) {
      const uint32_t list = sample_->places_[entry.place].list;
      if (list_places_[list] != kUnscored) continue;
      list_places_[list] = lists_.size();
      lists_.push_back(RowOf(sample_->lists_, list).data());
      FetchSoon(lists_.back(), static_cast<ptrdiff_t>(unit.size_bytes()));
    }
    list_scores_.resize(lists_.size());
    Dots(lists_, unit.data(), unit.size(), list_scores_.data());
    for (const Leaders::Entry& entry : leaders_.entries()) {
      const Place& place = sample_->places_[entry.place];
      const float score = std::max(threshold, entry.score - entry.slack);
      best_.push_back({.id = place.id,
                       .item = place.item,
                       .score = score,
                       .slack = entry.score - score,
                       .given = list_scores_[list_places_[place.list]],
                       .reach = place.radius / query_->inverse_length,
                       .weight = entry.weight});
    }
  }

  // Until there is a threshold, a level is only a guess. After so many of those, tiles are scored whole.
  // Returns how many it has visited.
  size_t VisitTiles(size_t guesses, IdCheck check) {
    passed_.count = 0;
    visits_.clear();
    hidden_.clear();
    next_rank_ = 0;
    size_t next = 0;
    for (size_t first = 0; first < kFetchedAhead; ++first) FetchCodes(first);
    for (float left = patience_; next < visits_.size() && left > 0; ++next) {
      LookAt(next, Threshold() == kNoThreshold && next >= guesses);
      ScoreRows();
      FetchRows();
      FetchCodes(next + kFetchedAhead);
      const float earned = visits_for_a_weight_ * AddFinds(check);
      left = Threshold() == kNoThreshold ? patience_ : std::min(patience_, left - 1 + earned);
      std::swap(passed_, passing_);
    }
    ScoreRows();
    AddFinds(check);
    return next;
  }

  // Adds the next few tiles to the visits, but for those that show no item.
  void PlanVisits() {
    std::array<uint32_t, LazyMask::kAtOnce> tiles;
    std::array<Bits, LazyMask::kAtOnce> hidden;
    size_t count = 0;
    for (; count < tiles.size() && next_rank_ < order_.size(); ++next_rank_) {
      tiles[count] = order_[next_rank_];
      hidden[count] = eligible_->HiddenIn(tiles[count]);
      __builtin_prefetch(&this->tiles().all()[tiles[count++]]);
    }
    if (goal_->mask != nullptr)
      goal_->mask->Hide(std::span(tiles).first(count), std::span(hidden).first(count));
    for (size_t i = 0; i < count; ++i) {
      if (std::ranges::all_of(hidden[i].words, [](uint64_t word) { return word == UINT64_MAX; })) continue;
      visits_.push_back(tiles[i]);
      hidden_.push_back(hidden[i]);
    }
  }

  float NeededCosine(size_t number) const {
    const Tiles::Tile& tile = tiles().all()[number];
    const float need = Threshold() - query_->run_scores[tile.run];
    return std::max(least_cosine_, need * query_->inverse_length / tile.radius);
  }
  int NeededLevel(size_t tile) const { return std::min(kLevels - 1, LevelAt(NeededCosine(tile))); }

  int EndLevel(float share) {
    cosines_.resize(tiles().all().size());
    for (size_t tile = 0; tile < cosines_.size(); ++tile) cosines_[tile] = NeededCosine(tile);
    const auto last = static_cast<size_t>(share * static_cast<float>(cosines_.size()));
    hwy::VQSelect(cosines_.data(), cosines_.size(), last, hwy::SortAscending());
    return std::min(kLevels - 1, LevelAt(cosines_[last])) + 1;
  }

  void FetchCodes(size_t visit) {
    while (visit >= visits_.size() && next_rank_ < order_.size()) PlanVisits();
    if (visit >= visits_.size()) return;
    const size_t number = visits_[visit];
    const CodedTile tile = tiles().Coded(number, hidden_[visit]);
    __builtin_prefetch(tile.classes);
    const size_t look = sample_->plan_.For(NeededLevel(number), tile.usual_class);
    if (look == LookPlan::kNoLook) return;
    for (int i = 0; i < 2 * kLooks[look].ranks[0]; ++i) {
      const Codes& codes = tile.codes[query_->coded->picks[i] / kAxisWords];
      FetchSoon(&codes.high, sizeof codes.high);
      if (i < 2 * kLooks[look].ranks[1]) FetchSoon(&codes.low, sizeof codes.low);
    }
  }

  void LookAt(size_t visit, bool whole) {
    const size_t number = visits_[visit];
    const CodedTile tile = tiles().Coded(number, hidden_[visit]);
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
    const float base = query_->run_scores[tile.run] - tiles().runs()[tile.run].score_error;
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
  const SampleQuery* query_ = nullptr;
  const Goal* goal_ = nullptr;
  const Eligibility* eligible_;
  float patience_ = 0;
  float visits_for_a_weight_ = 0;
  float least_cosine_ = 0;
  TileOrder order_;
  size_t next_rank_ = 0;          // in that, of the first tile that has not been planned for
  std::vector<uint32_t> visits_;  // tiles
  std::vector<Bits> hidden_;      // by visit
  std::vector<float> cosines_;
  Leaders leaders_;
  std::vector<Find> best_;
  std::vector<const float*> lists_;    // those of the finds
  std::vector<uint32_t> list_places_;  // among those, by list
  std::vector<float> list_scores_;
  Ahead ahead_;  // always empty
  Pairs passing_;
  Pairs passed_;
  std::array<int32_t, kTileItems + kPadding> margins_;
  std::array<Leaders::Entry, kTileItems> found_;
  size_t finds_ = 0;  // of those
};

// It visits about twice as many tiles as its patience.
Duration Sample::CutTime() const {
  constexpr Duration kVisit = std::chrono::nanoseconds(1500);
  return 2 * static_cast<int>(std::max(kLeastPatience, patience_)) * kVisit;
}

Sample::Cut Sample::CutAt(Goal goal, float share, std::span<const float> unit, const SampleQuery& prepared,
                          IdCheck check, const Eligibility* eligible) const {
  thread_local Search search;
  return goal.items > mean_weight_ * static_cast<float>(size_)
             ? Cut()
             : search.Run(*this, goal, share, unit, prepared, check, eligible);
}

}  // namespace genpin
