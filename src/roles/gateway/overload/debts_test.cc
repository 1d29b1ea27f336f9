#include "roles/gateway/overload/debts.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr double kUsual = 100e-6;
constexpr net::Peer kSender{1, 1};

class Debt : public testing::Test {
 protected:
  void Charge(const net::Peer& sender, int requests, double seconds) {
    for (int i = 0; i < requests; ++i) debts.Charge(sender, seconds, kUsual, now);
  }

  Debts debts;
  const Instant now = BootClock::now();
};

TEST_F(Debt, IsTheSendersAloneAndPasses) {
  Charge(kSender, 100, 0.01);
  EXPECT_GE(debts.Price(kSender, now), 15);
  EXPECT_EQ(debts.Price({1, 2}, now), 0);
  EXPECT_EQ(debts.Price(kSender, now + 11s), 0);
  Charge(kSender, 1000, kUsual);
  EXPECT_EQ(debts.Price(kSender, now), 0);
}

TEST_F(Debt, DoesNotComeOfAHeavyTailOrASlowTower) {
  for (int i = 0; i < 100; ++i) {
    Charge(kSender, 100, kUsual);
    Charge(kSender, 1, 0.02);
    debts.Charge({1, 2}, 0.1, 0.05, now);
    EXPECT_EQ(debts.Price(kSender, now) + debts.Price({1, 2}, now), 0);
  }
}

TEST_F(Debt, IsNotEscapedByMoreConnections) {
  for (uint64_t connection = 1; connection < 20; ++connection) Charge({1, connection, true}, 1, 0.01);
  EXPECT_GT(debts.Price({1, 1, false}, now + 1s), 0);
  EXPECT_GT(debts.Price({1, 20, true}, now), 0);
  EXPECT_GT(debts.Price({1, 20, false}, now), 0);
  Charge({1, 20}, 1, kUsual);
  EXPECT_EQ(debts.Price({1, 20, false}, now), 0);
  EXPECT_EQ(debts.Price({1, 21, false}, now), 0);
  EXPECT_EQ(debts.Price({2, 22, true}, now), 0);
}

}  // namespace
}  // namespace genpin
