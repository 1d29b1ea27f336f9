#include "roles/gateway/scatter/account.h"

#include <algorithm>

#include "absl/random/random.h"

namespace genpin {
namespace {

constexpr Duration kMargin = std::chrono::microseconds(500);
// Where replicas share their cores, a frame that is up to this late has only waited for one, as its hedge
// would.
constexpr Duration kTurnOnACore = std::chrono::milliseconds(4);
constexpr double kHedgesForReply = 0.25;
// After a hiccup all gateways spend what they have saved at once. So that is in proportion to the work in
// flight, and about enough for the frames of one copy that stops.
constexpr double kHedgesSaved = 4, kHedgesSavedForFrame = 0.4;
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

HedgeBudget::HedgeBudget() : saved_(kHedgesSaved) {}

void HedgeBudget::Replied(bool in_time, double worth) {
  const double most = kHedgesSaved + (kHedgesSavedForFrame * --in_flight_);
  saved_ = std::clamp(saved_ + (kHedgesForReply * (in_time ? worth : -worth)), 0., most);
}

void HedgeBudget::Spend() { saved_ = std::max(0., saved_ - 1); }

// Gateways begin at random places, or all would send to the same copy at once.
Account::Account() : PeerShare(absl::Uniform(absl::InsecureBitGen(), 0., 1.)) {}

Instant Account::OverdueUnlessBusy(Instant sent, Duration patience) const {
  const bool overtaken = oldest() > sent;
  return patience + (overtaken ? sent : std::clamp(last_reply(), sent, sent + (kMostRenewals * patience)));
}

Duration Account::Standstill(Instant now, Duration patience) const {
  return owed() == 0 ? Duration() : std::max(Duration(), now - OverdueUnlessBusy(oldest(), patience));
}

bool Account::Full(Instant now) const { return now - kDropRemembered < dropped_; }

}  // namespace genpin
