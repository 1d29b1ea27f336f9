#include "roles/gateway/trial/trial_tally.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using Outcome = TrialTally::Outcome;

const Outcome kShed{.path = absl::ResourceExhaustedError("overloaded")};

pb::TrialReport Tally(const std::vector<std::pair<Outcome, Outcome>>& outcomes) {
  TrialTally tally;
  for (const auto& [serving, staged] : outcomes) tally.Add(serving, staged);
  pb::TrialReport report;
  tally.Report(report);
  return report;
}

TEST(TrialTally, AGenerationThatAnswersNothingHasRefused) {
  const absl::Status lost = absl::UnavailableError("lost");
  for (const auto& pair : {std::pair<Outcome, Outcome>({}, {.path = lost}), {kShed, {lost, kShed.path}}}) {
    const pb::TrialReport report = Tally({pair, pair});
    EXPECT_EQ(report.refused(), 2);
    EXPECT_EQ(report.refusal(), "lost");
  }
}

TEST(TrialTally, APassingRefusalNeitherCountsNorHolds) {
  for (const Outcome& first : {Outcome(), kShed}) {
    const pb::TrialReport report = Tally({{first, first}, {first, kShed}});
    EXPECT_EQ(report.refused(), 0);
    EXPECT_EQ(report.requests() - report.unanswered(), first.answered() ? 1 : 0);
  }
}

TEST(TrialTally, ARunThatTheMemoryLimitHasNoRoomForIsRefused) {
  const absl::Status no_room = absl::ResourceExhaustedError(
      "the tower needs more memory for this request than the 57 MiB that this gateway's limit leaves it");
  EXPECT_EQ(Tally({{{}, {}}, {{}, {no_room, no_room}}}).refused(), 1);
}

TEST(TrialTally, WhereNeitherHasRoomALargerGenerationIsBlamed) {
  const absl::Status no_room = absl::ResourceExhaustedError("more than this gateway's limit leaves it");
  for (const uint64_t mebibytes : {101, 300}) {
    TrialTally tally;
    tally.SetSizes(100 << 20, mebibytes << 20);
    tally.Add({no_room, no_room}, {no_room, no_room});
    pb::TrialReport report;
    tally.Report(report);
    EXPECT_EQ(report.refused(), mebibytes == 300 ? 1 : 0);
  }
}

TEST(TrialTally, ARefusalCountsUnlessTheServingOneRefusesToo) {
  const Outcome invalid{.tower = absl::InvalidArgumentError("no such feature")};
  const pb::TrialReport report = Tally({{{}, {}}, {invalid, invalid}, {{}, invalid}, {kShed, invalid}});
  EXPECT_EQ(report.refused(), 2);
  EXPECT_EQ(report.unanswered(), 0);
}

TEST(TrialTally, AChosenRequestCountsOnlyAsARefusal) {
  const Outcome invalid{.tower = absl::InvalidArgumentError("no such feature")};
  TrialTally tally;
  pb::TrialReport report;
  tally.Add({}, {});
  tally.AddChosen(invalid, invalid);
  tally.AddChosen({}, kShed);
  tally.Report(report);
  EXPECT_EQ(report.refused(), 0);
  tally.AddChosen({}, invalid);
  tally.Report(report);
  EXPECT_EQ(report.refused(), 1);
  EXPECT_EQ(report.refusal(), "no such feature");
  EXPECT_EQ(report.requests(), 1);
}

}  // namespace
}  // namespace genpin
