#include "client/balancer.h"

#include <gtest/gtest.h>

#include <map>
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

// Three gateways get a send each millisecond, and probes. The second takes `latency`, and the others 10 ms.
class Traffic {
 public:
  // The second's share of the sends.
  double Run(Duration latency, Duration lasts) {
    int taken = 0;
    for (const Instant end = now_ + lasts; now_ < end; now_ += 1ms) {
      for (; !flights_.empty() && flights_.begin()->first <= now_; flights_.erase(flights_.begin())) {
        const auto [gateway, sent] = flights_.begin()->second;
        balancer_.Took(gateway, sent, now_);
        balancer_.Answered(gateway, now_);
      }
      const size_t chosen = balancer_.Choose({}, now_);
      taken += chosen == 1 ? 1 : 0;
      Send(chosen, latency);
      if (const auto probed = balancer_.ToProbe(now_)) Send(*probed, latency);
    }
    return taken / static_cast<double>(lasts / 1ms);
  }

  std::set<size_t> ChoicesIfTheOthersAreFull() {
    for (const size_t other : {0, 2}) balancer_.Sent(other, now_), balancer_.Full(other, now_);
    return Choices(balancer_, now_);
  }

 private:
  void Send(size_t gateway, Duration latency) {
    balancer_.Sent(gateway, now_);
    flights_.emplace(now_ + (gateway == 1 ? latency : 10ms), std::pair(gateway, now_));
  }

  Balancer balancer_{3};
  Instant now_ = kStart;
  std::multimap<Instant, std::pair<size_t, Instant>> flights_;
};

TEST(Balancer, PassesOverAGatewayThatIsBehindAndOtherwiseTakesTurns) {
  Balancer balancer(3);
  EXPECT_EQ(Choices(balancer, kStart), (std::set<size_t>{0, 1, 2}));
  balancer.Sent(1, kStart);
  EXPECT_EQ(Choices(balancer, kStart + 5ms), (std::set<size_t>{0, 2}));
}

TEST(Balancer, AGatewayThatStopsIsLeftWithFewSends) {
  Traffic traffic;
  EXPECT_NEAR(traffic.Run(10ms, 2s), 1. / 3, 0.01);
  EXPECT_LE(traffic.Run(1h, 1s), 0.007);
}

TEST(Balancer, OnePauseIsNoEvidence) {
  Balancer balancer(3);
  Instant now = kStart;
  for (const Duration latency : {10ms, 10ms, 10ms, 10ms, 10ms, 90ms}) {
    now += 300ms;
    for (size_t gateway = 0; gateway < 3; ++gateway) {
      const Instant sent = now - (gateway == 1 ? latency : 10ms);
      balancer.Sent(gateway, sent);
      balancer.Took(gateway, sent, now);
      balancer.Answered(gateway, now);
    }
  }
  std::multiset<size_t> choices;
  for (int i = 0; i < 300; ++i) choices.insert(balancer.Choose({}, now));
  EXPECT_EQ(choices.count(1), 100);
  EXPECT_EQ(balancer.ToProbe(now + 1s), std::nullopt);

  Traffic traffic;
  traffic.Run(10ms, 2s);
  EXPECT_GT(traffic.Run(90ms, 3ms), 0);
  EXPECT_NEAR(traffic.Run(10ms, 300ms), 1. / 3, 0.01);
}

TEST(Balancer, ASlowerGatewayGetsLessButNotForItsFirstResponses) {
  Traffic traffic;
  EXPECT_GT(traffic.Run(12ms, 1s), 0.28);
  traffic.Run(12ms, 3s);
  EXPECT_NEAR(traffic.Run(12ms, 1s), 0.14, 0.03);
}

TEST(Balancer, AFarSlowerGatewayLosesItsSendsWithinASecondAndWinsThemBackGradually) {
  Traffic traffic;
  traffic.Run(10ms, 2s);
  EXPECT_LT(traffic.Run(90ms, 1s), 0.03);
  EXPECT_LT(traffic.Run(90ms, 5s), 0.002);
  EXPECT_LT(traffic.Run(10ms, 500ms), 0.05);
  traffic.Run(10ms, 4s);
  EXPECT_GT(traffic.Run(10ms, 1s), 0.3);
  traffic.Run(90ms, 2s);
  EXPECT_EQ(traffic.ChoicesIfTheOthersAreFull(), std::set<size_t>{1}) << "a late answer is better than none";
}

TEST(Balancer, AGatewayThatRefusesForLoadIsNotTheLeastBusy) {
  Balancer balancer(2);
  balancer.Sent(0, kStart);
  balancer.Sent(1, kStart);
  balancer.Full(0, kStart);
  EXPECT_EQ(Choices(balancer, kStart), std::set<size_t>{1});
  EXPECT_EQ(Choices(balancer, kStart + 100ms), std::set<size_t>{0});
}

TEST(Balancer, AvoidsAFailedGatewayLongerEachTime) {
  Balancer balancer(2);
  for (int i = 0; i < 100; ++i) {
    balancer.Sent(0, kStart);
    balancer.Failed(0, kStart);
  }
  EXPECT_EQ(Choices(balancer, kStart + 400ms), std::set<size_t>{1});
  EXPECT_EQ(balancer.ToProbe(kStart + 400ms), std::nullopt);
  EXPECT_EQ(balancer.ToProbe(kStart + 600ms), 0);
  balancer.Sent(0, kStart);
  balancer.Failed(0, kStart + 600ms);
  EXPECT_EQ(balancer.ToProbe(kStart + 1500ms), std::nullopt);
  EXPECT_EQ(balancer.ToProbe(kStart + 1700ms), 0);
}

TEST(Balancer, RisksOnlyAProbeOnAGatewayThatFailed) {
  Balancer balancer(2);
  for (const size_t gateway : {0, 1, 1, 1}) balancer.Sent(gateway, kStart);
  balancer.Failed(0, kStart);
  EXPECT_EQ(Choices(balancer, kStart + 1s), std::set<size_t>{1});
  EXPECT_EQ(balancer.ToProbe(kStart + 1s), 0);
  balancer.Sent(0, kStart);
  EXPECT_EQ(balancer.ToProbe(kStart + 1s), std::nullopt);
  balancer.Answered(0, kStart + 1s);
  EXPECT_EQ(balancer.ToProbe(kStart + 1s), std::nullopt);
  balancer.Sent(0, kStart + 1s);
  EXPECT_EQ(Choices(balancer, kStart + 1s), std::set<size_t>{0});
}

TEST(Balancer, RetriesOnAFailedGatewayIfNoOtherIsLeft) {
  Balancer balancer(2);
  balancer.Sent(0, kStart);
  balancer.Failed(0, kStart);
  const size_t tried[] = {1};
  EXPECT_EQ(balancer.Choose(tried, kStart), 0);
}

TEST(Balancer, OneHopelessDeadlineBenchesNoGatewayButARunOfThemDoes) {
  Balancer balancer(2);
  for (const Instant sent : {kStart, kStart + 30ms}) {
    EXPECT_EQ(Choices(balancer, sent), (std::set<size_t>{0, 1}));
    balancer.Sent(0, kStart);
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
  balancer.Sent(0, kStart);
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
    balancer.Sent(gateway, kStart);
    balancer.Failed(gateway, kStart);
  }
  const size_t tried[] = {reserve};
  EXPECT_EQ(balancer.Choose(tried, kStart), reserve);
  balancer.Sent(reserve, kStart);
  balancer.TimedOut(reserve, kStart, kStart + 1s);
  EXPECT_NE(balancer.Choose({}, kStart + 1s), reserve) << "it leads to a silent gateway";
}

TEST(Balancer, AvoidsASilentGatewayButNotASlowOne) {
  Balancer balancer(2);
  for (const size_t gateway : {0, 1, 1}) balancer.Sent(gateway, kStart);
  balancer.Answered(1, kStart + 500ms);
  balancer.TimedOut(0, kStart, kStart + 1s);
  balancer.TimedOut(1, kStart, kStart + 1s);
  EXPECT_EQ(Choices(balancer, kStart + 1s), std::set<size_t>{1});
}

}  // namespace
}  // namespace genpin
