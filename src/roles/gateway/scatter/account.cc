#include "roles/gateway/scatter/account.h"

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
constexpr int kMostRenewals = 2;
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
Account::Account() : PeerShare(absl::Uniform(absl::InsecureBitGen(), 0., 1.)), hedges_(kHedgesSaved) {}

Instant Account::OverdueUnlessBusy(Instant sent, Duration patience) const {
  const bool overtaken = oldest() > sent;
  return patience + (overtaken ? sent : std::clamp(last_reply(), sent, sent + (kMostRenewals * patience)));
}

Duration Account::Standstill(Instant now, Duration patience) const {
  return owed() == 0 ? Duration() : std::max(Duration(), now - OverdueUnlessBusy(oldest(), patience));
}

bool Account::Full(Instant now) const { return now - kDropRemembered < dropped_; }

void Account::EarnHedge(double frames) { hedges_ = std::min(kHedgesSaved, hedges_ + (frames * kHedgeShare)); }

}  // namespace genpin
