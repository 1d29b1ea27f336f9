// About how many items have at least a given value, for each attribute that takes ranges. It is as precise
// for the highest few as for all, and errs low.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/filter/attributes.h"

namespace genpin {

class TopCounts {
 public:
  // So many items have about that value. Those of one attribute may come in any order.
  struct Entry {
    Value value;
    float items;
    uint32_t attribute;
  };

  // Appends entries for about `picks` of the items, evenly spread. Each stands for `weight(item)` items.
  static void Pick(const Attributes& attributes, size_t picks, absl::FunctionRef<float(size_t)> weight,
                   std::vector<Entry>& entries);
  // Appends what Bytes gave. False, with nothing appended, if they are malformed.
  static bool Parse(std::string_view bytes, std::vector<Entry>& entries);

  TopCounts() = default;
  explicit TopCounts(std::vector<Entry> entries);
  std::string Bytes() const;

  double AtLeast(uint32_t attribute, Value value) const;
  // The lowest known value that at most so many items reach.
  std::optional<Value> ReachedBy(uint32_t attribute, double items) const;

 private:
  std::span<const Entry> StepsOf(uint32_t attribute) const;

  // By attribute, and highest first. Here `items` are all that have at least the value.
  std::vector<Entry> steps_;
};

}  // namespace genpin
