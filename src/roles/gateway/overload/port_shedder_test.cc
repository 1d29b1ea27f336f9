#include "roles/gateway/overload/port_shedder.h"

#include <gtest/gtest.h>

#include <deque>

namespace genpin {
namespace {

using namespace std::chrono_literals;

// A thread that parses 5 requests in a millisecond, or refuses 50. Rates are for a millisecond too.
class Port {
 public:
  struct Counts {
    int refused = 0;
    int prompt = 0;  // parsed within 20 ms
  };

  explicit Port(Duration life) : life_(life) {}

  // Machine 1 sends at `rate`, and machine 2 a request every 10 ms. The thread runs at every `stride`.
  Counts Run(int steps, int rate, int stride = 1) {
    Counts counts;
    for (int step = 1; step <= steps; ++step, now_ += 1ms) {
      for (int i = 0; i < rate; ++i) queue_.push_back({.sender = {1, ++connections_}, .arrived = now_});
      if (step % 10 == 0) queue_.push_back({.sender = {2, 0}, .arrived = now_});
      if (step % stride != 0) continue;
      for (int left = 50 * stride; left > 0 && !queue_.empty(); queue_.pop_front()) {
        const bool admitted = shedder_.Admit(queue_.front(), now_);
        left -= admitted ? 10 : 1;
        cpu_seconds_ += (admitted ? 10 : 1) * cost;
        if (admitted) shedder_.NoteLife(life_);
        counts.prompt += admitted && now_ - queue_.front().arrived <= 20ms ? 1 : 0;
        counts.refused += admitted ? 0 : 1;
        EXPECT_TRUE(admitted || queue_.front().sender.machine == 1);
      }
    }
    return counts;
  }

  void Stall(int steps, int rate) { Run(steps, rate, steps + 1); }

  double cost = 20e-6;

 private:
  const Duration life_;
  Instant now_ = BootClock::now();
  double cpu_seconds_ = 0;
  uint64_t connections_ = 0;
  std::deque<Unparsed> queue_;
  PortShedder shedder_{[this] { return cpu_seconds_; }};
};

TEST(PortShedder, KeepsMostOfTheRateUnderOverloadAndRecovers) {
  for (const Duration life : {50ms, 1000ms}) {
    for (const int rate : {6, 8, 15}) {
      Port port(life);
      port.Run(1000, rate);
      EXPECT_GT(port.Run(5000, rate).prompt, 0.7 * 5 * 5000) << rate;
      port.Run(500, 4);
      EXPECT_EQ(port.Run(1000, 4).refused, 0);
    }
  }
}

TEST(PortShedder, ABacklogThatDrainsInTimeIsNotRefused) {
  Port port(1s);
  port.Run(1000, 4);
  port.Stall(600, 4);
  EXPECT_EQ(port.Run(5000, 4).refused, 0);
}

TEST(PortShedder, AHostThatStealsTimeCausesNoRefusal) {
  for (const Duration life : {40ms, 50ms, 1000ms}) {
    Port port(life);
    for (int stall = 10; stall <= 30; ++stall) {
      port.Run(100, 4);
      port.Stall(stall, 4);
      EXPECT_EQ(port.Run(300, 4).refused, 0) << stall << " ms of " << life / 1ms;
    }
  }
}

TEST(PortShedder, ABacklogThatIsPastSavingMakesWay) {
  Port port(50ms);
  port.Run(1000, 4);
  port.Stall(200, 4);
  EXPECT_GT(port.Run(1000, 4).prompt, 0.8 * 4 * 1000);
}

TEST(PortShedder, SmallMessagesPassHoweverLongLargeOnesAreRefused) {
  double cpu_seconds = 0;
  PortShedder shedder([&] { return cpu_seconds; });
  Instant now = BootClock::now();
  int large_refused = 0;
  for (uint64_t turn = 0; turn < 200; ++turn, now += 20ms, cpu_seconds += 0.01) {
    const Unparsed large{.sender = {1, 1 + (turn % 20)}, .arrived = now - 500ms, .bytes = 4 << 20};
    large_refused += shedder.Admit(large, now) ? 0 : 1;
    for (int i = 0; i < 3; ++i)
      ASSERT_TRUE(shedder.Admit({.sender = {1, 0}, .arrived = now - 10ms}, now)) << turn;
  }
  EXPECT_GT(large_refused, 150);
}

TEST(PortShedder, AThreadThatWaitsForACoreRefusesNothing) {
  Port port(1s);
  port.cost = 2e-6;
  EXPECT_EQ(port.Run(5000, 4, 150).refused, 0);
}

}  // namespace
}  // namespace genpin
