#include "search/index/formats.h"

#include <algorithm>
#include <numeric>

#include "base/status.h"

namespace genpin {
namespace {

absl::Status Damaged(const Path& path) {
  return absl::DataLossError(path.string() +
                             " is damaged: its parts do not fit together; build the index again");
}

bool HeadFits(std::span<const uint32_t> head_width, size_t dim) {
  return head_width.size() == 1 && head_width[0] > 0 && head_width[0] % 4 == 0 &&
         head_width[0] <= CodeWidth(dim);
}

bool Within(std::span<const float> values, float least, float most) {
  return std::ranges::all_of(values, [&](float value) { return value >= least && value <= most; });
}

bool Plausible(const RoutingTable& table) {
  constexpr float kHuge = 1e30F;
  return Within(table.mean, -kHuge, kHuge) && Within(table.rotation, -1.001F, 1.001F) &&
         Within(table.covariance, -kHuge, kHuge) && Within(table.scales, 0, kHuge) &&
         Within(table.traits, 0, kHuge) && Within({table[kSize], table.places()}, 0, kMaxListSize);
}

bool Consistent(const RoutingTable& table) {
  if (table.first_lists.size() < 2 || table.first_lists[0] != 0) return false;
  const size_t places = BlocksFor(table.lists()) * kBlockSize;
  return HeadFits(table.head_width, table.dim) && std::ranges::is_sorted(table.first_lists) && places > 0 &&
         places < (1 << 24) && table.mean.size() == table.dim &&
         table.rotation.size() == table.dim * table.dim && table.covariance.size() == table.rotation.size() &&
         table.codes.size() == places * CodeWidth(table.dim) && table.scales.size() == places &&
         table.traits.size() == kTraits * places;
}

bool Consistent(const ShardFile& shard) {
  size_t blocks = 0;
  for (const ListHeader& list : shard.lists) {
    if (list.first_block != blocks || list.size == 0 || list.size > kMaxListSize) return false;
    blocks += BlocksFor(list.size);
  }
  const size_t places = blocks * kBlockSize;
  const size_t width = CodeWidth(shard.dim);
  const size_t rows = shard.rows.size() / shard.dim;
  const auto has_rows = [&](const ListHeader& list) {
    const auto tags = shard.tags.subspan(list.first_block * kBlockSize, BlocksFor(list.size) * kBlockSize);
    return std::ranges::all_of(tags.first(list.size), [&](const ItemTag& tag) { return tag.row < rows; }) &&
           std::ranges::all_of(tags.subspan(list.size),
                               [](const ItemTag& tag) { return tag.row == ItemTag::kPadding; });
  };
  return shard.number.size() == 1 && HeadFits(shard.head_width, shard.dim) &&
         shard.centroids.size() == shard.lists.size() * width && shard.blocks.size() == blocks &&
         shard.heads.size() == blocks * HeadBlockBytes(shard.head_width[0]) &&
         shard.codes.size() == places * width && shard.nibbles.size() == places * width / 2 &&
         shard.tags.size() == places && std::ranges::all_of(shard.lists, has_rows) &&
         std::ranges::all_of(shard.blocks,
                             [&](BlockHeader block) { return block.list < shard.lists.size(); });
}

// The kernels multiply these sums in 32 bits.
bool CentroidsAddUp(const ShardFile& shard) {
  for (size_t list = 0; list < shard.lists.size(); ++list) {
    const CodeRow centroid = shard.Centroid(list);
    if (std::accumulate(centroid.codes, centroid.codes + CodeWidth(shard.dim), 0) != centroid.sum)
      return false;
  }
  return true;
}

}  // namespace

absl::StatusOr<RoutingTable> RoutingTable::Open(const Path& path) {
  RoutingTable table;
  ASSIGN_OR_RETURN(table.storage, SectionReader::Open(path, kRoutingMagic));
  table.dim = table.storage.dim();
  std::span<const std::byte> nothing_on_disk;
  table.storage.Bind(nothing_on_disk, table.head_width, table.mean, table.rotation, table.covariance,
                     table.first_lists, table.codes, table.scales, table.traits);
  if (!Consistent(table) || !Plausible(table)) return Damaged(path);
  return table;
}

absl::StatusOr<ShardFile> ShardFile::Open(const Path& path) {
  ShardFile shard;
  ASSIGN_OR_RETURN(shard.storage, SectionReader::Open(path, kShardMagic));
  shard.dim = shard.storage.dim();
  shard.storage.Bind(shard.rows, shard.number, shard.head_width, shard.lists, shard.centroids, shard.blocks,
                     shard.heads, shard.codes, shard.nibbles, shard.tags);
  if (!Consistent(shard) || !CentroidsAddUp(shard)) return Damaged(path);
  return shard;
}

}  // namespace genpin
