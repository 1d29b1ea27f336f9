// How far a reader has come in one stream of the item log, and how it goes on from there.
//
// Within an epoch the log only grows, so a reader never gives up what it has read. Only `recover` begins
// another, in which the log may have gone back to a backup. What was read then counts if the stream still
// goes through it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "rollout/items/item_log.h"

namespace genpin {

// Not thread-safe.
class StreamCursor {
 public:
  struct Way {
    // Nothing if the stream is to be read from its start. The first may be a pack that repeats some batches.
    std::optional<std::vector<SegmentName>> unread;
    bool set_back = false;  // what was read is no part of it
  };

  const SegmentName& last() const { return last_; }
  void MoveTo(SegmentName name) { last_ = std::move(name); }
  void BeginEpoch() { trust_ = Trust::kEarlierEpoch; }
  // Whether the stream has turned out to have other segments than were read, though its epoch is the same.
  bool contradicted() const { return trust_ == Trust::kContradicted; }

  // Whether it is at the stream's end, for a reader that needs nothing up to `after`.
  bool IsLevel(const pb::ItemStream& stream, uint64_t after) const;
  absl::StatusOr<Way> Resume(const ItemLog& log, const pb::ItemStream& stream);

  // Up to where it has all of the stream, if `chain` is what was unread under a head at `end`.
  uint64_t WholeThrough(std::span<const SegmentName> chain, uint64_t end) const;

 private:
  enum class Trust : uint8_t { kSound, kContradicted, kEarlierEpoch };

  SegmentName last_;
  Trust trust_ = Trust::kSound;
  uint32_t regains_ = 0;  // see pb::ItemRepairs
};

}  // namespace genpin
