#include "search/lookup/id_places.h"

#include <bit>

#include "absl/numeric/int128.h"
#include "base/mix.h"

namespace genpin {

IdPlaces::IdPlaces(std::span<const int64_t> ids, const Places& places)
    : ids_(ids),
      items_(places.items()),
      place_bits_(std::bit_ceil(items_.size() + 1) - 1),
      slots_(ids.size() + (ids.size() / 2) + 1) {
  if (ids.empty()) return;
  constexpr size_t kAhead = 16;
  for (uint32_t place = 0; place < items_.size(); ++place) {
    if (place + (2 * kAhead) < items_.size()) {
      __builtin_prefetch(&ids[items_[place + (2 * kAhead)]]);
      Prefetch(ids[items_[place + kAhead]]);
    }
    if (!places.every_item().Admits(place / kTileItems, place % kTileItems)) continue;
    auto [slot, tag] = Hash(ids[items_[place]]);
    while (slots_[slot] != 0) slot = After(slot);
    slots_[slot] = tag | (place + 1);
  }
}

IdPlaces::Hashed IdPlaces::Hash(int64_t id) const {
  // Twice, because added items go to their shards by the first.
  const uint64_t hash = Mix(static_cast<int64_t>(Mix(id)));
  return {absl::Uint128High64(absl::uint128(hash) * slots_.size()),
          static_cast<uint32_t>(hash) & ~place_bits_};
}

void IdPlaces::Prefetch(int64_t id) const { __builtin_prefetch(&slots_[Hash(id).slot]); }

std::optional<uint32_t> IdPlaces::Find(int64_t id) const {
  const std::optional<uint32_t> place = FindPlace(id);
  return place ? std::optional(items_[*place]) : std::nullopt;
}

std::optional<uint32_t> IdPlaces::FindPlace(int64_t id) const {
  for (auto [slot, tag] = Hash(id); slots_[slot] != 0; slot = After(slot)) {
    const uint32_t place = (slots_[slot] & place_bits_) - 1;
    if ((slots_[slot] & ~place_bits_) == tag && ids_[items_[place]] == id) return place;
  }
  return std::nullopt;
}

}  // namespace genpin
