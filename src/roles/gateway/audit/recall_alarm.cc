#include "roles/gateway/audit/recall_alarm.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "absl/log/log.h"

namespace genpin {
namespace {

constexpr double kRecallFloor = 0.95;
// A busy cluster judges thousands of windows a day, and one alarm stays in `status`.
constexpr double kStandardErrors = 4;

}  // namespace

size_t RecallAlarm::Judge(uint64_t generation, double mean_recall, std::span<const double> recalls) {
  if (std::exchange(generation_, generation) != generation) window_.clear();
  if (mean_recall == 0) {
    const size_t under = std::ranges::count_if(recalls, [](double recall) { return recall < kRecallFloor; });
    LOG_IF(ERROR, under > 0) << under << " audited answers of generation " << generation
                             << " are under the recall floor, the worst at " << std::ranges::min(recalls);
    return under;
  }
  window_.insert(window_.end(), recalls.begin(), recalls.end());
  if (window_.size() < kWindow) return 0;
  const std::vector<double> window = std::exchange(window_, {});
  const auto count = static_cast<double>(window.size());
  const double mean = std::reduce(window.begin(), window.end()) / count;
  double squares = 0;
  for (const double recall : window) squares += (recall - mean) * (recall - mean);
  if (mean + (kStandardErrors * std::sqrt(squares) / count) >= mean_recall) return 0;
  LOG(ERROR) << count << " audited answers of generation " << generation << " have a mean recall of " << mean
             << ", and it was published for " << mean_recall << "; publish it again with recent histories";
  return window.size();
}

}  // namespace genpin
