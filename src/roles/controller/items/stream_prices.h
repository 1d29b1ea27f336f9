// What one stream of the item log costs a replica that reads it from some position on.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "rollout/items/item_log.h"
#include "search/filter/attributes.h"

namespace genpin {

// A replica keeps one addition of each id, and one value of each of its attributes. So the stream's size says
// little, and this keeps a sample of what counts, which is right to about a hundredth. Not thread-safe.
class StreamPrices {
 public:
  // Goes on reading what follows `after`, while `budget` lasts, and takes the bytes off that.
  absl::Status Read(const ItemLog& log, const pb::ItemStream& stream, uint64_t after, uint64_t& budget);
  bool has_read_all() const { return unread_.empty(); }

  // For a generation with this position and these attributes. What is unread is taken to be like the rest.
  uint64_t After(uint64_t position, const Schema& schema) const;

 private:
  static constexpr uint32_t kAddition = UINT32_MAX;
  struct Write {
    uint64_t position = 0;
    uint32_t price = 0;
    uint32_t attribute = kAddition;  // in `attributes_`
  };

  absl::Status Note(const pb::ItemStream& stream, const pb::ItemSegment& segment);
  void Note(int64_t id, const Write& write);
  bool IsSampled(uint64_t key, const Write& write) const;

  // A write is in it with the chance of its price over `step_`, and then stands for at least that much.
  absl::flat_hash_map<uint64_t, Write> sample_;
  uint64_t step_ = 1;
  Schema attributes_;
  uint64_t after_ = UINT64_MAX;
  uint64_t through_ = 0;
  std::vector<SegmentName> unread_;
  uint64_t read_bytes_ = 0;
  uint64_t read_price_ = 0;
};

}  // namespace genpin
