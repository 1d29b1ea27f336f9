#include "search/dealt/look_rules.h"

#include <algorithm>
#include <boost/math/distributions/normal.hpp>

#include "search/codes/look_plan.h"
#include "search/scan/shared.h"

namespace genpin {
namespace {

// The time to list and sieve a pair that has passed a look, in reads of a line.
constexpr double kPairPrice = 6;
// A sweep loses nothing, so whether a query takes one may not depend on the crowd. At this cosine it pays
// even for a query alone.
constexpr double kSweptCosine = 0.2;
// A sweep takes as long as fetching the rows of so many times four items. The rare filters that are scored
// exactly seldom fill its blocks.
constexpr uint8_t kExactBlindFours = 32;

// In reads of a line. A row comes from memory.
float RowPrice(size_t dim) { return 8 + (8 * static_cast<float>(ByteWidth(dim)) / 64); }

LookRules ExactRules() {
  LookRules rules{.sweep_depth = 0};
  rules.most_blind.fill(kExactBlindFours);
  return rules;
}

LookRules LooseRules(const LossTable& table, size_t dim, float cosine_spread, double pair_price) {
  constexpr uint8_t kLast = kShapeCount - 1;
  LookRules rules{.table = table,
                  .shapes = table.CheapestShapes(dim, cosine_spread, pair_price),
                  .sweep_depth = static_cast<uint8_t>(std::min<double>(
                      kDepths - 1, table.usual_extra_depth - (kLevelsPerE * std::log(kSweptCosine))))};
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

// The best items lie well above the threshold, so one that barely reaches it may be missed more often.
double ProbeMarginFor(float mean_recall) {
  return -quantile(boost::math::normal(), std::clamp(2. * (1 - mean_recall), 1e-6, 0.3));
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Rulebook>> Rulebook::For(const pb::IndexDescription& index,
                                                              const pb::SearchSettings& settings) {
  const float spread = CosineSpread(settings, index.dim());
  const bool probed = settings.mean_recall() > 0 && settings.scanned_share() <= kMostProbedShare;
  return Shared<Rulebook>(std::tuple(index.loss_table(), index.dim(), spread, settings.mean_recall(), probed),
                          [&]() -> absl::StatusOr<std::shared_ptr<const Rulebook>> {
                            ASSIGN_OR_RETURN(const LossTable losses, LossTable::Parse(index.loss_table()));
                            return std::make_shared<const Rulebook>(losses, index.dim(), spread,
                                                                    settings.mean_recall(), probed);
                          });
}

Rulebook::Rulebook(const LossTable& losses, size_t dim, float cosine_spread, float mean_recall, bool probed)
    : lossy_(mean_recall > 0),
      probed_(probed),
      spared_depth_(lossy_ ? SparedDepthFor(mean_recall) : 0),
      probe_margin_(lossy_ ? ProbeMarginFor(mean_recall) : 0),
      loose_(LooseRules(losses, dim, cosine_spread, lossy_ ? RowPrice(dim) / 2 : kPairPrice)),
      strict_(dim, cosine_spread),
      exact_(ExactRules()) {}

// A further round follows one that found too few.
double Rulebook::ProbeMarginOf(const QueryHeader& header) const {
  return probe_margin_ + (header.caution == Caution::kFirstRound ? 0 : 1);
}

int Rulebook::ExtraDepthOf(const QueryHeader& header) const {
  if (header.caution == Caution::kLoose) return header.extra_depth;
  if (!lossy_) return 0;
  return loose_.table.usual_extra_depth - (header.caution == Caution::kFirstRound ? spared_depth_ : 0);
}

}  // namespace genpin
