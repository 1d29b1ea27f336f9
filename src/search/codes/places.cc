#include "search/codes/places.h"

#include <bit>
#include <utility>

namespace genpin {

Places::Places(std::span<uint32_t> items) : items_(items) {
  std::vector<Bits> padding(items.size() / kTileItems);
  for (size_t place = 0; place < items.size(); ++place) {
    if (items[place] != kPadded) continue;
    items[place] = 0;
    padding[place / kTileItems].words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
  }
  every_item_ = Eligibility(std::move(padding));
}

std::vector<uint32_t> Places::Renumber() {
  std::vector<uint32_t> before;
  before.reserve(items_.size());
  for (size_t place = 0; place < items_.size(); ++place) {
    if (every_item_.Admits(place / kTileItems, place % kTileItems))
      before.push_back(std::exchange(items_[place], before.size()));
  }
  return before;
}

Eligibility Places::Hide(absl::FunctionRef<bool(uint32_t)> hide) const {
  std::vector<Bits> hidden(items_.size() / kTileItems);
  for (size_t place = 0; place < items_.size(); ++place) {
    if (!every_item_.Admits(place / kTileItems, place % kTileItems) || hide(items_[place]))
      hidden[place / kTileItems].words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
  }
  return Eligibility(std::move(hidden));
}

Eligibility Places::Show(const Eligibility& before, absl::FunctionRef<bool(uint32_t)> show) const {
  std::vector<Bits> hidden(items_.size() / kTileItems);
  for (size_t first = 0; first < items_.size(); first += 64) {
    const size_t tile = first / kTileItems;
    const size_t index = first % kTileItems / 64;
    uint64_t& word = hidden[tile].words[index] = before.HiddenIn(tile).words[index];
    for (uint64_t rest = word & ~every_item_.HiddenIn(tile).words[index]; rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      if (show(items_[first + lane])) word &= ~(uint64_t{1} << lane);
    }
  }
  return Eligibility(std::move(hidden));
}

}  // namespace genpin
