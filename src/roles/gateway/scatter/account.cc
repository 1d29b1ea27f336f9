#include "roles/gateway/scatter/account.h"

#include <cmath>
#include <numeric>

#include "absl/random/random.h"

namespace genpin {
namespace {

constexpr Duration kMargin = std::chrono::microseconds(500);
// Where replicas share their cores, a frame that is up to this late has only waited for one, as its hedge
// would.
constexpr Duration kTurnOnACore = std::chrono::milliseconds(4);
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
constexpr int kMostRenewals = 2;
// Latency answers a change only a few rounds later, so larger steps would overshoot.
constexpr double kStretchStep = 0.015;
constexpr double kShortestStretch = -4, kLongestStretch = 1;  // logarithms
constexpr Duration kDropRemembered = std::chrono::milliseconds(250);

}  // namespace

void Patience::Observe(Duration round_trip, Duration queued) {
  // Steps of three up to one down come to rest where one in four is longer.
  upper_quartile_ += upper_quartile_ / 256 * (round_trip > upper_quartile_ ? 3 : -1);
  upper_quartile_ = std::max(upper_quartile_, 2 * kMargin);
  median_queued_ += std::clamp(queued - median_queued_, -upper_quartile_ / 128, upper_quartile_ / 128);
}

Duration Patience::BeforeHedge(bool pooled) const {
  return **this + (2 * median_queued_) + (pooled ? std::min(**this, kTurnOnACore) : Duration());
}

Duration Patience::operator*() const { return (upper_quartile_ * 6 / 5) + kMargin; }

// Gateways begin at random places, or all would send to the same copy at once.
Account::Account() : turn_(absl::Uniform(absl::InsecureBitGen(), 0., 1.)), hedges_(kHedgesSaved) {}

void Account::Settle(Instant sent, Instant now) {
  answered_ = now;
  while (!owed_.empty() && owed_.front() <= sent) owed_.pop_front();
}

Instant Account::OverdueUnlessBusy(Instant sent, Duration patience) const {
  const bool overtaken = owed_.empty() || owed_.front() > sent;
  return patience + (overtaken ? sent : std::clamp(answered_, sent, sent + (kMostRenewals * patience)));
}

Duration Account::Standstill(Instant now, Duration patience) const {
  return owed_.empty() ? Duration() : std::max(Duration(), now - OverdueUnlessBusy(owed_.front(), patience));
}

// A small difference lies in waking up, and no division would change it.
void Account::Compare(Duration took, Duration usual) {
  const double ratio =
      std::chrono::duration<double>(std::clamp(usual, took - kMargin, took + kMargin)) / usual;
  log_stretch_ = std::clamp(log_stretch_ - (kStretchStep * std::clamp(std::log(ratio), -1., 1.)),
                            kShortestStretch, kLongestStretch);
}

double Account::Stretch() const { return std::exp(log_stretch_); }

// One reply that was held up on its way says little about the copy.
void Account::Observe(Duration round_trip, Duration patience) {
  const double share = std::chrono::duration<double>(round_trip) / patience / kQuick;
  slowness_ += (std::log(std::clamp(share, 0.5, 4.)) - slowness_) / kRepliesRemembered;
}

void Account::Age() {
  slowness_ *= 0.98;
  log_stretch_ *= 0.98;
}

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

void Account::EarnHedge(double frames) { hedges_ = std::min(kHedgesSaved, hedges_ + (frames * kHedgeShare)); }

}  // namespace genpin
