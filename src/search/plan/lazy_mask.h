#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/tiled/attribute_index.h"

namespace genpin {

// As SampleFiltering, but it makes masks only for the tiles that are asked for. A search visits a twentieth
// of a large sample, and masking the rest would take as long as the search does. A thread has one at a time.
class LazyMask {
 public:
  static constexpr size_t kAtOnce = MaskProgram::kTogether;

  // Its estimates are of the items of `eligible`.
  LazyMask(const AttributeIndex& attributes, const Eligibility& eligible);

  void Add(const Condition& condition);
  // Takes in the conditions that were added since the last call. Returns about how many items are left, by a
  // few tiles.
  size_t Run();

  // Adds the items that fail to `hidden`, which has a mask for each of up to kAtOnce `tiles`.
  void Hide(std::span<const uint32_t> tiles, std::span<Bits> hidden) const;

 private:
  static constexpr size_t kProbed = 2 * kAtOnce;

  const AttributeIndex& attributes_;
  std::array<uint32_t, kProbed> probed_;
  std::array<Bits, kProbed> hidden_;  // in those
  size_t steps_run_ = 0;
};

}  // namespace genpin
