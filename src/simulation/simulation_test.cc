// GENPIN_SEEDS=N runs N seeds, with each planted bug too. GENPIN_SEED=S prints the run of seed S.
#include "simulation/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <iostream>

#include "simulation/fleet.h"
#include "simulation/test_seeds.h"

namespace genpin::simulation {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSeeds = 12'000;
constexpr uint64_t kSeedsWithoutRetries = 15'000;
constexpr uint64_t kCopySeeds = 3000;
constexpr uint64_t kTakedownSeeds = 600;
constexpr uint64_t kCanarySeeds = 1500;
constexpr uint64_t kFleetSeeds = 1000;
constexpr uint64_t kMishapSeeds = 40;
constexpr uint64_t kMostSeedsForABug = 50'000;

void CheckStorms(decltype(&Simulate) simulate, uint64_t seeds, double commits_a_run, int holds_in_all) {
  const std::vector<Outcome> outcomes =
      Play(simulate, 0, Setting("GENPIN_SEEDS").value_or(seeds), Bug::kNone);
  Outcome total;
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    total.commits += outcomes[seed].commits;
    total.withdrawals += outcomes[seed].withdrawals;
    total.holds += outcomes[seed].holds;
    total.trials += outcomes[seed].trials;
    total.takedowns += outcomes[seed].takedowns;
    total.restores += outcomes[seed].restores;
  }
  std::cout << outcomes.size() << " runs: " << total.commits << " commits, " << total.withdrawals
            << " withdrawals, " << total.holds << " holds, " << total.trials << " trials, " << total.takedowns
            << " takedowns, " << total.restores << " restores of etcd\n";
  if (outcomes.size() < seeds) return;
  // Runs in which nothing happened would pass too.
  EXPECT_GT(total.commits, commits_a_run * static_cast<double>(outcomes.size()));
  EXPECT_GT(std::min({total.withdrawals, total.takedowns, total.restores}), outcomes.size() / 2);
  EXPECT_GT(total.holds, holds_in_all);
  EXPECT_GT(total.trials, outcomes.size() / 4);
}

TEST(Simulation, KeepsEveryPromiseAndHeals) { CheckStorms(Simulate, kSeeds, 2, 480); }

// Each further call that a publish needs lowers its commits. All runs together must have over 20,000.
// Any change to the calls draws all runs anew, which moves the holds by about 25.
TEST(Simulation, KeepsEveryPromiseWithoutRetries) {
  CheckStorms(SimulateWithoutRetries, kSeedsWithoutRetries, 1.9, 530);
}

TEST(Simulation, CopiesOfTheStoreBreakNoPromise) {
  const std::vector<Outcome> outcomes =
      Play(SimulateWithCopies, 0, Setting("GENPIN_SEEDS").value_or(kCopySeeds), Bug::kNone);
  Outcome total;
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    total.commits += outcomes[seed].commits;
    total.through_copies += outcomes[seed].through_copies;
  }
  std::cout << outcomes.size() << " runs: " << total.commits << " commits, " << total.through_copies
            << " generations staged through copies\n";
  if (outcomes.size() < kCopySeeds) return;
  EXPECT_GT(total.commits, outcomes.size());
  EXPECT_GT(total.through_copies, outcomes.size() / 2);
}

TEST(Simulation, AStreamOfTakedownsKeepsItsOrder) {
  const std::vector<Outcome> outcomes =
      Play(SimulateTakedowns, 0, Setting("GENPIN_SEEDS").value_or(kTakedownSeeds), Bug::kNone);
  size_t takedowns = 0;
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    takedowns += outcomes[seed].takedowns;
  }
  std::cout << outcomes.size() << " runs: " << takedowns << " takedowns\n";
  if (outcomes.size() < kTakedownSeeds) return;
  EXPECT_GT(takedowns, 8 * outcomes.size());
}

TEST(Simulation, CanariesBreakNoPromise) {
  const std::vector<Outcome> outcomes =
      Play(SimulateCanaries, 0, Setting("GENPIN_SEEDS").value_or(kCanarySeeds), Bug::kNone);
  Outcome total;
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    total.canaries += outcomes[seed].canaries;
    total.promotions += outcomes[seed].promotions;
    total.retreats += outcomes[seed].retreats;
    total.restores += outcomes[seed].restores;
  }
  std::cout << outcomes.size() << " runs: " << total.canaries << " canaries opened, " << total.promotions
            << " promotions, " << total.retreats << " retreats, " << total.restores << " restores of etcd\n";
  if (outcomes.size() < kCanarySeeds) return;
  EXPECT_GT(total.canaries, outcomes.size() / 2);
  EXPECT_GT(std::min(total.promotions, total.retreats), outcomes.size() / 5);
}

TEST(Simulation, ASeedReplaysARun) {
  std::string first;
  std::string again;
  std::string other;
  Simulate(7, Bug::kNone, &first);
  Simulate(8, Bug::kNone, &other);
  Simulate(7, Bug::kNone, &again);
  EXPECT_THAT(first, HasSubstr("default/floors/"));
  EXPECT_EQ(first, again);
  EXPECT_NE(first, other);
}

TEST(Fleet, NoMoveCostsACopyAndAllHeals) {
  const auto outcomes =
      Play(SimulateFleet, 0, Setting("GENPIN_SEEDS").value_or(kFleetSeeds), FleetBug::kNone);
  FleetOutcome total;
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    total.drops += outcomes[seed].drops;
    total.commits += outcomes[seed].commits;
  }
  const size_t healed = std::ranges::count_if(outcomes, &FleetOutcome::could_heal);
  std::cout << outcomes.size() << " runs: " << total.drops << " copies moved, " << total.commits
            << " commits, " << healed << " had to heal\n";
  if (outcomes.size() < kFleetSeeds) return;
  EXPECT_GT(total.drops, 5 * outcomes.size());
  EXPECT_GT(total.commits, 2 * outcomes.size());
  EXPECT_GT(healed, outcomes.size() * 3 / 4);
}

// In these, a move or a rollout is tempted to take a spare copy from a machine that is out of memory.
TEST(Fleet, NoMoveCostsACopyWhereMemoryIsShort) {
  for (const uint64_t seed : {1563, 1655, 2843, 3867, 4010, 4271})
    EXPECT_EQ(SimulateFleet(seed).violation, "") << seed;
}

// Its sets become fewer during a rollout and a move, on machines with little memory.
TEST(Fleet, StagedCopiesMakeRoomForAMove) {
  EXPECT_EQ(SimulateFleet(9752).violation, "");
  for (uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(SimulateCrampedTrade(seed).violation, "");
    EXPECT_THAT(SimulateCrampedTrade(seed, FleetBug::kNeverCramped).violation,
                HasSubstr("a rollout never ended"));
  }
}

// The first machine whose move was a gain went, and six more had to make up for it.
TEST(Fleet, AReturnUndoesTheMoveThatTheAbsenceCaused) {
  EXPECT_EQ(SimulateMishap(396, Mishap::kSlowReboot).violation, "");
}

TEST(Fleet, ALeaderWithAnOldViewCostsNoCopy) {
  const auto outcomes =
      Play(SimulateOldViews, 0, Setting("GENPIN_SEEDS").value_or(kFleetSeeds), FleetBug::kNone);
  for (size_t seed = 0; seed < outcomes.size(); ++seed)
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
  // Its old view shows a successor with a copy that it has dropped since.
  EXPECT_EQ(SimulateOldViews(4213).violation, "");
}

TEST(Fleet, AMishapMovesFewCopiesAndStopsNoMove) {
  for (const Mishap mishap : {Mishap::kNone, Mishap::kQuickRestarts, Mishap::kSlowReboot,
                              Mishap::kBriefPartition, Mishap::kSmallSpare, Mishap::kCutOffGateway}) {
    const auto outcomes = Play(SimulateMishap, 0, Setting("GENPIN_SEEDS").value_or(kMishapSeeds), mishap);
    int moves = 0;
    for (size_t seed = 0; seed < outcomes.size(); ++seed) {
      EXPECT_EQ(outcomes[seed].violation, "")
          << "mishap " << static_cast<int>(mishap) << ", GENPIN_SEED=" << seed;
      moves += outcomes[seed].moves;
    }
    std::cout << "mishap " << static_cast<int>(mishap) << " moved " << moves << " copies in "
              << outcomes.size() << " runs\n";
  }
}

TEST(Fleet, PlantedBugsAreFound) {
  for (const auto& [bug, violation] : {std::pair(FleetBug::kReachUnseen, "a move lowered"),
                                       std::pair(FleetBug::kProblemsUnseen, "rows stayed broken"),
                                       std::pair(FleetBug::kNoMemory, "never regained")}) {
    EXPECT_THAT(Play(SimulateFleet, 0, 100, bug),
                testing::Contains(testing::Field(&FleetOutcome::violation, HasSubstr(violation))));
  }
  EXPECT_THAT(Play(SimulateOldViews, 0, 100, FleetBug::kDropsUnnamed),
              testing::Contains(testing::Field(&FleetOutcome::violation, HasSubstr("a move lowered"))));
}

struct Planted {
  const char* name;
  Bug bug;
  const char* violation;
  decltype(&Simulate) simulate = Simulate;
};

class PlantedBug : public testing::TestWithParam<Planted> {};

TEST_P(PlantedBug, IsFound) {
  const uint64_t batch = Setting("GENPIN_SEEDS").value_or(200);
  const auto found = [](const Outcome& outcome) {
    return outcome.violation.find(GetParam().violation) != std::string::npos;
  };
  uint64_t first = 0;
  do {
    const std::vector<Outcome> outcomes = Play(GetParam().simulate, first, batch, GetParam().bug);
    if (const auto hit = std::ranges::find_if(outcomes, found); hit != outcomes.end()) {
      std::cout << "found first by seed " << first + (hit - outcomes.begin()) << ", and by "
                << std::ranges::count_if(outcomes, found) << " of " << first + batch << " seeds\n";
      return;
    }
  } while ((first += batch) < kMostSeedsForABug && !Setting("GENPIN_SEED"));
  FAIL() << "no seed showed: " << GetParam().violation;
}

INSTANTIATE_TEST_SUITE_P(
    Simulation, PlantedBug,
    testing::Values(
        Planted{"NoPermitWait", Bug::kNoPermitWait, "served after an acknowledgement"},
        Planted{"NoRequestWait", Bug::kNoRequestWait, "served after an acknowledgement"},
        Planted{"PermitFromEndOfRound", Bug::kPermitFromEndOfRound, "served after an acknowledgement"},
        Planted{"NoStoreCheck", Bug::kNoStoreCheck, "served after an acknowledgement"},
        Planted{"NoProbe", Bug::kNoProbe, "without a ready"},
        Planted{"RoundWithoutWrite", Bug::kRoundWithoutWrite, "served after an acknowledgement"},
        Planted{"EpochOnlyAtTakeover", Bug::kEpochOnlyAtTakeover, "served after an acknowledgement"},
        Planted{"NoClearance", Bug::kNoClearance, "reported dead"},
        Planted{"AnyClaimWillDo", Bug::kAnyClaimWillDo, "through a copy of the store was committed",
                SimulateWithCopies},
        Planted{"NoReservation", Bug::kNoReservation, "clean-up took a file"},
        Planted{"NoReadBack", Bug::kNoReadBack, "a takedown was stored twice"},
        Planted{"NoGate", Bug::kNoGate, "began when it had ended", SimulateTakedowns},
        Planted{"RestoredQueueTrusted", Bug::kRestoredQueueTrusted, "a takedown was stored twice",
                SimulateTakedowns},
        Planted{"NoTrial", Bug::kNoTrial, "fails on live traffic"},
        Planted{"TrialEverywhere", Bug::kTrialEverywhere, "took down every gateway"},
        Planted{"NoPeak", Bug::kNoPeak, "does not fit the peak"},
        Planted{"HoldWithoutPeak", Bug::kHoldWithoutPeak, "a hold released itself"},
        Planted{"NoItemCount", Bug::kNoItemCount, "lacks most of the catalog"},
        Planted{"SparesUnseen", Bug::kSparesUnseen, "last spare copy"},
        Planted{"CopyingLooksFailed", Bug::kCopyingLooksFailed, "still copying"},
        Planted{"CanaryWithoutClearance", Bug::kNoClearance, "reported dead", SimulateCanaries},
        Planted{"CanaryNotAnnounced", Bug::kCanaryNotAnnounced, "refused the min_generation",
                SimulateCanaries},
        Planted{"NoCanaryMarker", Bug::kNoCanaryMarker, "refused the min_generation", SimulateCanaries},
        Planted{"CanaryOpensOnlyInEtcd", Bug::kNoOpeningMarker, "keys to the floor", SimulateCanaries},
        Planted{"CanaryClosesOnlyInEtcd", Bug::kNoClosingMarker, "kept its keys", SimulateCanaries},
        Planted{"CanaryOpeningNotAnnounced", Bug::kOpeningNotAnnounced, "keys to the floor",
                SimulateCanaries},
        Planted{"CanaryNotAwaited", Bug::kCanaryNotAwaited, "keys to the floor", SimulateCanaries},
        Planted{"CanaryForgotten", Bug::kRetreatByForgetting, "stayed below a canary", SimulateCanaries},
        Planted{"CanaryOutlivesFloor", Bug::kCanaryOutlivesFloor, "served after its retreat",
                SimulateCanaries},
        Planted{"CanaryFiguresUnseen", Bug::kCanaryFiguresUnseen, "a canary that fails", SimulateCanaries},
        Planted{"CanaryJudgeSilent", Bug::kSilenceIsConsent, "without consent", SimulateCanaries},
        Planted{"DropsOld", Bug::kDropsOld, "dropped the old one"}),
    [](const testing::TestParamInfo<Planted>& info) { return info.param.name; });

}  // namespace
}  // namespace genpin::simulation
