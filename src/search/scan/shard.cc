#include "search/scan/shard.h"

#include "base/status.h"
#include "search/format/description.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<Shard>> Shard::Open(const pb::IndexDescription& index,
                                                   const pb::SearchSettings& settings, uint32_t number,
                                                   const Path& path, double miss_chance) {
  ASSIGN_OR_RETURN(Items items, LoadShardItems(index, number, path));
  ASSIGN_OR_RETURN(std::shared_ptr<const Codebook> codebook,
                   Codebook::For(items.dim, SeedOf(index), settings, miss_chance));
  ASSIGN_OR_RETURN(Tiles tiles, Tiles::Build(items, codebook->rotation()));
  return std::make_unique<Shard>(std::move(items), std::move(tiles), std::move(codebook));
}

}  // namespace genpin
