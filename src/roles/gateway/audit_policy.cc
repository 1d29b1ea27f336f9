#include "roles/gateway/audit_policy.h"

#include <algorithm>
#include <cmath>

#include "base/id_set.h"

namespace genpin {
namespace {

constexpr float kTie = 1e-5F;
// The floor is 0.95 for every answer. Calibration leaves the mean and nearly all answers well above these.
constexpr RecallSummary kAlarming{.mean = 0.975, .worst = 0.955};
constexpr RecallSummary kCalm{.mean = 0.985, .worst = 0.97};
constexpr Duration kCalmSpell = std::chrono::seconds(30);

bool Below(const RecallSummary& recall, const RecallSummary& mark) {
  return recall.mean < mark.mean || recall.worst < mark.worst;
}

}  // namespace

double AuditRecall(std::span<const int64_t> served, const Answer& exact) {
  if (exact.item_ids.empty()) return 1;
  const IdSet found(served);
  const float clearly_better = exact.scores.back() + kTie * std::abs(exact.scores.back());
  double missed = 0;
  for (size_t i = 0; i < exact.item_ids.size(); ++i) {
    if (exact.scores[i] > clearly_better && !found.contains(exact.item_ids[i])) ++missed;
  }
  return 1 - missed / static_cast<double>(exact.item_ids.size());
}

int BoostPolicy::Next(int boost, const RecallSummary& recall, Instant now) {
  if (Below(recall, kCalm)) calm_since_ = now;
  if (Below(recall, kAlarming)) {
    // Audits are few, so a clear breach does not wait for a second one.
    return std::min(Searcher::kMaxBoost, boost + (recall.mean < 0.95 ? 2 : 1));
  }
  if (now - calm_since_ < kCalmSpell) return boost;
  calm_since_ = now;
  return std::max(0, boost - 1);
}

}  // namespace genpin
