// A random sample of the catalog, in which a gateway finds each query's threshold. The weights of its items
// that reach a score add up to about the number of the catalog's that do, whatever the catalog and the query
// are like.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/clock.h"
#include "search/codes/messages.h"
#include "search/codes/prepared_queries.h"
#include "search/codes/tiles.h"
#include "search/filter/tiled/attribute_index.h"
#include "search/plan/head_count.h"
#include "search/plan/lazy_mask.h"
#include "search/plan/tile_order.h"

namespace genpin {

struct SampleQuery : PreparedQueries::Query {
  std::span<const float> run_scores;  // of the sample's centroids
};

// What searches of the sample need of some queries of length 1.
class SampleQueries {
 public:
  const SampleQuery& operator[](size_t i) const { return all_[i]; }

 private:
  friend class Sample;

  PreparedQueries coded_;
  std::vector<float> run_scores_;
  std::vector<SampleQuery> all_;
};

// Immutable and thread-safe.
class Sample {
 public:
  static absl::StatusOr<Sample> Build(const Items& items, const pb::SearchSettings& settings,
                                      size_t catalog_items);

  size_t size() const { return size_; }
  size_t dim() const { return rotation_.dim(); }

  // Of length 1. Items differ along it, and those that suit the most users tend to lie furthest.
  std::span<const float> tie_breaker() const { return tie_breaker_; }

  // For the sample's own rotation, since a threshold must know nothing of the replicas'.
  SampleQueries Prepare(MatrixView units) const;

  // How many items of the catalog one of the sample's stands for.
  float weight(uint32_t item) const { return weights_[item]; }
  double mean_weight() const { return mean_weight_; }
  const Tiles& tiles() const { return tiles_; }
  // As the index was built. They only guide thresholds, so later changes need not show.
  const AttributeIndex& attributes() const { return attributes_; }

  // About what a CutAt takes. A larger catalog is worth a longer search.
  Duration CutTime() const;

  struct Goal : HeadCount::Goal {
    // Whether most of the best items may be ineligible. Those sought then stand out less, and in more tiles.
    bool thinned = false;
    // What to take off the score of an item that has been found. It is not negative, and may be infinite.
    std::optional<absl::FunctionRef<float(uint32_t item)>> handicap;
    const LazyMask* mask = nullptr;  // hides more items
    float known = kNoThreshold;      // Items that score no more than this are of no use.
  };
  struct Find {
    int64_t id;
    uint32_t item;  // its number in the sample
    float score;    // a little under the true one
    float slack;    // by about this much
    float given;    // the part of that which its list in the shards gives
    float reach;    // the most that its residual could add: its cosine is (score - given) / reach
    float weight;
    float spare = 0;  // a scan's threshold for it is so much lower than the query's
  };
  struct Cut {
    // The highest score that meets the goal with eligible items, if any does. The search is a hasty one, and
    // what it misses only lowers this.
    float threshold = kNoThreshold;
    // The level under which `share` of the tiles could reach that.
    int16_t end_level = kLevels;
    // The items that were found to reach it, best first, until this thread's next search.
    std::span<const Find> best;
  };
  // A test of each find by its id. Without one, all pass, which spares a trip to memory for each.
  using IdCheck = std::optional<absl::FunctionRef<bool(int64_t)>>;
  // It passes over what `eligible` hides at no cost. That may be out of date, since what the search misses
  // only lowers the threshold.
  Cut CutAt(Goal goal, float share, std::span<const float> unit, const SampleQuery& prepared,
            IdCheck check = {}, const Eligibility* eligible = nullptr) const;
  // All items but those for which `hide` holds. Walks all items.
  Eligibility Hide(absl::FunctionRef<bool(int64_t id)> hide) const;

 private:
  class Search;
  struct Place {
    int64_t id;
    uint32_t item;
    float weight;
    uint32_t list;  // in the shards
    float radius;   // of its mapped residual there
  };

  Sample(Rotation rotation, Tiles tiles, const Items& items, float cosine_spread, size_t catalog_items);
  absl::Status FillPlaces(const Items& items);

  Rotation rotation_;
  Tiles tiles_;
  AttributeIndex attributes_;
  size_t size_;
  float mean_weight_;
  std::vector<float> weights_;  // by item
  Matrix lists_;                // the shards' centroids
  Pages memory_;
  std::span<Place> places_;
  PackedMatrix<float> centroids_;  // of the runs
  std::vector<TileOrder::Tile> order_tiles_;
  std::vector<float> tie_breaker_;
  float cosine_spread_;
  size_t patience_;
  LookPlan plan_;
};

// How many of the finds, best first, it takes to meet the goal without those that are `excluded`, which is
// empty or by find. Nothing if all do not.
std::optional<size_t> FindsFor(HeadCount::Goal goal, std::span<const Sample::Find> finds,
                               std::span<const uint8_t> excluded = {});

}  // namespace genpin
