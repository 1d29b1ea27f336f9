#include "roles/node/loading/residency.h"

#include <gtest/gtest.h>

#include <vector>

namespace genpin {
namespace {

using enum ResidencyStep::Action;

ResidencyStep Next(const RolloutIds& ids, const std::vector<uint64_t>& resident,
                   const std::vector<uint64_t>& postponed = {}) {
  return NextResidencyStep(ids, resident, postponed);
}

TEST(Residency, LoadsTheFloorBeforeTheStagedGeneration) {
  EXPECT_EQ(Next({.floor = 5, .staged = 6}, {}), (ResidencyStep{kLoad, 5}));
  EXPECT_EQ(Next({.floor = 5, .staged = 6}, {5}), (ResidencyStep{kLoad, 6}));
  EXPECT_EQ(Next({.floor = 5, .staged = 6}, {5, 6}), ResidencyStep{});
}

TEST(Residency, ABrokenFloorDoesNotBlockItsReplacement) {
  EXPECT_EQ(Next({.floor = 5, .staged = 6}, {}, {5}), (ResidencyStep{kLoad, 6}));
}

TEST(Residency, AThirdGenerationWaitsForTheAcknowledgement) {
  RolloutIds ids{.floor = 6, .predecessor = 5, .staged = 7, .acknowledged = 5};
  EXPECT_EQ(Next(ids, {5, 6}), (ResidencyStep{kAwaitAcknowledgement, 7}));
  ids.acknowledged = 6;
  EXPECT_EQ(Next(ids, {5, 6}), (ResidencyStep{kUnload, 5}));
}

TEST(Residency, ACanaryShowsThatTheFloorIsAcknowledged) {
  RolloutIds ids{.floor = 5, .acknowledged = 5};
  ids.HearFloor(6);
  ids.HearCanary(7);
  EXPECT_EQ(Next(ids, {5, 6}), (ResidencyStep{kUnload, 5}));
}

TEST(Residency, DropsASupersededGeneration) {
  EXPECT_EQ(Next({.floor = 5, .staged = 7, .acknowledged = 5}, {5, 6}), (ResidencyStep{kUnload, 6}));
}

TEST(Residency, TheFloorDisplacesTheStagedGeneration) {
  EXPECT_EQ(Next({.floor = 6, .predecessor = 5, .staged = 7}, {5, 7}), (ResidencyStep{kUnload, 7}));
}

TEST(Residency, ANodeThatLacksTheFloorKeepsWhatItServedUntilItNeedsTheRoom) {
  RolloutIds ids{.floor = 6, .predecessor = 5, .acknowledged = 6};
  EXPECT_EQ(Next(ids, {5}, {6}), ResidencyStep{});
  EXPECT_EQ(Next(ids, {5}), (ResidencyStep{kLoad, 6}));
  EXPECT_EQ(NextResidencyStep(ids, {{5}}, {{6}}, /*short_of_memory=*/true), (ResidencyStep{kUnload, 5}));
  ids = {.floor = 7, .predecessor = 6, .staged = 8, .acknowledged = 7};
  EXPECT_EQ(Next(ids, {5}, {7}), (ResidencyStep{kLoad, 8}));
  EXPECT_EQ(Next(ids, {5, 8}), (ResidencyStep{kUnload, 5}));
}

TEST(Residency, ARestoredRecordLowersNothing) {
  RolloutIds ids;
  ids.HearRecord(5, 6, 5);
  ids.HearRecord(6, 0, 6);
  ids.HearRecord(4, 5, 4);
  EXPECT_EQ(ids, (RolloutIds{.floor = 6, .predecessor = 5, .staged = 0, .acknowledged = 6}));
}

TEST(Residency, AGatewayMakesRoomForTheFloorWithoutAnAcknowledgement) {
  const RolloutIds ids{.floor = 2, .predecessor = 1, .acknowledged = 1};
  EXPECT_EQ(NextResidencyStep(ids.ForAGatewayShortOfMemory(), std::vector<uint64_t>{1}, {}, true),
            (ResidencyStep{ResidencyStep::Action::kUnload, 1}));
}

}  // namespace
}  // namespace genpin
