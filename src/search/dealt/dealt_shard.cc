#include "search/dealt/dealt_shard.h"

#include <optional>

#include "base/parallel_try.h"
#include "base/status.h"
#include "search/format/description.h"
#include "search/format/groups.h"

namespace genpin {

// ShardLoadBytes and ScratchToLoad count on these.
static_assert(sizeof(Fit) + sizeof(Residual) == 14 && kWindow == 32);
static_assert(CodeBytes(128) == 32 && Strips::BytesForAnItem(128) == 20 &&
              ItemCodes::BytesForAnItem(128) == 44);

absl::StatusOr<std::unique_ptr<DealtShard>> DealtShard::Open(const pb::IndexDescription& index,
                                                             const pb::SearchSettings& settings,
                                                             uint32_t number, const Path& path) {
  ASSIGN_OR_RETURN(Items items, LoadShardItems(index, number, path));
  ASSIGN_OR_RETURN(std::shared_ptr<const Rulebook> rules, Rulebook::For(index, settings));
  const uint32_t groups = rules->lossy() ? 1 : index.groups() / index.shards_size();
  std::vector<std::optional<Rotation>> made(groups);
  RETURN_IF_ERROR(ParallelTry(groups, [&](size_t group) -> absl::Status {
    const uint64_t seed = GroupSeed(index.seed(), rules->lossy() ? 0 : (number * groups) + group);
    ASSIGN_OR_RETURN(made[group], Rotation::Make(items.dim, seed, settings));
    return absl::OkStatus();
  }));
  std::vector<Rotation> rotations;
  rotations.reserve(groups);
  for (std::optional<Rotation>& rotation : made) rotations.push_back(std::move(rotation).value());
  // Tiles of one length take shorter looks, and tiles of few lists are more often left out.
  static_assert(kWindow / 2 % (2 * kBlockLists) == 0);
  ASSIGN_OR_RETURN(LaneTiles tiles, LaneTiles::Build(items, rotations, rules->lossy() ? 1 : 2 * kBlockLists));
  Strips strips;
  if (rules->probed()) {
    ASSIGN_OR_RETURN(strips, Strips::Build(tiles, items));
  }
  // Like items then lie together, and the rest of the file is freed.
  RETURN_IF_ERROR(items.Reorder(tiles.Renumber()));
  return std::make_unique<DealtShard>(std::move(items), std::move(rotations), std::move(tiles),
                                      std::move(strips), std::move(rules));
}

DealtShard::DealtShard(Items items, std::vector<Rotation> rotations, LaneTiles tiles, Strips strips,
                       std::shared_ptr<const Rulebook> rules)
    : items_(std::move(items)),
      rotations_(std::move(rotations)),
      steps_(rotations_.begin(), rotations_.end()),
      tiles_(std::move(tiles)),
      strips_(std::move(strips)),
      rules_(std::move(rules)),
      lists_(ViewOf(items_.centroids, items_.dim)),
      attributes_(AttributeIndex{items_.attributes, tiles_.places().items(), tiles_.places().every_item()}) {
  // Probes read so little that setting out on a slice would be a tenth of their time.
  const size_t slice = rules_->probed() ? 4 * kSliceTiles : kSliceTiles;
  for (uint32_t group = 0; group < rotations_.size(); ++group) {
    const size_t first = tiles_.FirstOf(group);
    const size_t count = tiles_.FirstOf(group + 1) - first;
    const size_t runs = (count + slice - 1) / slice * kSliceRuns;
    for (size_t run = 0; run < runs; ++run)
      runs_.push_back({group, first + (run * count / runs), first + ((run + 1) * count / runs)});
  }
}

// A score and a reach for each list, and its rotations for the groups that take several slices.
size_t DealtShard::QueryBytes(size_t shards) const {
  const size_t kept = runs() > kSliceRuns * rotations_.size() ? shards * rotations_.size() : 1;
  return (tiles_.list_sizes().size() * (sizeof(float) + sizeof(int16_t))) +
         (kept * (sizeof(Picks) + CodeAxes(dim()) + PreparedQueries::Bytes(dim())));
}

const DealtQueries& DealtShard::QueriesOf(ScanJob& job) const {
  return job.Derived<DealtQueries>(
      [&] { return std::make_unique<DealtQueries>(job, lists_, rotations_.front(), *rules_); });
}

}  // namespace genpin
