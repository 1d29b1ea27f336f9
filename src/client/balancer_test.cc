#include "client/balancer.h"

#include <gtest/gtest.h>

#include <set>

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart(100s);

std::set<size_t> Choices(Balancer& balancer, Instant now) {
  std::set<size_t> choices;
  for (int i = 0; i < 10; ++i) choices.insert(balancer.Choose({}, now));
  return choices;
}

TEST(Balancer, TakesTurnsAmongTheLeastBusy) {
  Balancer balancer(3);
  balancer.Sent(1);
  EXPECT_EQ(Choices(balancer, kStart), (std::set<size_t>{0, 2}));
}

TEST(Balancer, ASlowGatewaySitsOutWhileOthersAreAsFreeAndIsThenTriedAgain) {
  Balancer balancer(3);
  for (const Instant now : {kStart - 1s, kStart}) {
    EXPECT_EQ(Choices(balancer, now - 900ms).size(), 3);  // a first response is no evidence
    for (size_t gateway = 0; gateway < 3; ++gateway)
      balancer.Took(gateway, now - (gateway == 1 ? 20ms : 12ms), now);
  }
  EXPECT_EQ(Choices(balancer, kStart), (std::set<size_t>{0, 2}));
  EXPECT_EQ(Choices(balancer, kStart + 1s), (std::set<size_t>{0, 1, 2}));
  balancer.Sent(0);
  balancer.Sent(2);
  EXPECT_EQ(Choices(balancer, kStart), std::set<size_t>{1});
}

TEST(Balancer, AGatewayThatStaysFarSlowerGetsOnlyProbesUntilItRecovers) {
  Balancer balancer(3);
  for (const size_t busy : {0, 0, 2, 2}) balancer.Sent(busy);
  Instant now = kStart;
  const auto answer_in = [&](Duration latency) {
    now += 300ms;
    for (size_t gateway = 0; gateway < 3; ++gateway)
      balancer.Took(gateway, now - (gateway == 1 ? latency : 10ms), now);
  };
  answer_in(90ms);
  EXPECT_EQ(Choices(balancer, now), std::set<size_t>{1}) << "one pause is no evidence";
  answer_in(90ms);
  EXPECT_EQ(Choices(balancer, now), (std::set<size_t>{0, 2}));
  EXPECT_EQ(balancer.ToProbe(now), 1);
  for (const size_t busy : {0, 2}) balancer.Full(busy, now);
  EXPECT_EQ(Choices(balancer, now), std::set<size_t>{1}) << "a late answer is better than none";
  for (int probe = 0; probe < 5; ++probe) answer_in(10ms);
  EXPECT_EQ(Choices(balancer, now), std::set<size_t>{1});
}

TEST(Balancer, AGatewayThatRefusesForLoadIsNotTheLeastBusy) {
  Balancer balancer(2);
  balancer.Sent(0);
  balancer.Sent(1);
  balancer.Full(0, kStart);
  EXPECT_EQ(Choices(balancer, kStart), std::set<size_t>{1});
  EXPECT_EQ(Choices(balancer, kStart + 100ms), std::set<size_t>{0});
}

TEST(Balancer, AvoidsAFailedGatewayLongerEachTime) {
  Balancer balancer(2);
  for (int i = 0; i < 100; ++i) {
    balancer.Sent(0);
    balancer.Failed(0, kStart);
  }
  EXPECT_EQ(Choices(balancer, kStart + 400ms), std::set<size_t>{1});
  EXPECT_EQ(balancer.ToProbe(kStart + 400ms), std::nullopt);
  EXPECT_EQ(balancer.ToProbe(kStart + 600ms), 0);
  balancer.Sent(0);
  balancer.Failed(0, kStart + 600ms);
  EXPECT_EQ(balancer.ToProbe(kStart + 1500ms), std::nullopt);
  EXPECT_EQ(balancer.ToProbe(kStart + 1700ms), 0);
}

TEST(Balancer, RisksOnlyAProbeOnAGatewayThatFailed) {
  Balancer balancer(2);
  for (const size_t gateway : {0, 1, 1, 1}) balancer.Sent(gateway);
  balancer.Failed(0, kStart);
  EXPECT_EQ(Choices(balancer, kStart + 1s), std::set<size_t>{1});
  EXPECT_EQ(balancer.ToProbe(kStart + 1s), 0);
  balancer.Sent(0);
  EXPECT_EQ(balancer.ToProbe(kStart + 1s), std::nullopt);
  balancer.Answered(0, kStart + 1s);
  EXPECT_EQ(balancer.ToProbe(kStart + 1s), std::nullopt);
  balancer.Sent(0);
  EXPECT_EQ(Choices(balancer, kStart + 1s), std::set<size_t>{0});
}

TEST(Balancer, RetriesOnAFailedGatewayIfNoOtherIsLeft) {
  Balancer balancer(2);
  balancer.Sent(0);
  balancer.Failed(0, kStart);
  const size_t tried[] = {1};
  EXPECT_EQ(balancer.Choose(tried, kStart), 0);
}

TEST(Balancer, OneHopelessDeadlineBenchesNoGatewayButARunOfThemDoes) {
  Balancer balancer(2);
  for (const Instant sent : {kStart, kStart + 30ms}) {
    EXPECT_EQ(Choices(balancer, sent), (std::set<size_t>{0, 1}));
    balancer.Sent(0);
    balancer.TimedOut(0, sent, sent + 1ms);
  }
  EXPECT_EQ(Choices(balancer, kStart + 40ms), std::set<size_t>{1});
}

TEST(Balancer, KeepsAReserveForRetriesAndANumberUntilItsRequestsEnd) {
  Balancer balancer(1);
  const size_t reserve = balancer.Add(Balancer::Kind::kReserve);
  EXPECT_EQ(Choices(balancer, kStart), std::set<size_t>{0});
  const size_t tried[] = {0};
  EXPECT_EQ(balancer.Choose(tried, kStart), reserve);
  balancer.Sent(0);
  EXPECT_FALSE(balancer.Remove(0));
  EXPECT_EQ(Choices(balancer, kStart), std::set<size_t>{reserve});
  EXPECT_EQ(balancer.Add(Balancer::Kind::kBehindName), 2);
  balancer.Answered(0, kStart);
  EXPECT_TRUE(balancer.Remove(0));
  EXPECT_EQ(balancer.Add(Balancer::Kind::kBehindName), 0);
}

TEST(Balancer, RetriesOnTheNameAndNotOnItsAddressesThatHaveFailed) {
  Balancer balancer;
  const size_t reserve = balancer.Add(Balancer::Kind::kReserve);
  for (const size_t gateway : {balancer.Add(Balancer::Kind::kBehindName), reserve}) {
    balancer.Sent(gateway);
    balancer.Failed(gateway, kStart);
  }
  const size_t tried[] = {reserve};
  EXPECT_EQ(balancer.Choose(tried, kStart), reserve);
  balancer.Sent(reserve);
  balancer.TimedOut(reserve, kStart, kStart + 1s);
  EXPECT_NE(balancer.Choose({}, kStart + 1s), reserve) << "it leads to a silent gateway";
}

TEST(Balancer, AvoidsASilentGatewayButNotASlowOne) {
  Balancer balancer(2);
  for (const size_t gateway : {0, 1, 1}) balancer.Sent(gateway);
  balancer.Answered(1, kStart + 500ms);
  balancer.TimedOut(0, kStart, kStart + 1s);
  balancer.TimedOut(1, kStart, kStart + 1s);
  EXPECT_EQ(Choices(balancer, kStart + 1s), std::set<size_t>{1});
}

}  // namespace
}  // namespace genpin
