#include "io/net/budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <thread>

namespace genpin::net {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr size_t kMiB = 1 << 20;

class Budgets : public testing::Test {
 protected:
  Account& Open(uint64_t machine = 0) {
    Account& account =
        *accounts.emplace_back(budget->Open([](const std::function<void()>& task) { task(); }, machine));
    account.OnEviction([this, number = accounts.size() - 1](Duration) { evicted.push_back(number); });
    return account;
  }

  std::shared_ptr<Budget> budget = Budget::Make({.bytes = 100 * kMiB, .connections = 16});
  std::vector<OpenAccount> accounts;
  std::vector<size_t> evicted;
};

TEST_F(Budgets, AShareIsAQuarterOfWhatIsFreeUntilTheLastChargeEnds) {
  Account& first = Open();
  Account& second = Open();
  Charge large(first, 19 * kMiB);
  EXPECT_TRUE(first.WithinShare());
  const Charge other(second, 6 * kMiB);
  EXPECT_FALSE(first.WithinShare());
  EXPECT_TRUE(second.WithinShare());
  accounts.clear();
  EXPECT_EQ(budget->bytes(), 25 * kMiB);
  large = {};
  EXPECT_EQ(budget->bytes(), 6 * kMiB);
}

TEST_F(Budgets, BeyondAShareThereIsRoomForOneMessageWhileHalfIsFree) {
  Account& account = Open();
  Charge charge(account, 49 * kMiB);
  EXPECT_FALSE(account.HasRoom());
  charge.Set(30 * kMiB);
  EXPECT_TRUE(account.HasRoom());
  const Charge other(Open(), 20 * kMiB);
  EXPECT_FALSE(account.HasRoom());
}

TEST_F(Budgets, OnlyAConnectionThatIsNearlyAloneMayPassHalfOfASmallBudget) {
  budget->AllowOnly(64 * kMiB);
  Account& account = Open();
  const Charge charge(account, 40 * kMiB);
  Charge other(Open(), 4 * kMiB);
  EXPECT_TRUE(account.HasRoom());
  EXPECT_THAT(evicted, ElementsAre());
  other.Set(9 * kMiB);
  EXPECT_THAT(evicted, ElementsAre(0));
}

// An open fault: B503.
TEST_F(Budgets, ALegalStreamOnASmallBudgetIsStillEndedBesideOthers) {
  budget->AllowOnly(64 * kMiB);
  const Charge stream(Open(), 40 * kMiB);
  const Charge other(Open(), 9 * kMiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(evicted, ElementsAre()), "evicted");
}

TEST_F(Budgets, SmallStalledHoldersGoBeforeALargeBusyOne) {
  Charge busy(Open(), 8 * kMiB);
  std::vector<Charge> stalled(10);
  for (Charge& charge : stalled) charge = Charge(Open(), 4 * kMiB);
  std::this_thread::sleep_for(500ms);
  busy.Renew(16 * kMiB);
  EXPECT_EQ(evicted.size(), 2);
  EXPECT_THAT(evicted, testing::Not(testing::Contains(0)));
}

TEST_F(Budgets, TheLongestIdleOfTheCommonerKindMakesRoom) {
  Open().NoteRequest(BootClock::now());
  for (int i = 0; i < 17; ++i) Open();
  EXPECT_THAT(evicted, ElementsAre(1, 2));
  for (int i = 17; i > 3; --i) accounts[i]->NoteRequest(BootClock::now());
  Open();
  Open();
  EXPECT_THAT(evicted, ElementsAre(1, 2, 0, 17));
  while (accounts.size() < 24) Open();
  EXPECT_FALSE(budget->TakesConnections());
  accounts[1].reset();
  EXPECT_TRUE(budget->TakesConnections());
}

TEST_F(Budgets, AMachineChurnsOnlyWhileItLosesConnectionsThatItUses) {
  for (int i = 0; i < 17; ++i) Open(1).NoteRequest(BootClock::now() - 1min);
  EXPECT_FALSE(budget->Churns(1));
  for (const OpenAccount& account : accounts) account->NoteRequest(BootClock::now() + 1min);
  Open(1);
  EXPECT_TRUE(budget->Churns(1));
  EXPECT_FALSE(budget->Churns(2));
  accounts.pop_back();
  EXPECT_FALSE(budget->Churns(1)) << "there is room again";
}

// An open fault: B710.
TEST_F(Budgets, AtTheLimitAConnectionInUseIsStillClosed) {
  for (int i = 0; i < 17; ++i) Open(1).NoteRequest(BootClock::now() + 1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(evicted, ElementsAre()), "evicted");
}

TEST_F(Budgets, AMachinesFloodOfConnectionsClosesItsOwn) {
  Open(1).NoteRequest(BootClock::now());
  for (int i = 0; i < 17; ++i) Open(2).NoteRequest(BootClock::now());
  EXPECT_THAT(evicted, ElementsAre(1, 2));
}

}  // namespace
}  // namespace genpin::net
