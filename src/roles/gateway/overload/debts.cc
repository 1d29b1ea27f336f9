#include "roles/gateway/overload/debts.h"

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
constexpr uint64_t kWholeMachine = UINT64_MAX;

// Of a connection whose machine is in debt. Less than a crash costs, and time alone takes long to clear it.
constexpr double kSuspect = 0.005;
constexpr Duration kRemembered = std::chrono::seconds(30);
constexpr size_t kMostSuspects = 32'768;

}  // namespace

double Debts::Debt::SecondsAt(Instant now) const {
  const std::chrono::duration<double> passed = std::max(now - charged, Duration());
  return std::max(0., seconds - (kPaidEachSecond * passed.count()));
}

void Debts::Debt::Add(double more, double its_price, Instant now) {
  seconds = std::min(SecondsAt(now) + more, kMostDebt);
  price += kWeightOfLatest * (its_price - price);
  charged = std::max(charged, now);
}

void Debts::Charge(const net::Peer& sender, double seconds, double usual_seconds, Instant now) {
  const double allowance = std::max(kTimesUsual * usual_seconds, kLeastAllowance);
  if (seconds <= allowance && !any_.load(std::memory_order_relaxed)) return;
  const absl::MutexLock lock(mutex_);
  ForgetPaid(now);
  // A connection that owes nothing does not pay for its neighbours.
  if (seconds > allowance || debts_.contains(Key(sender.machine, sender.connection))) {
    for (const uint64_t connection : {sender.connection, kWholeMachine}) {
      const auto debt = debts_.try_emplace(Key(sender.machine, connection)).first;
      debt->second.Add(seconds - allowance, std::clamp(seconds / allowance, 1., kHighestPrice), now);
      if (debt->second.seconds <= 0) debts_.erase(debt);
    }
  }
  any_ = !debts_.empty();
}

void Debts::ForgetPaid(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + std::chrono::seconds(1);
  absl::erase_if(debts_, [&](const auto& debt) { return now > debt.second.charged + kRemembered; });
}

size_t Debts::Price(const net::Peer& sender, Instant now) {
  if (!any_.load(std::memory_order_relaxed)) return 0;
  const absl::MutexLock lock(mutex_);
  ForgetPaid(now);
  const Key key(sender.machine, sender.connection);
  const auto own = debts_.find(key);
  if (own != debts_.end() && own->second.SecondsAt(now) > kTolerated)
    return static_cast<size_t>(own->second.price);
  const bool suspect = own == debts_.end() ? sender.first : own->second.seconds >= kSuspect;
  const auto machine = debts_.find(Key(sender.machine, kWholeMachine));
  if (!suspect || machine == debts_.end() || machine->second.SecondsAt(now) <= kTolerated) return 0;
  const double price = machine->second.price;
  if (debts_.size() < kMostSuspects) debts_.try_emplace(key, Debt{kSuspect, price, now});
  return static_cast<size_t>(price);
}

}  // namespace genpin
