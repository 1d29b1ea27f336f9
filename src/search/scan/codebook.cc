#include "search/scan/codebook.h"

#include "base/status.h"
#include "search/codes/sieve.h"
#include "search/scan/shared.h"

namespace genpin {
namespace {

// The bound is some times too cautious, and most of the best items lie well above the threshold. So bars use
// up about a fifth of the misses that are allowed.
double MissChanceFor(float mean_recall) {
  return std::clamp(12. * (1 - mean_recall), kGuaranteedMissChance, 0.7);
}

Prices PricesFor(size_t dim, bool lossy) {
  if (lossy) return {RowCost(dim)};
  return {PairCost(dim), 2 * RowCost(dim), RowCost(dim)};
}

}  // namespace

float PairCost(size_t dim) { return 3 + (0.8F * static_cast<float>(CodeAxes(dim)) / kPieceAxes); }

float RowCost(size_t dim) { return 3 + (2 * static_cast<float>(ByteWidth(dim)) / 64); }

absl::StatusOr<std::shared_ptr<const Codebook>> Codebook::For(size_t dim, uint64_t seed,
                                                              const pb::SearchSettings& settings,
                                                              double miss_chance) {
  return Shared<Codebook>(std::tuple(dim, seed, settings.SerializeAsString(), miss_chance),
                          [&]() -> absl::StatusOr<std::shared_ptr<const Codebook>> {
                            ASSIGN_OR_RETURN(Rotation rotation, Rotation::Make(dim, seed, settings));
                            return std::make_shared<const Codebook>(std::move(rotation), settings,
                                                                    miss_chance);
                          });
}

absl::StatusOr<std::shared_ptr<const Codebook>> Codebook::Guaranteed(size_t dim, uint64_t seed,
                                                                     pb::SearchSettings settings) {
  settings.clear_mean_recall();
  settings.clear_usual_end_level();
  return For(dim, seed, settings, kGuaranteedMissChance);
}

Codebook::Codebook(Rotation rotation, const pb::SearchSettings& settings, double miss_chance)
    : rotation_(std::move(rotation)),
      plan_(rotation_.dim(), settings.mean_recall() > 0 ? MissChanceFor(settings.mean_recall()) : miss_chance,
            CosineSpread(settings, rotation_.dim()), PricesFor(rotation_.dim(), settings.mean_recall() > 0)),
      lossy_(settings.mean_recall() > 0),
      lagged_(settings.has_usual_end_level()) {
  if (lossy_) plan_.ShareBars(rotation_.dim());
}

}  // namespace genpin
