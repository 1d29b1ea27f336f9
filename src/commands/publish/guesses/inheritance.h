// What a catalog has kept of an earlier run's vectors, and whether training can have left them so. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "commands/publish/identity/vector_sketch.h"
#include "commands/publish/quality/excerpt.h"

namespace genpin {

// Of the rows that both have, but for those that are zeros in both. `order` has the new catalog's ids as its
// input had them.
std::vector<RowChange> CompareRows(const Excerpt& before, const Excerpt& after, const ExcerptPlan& plan,
                                   std::span<const int64_t> order);

struct Inheritance {
  // Shares that are the same but for rounding, if there are enough to tell: of the rows, and of the sample
  // users' newest views.
  std::optional<double> unchanged;
  std::optional<double> unchanged_watched;
  // Whether the rows that changed are one lesser stretch of the input, as when a part is written again.
  bool mended = false;
  // Empty, or the sign that a job rewrote only part of the rows. Completes "the earlier vectors ...".
  std::string left_over;
};

Inheritance Inherited(std::span<const RowChange> rows, const ExcerptPlan& plan,
                      std::span<const int64_t> order);

}  // namespace genpin
