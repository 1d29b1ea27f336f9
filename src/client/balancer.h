#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"

namespace genpin {

// Chooses the gateway with the fewest unanswered requests among those that have not failed, or have answered
// since. Ties go by turns, in which a gateway that has lately been slower than the others sits out. One that
// stays far slower than most is an outlier, and gets only probes while another has room. It never gives up on
// a gateway: when all have failed, it still chooses one. Not thread-safe.
class Balancer {
 public:
  explicit Balancer(size_t gateways = 0) : gateways_(gateways) {}

  enum class Kind : uint8_t {
    kAddress,     // as the user gave it
    kBehindName,  // Once it has failed, a reserve that will dial anew is the better hope.
    kReserve,     // the name itself, which is chosen only when no other is both untried and sound
  };

  // Returns its number, which may be that of one that was removed.
  size_t Add(Kind kind);
  // It is not chosen again. Once this has returned true, it has no requests left and its number is free.
  bool Remove(size_t gateway);

  // The one that `tried` names least often.
  size_t Choose(std::span<const size_t> tried, Instant now);

  // A gateway that failed or is an outlier, and is due to be tested. No caller should wait for it.
  std::optional<size_t> ToProbe(Instant now) const;

  void Sent(size_t gateway) { ++gateways_[gateway].unanswered; }
  // Each Sent is followed by one of these four.
  void Answered(size_t gateway, Instant now);
  void Full(size_t gateway, Instant now);
  void Failed(size_t gateway, Instant now);
  void TimedOut(size_t gateway, Instant sent, Instant now);
  // How long a response took, if one came.
  void Took(size_t gateway, Instant sent, Instant now);

 private:
  struct Gateway {
    enum class State : uint8_t { kInUse, kLeaving, kFree };

    bool listed() const { return state == State::kInUse; }
    bool outlier() const;

    Kind kind = Kind::kAddress;
    State state = State::kInUse;
    bool silent = false;  // when it last failed, and so its connection still stands
    size_t unanswered = 0;
    Instant last_answer;
    Duration latency{};  // lately; zero before its first response
    Instant first_response;
    Instant last_response;
    std::optional<Instant> far_slower_since;
    Instant silent_since;  // the sending of the first request to time out after that answer
    Instant full_until;
    Instant avoid_until;
    Duration avoid_for{};  // zero once it has answered
  };

  // The latency above which a gateway is slow.
  Duration SlowAbove() const;
  void FindOutliers(Instant now);

  std::vector<Gateway> gateways_;
  size_t last_choice_ = 0;  // breaks ties
};

}  // namespace genpin
