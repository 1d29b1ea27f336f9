#include "roles/gateway/overload/fair_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace genpin {
namespace {

struct SilentCall final : Call {
  std::span<const v1::CandidatesRequest* const> requests() const override { return {}; }
  void Deliver(v1::ResponseBatch&, Instant) override {}
};

constexpr net::Peer kSender{1, 1};

class FairQueues : public testing::Test {
 protected:
  Ticket Priced(const net::Peer& sender) {
    const auto call = std::make_shared<SilentCall>();
    call->sender = sender;
    call->arrived = now += std::chrono::seconds(1);
    Ticket ticket(call, &request, {});
    ticket.work = queue.Find(sender).Price(ticket);
    return ticket;
  }
  size_t Price(const net::Peer& sender) { return Priced(sender).work; }

  // Each takes as long as so many typical ones.
  void Run(const net::Peer& sender, int requests, double work) {
    for (int i = 0; i < requests; ++i) {
      const Ticket ticket = Priced(sender);
      queue.Find(sender).Pay(ticket);
      if (work > 1 || ticket.work > 1) queue.Find(sender).Settle(ticket, work - 1);
    }
  }

  void Pass(int seconds) {
    for (int i = 0; i < 20 * seconds; ++i) queue.Age();
  }

  // Under overload, where there is room for 1,000 in a period, and light senders may exceed that at the
  // others' expense. Returns what each sender is served in a period.
  std::vector<double> Served(const std::vector<std::pair<net::Peer, int>>& demands) {
    queue = {};
    std::vector<size_t> arrivals;
    for (size_t i = 0; i < demands.size(); ++i) arrivals.insert(arrivals.end(), demands[i].second, i);
    std::vector<double> served(demands.size());
    std::mt19937 random(demands.size());
    double room = 0;
    for (int period = -8; period < 16; ++period, queue.Age()) {
      std::ranges::shuffle(arrivals, random);
      for (const size_t i : arrivals) {
        room += 1000. / static_cast<double>(arrivals.size());
        const FairQueue::Sender sender = queue.Find(demands[i].first);
        if (room < (sender.IsLight(false, 1) ? -200 : 1)) continue;
        sender.Use(false, 1);
        --room;
        served[i] += period >= 0 ? 1. / 16 : 0;
      }
    }
    return served;
  }

  FairQueue queue;
  v1::CandidatesRequest request;
  Instant now;
};

TEST_F(FairQueues, WhoeverUsesTheMostIsNeverLight) {
  for (int period = 0; period < 10; ++period, queue.Age()) {
    EXPECT_FALSE(queue.Find(kSender).IsLight(false, 1));
    queue.Find(kSender).Use(false, 1000);
  }
  std::vector<double> served = Served({{{1, 1}, 5000}, {{1, 2}, 400}, {{1, 3}, 10}});
  EXPECT_EQ(served[1], 400);
  EXPECT_EQ(served[2], 10);
  served = Served({{{1, 1}, 5000}, {{2, 2}, 600}});
  EXPECT_NEAR(served[0], 500, 60);
  EXPECT_NEAR(served[1], 500, 60);
}

TEST_F(FairQueues, ManyConnectionsBuyAMachineNothing) {
  std::vector<std::pair<net::Peer, int>> demands = {{{1, 0}, 400}};
  while (demands.size() < 2000) demands.push_back({{2, demands.size()}, 2});
  const std::vector<double> served = Served(demands);
  EXPECT_EQ(served[0], 400);
  EXPECT_NEAR(std::reduce(served.begin() + 1, served.end()), 600, 5);
}

TEST_F(FairQueues, TheLeastUsedMachineAndConnectionGoFirstAndTheirNewestRequest) {
  Run({1, 1}, 30, 1);
  Run({1, 2}, 20, 1);
  Run({2, 3}, 1, 100);
  for (const net::Peer sender : {net::Peer{1, 2}, {2, 4}, {1, 1}, {2, 3}, {1, 2}})
    queue.Push(queue.Find(sender), Priced(sender));
  std::vector<std::pair<uint64_t, int64_t>> order;  // connections, and ages
  for (int turn = 0; turn < 3; ++turn) {
    queue.Pop(false, [&](FairQueue::Sender, const Ticket& ticket) {
      order.emplace_back(ticket.call->sender.connection,
                         (now - ticket.call->arrived) / std::chrono::seconds(1));
      return order.size() % 2 == 1;
    });
  }
  EXPECT_EQ(order, (decltype(order){{2, 0}, {2, 4}, {1, 2}, {4, 3}, {3, 1}}));
}

TEST_F(FairQueues, APriceIsTheSendersAloneAndPasses) {
  Run(kSender, 100, 100);
  EXPECT_GE(Price(kSender), 15);
  EXPECT_EQ(Price({1, 2}), 1);
  Pass(11);
  EXPECT_EQ(Price(kSender), 1);
  Run(kSender, 100, 100);
  Run(kSender, 1000, 1);
  EXPECT_EQ(Price(kSender), 1);
}

TEST_F(FairQueues, CostlyFiltersDoNotRaiseThePriceOfTheSendersPlainRequests) {
  request.add_filter();
  Run(kSender, 1000, 50);
  EXPECT_NEAR(Price(kSender), 50, 2);
  request.Clear();
  EXPECT_EQ(Price(kSender), 1);
}

TEST_F(FairQueues, AHeavyTailMakesNobodyCostly) {
  for (int i = 0; i < 100; ++i) {
    Run(kSender, 100, 1);
    Run(kSender, 1, 200);
    EXPECT_LT(Price(kSender), Ticket::kCostlyWork);
  }
}

TEST_F(FairQueues, APriceIsNotEscapedByMoreConnections) {
  for (uint64_t connection = 1; connection < 20; ++connection) Run({1, connection, true}, 1, 100);
  Pass(1);
  EXPECT_GE(Price({1, 1, false}), Ticket::kCostlyWork);
  EXPECT_GE(Price({1, 20, true}), Ticket::kCostlyWork);
  EXPECT_GE(Price({1, 20, false}), Ticket::kCostlyWork);
  Run({1, 20}, 1, 1);
  EXPECT_EQ(Price({1, 20, false}), 1);
  EXPECT_EQ(Price({1, 21, false}), 1);
  EXPECT_EQ(Price({2, 22, true}), 1);
}

}  // namespace
}  // namespace genpin
