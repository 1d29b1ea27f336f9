// GENPIN_SEEDS=N runs N seeds, and GENPIN_SEED=S prints the run of seed S.
#include <gtest/gtest.h>

#include <iostream>

#include "simulation/fleet.h"
#include "simulation/fleet_memory.h"
#include "simulation/test_seeds.h"

namespace genpin::simulation {
namespace {

constexpr uint64_t kTightSeeds = 400;
constexpr uint64_t kNamedSeeds = 300;

TEST(FleetOfModels, TightMemoryCostsNoLastCopyAndEndsEveryWait) {
  const auto outcomes =
      Play(SimulateTightFleet, 0, Setting("GENPIN_SEEDS").value_or(kTightSeeds), FleetBug::kNone);
  FleetOutcome total;
  for (size_t seed = 0; const FleetOutcome& outcome : outcomes) {
    EXPECT_EQ(outcome.violation, "") << "replay with GENPIN_SEED=" << seed;
    ++seed;
    total.drops += outcome.drops;
    total.spares_spent += outcome.spares_spent;
    total.commits += outcome.commits;
    total.canaries += outcome.canaries;
  }
  std::cout << outcomes.size() << " runs: " << total.drops << " copies moved, " << total.spares_spent
            << " spares spent, " << total.commits << " commits, " << total.canaries << " canaries\n";
  if (outcomes.size() < kTightSeeds) return;
  EXPECT_GT(total.commits, 3 * outcomes.size());
  EXPECT_GT(total.canaries, outcomes.size() / 2);
  EXPECT_GT(total.spares_spent, 0);
  EXPECT_LT(total.spares_spent, total.drops / 5);
}

TEST(FleetOfModels, ATightFleetThatLosesHalfOfItsMachinesServesItsCanaryInTime) {
  for (const uint64_t seed : {622, 1077, 1565, 1951})
    EXPECT_EQ(SimulateTightFleet(seed, FleetBug::kNone, nullptr).violation, "") << seed;
}

// The outcome in a named model, with a violation unless all went just as it does in `default`.
FleetOutcome InBothModels(uint64_t seed, FleetBug /*bug*/, std::string* trace) {
  std::string in_default;
  std::string in_named;
  SimulateFleetWithCanaries(seed, /*named=*/false, &in_default);
  FleetOutcome outcome = SimulateFleetWithCanaries(seed, /*named=*/true, &in_named);
  if (in_default != in_named) outcome.violation = "the two runs differ";
  if (trace != nullptr)
    *trace = in_default == in_named ? in_named : in_default + "\nIn a named model:\n" + in_named;
  return outcome;
}

TEST(FleetOfModels, ANamedModelFaresJustAsDefaultDoes) {
  const auto outcomes = Play(InBothModels, 0, Setting("GENPIN_SEEDS").value_or(kNamedSeeds), FleetBug::kNone);
  size_t canaries = 0;
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    canaries += outcomes[seed].canaries;
  }
  if (outcomes.size() >= kNamedSeeds) EXPECT_GT(canaries, outcomes.size() / 4);
}

}  // namespace
}  // namespace genpin::simulation
