#include "roles/gateway/debts.h"

#include <algorithm>

namespace genpin {
namespace {

// CPU seconds. Each request may take so many times the tower's usual, and in any case about what the rest of
// its way costs. What it leaves of that pays off its sender's debt, and so does time.
constexpr double kTimesUsual = 4;
constexpr double kLeastAllowance = 250e-6;
constexpr double kPaidEachSecond = 0.02;
constexpr double kTolerated = 0.05;
constexpr double kMostDebt = 0.25;

// At this price a request has a group to itself.
constexpr double kHighestPrice = 16;
constexpr double kWeightOfLatest = 0.1;
constexpr uint64_t kNewConnections = UINT64_MAX;

}  // namespace

double Debts::Debt::SecondsAt(Instant now) const {
  const std::chrono::duration<double> passed = std::max(now - charged, Duration());
  return std::max(0., seconds - (kPaidEachSecond * passed.count()));
}

absl::InlinedVector<Debts::Key, 2> Debts::KeysOf(const net::Peer& sender) {
  absl::InlinedVector<Key, 2> keys{{sender.machine, sender.connection}};
  if (sender.first) keys.emplace_back(sender.machine, kNewConnections);
  return keys;
}

void Debts::Charge(const net::Peer& sender, double seconds, double usual_seconds, Instant now) {
  const double allowance = std::max(kTimesUsual * usual_seconds, kLeastAllowance);
  if (seconds <= allowance && !any_.load(std::memory_order_relaxed)) return;
  const absl::MutexLock lock(mutex_);
  for (const Key& key : KeysOf(sender)) {
    if (seconds <= allowance && !debts_.contains(key)) continue;
    Debt& debt = debts_[key];
    debt.seconds = std::min(debt.SecondsAt(now) + seconds - allowance, kMostDebt);
    debt.price += kWeightOfLatest * (std::clamp(seconds / allowance, 1., kHighestPrice) - debt.price);
    debt.charged = std::max(debt.charged, now);
    if (debt.seconds <= 0) debts_.erase(key);
  }
  ForgetPaid(now);
  any_ = !debts_.empty();
}

void Debts::ForgetPaid(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + std::chrono::seconds(1);
  absl::erase_if(debts_, [&](const auto& debt) { return debt.second.SecondsAt(now) == 0; });
}

size_t Debts::Price(const net::Peer& sender, Instant now) {
  if (!any_.load(std::memory_order_relaxed)) return 0;
  const absl::MutexLock lock(mutex_);
  double price = 0;
  for (const Key& key : KeysOf(sender)) {
    const auto debt = debts_.find(key);
    if (debt != debts_.end() && debt->second.SecondsAt(now) > kTolerated)
      price = std::max(price, debt->second.price);
  }
  return static_cast<size_t>(price);
}

}  // namespace genpin
