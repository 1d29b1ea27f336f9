#include "roles/node/loading/ledger.h"

#include <gtest/gtest.h>

#include <list>
#include <random>
#include <thread>

#include "roles/node/loading/memory.h"

namespace genpin {
namespace {

using enum MemoryUse;

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kLimit = 1000 * kMiB;

class Ledger : public testing::Test {
 protected:
  std::atomic<uint64_t> in_use = 0;
  uint64_t idle = 0;  // of that
  int measurements = 0;
  const std::shared_ptr<MemoryLedger> ledger = std::make_shared<MemoryLedger>(
      kLimit, MemoryLedger::Process{.measure =
                                        [this] {
                                          ++measurements;
                                          return in_use.load();
                                        },
                                    .free_idle = [this] { in_use -= std::exchange(idle, 0); }});
};

TEST_F(Ledger, WhatIsGrantedCountsBeforeItIsAllocated) {
  MemoryEntry shard(ledger, kGeneration);
  MemoryEntry additions(ledger, kItemLog);
  ASSERT_TRUE(shard.Reserve(600 * kMiB).ok());
  EXPECT_EQ(ledger->for_requests(), 400 * kMiB);
  EXPECT_TRUE(absl::IsResourceExhausted(additions.Reserve(500 * kMiB)));
  in_use = 500 * kMiB;
  ledger->ForgetMeasurement();
  EXPECT_TRUE(additions.Reserve(300 * kMiB).ok()) << "what the load has so far must not count twice";
}

TEST_F(Ledger, OnlyConfirmedWritesMayTakeTheRoomForRequestsAndNothingMayPassTheLimit) {
  MemoryEntry additions(ledger, kItemLog);
  EXPECT_FALSE(additions.Reserve(kLimit - kHeadroom + 1).ok());
  EXPECT_FALSE(additions.Reserve(kLimit + 1, MemoryClaim::kConfirmed).ok());
  EXPECT_TRUE(additions.Reserve(kLimit, MemoryClaim::kConfirmed).ok());
}

TEST_F(Ledger, NothingIsRefusedForAPriceThatIsTooHighOrForIdleMemory) {
  MemoryEntry first(ledger, kGeneration);
  first.Settle(900 * kMiB);
  idle = 400 * kMiB;
  in_use = 700 * kMiB;
  EXPECT_TRUE(MemoryEntry(ledger, kGeneration).Reserve(600 * kMiB).ok());
  EXPECT_EQ(idle, 0);
}

TEST_F(Ledger, WritesFarFromTheLimitMeasureNothing) {
  MemoryEntry additions(ledger, kItemLog);
  for (uint64_t total = 0; total < 900 * kMiB; total += kMiB) {
    ledger->ForgetMeasurement();
    ASSERT_TRUE(additions.Reserve(total, MemoryClaim::kConfirmed).ok());
  }
  EXPECT_EQ(measurements, 0);
}

TEST_F(Ledger, LoansShareWhatIsSpareAndALoadWaitsForThem) {
  auto merge = ledger->Borrow(800 * kMiB);
  EXPECT_EQ(ledger->Borrow(800 * kMiB)->bytes(), (200 * kMiB) - kHeadroom);
  EXPECT_FALSE(ledger->overdrawn());
  const std::jthread merger([&] {
    while (!ledger->overdrawn()) std::this_thread::yield();
    merge.reset();
  });
  MemoryEntry shard(ledger, kGeneration);
  EXPECT_TRUE(shard.Reserve(500 * kMiB).ok());
  EXPECT_EQ(ledger->BytesOf(kLoan), 0);
}

// Things are reserved, allocated bit by bit up to some share of their price, and freed, in any order.
TEST_F(Ledger, NoOrderOfEventsPassesTheLimit) {
  struct Thing {
    Thing(std::shared_ptr<MemoryLedger> ledger, MemoryUse use) : entry(std::move(ledger), use) {}
    MemoryEntry entry;
    uint64_t taken = 0;
    uint64_t to_take = 0;
  };
  std::list<Thing> things;
  std::mt19937_64 random(1);
  int refusals = 0;
  uint64_t most = 0;
  for (int step = 0; step < 20'000; ++step) {
    if (random() % 8 == 0) ledger->ForgetMeasurement();
    if (things.empty() || random() % 4 == 0) {
      Thing& thing = things.emplace_back(ledger, random() % 2 == 0 ? kGeneration : kItemLog);
      const uint64_t price = random() % (300 * kMiB);
      thing.to_take = price - (random() % 2 * (random() % price));
      if (thing.entry.Reserve(price).ok()) continue;
      ++refusals;
      things.pop_back();
      continue;
    }
    const auto thing = std::next(things.begin(), static_cast<ptrdiff_t>(random() % things.size()));
    if (thing->taken == thing->to_take && random() % 3 == 0) {
      in_use -= thing->taken;
      things.erase(thing);
      continue;
    }
    const uint64_t piece = std::min(thing->to_take - thing->taken, random() % (200 * kMiB));
    thing->taken += piece;
    most = std::max(most, in_use += piece);
    if (thing->taken == thing->to_take) thing->entry.Settle(thing->entry.bytes());
    ASSERT_LE(in_use, kLimit - kHeadroom) << step;
  }
  EXPECT_GT(refusals, 100);
  EXPECT_GT(most, 900 * kMiB);
  things.clear();
  EXPECT_EQ(ledger->listed(), 0);
}

}  // namespace
}  // namespace genpin
