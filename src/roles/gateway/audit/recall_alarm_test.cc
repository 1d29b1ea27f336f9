#include "roles/gateway/audit/recall_alarm.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

// Half a window whose mean has a standard error of 0.009 over a whole one.
std::vector<RecallAlarm::Finding> Around(double mean, uint32_t count = 200) {
  std::vector<RecallAlarm::Finding> recalls(RecallAlarm::kWindow / 4, {mean - 0.1, count});
  recalls.resize(RecallAlarm::kWindow / 2, {mean + 0.1, count});
  return recalls;
}

TEST(RecallAlarm, HoldsEachAnswerToTheFloor) {
  EXPECT_EQ(RecallAlarm().Judge(1, 0, std::vector<RecallAlarm::Finding>{{1}, {0.95}, {0.945}, {0.2}}), 2);
}

TEST(RecallAlarm, HoldsShortAnswersToItOnAverage) {
  RecallAlarm alarm;
  for (const auto& [mean, under] : {std::pair<double, size_t>(0.95, 0), {0.9, RecallAlarm::kWindow}}) {
    EXPECT_EQ(alarm.Judge(1, 0, Around(mean, 10)), 0);
    EXPECT_EQ(alarm.Judge(1, 0, Around(mean, 10)), under) << mean;
  }
}

TEST(RecallAlarm, HoldsAWindowToTheMeanThatWasAskedFor) {
  RecallAlarm alarm;
  for (const auto& [mean, under] :
       {std::pair<double, size_t>(0.85, 0), {0.75, RecallAlarm::kWindow}, {0.78, 0}}) {
    EXPECT_EQ(alarm.Judge(1, 0.8, Around(mean)), 0);
    EXPECT_EQ(alarm.Judge(1, 0.8, Around(mean)), under) << mean;
  }
}

TEST(RecallAlarm, AWindowHoldsOneGeneration) {
  RecallAlarm alarm;
  EXPECT_EQ(alarm.Judge(1, 0.5, Around(0.55)), 0);
  EXPECT_EQ(alarm.Judge(2, 0.85, Around(0.9)), 0);
  EXPECT_EQ(alarm.Judge(2, 0.85, Around(0.9)), 0);
}

}  // namespace
}  // namespace genpin
