// What a shard's file holds, and the gateways' sample too: items as training wrote them, and their runs.
// All that a scan reads is derived from these when they are loaded.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"
#include "search/format/section_file.h"
#include "search/math/kmeans.h"

namespace genpin {

// What only a sample has. Before format 4, all of it is empty.
struct Sampling {
  std::span<const float> weights;  // how many items of the catalog each stands for
  // Each item's list in the shards, and all of those lists' centroids.
  std::span<const uint32_t> lists;
  std::span<const float> centroids;
  std::span<const char> shard_guide;  // of the whole catalog; since format 5
};

struct Items {
  // The sample's number.
  static constexpr uint32_t kNoShard = UINT32_MAX;

  // Reads a shard's file, or a sample of format 3 or later.
  static absl::StatusOr<Items> Read(SectionFile file);

  // These items, in runs of new lists of about `list_items`. Uses all cores.
  Items Regrouped(size_t list_items) const;
  // Puts them in runs of the lists that have those centroids. `nearest` is by item.
  void CutIntoRuns(const Matrix& lists, std::span<const Nearest> nearest);

  // Item i becomes what item order[i] was, and all that a scan does not read is let go: runs, groups and the
  // rest of the file. The attributes are compacted. The rows of a loaded file are moved where they lie, so no
  // copy of this may be in use.
  absl::Status Reorder(std::span<const uint32_t> order);

  size_t size() const { return ids.size(); }
  // Those items' rows, as [some, dim].
  Matrix RowsOf(std::span<const uint32_t> some) const;
  Floats Row(size_t item) const { return rows.subspan(item * dim, dim); }

  size_t dim = 0;
  uint32_t shard = kNoShard;
  Floats rows;  // [items, dim]
  std::span<const int64_t> ids;
  // Both are empty if the items have not been grouped.
  std::span<const uint32_t> runs;    // each item's
  std::span<const float> centroids;  // [runs, dim]
  // If they were dealt at random (groups.h), each item's group within the shard. A run is then a whole list.
  std::span<const uint8_t> groups;
  Sampling sampling;
  Attributes attributes;

  // Keeps `values` alive as long as any copy of this.
  template <class T>
  std::span<const T> Keep(std::vector<T> values) {
    const auto kept = std::make_shared<const std::vector<T>>(std::move(values));
    storage.push_back(kept);
    return *kept;
  }
  std::vector<std::shared_ptr<const void>> storage;
  std::shared_ptr<Pages> row_pages;  // of a file that was loaded
};

// Writes one such file. The items may come in any order, and from several threads.
// It keeps no file open, since an index may have more shards than a process has descriptors.
class ItemsWriter {
 public:
  // `precision` holds all of the rows exactly.
  static absl::StatusOr<ItemsWriter> Create(const Path& path, uint32_t shard, size_t items,
                                            Precision precision, MatrixView centroids, bool in_groups = false,
                                            const Attributes& attributes = {}, const Sampling& sampling = {},
                                            std::string_view homes = "");

  // Sets the items from `first` on.
  absl::Status Write(size_t first, std::span<const float> rows, std::span<const int64_t> ids,
                     std::span<const uint32_t> runs, std::span<const uint8_t> groups = {}) const;

 private:
  ItemsWriter(Path path, SectionTable table, Precision precision)
      : path_(std::move(path)), table_(std::move(table)), precision_(precision) {}

  template <class T>
  absl::Status Put(const File& file, std::string_view section, size_t first,
                   std::span<const T> values) const {
    return file.Write(table_.Find(section)->offset + (first * sizeof(T)), values.data(), values.size_bytes());
  }

  Path path_;
  SectionTable table_;
  Precision precision_;
};

}  // namespace genpin
