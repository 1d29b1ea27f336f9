#include "io/net/turns.h"

#include <gtest/gtest.h>

#include <string>
#include <thread>

namespace genpin::net {
namespace {

TEST(Turns, SeveralRoundsOfTheLoopPassBetweenLongTasks) {
  boost::asio::io_context loop;
  Turns turns;
  std::string order;
  std::function<void()> round = [&] {
    order += 'r';
    if (order.size() < 6) boost::asio::post(loop, round);
  };
  turns.Add(loop, [&] { order += '1', std::this_thread::sleep_for(std::chrono::milliseconds(500)); });
  turns.Add(loop, [&] { order += '2'; });
  boost::asio::post(loop, round);
  loop.run();
  EXPECT_EQ(order, "1rrrrr2");
}

TEST(Turns, AProcessThatStoodStillInATaskDoesNotPauseAsLongAgain) {
  constexpr std::chrono::seconds kStill(3);
  boost::asio::io_context loop;
  Turns turns;
  Instant woke;
  turns.Add(loop, [&] { std::this_thread::sleep_for(kStill), woke = BootClock::now(); });
  turns.Add(loop, [] {});
  loop.run();
  EXPECT_LT(BootClock::now() - woke, kStill);
}

}  // namespace
}  // namespace genpin::net
