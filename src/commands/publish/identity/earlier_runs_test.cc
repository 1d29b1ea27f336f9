#include "commands/publish/identity/earlier_runs.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

EarlierRun Served(std::string name, Likeness tower, double same_items = 1) {
  const bool bad = name == "bad";
  return {
      .name = std::move(name), .served = true, .rolled_back = bad, .tower = tower, .same_items = same_items};
}

std::string Among(const std::vector<EarlierRun>& runs) { return FindSameModel(runs, "own"); }

TEST(FindSameModel, NeedsBothHalvesOfAnotherRun) {
  EXPECT_EQ(Among({Served("bad", Likeness::kSame)}), "bad");
  EXPECT_EQ(Among({Served("bad", Likeness::kSame, 0.9)}), "");
  EXPECT_EQ(Among({Served("bad", Likeness::kVariant)}), "");
  EXPECT_EQ(Among({Served("own", Likeness::kSame)}), "");
}

TEST(FindSameModel, PrefersARunThatServedAndThenTheClosest) {
  const EarlierRun copy{.name = "copy", .tower = Likeness::kSame, .same_items = 1};
  EXPECT_EQ(Among({copy, Served("bad", Likeness::kCalibratedAgain)}), "bad");
  EXPECT_EQ(Among({Served("good", Likeness::kSame, 0.998), Served("bad", Likeness::kSame)}), "bad");
}

TEST(FindSameModel, KnowsARolledBackRunOfAnEarlierReleaseByItsItemsUnlessTheyAreFrozen) {
  EXPECT_EQ(Among({Served("good", Likeness::kOther, 0), Served("bad", Likeness::kUnknown)}), "bad");
  EXPECT_EQ(Among({Served("good", Likeness::kOther), Served("bad", Likeness::kUnknown)}), "");
}

}  // namespace
}  // namespace genpin
