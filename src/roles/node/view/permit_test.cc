#include "roles/node/view/permit.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::milliseconds;

Instant At(int ms) { return Instant(milliseconds(ms)); }
Fence Floor(uint64_t id, uint64_t takedowns = 0) { return {{id, "manifest"}, takedowns}; }

class PermitTest : public testing::Test {
 protected:
  void StartOn(uint64_t floor) {
    ASSERT_TRUE(permit_.Finish({.began = At(0), .store = Floor(floor)}, At(1)));
  }

  Permit permit_{milliseconds(5000)};
};

TEST(NewModelsPermit, MayBeginFromEtcdForAsLongAsThereIsNoGap) {
  using namespace std::chrono_literals;
  const Instant start(1h);
  for (const Duration gap : {4s, 6s}) {
    Permit permit(5s, start + 5s);
    permit.KeepUnbroken(start + gap + 5s, start + gap);
    EXPECT_EQ(permit.Finish({.began = start + 8s, .etcd = Fence()}, start + 8s), gap < 5s);
  }
}

TEST_F(PermitTest, EtcdAloneCannotStartAGateway) {
  const Renewal renewal{.began = At(0), .etcd = Floor(3)};
  EXPECT_FALSE(permit_.Finish(renewal, At(1)));
  EXPECT_FALSE(permit_.Held(At(1)));
  EXPECT_EQ(permit_.StoreDueIn(At(1)), milliseconds(0));
}

TEST_F(PermitTest, RunsFromTheBeginningOfItsRound) {
  EXPECT_TRUE(permit_.Finish({.began = At(0), .store = Floor(3)}, At(4000)));
  EXPECT_TRUE(permit_.Held(At(4999)));
  EXPECT_FALSE(permit_.Held(At(5000)));
}

TEST_F(PermitTest, EitherSourceRenews) {
  StartOn(3);
  EXPECT_TRUE(permit_.Finish({.began = At(1000), .etcd = Floor(3)}, At(1001)));
  EXPECT_EQ(permit_.expiry(), At(6000));
  EXPECT_TRUE(permit_.Finish({.began = At(2000), .store = Floor(3)}, At(2700)));
  EXPECT_EQ(permit_.expiry(), At(7000));
}

TEST_F(PermitTest, AsksTheStoreWhenEtcdIsSlow) {
  StartOn(3);
  EXPECT_EQ(permit_.StoreDueIn(At(1874)), milliseconds(1));
  EXPECT_EQ(permit_.StoreDueIn(At(1875)), milliseconds(0));
  EXPECT_TRUE(permit_.Finish({.began = At(1250), .etcd = Floor(3)}, At(1875)));
  EXPECT_EQ(permit_.StoreDueIn(At(1875)), milliseconds(1250));
}

TEST_F(PermitTest, ARestoredEtcdCannotReviveAnOldFloorAfterAPause) {
  StartOn(3);
  Renewal renewal{.began = At(60000), .etcd = Floor(3)};
  EXPECT_FALSE(permit_.Finish(renewal, At(60001)));
  renewal.store = Floor(4);
  EXPECT_TRUE(permit_.Finish(renewal, At(60002)));
  EXPECT_EQ(permit_.highest().floor.id, 4);
}

TEST_F(PermitTest, ARoundWithoutAReadingRenewsNothing) {
  StartOn(3);
  EXPECT_FALSE(permit_.Finish({.began = At(1000)}, At(1001)));
  EXPECT_EQ(permit_.expiry(), At(5000));
}

TEST_F(PermitTest, SurvivesAHigherFloorAndNeverGoesBack) {
  StartOn(3);
  permit_.Learn(Floor(4));
  EXPECT_TRUE(permit_.Held(At(2)));
  EXPECT_TRUE(permit_.Finish({.began = At(1000), .store = Floor(3)}, At(1001)));
  EXPECT_EQ(permit_.highest().floor.id, 4);
}

TEST_F(PermitTest, WaitsForTheTakedownsThatItsRoundRead) {
  StartOn(3);
  const Renewal renewal{.began = At(1000), .etcd = Floor(3, 7)};
  EXPECT_FALSE(permit_.Finish(renewal, At(1001)));
  EXPECT_EQ(permit_.expiry(), At(5000));
  permit_.Applied(7);
  EXPECT_TRUE(permit_.Finish(renewal, At(1500)));
  EXPECT_EQ(permit_.expiry(), At(6000));
}

TEST_F(PermitTest, WaitingForATakedownListIsNoGapIfEtcdAnswersThroughout) {
  StartOn(3);
  for (int ms = 1000; ms <= 60000; ms += 1000)
    EXPECT_FALSE(permit_.Finish({.began = At(ms), .etcd = Floor(3, 7)}, At(ms + 1)));
  // A restored etcd must not let it serve without the list.
  EXPECT_FALSE(permit_.Finish({.began = At(61000), .etcd = Floor(3)}, At(61001)));
  permit_.Applied(7);
  EXPECT_FALSE(Permit(permit_).Finish({.began = At(66000), .etcd = Floor(3, 7)}, At(66001)));
  EXPECT_TRUE(permit_.Finish({.began = At(62000), .etcd = Floor(3, 7)}, At(62001)));
}

}  // namespace
}  // namespace genpin
