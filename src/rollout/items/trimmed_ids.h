// The ids of the additions that the log has trimmed, with their positions. They are kept for good, so that an
// export of any age can be compared with what was added after it.
//
//   default/items/trimmed/POSITION-RUN   a sealed ItemSegment with the ids since the run's record before
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "rollout/items/item_log.h"

namespace genpin {

struct TrimmedIds {
  bool IsOf(std::string_view training_run) const;
  // DATA_LOSS if the ids are not known: 0.6.0 has trimmed them, or they were lost.
  absl::Status Visit(const ItemLog& log, absl::FunctionRef<void(int64_t id, uint64_t position)> visit) const;

  std::string key;
  uint64_t through = 0;
};

absl::StatusOr<std::vector<TrimmedIds>> ListTrimmedIds(const ItemLog& log);
// The highest position of that run's, or 0.
uint64_t RecordedThrough(const std::vector<TrimmedIds>& records, std::string_view training_run);
// Call before the stream is trimmed that far, or forgotten.
absl::Status RecordTrimmedIds(const ItemLog& log, const pb::ItemStream& stream, uint64_t through);

}  // namespace genpin
