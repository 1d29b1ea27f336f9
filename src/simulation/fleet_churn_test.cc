// GENPIN_STORY_SEEDS=N runs N seeds of each story, and GENPIN_MACHINES=M runs them on M machines.
// GENPIN_SEED=S prints the runs of seed S.
#include "simulation/fleet_churn.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <iostream>

#include "absl/strings/str_format.h"
#include "simulation/test_seeds.h"

namespace genpin::simulation {
namespace {

constexpr uint64_t kSeeds = 4;
constexpr std::array kChurns = {"Still", "Replacements", "Restarts"};
constexpr std::array kUpheavals = {"Alone",        "Rollout",   "LostSet",   "LostZone",
                                   "Doubled",      "Halved",    "Quartered", "Drain",
                                   "NarrowerRows", "WiderRows", "Firewall",  "StarvedGateway"};

// Unless the story says, from too few machines for a full row to several spares in each set.
ChurnOutcome OfAnySize(uint64_t seed, ChurnStory story, std::string* trace) {
  if (story.machines == 0) story.machines = 24 + (seed * 23 % 77);
  return SimulateChurn(seed, story, trace);
}

void Check(ChurnStory story, uint64_t first, uint64_t seeds) {
  const std::vector<ChurnOutcome> outcomes = Play(OfAnySize, first, seeds, story);
  for (size_t index = 0; index < outcomes.size(); ++index)
    EXPECT_EQ(outcomes[index].violation, "") << "replay with GENPIN_SEED=" << first + index;
  const auto most = [&](auto field) { return std::ranges::max(outcomes, {}, field).*field; };
  std::cout << absl::StrFormat(
      "at worst: unserved for %d s, %d moves, turns of %.2f ms, and one of %.1f ms\n",
      most(&ChurnOutcome::longest_unserved), most(&ChurnOutcome::moves), most(&ChurnOutcome::mean_turn) * 1e3,
      most(&ChurnOutcome::longest_turn) * 1e3);
}

class FleetChurn : public testing::TestWithParam<std::tuple<size_t, size_t>> {};

TEST_P(FleetChurn, EveryWaitEnds) {
  const auto [churn, upheaval] = GetParam();
  Check({static_cast<uint32_t>(Setting("GENPIN_MACHINES").value_or(0)), static_cast<Churn>(churn),
         static_cast<Upheaval>(upheaval)},
        0, Setting("GENPIN_STORY_SEEDS").value_or(kSeeds));
}

INSTANTIATE_TEST_SUITE_P(, FleetChurn,
                         testing::Combine(testing::Range<size_t>(0, kChurns.size()),
                                          testing::Range<size_t>(0, kUpheavals.size())),
                         [](const auto& info) {
                           return absl::StrFormat("%s_%s", kChurns[std::get<0>(info.param)],
                                                  kUpheavals[std::get<1>(info.param)]);
                         });

TEST(Fleet, AMachineThatRestartsBehindAFirewallKeepsItsPlace) {
  Check({0, Churn::kRestarts, Upheaval::kFirewall}, 85, 1);
}

TEST(Fleet, RollingRestartsUnderChangingLeadersAreNotTakenForCrashes) {
  Check({0, Churn::kRestarts, Upheaval::kHalved}, 69, 1);
}

TEST(Fleet, ALostShardIsServedInTimeThoughAnElectionAndARestartDelayIt) {
  for (const uint64_t seed : {292, 312, 356}) Check({0, Churn::kRestarts, Upheaval::kQuartered}, seed, 1);
}

TEST(Fleet, AThousandMachinesThatComeAndGoMakeUpForALostSet) {
  Check({1000, Churn::kReplacements, Upheaval::kLostSet}, 1, 1);
}

TEST(Fleet, AThousandMachinesThatAreHalvedDuringARollingRestartEvenOut) {
  Check({1000, Churn::kRestarts, Upheaval::kHalved}, 1, 1);
}

}  // namespace
}  // namespace genpin::simulation
