#include "search/scan/shard.h"

#include "base/status.h"
#include "search/format/description.h"

namespace genpin {
namespace {

// The time to list and score an item that has passed a look, in reads of a column.
float RowCost(size_t dim) { return (4 + (2.25F * static_cast<float>(ByteWidth(dim)) / 64)); }

// An item takes one look, which has its share of this chance, and most of the best lie well above the
// threshold.
double MissChanceFor(float mean_recall) {
  return 3. * kLookSteps.size() * std::clamp<double>(1 - mean_recall, kGuaranteedMissChance, 0.1);
}

}  // namespace

absl::StatusOr<std::unique_ptr<Shard>> Shard::Open(const pb::IndexDescription& index,
                                                   const pb::SearchSettings& settings, uint32_t number,
                                                   const Path& path, double miss_chance) {
  ASSIGN_OR_RETURN(Items items, LoadShardItems(index, number, path));
  const size_t dim = items.dim;
  ASSIGN_OR_RETURN(const Hyperplanes planes, Hyperplanes::Make(dim, SeedOf(index), settings));
  ASSIGN_OR_RETURN(Tiles tiles, Tiles::Build(items, planes));
  const Looks looks(
      Bars::For(settings.mean_recall() > 0 ? MissChanceFor(settings.mean_recall()) : miss_chance), dim,
      CosineSpread(settings, dim), RowCost(dim));
  return std::make_unique<Shard>(std::move(items), std::move(tiles), looks, settings.mean_recall() > 0);
}

}  // namespace genpin
