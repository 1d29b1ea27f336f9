#include "io/net/uploads.h"

#include <gtest/gtest.h>

#include <random>

#include "io/net/budget.h"

namespace genpin::net {
namespace {

using namespace std::chrono_literals;
using enum Upload::State;

constexpr size_t kMiB = 1 << 20;

struct Body {
  Body(Account& account, size_t its_length)
      : length(its_length), upload(account, length, [this] { ++changes; }) {}

  // As far as it may.
  Upload::State ReadUpTo(size_t bytes) {
    while (buffer.size() < bytes && upload.MakeRoom(buffer) == kReading) {
      buffer.resize(std::min(buffer.size() + Upload::kReadBytes, length));
      EXPECT_LE(buffer.capacity(), upload.bytes());
    }
    return upload.state();
  }

  const size_t length;
  int changes = 0;
  std::string buffer;
  Upload upload;
};

class UploadsTest : public testing::Test {
 protected:
  OpenAccount Open(uint64_t machine) const {
    return budget->Open([](const std::function<void()>& task) { task(); }, machine);
  }

  // All of the 8 MiB that uploads have.
  void Fill() {
    for (int i = 0; i < 8; ++i) ASSERT_EQ(bodies.emplace_back(*one, kMiB).ReadUpTo(kMiB), kReading);
  }

  size_t Refused() const {
    return std::ranges::count(bodies, kRefused, [](const Body& body) { return body.upload.state(); });
  }

  Instant now = BootClock::now();
  const std::shared_ptr<Budget> budget =
      Budget::Make({.bytes = 16 * kMiB, .upload_clock = [this] { return now; }});
  const OpenAccount one = Open(1);
  const OpenAccount other = Open(2);
  std::list<Body> bodies;
};

TEST_F(UploadsTest, SlowBodiesHoldOnlyWhatTheyHaveSentSoAFastOnePasses) {
  for (int i = 0; i < 40; ++i) EXPECT_EQ(bodies.emplace_back(*one, kMiB).ReadUpTo(100'000), kReading);
  EXPECT_EQ(Body(*one, kMiB).ReadUpTo(kMiB), kReading);
  EXPECT_EQ(Refused(), 0);
}

TEST_F(UploadsTest, BodiesThatArriveSideBySideAllFinishWithinTheBudget) {
  std::mt19937 random(1);
  for (int i = 0; i < 100; ++i) bodies.emplace_back(i % 2 == 0 ? *one : *other, 1 + (random() % (4 * kMiB)));
  for (int round = 0; round < 10'000 && !bodies.empty(); ++round) {
    for (Body& body : bodies) body.ReadUpTo(std::min(body.buffer.size() + (random() % 200'000), body.length));
    ASSERT_LE(budget->uploads().bytes(), 8 * kMiB);
    bodies.remove_if([](const Body& body) { return body.buffer.size() == body.length; });
  }
  EXPECT_EQ(bodies.size(), 0);
  EXPECT_EQ(budget->uploads().bytes(), 0);
}

TEST_F(UploadsTest, TheFasterSenderGetsWhatComesFree) {
  Body slow(*one, 96 << 10);
  slow.ReadUpTo(32 << 10);
  now += 500ms;
  slow.ReadUpTo(64 << 10);
  bodies.emplace_back(*one, (8 * kMiB) - (96 << 10)).ReadUpTo((8 * kMiB) - (96 << 10));
  bodies.emplace_back(*one, 32 << 10).ReadUpTo(1);
  ASSERT_EQ(slow.ReadUpTo(96 << 10), kWaiting);
  Body fast(*one, 32 << 10);
  ASSERT_EQ(fast.ReadUpTo(1), kWaiting);
  bodies.pop_back();
  EXPECT_EQ(fast.upload.state(), kReading);
  EXPECT_EQ(fast.changes, 1);
  EXPECT_EQ(slow.upload.state(), kWaiting);
}

TEST_F(UploadsTest, OnlyAsManyStalledBodiesAreRefusedAsAnotherNeeds) {
  Fill();
  Body waiter(*one, 2 * kMiB);
  now += 900ms;
  EXPECT_EQ(waiter.ReadUpTo(1), kWaiting);
  EXPECT_EQ(Refused(), 0);
  for (int i = 0; i < 2; ++i) {
    now += 100ms;
    waiter.ReadUpTo(1);
  }
  EXPECT_EQ(Refused(), 2);
  bodies.remove_if([](const Body& body) { return body.changes == 1; });
  EXPECT_EQ(waiter.ReadUpTo(2 * kMiB), kReading);
}

TEST_F(UploadsTest, AMachineThatHoldsAllSoonMakesWayForAnother) {
  Fill();
  Body waiter(*other, kMiB);
  now += 50ms;
  waiter.ReadUpTo(1);
  EXPECT_EQ(Refused(), 1);
}

TEST_F(UploadsTest, AMachineHasItsShareWhateverAnotherAsksFor) {
  for (int i = 0; i < 32; ++i) bodies.emplace_back(*one, kMiB).ReadUpTo(kMiB);
  Body modest(*other, 2 * kMiB);
  for (const Instant end = now + 900ms; now < end; now += 10ms) {
    for (Body& body : bodies) body.ReadUpTo(kMiB);
    modest.ReadUpTo(modest.length);
    bodies.remove_if([](const Body& body) { return body.upload.state() == kRefused; });
  }
  EXPECT_EQ(modest.upload.state(), kReading);
  EXPECT_EQ(modest.buffer.size(), modest.length);
}

TEST_F(UploadsTest, AWaitIsBounded) {
  const Charge answers(*other, 7 * kMiB);
  Body waiter(*one, 6 * kMiB);
  EXPECT_EQ(waiter.ReadUpTo(1), kWaiting);
  now += 3s;
  EXPECT_EQ(waiter.ReadUpTo(1), kRefused);
}

}  // namespace
}  // namespace genpin::net
