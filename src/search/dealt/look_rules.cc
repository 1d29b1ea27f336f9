#include "search/dealt/look_rules.h"

#include <algorithm>

#include "search/codes/look_plan.h"
#include "search/scan/shared.h"

namespace genpin {
namespace {

// The time to list and sieve a pair that has passed a look, in reads of a line.
constexpr double kPairPrice = 6;
// A sweep loses nothing, so whether a query takes one may not depend on the crowd. At this cosine it pays
// even for a query alone.
constexpr double kSweptCosine = 0.2;
// A strict look takes as long as fetching the rows of so many times four items.
constexpr uint8_t kStrictBlindFours = 2;
// And a sweep. The rare filters that are scored exactly seldom fill its blocks.
constexpr uint8_t kExactBlindFours = 32;
// In a group of fewer items, the bars of all strict looks take longer than the choice among them saves.
constexpr uint64_t kSmallGroup = 100'000;

// Likewise. A row comes from memory.
float RowPrice(size_t dim) { return 8 + (8 * static_cast<float>(ByteWidth(dim)) / 64); }

// The sieve takes a third of that for a pair.
Prices StrictPrices(size_t dim) { return {RowPrice(dim) / 3, RowPrice(dim), RowPrice(dim) / 3}; }

// For each query of a full block.
float SweepPrice(size_t dim) { return RowKernelsHere().sweep_cost * static_cast<float>(ByteWidth(dim)) / 64; }
// Fetching a tile's rows takes as long as sweeping it for so many queries.
constexpr float kSweepStart = 8;

LookRules StrictRules() {
  LookRules rules{};
  rules.most_blind.fill(kStrictBlindFours);
  return rules;
}

LookRules ExactRules() {
  LookRules rules{.sweep_depth = 0};
  rules.most_blind.fill(kExactBlindFours);
  return rules;
}

LookRules LooseRules(const LossTable& table, size_t dim, float cosine_spread, double pair_price) {
  constexpr uint8_t kLast = kShapeCount - 1;
  LookRules rules{.table = table,
                  .shapes = table.CheapestShapes(dim, cosine_spread, pair_price),
                  .sweep_depth = static_cast<uint8_t>(-kLevelsPerE * std::log(kSweptCosine))};
  for (uint8_t& shape : rules.shapes) shape = std::min(shape, kLast);
  for (size_t shape = 0; shape <= kLast; ++shape)
    rules.most_blind[shape] = static_cast<uint8_t>(std::lround(WorkOf(kShapes[shape]) / pair_price / 4));
  for (uint8_t depth = 0, least = 0; depth < kDepths; ++depth) {
    least = std::max(least, table.least_shapes[depth]);
    for (uint8_t shape = least; shape < kLast; ++shape) {
      if (table.starts[shape][depth] == 0 || depth == kDepths - 1) least = shape + 1;
    }
    rules.least_shapes[depth] = least;
    std::fill(&rules.floors[least], &rules.floors[kLast], std::max(0, depth + 1 - kSpread));
  }
  for (size_t shape = 0; LossTable::ByDepth& starts : rules.table.starts) {
    const uint8_t floor = rules.floors[shape++];
    std::fill_n(starts.begin(), floor, starts[floor]);
  }
  return rules;
}

// So much less depth makes looks use up a part of the misses that are allowed.
int SparedDepthFor(float mean_recall) {
  return std::max(0, static_cast<int>(2 * std::log((1 - mean_recall) / 1e-4)));
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Rulebook>> Rulebook::For(const pb::IndexDescription& index,
                                                              const pb::SearchSettings& settings) {
  const float spread = CosineSpread(settings, index.dim());
  const bool small = index.items() < kSmallGroup * index.groups();
  return Shared<Rulebook>(std::tuple(index.loss_table(), index.dim(), spread, settings.mean_recall(), small),
                          [&]() -> absl::StatusOr<std::shared_ptr<const Rulebook>> {
                            ASSIGN_OR_RETURN(const LossTable losses, LossTable::Parse(index.loss_table()));
                            return std::make_shared<const Rulebook>(losses, index.dim(), spread,
                                                                    settings.mean_recall(), small);
                          });
}

Rulebook::Rulebook(const LossTable& losses, size_t dim, float cosine_spread, float mean_recall,
                   bool small_groups)
    : lossy_(mean_recall > 0),
      spared_depth_(lossy_ ? SparedDepthFor(mean_recall) : 0),
      strict_plan_(dim, kGuaranteedMissChance * kAnyLookShare, cosine_spread, StrictPrices(dim),
                   small_groups ? 2 : 1),
      sweep_block_(RowKernelsHere().block_size),
      sweep_price_(SweepPrice(dim)),
      loose_(LooseRules(losses, dim, cosine_spread, lossy_ ? RowPrice(dim) / 2 : kPairPrice)),
      strict_(StrictRules()),
      exact_(ExactRules()) {}

size_t Rulebook::StrictSweepers(std::span<const Key> visitors) const {
  float gain = -kSweepStart * sweep_price_;
  size_t count = 0;
  while (count < visitors.size()) {
    const std::span block = visitors.subspan(count, std::min(sweep_block_, visitors.size() - count));
    float own = -static_cast<float>(sweep_block_) * sweep_price_;
    for (const Key visitor : block) own += strict_plan_.Cost(LevelOf(visitor, 0));
    if (own <= 0) break;
    gain += own;
    count += block.size();
  }
  return gain > 0 ? count : 0;
}

int Rulebook::ExtraDepthOf(const QueryHeader& header) const {
  if (header.caution == Caution::kLoose) return header.extra_depth;
  return header.caution == Caution::kFirstRound ? -spared_depth_ : 0;
}

}  // namespace genpin
