#include "roles/gateway/overload/usual_work.h"

#include <gtest/gtest.h>

#include <initializer_list>

namespace genpin {
namespace {

void Serve(UsualWork& usual, int turns, std::initializer_list<size_t> works) {
  for (int turn = 0; turn < turns; ++turn) {
    for (const size_t work : works) usual.Observe(work, work);
  }
}

TEST(UsualWork, ANewGatewayLearnsAFeedFromItsFirstRequests) {
  UsualWork usual;
  Serve(usual, 2, {9, 12, 5, 45, 9});
  EXPECT_FALSE(usual.IsCostly(45));
  EXPECT_TRUE(usual.IsCostly(200));
}

TEST(UsualWork, FollowsTheTrafficBothWays) {
  UsualWork usual;
  Serve(usual, 10'000, {1});
  EXPECT_TRUE(usual.IsCostly(12));
  Serve(usual, 10'000, {12});
  EXPECT_NEAR(*usual, 12, 0.1);
  Serve(usual, 10'000, {1});
  EXPECT_TRUE(usual.IsCostly(12));
}

TEST(UsualWork, AFeedBesidePlainRequestsIsNotCostly) {
  UsualWork usual;
  Serve(usual, 10'000, {1});
  Serve(usual, 500, {1, 1, 1, 1, 5, 7, 9, 20});
  EXPECT_FALSE(usual.IsCostly(20));
}

TEST(UsualWork, AFloodStaysCostlyThoughItOutnumbersTheOthers) {
  UsualWork usual;
  Serve(usual, 10'000, {1, 40, 40, 40, 40, 40, 40, 40, 40, 40});
  EXPECT_EQ(*usual, 1);
}

TEST(UsualWork, AFloodThatCameFirstTurnsCostlyWhenOthersCome) {
  UsualWork usual;
  Serve(usual, 10'000, {40});
  EXPECT_FALSE(usual.IsCostly(40));
  Serve(usual, 100, {1, 40, 40, 40, 40, 40});
  EXPECT_TRUE(usual.IsCostly(40));
}

TEST(UsualWork, WhatOnlyMeasuringShowsBecomesUsualToo) {
  UsualWork usual;
  for (int i = 0; i < 30'000; ++i) usual.Observe(1, 12);
  EXPECT_NEAR(*usual, 12, 0.1);
}

TEST(UsualWork, TheDearestNeverBecomeUsual) {
  UsualWork usual;
  Serve(usual, 100'000, {200});
  EXPECT_TRUE(usual.IsCostly(200));
}

}  // namespace
}  // namespace genpin
