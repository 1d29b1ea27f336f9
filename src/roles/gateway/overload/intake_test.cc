#include "roles/gateway/overload/intake.h"

#include <gtest/gtest.h>

#include "roles/gateway/api/test_call.h"

namespace genpin {
namespace {

// Before a server that finishes 100 requests in each step, in order.
class Intakes : public testing::Test {
 protected:
  static constexpr net::Peer kGreedy{1, 1};
  static constexpr net::Peer kModest{1, 2};
  static constexpr size_t kCapacity = 100;

  void Send(const net::Peer& sender, size_t requests) {
    const auto call = std::make_shared<SilentCall>();
    call->arrived = BootClock::now();
    call->sender = sender;
    call->all.assign(requests, &request);
    intake.Add(call, std::chrono::hours(1));
  }

  void Step() {
    const size_t done = std::min(in_flight, kCapacity);
    in_flight -= done;
    intake.Observe(Admission::kStep * in_flight / kCapacity, false);
    intake.Finish(done, false);
    const size_t costly_done = std::min(costly_in_flight, kCapacity - done);
    costly_in_flight -= costly_done;
    intake.Observe(Admission::kStep * costly_in_flight / kCapacity, true);
    intake.Finish(costly_done, true);
    clock.run_one();
  }

  void Start(const std::vector<Intake::Tickets>& groups) {
    for (const Intake::Tickets& group : groups) {
      ++groups_started;
      latest = group;
      (group.front().call->requests().size() > 256 ? costly_in_flight : in_flight) += group.size();
      for (const Ticket& ticket : group) ++started[ticket.call->sender.connection];
    }
  }

  void Shed(const Intake::Tickets& tickets) {
    for (const Ticket& ticket : tickets) ++shed[ticket.call->sender.connection];
  }

  v1::CandidatesRequest request;
  Tickets latest;  // group
  size_t in_flight = 0;
  size_t costly_in_flight = 0;  // of large calls
  size_t groups_started = 0;
  std::array<size_t, 3> started{};
  std::array<size_t, 3> shed{};
  boost::asio::io_context clock;
  Intake intake{clock,
                {.start = [this](const std::vector<Intake::Tickets>& groups) { Start(groups); },
                 .shed = [this](const Intake::Tickets& tickets) { Shed(tickets); },
                 .stalled = [] { return false; },
                 .batch_gap = [] { return Duration(); }}};
};

TEST_F(Intakes, OverloadCostsItsSenderAndIsKnownBeforeParsing) {
  for (int step = 0; step < 100; ++step) {
    Step();
    for (int batch = 0; batch < 2; ++batch) Send(kGreedy, 256);
    Send(kModest, 5);
  }
  EXPECT_GT(shed[kGreedy.connection], 0);
  EXPECT_EQ(shed[kModest.connection], 0);
  EXPECT_EQ(started[kModest.connection], 500);
  EXPECT_TRUE(intake.Refuses(kGreedy, {}));
  EXPECT_FALSE(intake.Refuses(kModest, {}));
}

TEST_F(Intakes, SingleRequestsFormGroupsButALoneCallerNeverWaits) {
  for (int i = 0; i < 100; ++i) {
    Send(kModest, 1);
    ASSERT_EQ(in_flight, 1);
    intake.Finish(std::exchange(in_flight, 0), false);
  }
  Send(kModest, 4);  // which stay in flight
  in_flight = groups_started = 0;
  for (int i = 0; i < 1600; ++i) {
    Send(kGreedy, 1);
    intake.Finish(std::exchange(in_flight, 0), false);
  }
  EXPECT_LT(groups_started, 800);
  EXPECT_GT(started[kGreedy.connection], 1600 - 16) << "a full group waits for no timer";
  while (started[kGreedy.connection] < 1600) clock.run_one();
}

TEST_F(Intakes, GroupsGoByTheTimeThatPlanningTakes) {
  const auto groups_for = [&](size_t requests, Duration each, bool pooled) {
    intake.ExpectPlanning(each, pooled);
    Send(kModest, requests);
    EXPECT_EQ(in_flight, requests);
    intake.Finish(std::exchange(in_flight, 0) * latest.front().work, latest.front().costly);
    return std::exchange(groups_started, 0);
  };
  constexpr std::chrono::microseconds kQuick(40);
  EXPECT_EQ(groups_for(30, kQuick, false), 2);
  EXPECT_EQ(groups_for(30, kQuick, true), 1);
  EXPECT_EQ(groups_for(30, 100 * kQuick, true), 2);
  request.mutable_exclude_item_ids()->Resize(3000, 0);
  EXPECT_EQ(groups_for(2, kQuick, false), 1);
}

TEST_F(Intakes, IdleWorkersShareASmallBatchThatIsSlowToPlan) {
  const auto groups_for = [&](Duration each) {
    Batcher batcher(4);
    batcher.ExpectPlanning(each, false);
    for (int i = 0; i < 12; ++i) batcher.Add({std::make_shared<SilentCall>(), &request, {}}, false);
    return batcher.Take({}, {}).size();
  };
  EXPECT_EQ(groups_for(std::chrono::microseconds(50)), 1);
  EXPECT_EQ(groups_for(std::chrono::microseconds(190)), 3);
}

TEST_F(Intakes, AFeedsRequestsAreOrdinaryAndTheWindowHoldsAsManyOfThem) {
  request.set_count(1000);
  request.mutable_exclude_item_ids()->Resize(2000, 0);
  for (int i = 0; i < 200; ++i) {
    Send(kModest, 1);
    intake.Finish(latest.front().work, latest.front().costly);
  }
  EXPECT_FALSE(latest.front().costly);
  for (int step = 0; step < 20; ++step) clock.run_one();
  for (int batch = 0; batch < 3; ++batch) Send(kGreedy, 256);
  EXPECT_EQ(started[kGreedy.connection], 3 * 256);
}

TEST_F(Intakes, OnlyWhatTakesFarLongerThanUsualRaisesASendersPrice) {
  const auto run = [&](const net::Peer& sender, double seconds, double usual_seconds) {
    for (int i = 0; i < 100; ++i) {
      Send(sender, 1);
      intake.Charge(latest.front(), seconds, usual_seconds);
      intake.Finish(latest.front().work, latest.front().costly);
    }
    return latest.front();
  };
  EXPECT_TRUE(run(kGreedy, 0.01, 100e-6).costly);
  EXPECT_EQ(run(kModest, 0.1, 0.05).work, 1);
}

TEST_F(Intakes, AWaitingRequestIsRefusedOnceItCannotBeAnsweredInTime) {
  for (int batch = 0; batch < 8; ++batch) Send(kGreedy, 256);
  clock.run_one();
  EXPECT_EQ(shed[kGreedy.connection], 0);
  intake.Observe({}, false, /*took=*/std::chrono::hours(2));
  for (int step = 0; step < 3; ++step) clock.run_one();
  EXPECT_GT(shed[kGreedy.connection], 0);
  EXPECT_EQ(started[kGreedy.connection] + shed[kGreedy.connection], 8 * 256);
}

TEST_F(Intakes, OnlyAWaitThatEveryRoundHasShrinksTheWindow) {
  for (const bool every : {false, true}) {
    for (int step = 0; step < 40; ++step) {
      for (int round = 0; round < 8; ++round)
        intake.Observe({}, false, {}, /*waited=*/std::chrono::milliseconds(every || round % 4 > 0 ? 60 : 0));
      clock.run_one();
    }
    started = {};
    for (int call = 0; call < 2; ++call) Send(kGreedy, 256);
    EXPECT_EQ(started[kGreedy.connection] < 512, every);
    intake.Finish(started[kGreedy.connection], false);
  }
}

TEST_F(Intakes, ARequestThatRejoinsNeedsNoRoomAgain) {
  Send(kModest, 1);
  Tickets looked_up = latest;
  for (int call = 0; call < 16; ++call) Send(kGreedy, 256);
  intake.Rejoin(std::move(looked_up));
  EXPECT_EQ(started[kModest.connection], 2);
}

// As from a client that sends more only when it has answers. It begins with 10,000 in so many calls.
class Backlogs : public Intakes, public testing::WithParamInterface<int> {
 protected:
  void SendBacklog(const net::Peer& sender) {
    for (int call = 0; call < GetParam(); ++call) Send(sender, 10'000 / GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(Intakes, Backlogs, testing::Values(1, 40));

TEST_P(Backlogs, AStandingQueueHoldsUpOnlyItsSender) {
  SendBacklog(kGreedy);
  for (int step = 0; step < 50; ++step) {
    const size_t greedy_before = started[kGreedy.connection];
    Step();
    const size_t before = started[kModest.connection];
    Send(kModest, 5);
    if (step >= 40) EXPECT_EQ(started[kModest.connection], before + 5) << step;
    Send(kGreedy, (started[kGreedy.connection] - greedy_before) / 2);
  }
  EXPECT_EQ(shed[kGreedy.connection], 0);
}

TEST_P(Backlogs, AnOlderOneSharesWithANewerOne) {
  SendBacklog(kModest);
  SendBacklog(kGreedy);
  for (int step = 0; step < 40; ++step) Step();
  started = {};
  for (int step = 0; step < 40; ++step) Step();
  EXPECT_GT(std::min(started[kModest.connection], started[kGreedy.connection]), 0.4 * 40 * kCapacity);
}

}  // namespace
}  // namespace genpin
