#include "search/dealt/strict_rules.h"

#include <algorithm>

#include "hwy/contrib/sort/vqsort.h"
#include "search/codes/sieve.h"

namespace genpin {
namespace {

constexpr double kChance = kGuaranteedMissChance * kAnyLookShare;
// A look takes as long as fetching the rows of so many times four items.
constexpr uint8_t kBlindFours = 2;
// Fetching a tile's rows takes as long as sweeping it for so many queries, less the sieving that it spares.
constexpr int kSweepStart = 2;

// In the unit of LookCosts.
double CostOfLines(double lines, size_t dim) {
  const double pair_price = 3 + (2. * static_cast<double>(ByteWidth(dim)) / 64);
  return lines * LookCosts::kEachPair / pair_price;
}

}  // namespace

StrictRules::StrictRules(size_t dim, float cosine_spread)
    : LookRules{},
      plan(LookPlan::ForUnevenTiles(dim, kChance, cosine_spread)),
      sieve_margin(SieveMargin(RotatedDim(dim), kSieveShare * kChance)),
      sweep_block_(RowKernelsHere().block_size),
      sweep_cost_(static_cast<int>(
          CostOfLines(RowKernelsHere().sweep_cost * static_cast<double>(ByteWidth(dim)) / 64, dim))) {
  most_blind.fill(kBlindFours);
  costs.lines.fill(UINT16_MAX);
  for (size_t look = 0, i = 0; look < kLooks.size(); ++look) {
    if (!plan.bars(look)) continue;
    keys_[i] = plan.first_level(look) << kLevelBits;
    costs.lines[i] = static_cast<uint16_t>(CostOfLines(kLooks[look].Lines(), dim));
    for (int depth = 0; uint8_t& cost : costs.lanes[i++]) {
      double pairs = 0;
      for (int left = LookCosts::kDepthsInAStep; left > 0; --left)
        pairs += kLaneItems * plan.Passing(look, kLevels - depth++) / LookCosts::kDepthsInAStep;
      cost = std::min<int64_t>(UINT8_MAX, std::lround(pairs * LookCosts::kEachPair));
    }
  }
}

// A block costs the same however full it is.
size_t StrictRules::MoveSweepersAhead(std::span<Choice> choices) const {
  int gain = -kSweepStart * sweep_cost_;
  int most_gain = gain;
  for (const Choice choice : choices) most_gain += std::max(0, CostOf(choice) - sweep_cost_);
  if (most_gain <= 0) return 0;
  hwy::VQSort(choices.data(), choices.size(), hwy::SortDescending());
  size_t count = 0;
  while (count < choices.size()) {
    const std::span block = choices.subspan(count, std::min(sweep_block_, choices.size() - count));
    int own = -static_cast<int>(sweep_block_) * sweep_cost_;
    for (const Choice choice : block) own += CostOf(choice);
    if (own <= 0) break;
    gain += own;
    count += block.size();
  }
  return gain > 0 ? count : 0;
}

}  // namespace genpin
