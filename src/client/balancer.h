#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/peer_share.h"

namespace genpin {

// Shares the sends by latency and by what each gateway owes (PeerShare), among those that have not failed, or
// have answered since. It never gives up on a gateway: when all have failed, it still chooses one.
// Not thread-safe.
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

  // The one that `tried` names least often. After a refusal with a `reason`, one that has not given it
  // lately.
  size_t Choose(std::span<const size_t> tried, Instant now, int reason = 0);
  void CouldNotMeet(size_t gateway, int reason, Instant now) { gateways_[gateway].last_unmet[reason] = now; }

  // A gateway that failed or is far slower than most, and is due to be tested. No caller should wait for it.
  std::optional<size_t> ToProbe(Instant now) const;

  // Requests that are sent at the same time count as one piece of work.
  void Sent(size_t gateway, Instant now);
  // Each Sent is followed by one of these four.
  void Answered(size_t gateway, Instant now);
  void Full(size_t gateway, Instant now);
  void Failed(size_t gateway, Instant now);
  void TimedOut(size_t gateway, Instant sent, Instant now);
  // How long a response took, if one came. Call it before Answered.
  void Took(size_t gateway, Instant sent, Instant now);

 private:
  struct Gateway {
    enum class State : uint8_t { kInUse, kLeaving, kFree };

    bool listed() const { return state == State::kInUse; }

    Kind kind = Kind::kAddress;
    State state = State::kInUse;
    bool silent = false;  // when it last failed, and so its connection still stands
    size_t unanswered = 0;
    Instant last_answer;
    Instant last_sent;
    std::optional<Instant> first_response;
    PeerShare share;
    Instant silent_since;  // the sending of the first request to time out after that answer
    Instant full_until;
    std::map<int, Instant> last_unmet;  // by reason
    Instant avoid_until;
    Duration avoid_for{};  // zero once it has answered
  };

  Gateway& EndRequest(size_t gateway);

  std::vector<Gateway> gateways_;
  UsualLatency usual_;
};

}  // namespace genpin
