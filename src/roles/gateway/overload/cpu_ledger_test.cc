#include "roles/gateway/overload/cpu_ledger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "roles/gateway/api/test_call.h"

namespace genpin {
namespace {

constexpr net::Peer kSender{1, 1};
constexpr size_t kDear = 4;

class CpuLedgers : public testing::Test {
 protected:
  Ticket Priced(const net::Peer& sender) {
    const auto call = std::make_shared<SilentCall>();
    call->sender = sender;
    Ticket ticket(call, &request, {});
    ticket.work = ledger.Find(sender).Price(ticket);
    return ticket;
  }
  size_t Price(const net::Peer& sender) { return Priced(sender).work; }

  // Each takes as long as so many typical ones.
  void Run(const net::Peer& sender, int requests, double work) {
    for (int i = 0; i < requests; ++i) {
      const Ticket ticket = Priced(sender);
      ledger.Find(sender).Pay(ticket);
      if (work > 1 || ticket.work > 1) ledger.Find(sender).Settle(ticket, work - 1);
    }
  }

  void Pass(int seconds) {
    for (int i = 0; i < 20 * seconds; ++i) ledger.Age();
  }

  // Under overload, where there is room for 1,000 in a period, and light senders may exceed that at the
  // others' expense. Returns what each sender is served in a period.
  std::vector<double> Served(const std::vector<std::pair<net::Peer, int>>& demands) {
    ledger = {};
    std::vector<size_t> arrivals;
    for (size_t i = 0; i < demands.size(); ++i) arrivals.insert(arrivals.end(), demands[i].second, i);
    std::vector<double> served(demands.size());
    std::mt19937 random(demands.size());
    double room = 0;
    for (int period = -8; period < 16; ++period, ledger.Age()) {
      std::ranges::shuffle(arrivals, random);
      for (const size_t i : arrivals) {
        room += 1000. / static_cast<double>(arrivals.size());
        const CpuLedger::Sender sender = ledger.Find(demands[i].first);
        if (room < (sender.IsLight(false, 1) ? -200 : 1)) continue;
        sender.Use(false, 1);
        --room;
        served[i] += period >= 0 ? 1. / 16 : 0;
      }
    }
    return served;
  }

  CpuLedger ledger;
  v1::CandidatesRequest request;
};

TEST_F(CpuLedgers, WhoeverUsesTheMostIsNeverLight) {
  for (int period = 0; period < 10; ++period, ledger.Age()) {
    EXPECT_FALSE(ledger.Find(kSender).IsLight(false, 1));
    ledger.Find(kSender).Use(false, 1000);
  }
  std::vector<double> served = Served({{{1, 1}, 5000}, {{1, 2}, 400}, {{1, 3}, 10}});
  EXPECT_EQ(served[1], 400);
  EXPECT_EQ(served[2], 10);
  served = Served({{{1, 1}, 5000}, {{2, 2}, 600}});
  EXPECT_NEAR(served[0], 500, 60);
  EXPECT_NEAR(served[1], 500, 60);
}

TEST_F(CpuLedgers, ManyConnectionsBuyAMachineNothing) {
  std::vector<std::pair<net::Peer, int>> demands = {{{1, 0}, 400}};
  while (demands.size() < 2000) demands.push_back({{2, demands.size()}, 2});
  const std::vector<double> served = Served(demands);
  EXPECT_EQ(served[0], 400);
  EXPECT_NEAR(std::reduce(served.begin() + 1, served.end()), 600, 5);
}

TEST_F(CpuLedgers, APriceIsTheSendersAloneAndPasses) {
  Run(kSender, 100, 100);
  EXPECT_GE(Price(kSender), 15);
  EXPECT_EQ(Price({1, 2}), 1);
  Pass(11);
  EXPECT_EQ(Price(kSender), 1);
  Run(kSender, 100, 100);
  Run(kSender, 1000, 1);
  EXPECT_EQ(Price(kSender), 1);
}

TEST_F(CpuLedgers, CostlyFiltersDoNotRaiseThePriceOfTheSendersPlainRequests) {
  request.add_filter();
  Run(kSender, 1000, 50);
  EXPECT_NEAR(Price(kSender), 50, 2);
  request.Clear();
  EXPECT_EQ(Price(kSender), 1);
}

TEST_F(CpuLedgers, AHeavyTailMakesNobodyCostly) {
  for (int i = 0; i < 100; ++i) {
    Run(kSender, 100, 1);
    Run(kSender, 1, 200);
    EXPECT_LT(Price(kSender), kDear);
  }
}

TEST_F(CpuLedgers, APriceIsNotEscapedByMoreConnections) {
  for (uint64_t connection = 1; connection < 20; ++connection) Run({1, connection, true}, 1, 100);
  Pass(1);
  EXPECT_GE(Price({1, 1, false}), kDear);
  EXPECT_GE(Price({1, 20, true}), kDear);
  EXPECT_GE(Price({1, 20, false}), kDear);
  Run({1, 20}, 1, 1);
  EXPECT_EQ(Price({1, 20, false}), 1);
  EXPECT_EQ(Price({1, 21, false}), 1);
  EXPECT_EQ(Price({2, 22, true}), 1);
}

}  // namespace
}  // namespace genpin
