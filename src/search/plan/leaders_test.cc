#include "search/plan/leaders.h"

#include <gtest/gtest.h>

#include <random>

#include "absl/functional/function_ref.h"

namespace genpin {
namespace {

constexpr int kWanted = 200;

// Item i of the catalog scores -i. Returns the share of samples that give a threshold which too few reach.
double ShareTooHigh(absl::FunctionRef<float(int item)> weight_of, double* mean_reached = nullptr) {
  constexpr int kSamples = 4000;
  std::mt19937_64 random(1);
  std::uniform_real_distribution<float> uniform;
  int too_high = 0;
  double reached = 0;
  Leaders leaders;
  for (int sample = 0; sample < kSamples; ++sample) {
    leaders.Reset({kWanted});
    for (int i = 0; i < 3001; ++i) {
      const int item = i * 1009 % 3001;
      const auto score = static_cast<float>(-item);
      if (uniform(random) * weight_of(item) >= 1 || score <= leaders.least()) continue;
      leaders.Add({0, score, 0, weight_of(item)});
      leaders.Tighten();
    }
    const double count = std::min(3001.F, 1 - leaders.Finish());
    too_high += count < kWanted ? 1 : 0;
    reached += count / kSamples;
  }
  if (mean_reached != nullptr) *mean_reached = reached;
  return static_cast<double>(too_high) / kSamples;
}

TEST(Leaders, TooFewItemsSeldomReachTheThresholdWhateverTheWeights) {
  EXPECT_LT(ShareTooHigh([](int) { return 16; }), 0.006);
  EXPECT_LT(ShareTooHigh([](int) { return 128; }), 0.006);
  EXPECT_LT(ShareTooHigh([](int item) { return item % 2 == 0 ? 1 : 128; }), 0.006);
  EXPECT_LT(ShareTooHigh([](int item) { return item % 50 == 0 ? 128 : 2; }), 0.006);
  EXPECT_LT(ShareTooHigh([](int item) { return 1 + (item / 10); }), 0.006);
}

TEST(Leaders, LighterWeightsGiveTighterThresholds) {
  double reached = 0;
  EXPECT_EQ(ShareTooHigh([](int) { return 1; }, &reached), 0);
  EXPECT_NEAR(reached, kWanted, 1e-6);
  ShareTooHigh([](int) { return 4; }, &reached);
  EXPECT_LT(reached, 280);
}

TEST(Leaders, CopiesReachTheThresholdThoughAllTheirScoresErrAlike) {
  Leaders leaders;
  leaders.Reset({kWanted});
  for (uint32_t copy = 0; copy < 100; ++copy) leaders.Add({copy, 1, 0.25, 16});
  EXPECT_EQ(leaders.Finish(), 0.75);
}

TEST(Leaders, DroppingFindsEarlyChangesNoThresholdAndKeepsFewDespiteOutliers) {
  std::mt19937_64 random(1);
  std::normal_distribution<float> normal;
  for (const float outlier : {0.F, 1e3F}) {
    Leaders early;
    Leaders late;
    early.Reset({kWanted});
    late.Reset({kWanted});
    for (uint32_t i = 0; i < 5000; ++i) {
      const Leaders::Entry entry{i, i == 0 ? outlier : normal(random), 0, static_cast<float>(1 + (i % 7))};
      late.Add(entry);
      if (entry.score > early.least()) early.Add(entry);
      early.Tighten();
    }
    EXPECT_LT(early.entries().size(), 120);
    EXPECT_EQ(early.Finish(), late.Finish());
  }
}

TEST(Leaders, ThereIsNoThresholdWithTooFewFinds) {
  Leaders leaders;
  leaders.Reset({kWanted});
  leaders.Add({0, 1, 0, 1000});
  EXPECT_EQ(leaders.Finish(), kNoThreshold);
}

}  // namespace
}  // namespace genpin
