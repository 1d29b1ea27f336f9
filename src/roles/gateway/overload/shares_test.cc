#include "roles/gateway/overload/shares.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

// Whether each is within its share, after some periods in which 1,000 are served.
std::vector<bool> Within(const std::vector<std::pair<net::Peer, double>>& demands) {
  Shares shares;
  std::vector<bool> within;
  for (int period = 0; period < 10; ++period) {
    within.clear();
    for (const auto& [sender, work] : demands) within.push_back(shares.Ask(sender, work) >= work);
    shares.Divide(1000);
  }
  return within;
}

TEST(Shares, WhoeverAsksForTheMostIsBeyondItsShare) {
  EXPECT_EQ(Within({{{1, 1}, 1000}}), std::vector{false});
  EXPECT_EQ(Within({{{1, 1}, 5000}, {{1, 2}, 400}, {{1, 3}, 10}}), (std::vector{false, true, true}));
  EXPECT_EQ(Within({{{1, 1}, 5000}, {{2, 2}, 600}}), (std::vector{false, false}));
}

TEST(Shares, ManyConnectionsBuyAMachineNothing) {
  std::vector<std::pair<net::Peer, double>> demands = {{{1, 0}, 400}};
  while (demands.size() < 2000) demands.push_back({{2, demands.size()}, 2});
  const std::vector<bool> within = Within(demands);
  EXPECT_TRUE(within[0]);
  EXPECT_EQ(std::ranges::count(within, true), 1);
}

}  // namespace
}  // namespace genpin
