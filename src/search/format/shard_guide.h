// Tells a gateway which shards may hold an id, so that a look-up need not ask all. It holds no ids, and takes
// ten bits an item. See journal/shard-guide.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace genpin {

// The sample's section. `shards` are by item, as `ids` are. Uses all cores. Empty if an id is on two shards.
std::string ShardGuideSection(std::span<const int64_t> ids, std::span<const uint16_t> shards, uint64_t salt);

// Thread-safe.
class ShardGuide {
 public:
  // The cells for some of the ids.
  struct Block {
    uint64_t first_cell;
    uint32_t third;  // of their number
    uint32_t seed;   // the first with which they could be set
  };

  // Null if the section is damaged. With an empty one, as of an index from before 0.8, any shard may hold an
  // id.
  static std::optional<ShardGuide> Of(std::span<const char> section);

  // Of so many shards, those that hold none of `ids`, whether the catalog has them or they were added.
  // Ascending.
  std::vector<uint32_t> ShardsWithout(std::span<const int64_t> ids, uint32_t shards) const;

 private:
  // Of the shard of an id in the catalog. Any other id gets any byte.
  uint8_t LowByteOfShard(int64_t id) const;

  uint64_t salt_ = 0;
  std::vector<Block> blocks_;
  std::string cells_;
};

}  // namespace genpin
