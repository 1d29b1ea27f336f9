// Where each id lies among a shard's items. It takes 6 bytes an item, and a search for an id that is not
// there usually reads one cache line.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "search/codes/places.h"

namespace genpin {

// Immutable and thread-safe.
class IdPlaces {
 public:
  // `ids` are by item, and distinct. They and the items of `places` must outlive this.
  IdPlaces(std::span<const int64_t> ids, const Places& places);

  std::span<const int64_t> ids() const { return ids_; }

  void Prefetch(int64_t id) const;
  // The item's number.
  std::optional<uint32_t> Find(int64_t id) const;
  // Its place in the tiles.
  std::optional<uint32_t> FindPlace(int64_t id) const;

 private:
  struct Hashed {
    size_t slot;
    uint32_t tag;
  };

  Hashed Hash(int64_t id) const;
  size_t After(size_t slot) const { return slot + 1 == slots_.size() ? 0 : slot + 1; }

  std::span<const int64_t> ids_;
  std::span<const uint32_t> items_;  // by place
  uint32_t place_bits_;
  // 0, or a place plus one, with some of its id's hash in the spare bits.
  std::vector<uint32_t> slots_;
};

}  // namespace genpin
