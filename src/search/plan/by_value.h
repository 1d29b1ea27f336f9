#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "absl/hash/hash.h"
#include "search/filter/attributes.h"

namespace genpin {

// A T for each value of a capped attribute. A request fills one with a few thousand, so it is made to be
// cheap to begin again, and never grows.
template <class T>
class ByValue {
 public:
  // Forgets all. At most so many values will be asked for.
  void Reset(size_t most) {
    slots_.assign(std::bit_ceil((2 * most) + 1), 0);
    entries_.resize(std::max(entries_.size(), most + 2));
    size_ = 0;
  }

  // It begins as T().
  T& operator[](Value value) {
    // An empty slot names the first entry, so one test ends the search, whether the value is new or not.
    entries_[0].value = value;
    size_t slot = absl::HashOf(value);
    while (entries_[slots_[slot &= slots_.size() - 1]].value != value) ++slot;
    const auto is_new = static_cast<uint32_t>(slots_[slot] == 0);
    entries_[size_ + 1] = {value, T()};
    size_ += is_new;
    return entries_[slots_[slot] += is_new * size_].own;
  }

 private:
  struct Entry {
    Value value;
    T own;
  };

  std::vector<uint32_t> slots_;
  std::vector<Entry> entries_;
  uint32_t size_ = 0;
};

}  // namespace genpin
