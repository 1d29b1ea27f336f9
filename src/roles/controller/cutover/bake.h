// Whether an open canary retreats, is promoted, or goes on. No I/O and no clock.
//
// It is compared with the floor over the same time, so that an overload counts against neither. A promotion
// needs evidence that one leader has seen whole: the bake, enough answers, and then the judge's consent.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

inline constexpr std::chrono::seconds kJudgeInterval{2};
inline constexpr std::chrono::seconds kJudgePatience{20};
// For how long on end the figures must be worse. One stall of a few batches is not.
inline constexpr std::chrono::seconds kWorseFor{5};
inline constexpr int kLeastCanaryAnswers = 20;

struct JudgeReply {
  enum class Word : uint8_t { kNone, kConsent, kObjection };
  Word word = Word::kNone;
  std::string text;  // the objection, or why there is no word
};

// Empty unless the canary's figures are worse than chance explains. Otherwise words that complete "since
// ...".
std::string FaresWorse(const pb::CanaryReport& figures);

// What one leader has seen of one canary.
class Bake {
 public:
  struct Decision {
    pb::Canary::Course course = pb::Canary::UNDECIDED;
    std::string text;  // the reason for a retreat, or else what it waits for
  };

  // Call with each record that is read while the canary's share is open.
  void Observe(const pb::Record& record, const LiveNodes& nodes, Instant now);
  // As of the last call to Observe.
  Decision Decide(const pb::Record& record) const;

  // What to ask the judge, if it is time to. There is no next one before Hear.
  std::optional<pb::JudgeQuestion> NextQuestion(const pb::Record& record);
  void Hear(JudgeReply reply);

 private:
  struct Question {
    Instant at;
    bool final = false;
    bool open = true;
  };

  double Seconds() const { return std::chrono::duration<double>(now_ - began_.value_or(now_)).count(); }
  bool IsOver(const pb::CanaryTerms& terms) const {
    return terms.bake_seconds() > 0 && Seconds() >= terms.bake_seconds();
  }
  std::string Fault() const;

  Instant now_;
  std::optional<Instant> began_;
  std::map<uint64_t, pb::CanaryReport> reports_;  // by incarnation; they outlast their gateways
  pb::CanaryReport total_;
  // The totals as of one and two turns ago, so that good hours do not hide a bad minute.
  pb::CanaryReport last_turn_;
  pb::CanaryReport turn_before_;
  Instant turned_;
  std::string worse_;
  std::optional<Instant> worse_since_;

  std::optional<Question> question_;
  JudgeReply reply_;
  std::optional<Instant> silent_since_;  // the first question in a row that has got no word
  bool silent_too_long_ = false;
  bool final_consent_ = false;
};

}  // namespace genpin
