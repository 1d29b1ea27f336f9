#include "roles/gateway/overload/queueing_target.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::milliseconds;

constexpr Duration kLife = std::chrono::seconds(1);
constexpr Duration kUsual = QueueingTarget::kUsual;

class QueueingTargets : public testing::Test {
 protected:
  void Run(int ms, int queueing_ms, int unqueued_ms) {
    for (int step = 0; step < ms / 10; ++step)
      target.Observe(milliseconds(queueing_ms), milliseconds(unqueued_ms));
  }

  QueueingTarget target;
};

TEST_F(QueueingTargets, OnlyAnOverloadShortensTheQueueOfSlowRequests) {
  Run(100, 1, 10);
  EXPECT_EQ(target.For(kLife, /*overloaded=*/true), kUsual);
  Run(100, 10, 22);
  EXPECT_EQ(target.For(kLife, /*overloaded=*/false), kUsual);
  EXPECT_EQ(target.For(kLife, /*overloaded=*/true), milliseconds(4));
}

TEST_F(QueueingTargets, PassesThatAreLongAnywayAreFilledAsFarAsTheDeadlineAllows) {
  Run(10, 1, 60);
  EXPECT_GT(target.For(kLife, true), milliseconds(100));
  EXPECT_EQ(target.For(milliseconds(200), true), milliseconds(50));
}

TEST_F(QueueingTargets, PassesThatAreLongForTheirLoadAreNotFilledFurther) {
  Run(60'000, 15, 45);
  EXPECT_LT(target.For(kLife, true), kUsual);
}

TEST_F(QueueingTargets, ALargerCatalogIsLearnedAndAStallIsNot) {
  Run(100, 1, 10);
  Run(1000, 1, 600);
  EXPECT_EQ(target.For(kLife, false), kUsual);
  Run(5000, 40, 120);
  EXPECT_GT(target.For(kLife, false), milliseconds(100));
  Run(10, 1, 10);
  EXPECT_EQ(target.For(kLife, false), kUsual);
}

}  // namespace
}  // namespace genpin
