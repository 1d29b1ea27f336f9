// The attributes of a shard or of the sample, by item and by place. It serves any layout of tiles.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "search/codes/eligibility.h"
#include "search/filter/filter.h"
#include "search/filter/tiled/mask_program.h"

namespace genpin {

class ColumnIndex;
class TilePeaks;

// Immutable and thread-safe. A copy shares the memory.
class AttributeIndex {
 public:
  AttributeIndex() = default;
  // `items` is by place, and `every_item` hides the padding. It keeps no pointer to those two. It keeps
  // `attributes`, and its indexes share the values of a compacted column in place of copying them.
  AttributeIndex(Attributes attributes, std::span<const uint32_t> items, const Eligibility& every_item);

  const Attributes& attributes() const { return attributes_; }

  // Looks its long lists up for all tiles at once, which spares Compile that.
  void LookUp(const Filter& filter, FoundLists& found) const;
  size_t tiles() const { return tiles_; }
  // Adds steps that hide the items which fail `condition`. They point into this.
  // Returns the blocks in which an item may pass.
  Blocks Compile(const Condition& condition, MaskProgram& program) const;
  // The same for a whole filter, but that its masks are rough wherever they MayBeRough and that pays.
  // If no block is possible, the steps may be incomplete.
  Blocks CompileRoughly(const Filter& filter, MaskProgram& program) const;

  // No item passes `filter` in the tiles from `tile` up to the result, which is at most `end`. It goes only
  // by the conditions' `min` (tile_peaks.h).
  size_t NextPossible(const Filter& filter, size_t tile, size_t end) const;

  // As Column::With, for the columns that both have, by name and type. It sorts no column. One of few values
  // gets a copy of its masks with some bits turned, and elsewhere changed values get an index of their own.
  AttributeIndex With(std::span<const uint32_t> items, const Attributes& changes) const;
  // The same values, with one index again for that attribute. It takes as long as indexing the column does.
  AttributeIndex Settled(size_t attribute) const;
  // The same values, on the index that `settled` has for that attribute. That is what Settled made of an
  // earlier state of this, and nothing else has settled since.
  AttributeIndex On(const AttributeIndex& settled, size_t attribute) const;

 private:
  Blocks CompileTest(const Condition& condition, MaskProgram& program, bool may_be_rough) const;
  std::vector<uint32_t> PlacesOf(std::span<const uint32_t> items) const;
  // For `items`, whose values in that attribute's column have just been changed from those of `before`.
  void IndexChanges(size_t number, std::span<const uint32_t> items, const Column& before);

  Attributes attributes_;
  size_t tiles_ = 0;
  std::shared_ptr<const std::vector<uint32_t>> places_;  // by item
  // By attribute. Each item is in one of the two.
  std::vector<std::shared_ptr<const ColumnIndex>> columns_;
  std::vector<std::shared_ptr<const ColumnIndex>> changed_;  // null if none is
  std::vector<std::shared_ptr<const TilePeaks>> peaks_;      // null unless it takes ranges
};

// A shard's attributes, which may change while it is scanned. Thread-safe.
class ShardAttributes {
 public:
  explicit ShardAttributes(AttributeIndex index)
      : schema_(index.attributes().schema),
        texts_(index.attributes().texts),
        current_(std::make_shared<const AttributeIndex>(std::move(index))) {}

  const Schema& schema() const { return schema_; }
  // Those that it began with.
  const Texts& texts() const { return texts_; }
  std::shared_ptr<const AttributeIndex> Current() const;
  // As AttributeIndex::With takes them.
  struct Changes {
    std::vector<uint32_t> items;
    Attributes attributes;
  };
  // Any Current() shows all of them or none, and every later one all.
  void Change(std::span<const Changes> all);
  // Each change indexes the earlier ones of its column again. Once that has cost as much as indexing the
  // whole column would, this does so, if it takes at most so many bytes meanwhile. Changes do not wait for
  // it, and no value alters. Returns whether it has settled a column.
  bool Settle(uint64_t most_bytes);

 private:
  const Schema schema_;
  const Texts texts_;
  absl::Mutex settling_ ABSL_ACQUIRED_BEFORE(changing_);
  absl::Mutex changing_ ABSL_ACQUIRED_BEFORE(mutex_);
  // By attribute: how many changed items have been indexed since it settled.
  std::vector<size_t> indexed_ ABSL_GUARDED_BY(changing_) = std::vector<size_t>(schema_.size());
  mutable absl::Mutex mutex_;
  std::shared_ptr<const AttributeIndex> current_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
