// `index build --as-of`: the time of the snapshot that an export was read from. Each cluster turns it into a
// position of its own item log. See journal/lagging-exports.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/time/time.h"
#include "commands/publish/baseline.h"

namespace genpin {

// For clocks that differ, and writes that reach a warehouse later than the cluster.
inline constexpr absl::Duration kAsOfMargin = absl::Minutes(10);

// Takes ISO 8601 with a zone, or Unix seconds, and returns the latter.
absl::StatusOr<int64_t> ParseAsOf(std::string_view text, absl::Time now);

// Sets the index's `latest_position`, and if it has a time, its `position`.
void ApplyAsOf(const Baseline& baseline, absl::Time now, pb::IndexDescription& index,
               std::vector<std::string>& notes);

}  // namespace genpin
