// The replica's half of one generation's index.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"
#include "search/codes/tiles.h"
#include "search/scan/codebook.h"

namespace genpin {

// Immutable and thread-safe. It reads nothing from disk once it is open.
class Shard {
 public:
  // DATA_LOSS if the file is not that shard of `index`. Only tests of the theorem give a `miss_chance`.
  static absl::StatusOr<std::unique_ptr<Shard>> Open(const pb::IndexDescription& index,
                                                     const pb::SearchSettings& settings, uint32_t number,
                                                     const Path& path,
                                                     double miss_chance = kGuaranteedMissChance);
  Shard(Items items, Tiles tiles, std::shared_ptr<const Codebook> codebook)
      : items_(std::move(items)), tiles_(std::move(tiles)), codebook_(std::move(codebook)) {}

  uint32_t number() const { return items_.shard; }
  size_t dim() const { return items_.dim; }
  size_t runs() const { return tiles_.runs().size(); }
  const Items& items() const { return items_; }
  const Tiles& tiles() const { return tiles_; }
  const Codebook& codebook() const { return *codebook_; }

  // For a scan that leaves these ids out. Walks all items.
  std::vector<Bits> Hide(absl::FunctionRef<bool(int64_t id)> hide) const {
    return tiles_.Hide([&](uint32_t item) { return hide(items_.ids[item]); });
  }
  // A result of Hide, less these ids. Walks the hidden items.
  std::vector<Bits> Show(std::vector<Bits> hidden, absl::FunctionRef<bool(int64_t id)> show) const {
    return tiles_.Show(std::move(hidden), [&](uint32_t item) { return show(items_.ids[item]); });
  }

 private:
  Items items_;
  Tiles tiles_;
  std::shared_ptr<const Codebook> codebook_;
};

}  // namespace genpin
