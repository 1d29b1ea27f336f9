// Which items each query of a pass may get. Takedowns and filters meet here, so queries with any filters
// share the pass. They may be rough (rough_ranges.h).
//
// How many items a mask leaves may choose the shape of a look. So a query's mask and count must know nothing
// of its exclusions, its Bloom filter or the other queries of the pass (docs/search-proof.md).
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "search/filter/tiled/attribute_index.h"
#include "search/filter/tiled/found_lists.h"
#include "search/filter/tiled/mask_program.h"
#include "search/filter/tiled/shared_clauses.h"

namespace genpin {

// One thread's working memory. It makes the masks a block of tiles at a time, so that they stay in the cache,
// and only for the queries that may find an item there.
class PassMasks {
 public:
  // A filter's values are looked up once for all these tiles, and its rare ones take 64 bytes for each.
  void Start(const Eligibility& every_item, const AttributeIndex& index, size_t first_tile, size_t tiles);
  // For each query in turn. A null `base` means every item. All must outlive the pass.
  // `found` has room for the filter, and is shared with the passes over the index's other tiles.
  void Add(const Eligibility* base, const Filter& filter, FoundLists* found = nullptr);
  // Whether the queries need masks of their own.
  bool differ() const { return differ_; }
  const Bits& HiddenFromAll(size_t tile) const {
    return (differ_ ? every_item_ : queries_[0].base)->HiddenIn(tile);
  }

  // After all calls of Add. No query has an item from `tile` up to the result, which is at most the end.
  size_t NextWanted(size_t tile);

  // After that, the blocks in which the query may have an item.
  Blocks PossibleFor(size_t query) const { return queries_[query].possible; }

  // Call with ascending tiles. What follows holds for the last two that it was called with.
  void MoveTo(size_t tile) {
    if (!differ_) return;
    if (static_cast<ptrdiff_t>(tile - kBlockTiles) >= made_[newer_]) Make(tile);
    clauses_.FetchSome();
  }

  const Bits& Hidden(size_t query, size_t tile) const {
    if (!differ_) return HiddenFromAll(tile);
    return ShownByQuery(tile)[query] == 0 ? kAllHidden : HiddenByQuery(tile)[query];
  }
  bool Admits(size_t query, size_t tile, size_t item) const {
    return ((Hidden(query, tile).words[item / 64] >> (item % 64)) & 1U) == 0;
  }

  // These two need differ(). A query that is shown no item may have any mask.
  const Bits* HiddenByQuery(size_t tile) const { return &hidden_[RowOf(tile)]; }
  // How many items each may get, or kTileItems without a filter. 128 more numbers can be read.
  const uint16_t* ShownByQuery(size_t tile) const { return &shown_[RowOf(tile)]; }

 private:
  static const Bits kAllHidden;
  struct Query {
    const Eligibility* base = nullptr;
    const Filter* filter = nullptr;  // null if it is empty
    const FoundLists* found = nullptr;
    // Its clauses among the numbers.
    uint32_t first = 0;
    uint32_t end = 0;
    Blocks possible = kAllBlocks;
  };

  void Compile();
  void Make(size_t tile);
  size_t RowOf(size_t tile) const {
    const size_t half = static_cast<ptrdiff_t>(tile) >= made_[newer_] ? newer_ : 1 - newer_;
    return ((half * kBlockTiles) + tile - made_[half]) * stride_;
  }

  const Eligibility* every_item_ = nullptr;
  const AttributeIndex* index_ = nullptr;
  size_t first_tile_ = 0;
  size_t tiles_ = 0;
  size_t size_ = 0;
  size_t stride_ = 0;
  bool differ_ = false;
  bool compiled_ = false;
  Blocks wanted_ = 0;  // by any query
  std::vector<Query> queries_;
  std::vector<MaskProgram> programs_;  // of those that are filtered, and spare ones
  SharedClauses clauses_;
  std::vector<uint32_t> numbers_;  // of all queries' clauses
  std::vector<const Bits*> joined_;
  MaskBlock spare_;
  std::vector<uint32_t> visitors_;   // of the present block
  std::array<ptrdiff_t, 2> made_{};  // the first tile of each half of the rows
  size_t newer_ = 0;
  std::vector<Bits> hidden_;  // [2 * kBlockTiles, stride_]
  std::vector<uint16_t> shown_;
};

}  // namespace genpin
