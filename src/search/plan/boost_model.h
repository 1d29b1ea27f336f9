// A rough picture of one query's products and boosts, by which its bands are chosen. A poor one costs time,
// and nothing else. See journal/boosts.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "search/filter/boosts.h"
#include "search/plan/searcher.h"

namespace genpin {

// How many eligible items reach a product, in the unit of scores. It is the tail of a normal distribution.
class ProductTail {
 public:
  // Of all `eligible` items, `found` reach `threshold`, and e times as many reach `fade` less.
  struct Fit {
    double eligible;
    double found;
    double threshold;
    double fade;
  };
  explicit ProductTail(const Fit& fit);
  // From a search without the boosts, for a vector of that length.
  static ProductTail Of(const Sample::Cut& cut, double length, double eligible);

  const Fit& fit() const { return fit_; }
  double Reaching(double product) const;

 private:
  Fit fit_;
  double mean_;
  double deviation_;
};

class BoostModel {
 public:
  // `passing` has for each boost the share of the eligible items that pass its `when`.
  BoostModel(std::span<const Boost> boosts, std::span<const double> passing, const Searcher& searcher,
             const ProductTail& tail);

  // About so many items reach it.
  double ScoreOfRank(double items) const;
  // No item of the sample has a higher boost.
  double highest_sampled() const { return highest_sampled_; }

  struct Bands {
    std::vector<double> levels;  // as BandsOf takes them
    std::vector<double> hits;    // by band: at most about so many of its items reach the threshold
    double seconds = 0;          // of all replicas, beyond what the scan would take without boosts
  };
  // The cheapest ones for that threshold. Products may fade faster down there than the survey has shown, and
  // `nearby` then tells.
  Bands BandsFor(double threshold, const std::optional<ProductTail>& nearby = {}) const;
  double eligible() const { return tail_.fit().eligible; }

 private:
  // Where a band may end.
  struct Step {
    std::vector<double> levels;  // by boost
    double bound = 0;            // their sum
    double share_above = 0;      // of the eligible items, which the next band's mask would pass
    double tiles_above = 0;      // the share that its scan would visit
  };

  // Of a band that visits that share of the tiles, and in which so many items reach its threshold.
  double SecondsFor(double tiles, double hits) const;

  ProductTail tail_;
  double dim_;
  double items_;  // of the catalog
  double groups_;
  double highest_sampled_ = 0;
  std::vector<Step> steps_;  // ascending; nothing can be above the last
};

}  // namespace genpin
