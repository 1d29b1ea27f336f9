#include "search/index/dial.h"

#include <algorithm>

namespace genpin {

void Dial::Note(int level, size_t queries, size_t failures) {
  // Calibration leaves about 1 in 60 failing, so ordinary traffic does not move the dial.
  constexpr size_t kFailuresToJudge = 32;
  constexpr size_t kRaiseAboveOneIn = 14;
  constexpr size_t kQueriesToLower = 16'000;
  const absl::MutexLock lock(mutex_);
  if (level != level_) return;
  queries_ += queries;
  failures_ += failures;
  if (failures_ < kFailuresToJudge && queries_ < kQueriesToLower) return;
  if (failures_ * kRaiseAboveOneIn > queries_) level_ = std::min(highest_, level + 1);
  if (failures_ < kFailuresToJudge) level_ = std::max(0, level - 1);
  queries_ = failures_ = 0;
}

}  // namespace genpin
