// Where the items of a shard or a sample lie: tile by tile, with padding between them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/codes/eligibility.h"

namespace genpin {

// Thread-safe, but for Renumber.
class Places {
 public:
  static constexpr uint32_t kPadded = UINT32_MAX;

  Places() = default;
  // `items` fill whole tiles, and outlive this. Those that are kPadded become 0, so that any can be read.
  explicit Places(std::span<uint32_t> items);

  // By place, the number in Items.
  std::span<const uint32_t> items() const { return items_; }
  const Eligibility& every_item() const { return every_item_; }

  // Numbers the items in the order of their places, and returns the number that each had before.
  std::vector<uint32_t> Renumber();

  // All items but those for which `hide` holds.
  Eligibility Hide(absl::FunctionRef<bool(uint32_t item)> hide) const;
  // A result of that, and besides the items for which `show` holds.
  Eligibility Show(const Eligibility& before, absl::FunctionRef<bool(uint32_t item)> show) const;

 private:
  std::span<uint32_t> items_;
  Eligibility every_item_;
};

}  // namespace genpin
