// A deterministic simulation of the real controller, operator, clean-up, permit and residency code,
// with a simulated clock, network, etcd and store. A run draws faults for a while and checks safety
// throughout. Then everything heals, and a new generation must reach every node.
#pragma once

#include <cstdint>
#include <string>

namespace genpin::simulation {

// Bugs to plant, to show that the checks can fail. They are planted in what the real code is given.
enum class Bug : uint8_t {
  kNone,
  kNoPermitWait,          // the acknowledgement waits for D alone
  kNoRequestWait,         // the acknowledgement waits for T alone
  kPermitFromEndOfRound,  // a permit runs from when the reply arrived
  kNoStoreCheck,          // etcd alone can renew a permit that has lapsed
  kNoProbe,               // a commit trusts the statuses in etcd
  kRoundWithoutWrite,     // a gateway's etcd round is a plain read
  kEpochOnlyAtTakeover,   // a controller keeps one epoch for all its writes
  kNoClearance,           // a commit looks for a dead mark, but leaves no verdict of its own
  kNoReadBack,            // a leader does not know its own takedown entry after a lost reply
  kNoGate,                // a ticket may join the takedowns' queue however late it arrives
  kRestoredQueueTrusted,  // the tickets of a restored etcd count as new
  kAnyClaimWillDo,        // a controller commits what was staged through a copy of the store
  kNoReservation,         // a publisher does not reserve its files
  kNoTrial,               // gateways seem idle to the controller
  kTrialEverywhere,       // every gateway takes part as soon as one is asked
  kNoPeak,                // a generation is judged by the present rate
  kHoldWithoutPeak,       // a hold does not record the rate that it rests on
  kNoItemCount,           // manifests do not say how large the catalog is
  kSparesUnseen,          // the controller does not see which replicas hold the serving generation
  kCopyingLooksFailed,    // a gateway that is still copying seems to have failed
  kDropsOld,              // a node that lacks the new generation always seems to need the room
  kCanaryNotAnnounced,    // a canary's share opens without the wait
  kNoCanaryMarker,        // only etcd knows of a canary
  kNoOpeningMarker,       // only etcd knows that a canary's share has opened
  kNoClosingMarker,       // or that it has closed
  kOpeningNotAnnounced,   // a canary is reported open without the second wait
  kCanaryNotAwaited,      // a gateway answers while it is still loading an open canary
  kRetreatByForgetting,   // a retreat clears the record's canary, and leaves the floor
  kCanaryOutlivesFloor,   // a gateway goes on pinning a canary that is below its floor
  kCanaryFiguresUnseen,   // the controller does not see what gateways count
  kSilenceIsConsent,      // of a judge
};

struct Outcome {
  std::string violation;  // empty if every check held
  int commits = 0;
  int withdrawals = 0;  // generations reported as aborted or superseded
  int holds = 0;
  int trials = 0;  // that reached a result
  int takedowns = 0;
  int through_copies = 0;  // generations staged through a copy of the store
  int restores = 0;        // wipes included
  int canaries = 0;        // whose share opened
  int promotions = 0;
  int retreats = 0;
};

// The same arguments give the same run. If `trace` is given, it receives a line for each event.
Outcome Simulate(uint64_t seed, Bug bug = Bug::kNone, std::string* trace = nullptr);
// The same in a shorter storm, in which a publish gives up at its first lost call.
Outcome SimulateWithoutRetries(uint64_t seed, Bug bug = Bug::kNone, std::string* trace = nullptr);
// The same as Simulate, and some commands are given old copies of the store.
Outcome SimulateWithCopies(uint64_t seed, Bug bug = Bug::kNone, std::string* trace = nullptr);
// The same as SimulateWithCopies, in a stream of takedowns whose commands may be killed, and often with two
// leaders.
Outcome SimulateTakedowns(uint64_t seed, Bug bug = Bug::kNone, std::string* trace = nullptr);
// A storm that meets a canary, and in which most publishes are canaries. One in four has copies of the store.
Outcome SimulateCanaries(uint64_t seed, Bug bug = Bug::kNone, std::string* trace = nullptr);

}  // namespace genpin::simulation
