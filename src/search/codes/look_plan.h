// Which look to take at each level. Any choice keeps the guarantee if it knows nothing of the rotation, so
// this may guess at the data.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "genpin/internal/index.pb.h"
#include "search/codes/bars.h"
#include "search/codes/visits.h"

namespace genpin {

// The settings' cosine spread, or a usual one.
float CosineSpread(const pb::SearchSettings& settings, size_t dim);

// Each 8 items of a tile have a class: they need that many levels more than its longest item, or further.
inline constexpr int kClasses = 96;
// A tile takes the look that suits its usual class, up to this one. So a look has bars for this many lower
// levels.
inline constexpr int kLevelsBelow = 8;

// The time that an item takes, in reads of a line.
struct Prices {
  float pair = 0;        // if it passes a look
  float sieved_row = 0;  // on top of that, if it passes the sieve too
  float row = pair;      // if there is no look
};

// Immutable and thread-safe.
class LookPlan {
 public:
  // Stands for no look, which every item passes.
  static constexpr size_t kNoLook = kLooks.size();

  // The bound is some times too cautious, so a `miss_chance` over 1 makes sense where nothing is promised.
  LookPlan(size_t dim, double miss_chance, float cosine_spread, const Prices& prices);
  // For tiles whose lanes differ so much that no one level stands for them. The caller chooses a look by
  // Passing, and names it by its first level. Each query works out bars for all, so every other is left out.
  static LookPlan ForUnevenTiles(size_t dim, double miss_chance, float cosine_spread);

  double miss_chance() const { return miss_chance_; }
  // Where nothing is promised, a typical query's bars serve for all. Working out a query's own takes longer
  // than a few hundred looks gain by them.
  void ShareBars(size_t dim);
  using Starts = std::array<CounterStarts, kLooks.size()>;
  const std::optional<Starts>& shared_starts() const { return shared_starts_; }
  // Empty for a look that is never taken.
  const std::optional<Bars>& bars(size_t look) const { return bars_[look]; }
  int first_level(size_t look) const { return first_levels_[look]; }  // of those bars

  // The least level of a tile's longest item at which it gets this look, unless it gets a shorter one.
  int From(size_t look, int usual_class) const { return best_from_[look] - usual_class; }
  size_t For(int level, int usual_class) const;
  // Visitors of such a tile whose keys are under this take that look, or a longer one.
  Key Until(size_t look, Key tile, int usual_class) const {
    return tile + ((until_[look] - usual_class) << kLevelBits);
  }
  // What a visit is expected to take, with its rows, in reads of a line.
  float Cost(int level) const { return costs_[std::clamp(level, 0, kLevels - 1)]; }

  // The share of ordinary items that pass a look which has bars.
  double Passing(size_t look, int level) const;

 private:
  using Tilts = std::array<Tilt, kLevels + kBarLevels>;

  explicit LookPlan(double miss_chance);
  // Fills the look's `passing_`.
  Tilts Study(size_t dim, size_t look, float cosine_spread);
  void Adopt(size_t dim, size_t look, int first_level, Tilts tilts, int steps_per_unit);

  double miss_chance_;
  std::optional<Starts> shared_starts_;
  std::array<std::optional<Bars>, kLooks.size()> bars_;
  std::array<int, kLooks.size()> first_levels_;
  std::array<int, kLooks.size()> best_from_;
  std::array<int, kNoLook + 1> until_;
  std::array<float, kLevels> costs_{};
  std::array<std::array<float, kLevels>, kLooks.size()> passing_{};
};

}  // namespace genpin
