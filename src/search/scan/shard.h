// The replica's half of one generation's index.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"
#include "search/codes/tiles.h"
#include "search/format/items.h"
#include "search/scan/back_end.h"
#include "search/scan/codebook.h"

namespace genpin {

// Thread-safe. It reads nothing from disk once it is open.
class Shard final : public LoadedShard {
 public:
  // DATA_LOSS if the file is not that shard of `index`. Only tests of the theorem give a `miss_chance`.
  static absl::StatusOr<std::unique_ptr<Shard>> Open(const pb::IndexDescription& index,
                                                     const pb::SearchSettings& settings, uint32_t number,
                                                     const Path& path,
                                                     double miss_chance = kGuaranteedMissChance);
  Shard(Items items, Tiles tiles, std::shared_ptr<const Codebook> codebook)
      : items_(std::move(items)),
        tiles_(std::move(tiles)),
        codebook_(std::move(codebook)),
        attributes_(AttributeIndex{items_.attributes, tiles_.items(), tiles_.every_item()}) {}

  uint32_t number() const override { return items_.shard; }
  size_t dim() const override { return items_.dim; }
  size_t size() const override { return items_.size(); }
  size_t runs() const override { return tiles_.runs().size(); }
  std::span<const int64_t> ids() const override { return items_.ids; }
  const Places& places() const override { return tiles_.places(); }
  void CopyVector(size_t item, std::span<float> vector) const override {
    items_.Row(item).CopyTo(vector.data());
  }
  const Items& items() const { return items_; }
  const Tiles& tiles() const { return tiles_; }
  const Codebook& codebook() const { return *codebook_; }

  ShardAttributes& attributes() const override { return attributes_; }

  void Prepare(ScanJob& job) const override { job.Prepare(*codebook_); }
  Eligibility Hide(IdTest hide) const override {
    return tiles_.Hide([&](uint32_t item) { return hide(items_.ids[item]); });
  }
  Eligibility Show(const Eligibility& before, IdTest show) const override {
    return tiles_.Show(before, [&](uint32_t item) { return show(items_.ids[item]); });
  }

 private:
  Items items_;
  Tiles tiles_;
  std::shared_ptr<const Codebook> codebook_;
  mutable ShardAttributes attributes_;
};

}  // namespace genpin
