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
constexpr size_t kMostWindows = 256;  // nearly all of generations that have retired

}  // namespace

size_t RecallAlarm::Judge(uint64_t generation, double mean_recall, std::span<const Finding> findings) {
  if (windows_.size() > kMostWindows) windows_.clear();
  size_t under = 0;
  double worst = 1;
  for (const Finding& finding : findings) {
    if (mean_recall > 0 || finding.count < kLeastAnswer) {
      windows_[generation].push_back(finding.recall);
    } else if (finding.recall < kRecallFloor) {
      ++under;
      worst = std::min(worst, finding.recall);
    }
  }
  LOG_IF(ERROR, under > 0) << under << " audited answers of generation " << generation
                           << " are under the recall floor, the worst at " << worst;
  return under + JudgeWindow(generation, mean_recall);
}

size_t RecallAlarm::JudgeWindow(uint64_t generation, double mean_recall) {
  const double promised = mean_recall > 0 ? mean_recall : kRecallFloor;
  if (windows_[generation].size() < kWindow) return 0;
  const std::vector<double> window = std::exchange(windows_[generation], {});
  const auto count = static_cast<double>(window.size());
  const double mean = std::reduce(window.begin(), window.end()) / count;
  double squares = 0;
  for (const double recall : window) squares += (recall - mean) * (recall - mean);
  if (mean + (kStandardErrors * std::sqrt(squares) / count) >= promised) return 0;
  LOG(ERROR) << count << " audited answers of generation " << generation << " have a mean recall of " << mean
             << ", and it was published for " << promised
             << (mean_recall > 0 ? "; publish it again with recent histories" : "");
  return window.size();
}

}  // namespace genpin
