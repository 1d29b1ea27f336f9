#include "roles/gateway/trial_tally.h"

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

TEST(TrialTally, ARefusalCountsUnlessTheServingOneRefusesToo) {
  const Outcome invalid{.tower = absl::InvalidArgumentError("no such feature")};
  const pb::TrialReport report = Tally({{{}, {}}, {invalid, invalid}, {{}, invalid}, {kShed, invalid}});
  EXPECT_EQ(report.refused(), 2);
  EXPECT_EQ(report.unanswered(), 0);
}

}  // namespace
}  // namespace genpin
