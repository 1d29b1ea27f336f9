#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/plan/sample.h"

namespace genpin {

// Hides the items of the sample that fail some conditions, and a few at the ends of a range, which only
// lowers a threshold. It works in stages. Each stage leaves out the tiles that are already hidden as a whole,
// so the cheap conditions should come first. A thread has one at a time.
class SampleFiltering {
 public:
  // It begins with the items of `eligible`, in the tiles where any might pass `filter`.
  SampleFiltering(const Sample& sample, const Eligibility& eligible, const Filter& filter = {});

  void Add(const Condition& condition);
  // Tests the conditions that were added since the last call, and returns how many items are left.
  size_t Run();
  Eligibility Result() && { return Eligibility(std::move(hidden_)); }

 private:
  const AttributeIndex& attributes_;
  std::vector<Bits> hidden_;
  std::vector<uint16_t> shown_;  // by tile; only an upper bound until the first Run
};

}  // namespace genpin
