#include "roles/gateway/scatter/account.h"

#include <cmath>
#include <numeric>

#include "absl/random/random.h"

namespace genpin {
namespace {

constexpr Duration kMargin = std::chrono::microseconds(500);
constexpr double kHedgeShare = 0.3;
// All gateways spend theirs at once after a hiccup, so more would be a surge of load.
constexpr double kHedgesSaved = 6;
// Much of a latency is the network and the pass, which no load changes. So a copy that is a fifth slower gets
// half as many frames.
constexpr double kSteepness = 4;
// Copies that answer within this share of the patience count alike, and so does one that has not been heard
// yet.
constexpr double kQuick = 0.5;
constexpr double kRepliesRemembered = 16;
constexpr Duration kDropRemembered = std::chrono::milliseconds(250);

}  // namespace

void Patience::Observe(Duration round_trip, Duration queued) {
  // Steps of three up to one down come to rest where one in four is longer.
  upper_quartile_ += upper_quartile_ / 256 * (round_trip > upper_quartile_ ? 3 : -1);
  upper_quartile_ = std::max(upper_quartile_, 2 * kMargin);
  median_queued_ += std::clamp(queued - median_queued_, -upper_quartile_ / 128, upper_quartile_ / 128);
}

Duration Patience::BeforeHedge() const { return **this + (2 * median_queued_); }

Duration Patience::operator*() const { return (upper_quartile_ * 6 / 5) + kMargin; }

// Gateways begin at random places, or all would send to the same copy at once.
Account::Account() : turn_(absl::Uniform(absl::InsecureBitGen(), 0., 1.)), hedges_(kHedgesSaved) {}

void Account::Settle(Instant sent) {
  while (!owed_.empty() && owed_.front() <= sent) owed_.pop_front();
}

// One reply that was held up on its way says little about the copy.
void Account::Observe(Duration round_trip, Duration patience) {
  const double share = std::chrono::duration<double>(round_trip) / patience / kQuick;
  slowness_ += (std::log(std::clamp(share, 0.5, 4.)) - slowness_) / kRepliesRemembered;
}

void Account::Age() { slowness_ *= 0.98; }

double Account::RelativeLatency() const { return kQuick * std::exp(slowness_); }

double Account::Weight() const {
  return share_ * cores_ * std::exp(-kSteepness * std::max(0., slowness_)) /
         static_cast<double>(1 + owed_.size());
}

size_t Account::NextInTurn(std::span<Account* const> copies) {
  const double total =
      std::transform_reduce(copies.begin(), copies.end(), 0., std::plus(), std::mem_fn(&Account::Weight));
  for (Account* copy : copies) copy->turn_ += copy->Weight() / total;
  const auto next = std::ranges::max_element(copies, {}, &Account::turn_);
  (*next)->turn_ -= 1;
  return next - copies.begin();
}

bool Account::Full(Instant now) const { return now - kDropRemembered < dropped_; }

void Account::EarnHedge() { hedges_ = std::min(kHedgesSaved, hedges_ + kHedgeShare); }

}  // namespace genpin
