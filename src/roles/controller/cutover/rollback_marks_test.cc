// Every export of a training run that a rollback has left is held until one is accepted, and no other is.
#include <gmock/gmock.h>

#include <random>

#include "roles/controller/test_cluster.h"
#include "roles/controller/upkeep/sweep.h"
#include "rollout/record/canary.h"

namespace genpin {
namespace {

class RollbackMarks : public TestCluster {
 protected:
  // It has nothing in common with any earlier one but the run's name.
  pb::Manifest NewExport(uint64_t run) {
    pb::Manifest manifest = Model(++exports);
    manifest.set_training_run(absl::StrCat("run-", run));
    return manifest;
  }

  // Leaves it staged if it is held, and else serving.
  bool IsHeld(const pb::Manifest& manifest) {
    staged = *Stage(cluster, manifest, {.allow_older = true});
    Pass(std::chrono::seconds(15));
    if (Record().acknowledged() == staged.generation().id()) return false;
    EXPECT_THAT(Record().objections(), testing::ElementsAre("rolled-back"));
    return true;
  }
  void Accept() {
    ASSERT_EQ(cluster.Accept({staged.generation().id()}).status(), absl::OkStatus());
    ASSERT_EQ(Follow(cluster, staged), absl::OkStatus());
  }

  void OpenCanary(const pb::Manifest& manifest, bool held = false) {
    pb::CanaryTerms terms;
    terms.set_percent(10);
    staged = *Stage(cluster, manifest, {.canary = terms});
    Pass(std::chrono::seconds(10));
    if (held) {
      ASSERT_EQ(cluster.Accept({staged.generation().id()}).status(), absl::OkStatus());
      Pass(std::chrono::seconds(10));
    }
    ASSERT_EQ(OpenPercent(Record()), 10);
  }
  void FailCanary() {
    ASSERT_TRUE(cluster.Retreat(staged.generation().id(), "its judge objected").ok());
    ASSERT_TRUE(HasRetreated(Follow(cluster, staged)));
  }

  uint64_t exports = 100;
  pb::Claim staged;
};

class SeededRollbackMarks : public RollbackMarks, public testing::WithParamInterface<int> {
 protected:
  struct Served {
    uint64_t run = 0;
    uint64_t number = 0;  // of its export
  };

  void PublishOne(uint64_t run) {
    const bool held = IsHeld(NewExport(run));
    ASSERT_EQ(held, !left[run].empty()) << "run " << run;
    if (held && random() % 2 == 0) {
      ASSERT_TRUE(cluster.Abort().ok());
      return;
    }
    if (held) Accept();
    left[run].clear();
    served[staged.generation().id()] = trusted[staged.generation().id()] = {run, exports};
  }

  void RollBackToOne() {
    const auto [to, target] =
        *std::next(served.rbegin(), static_cast<int>(random() % std::min<size_t>(5, served.size())));
    if (const absl::Status status = RollBack(to); !status.ok()) {
      ASSERT_LT(to, served.rbegin()->first) << status;  // It has been cleaned up.
      return;
    }
    while (!trusted.empty() && trusted.rbegin()->first > to) {
      const Served one = trusted.extract(std::prev(trusted.end())).mapped();
      left[one.run].insert(one.number);
    }
    std::erase_if(left[target.run], [&](uint64_t number) { return number <= target.number; });
    served[Record().floor().id()] = trusted[Record().floor().id()] = target;
  }

  void LoseEtcd() {
    const uint64_t floor = Record().floor().id();
    etcd->values.clear();
    ASSERT_EQ(cluster.Recover().status(), absl::OkStatus());
    RestartController(*store);
    Pass(std::chrono::seconds(20));
    ASSERT_EQ(Record().acknowledged(), floor);
  }

  std::mt19937 random{static_cast<uint32_t>(GetParam())};
  std::map<uint64_t, Served> served;            // by generation
  std::map<uint64_t, Served> trusted;           // those that no rollback has passed over
  std::map<uint64_t, std::set<uint64_t>> left;  // the exports that hold each run
  SweepMemory memory;
};

TEST_P(SeededRollbackMarks, HoldJustTheRunsThatWereLeft) {
  PublishOne(0);
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    const uint32_t draw = random() % 10;
    if (draw < 5) {
      PublishOne(random() % 3);
    } else if (draw < 8) {
      RollBackToOne();
    } else if (draw < 9) {
      EXPECT_EQ(SweepStore(catalog, *this, memory), absl::OkStatus());
    } else {
      LoseEtcd();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededRollbackMarks, testing::Range(0, 20));

TEST_F(RollbackMarks, AnAcceptanceLetsTheRunGoOnButNotTheExportThatWasLeft) {
  ASSERT_FALSE(IsHeld(NewExport(1)));
  const pb::Manifest bad = NewExport(1);
  ASSERT_FALSE(IsHeld(bad));
  ASSERT_TRUE(RollBack(1).ok());
  ASSERT_TRUE(IsHeld(NewExport(1)));
  Accept();
  EXPECT_FALSE(IsHeld(NewExport(1)));
  ASSERT_TRUE(IsHeld(bad));
  Accept();
  EXPECT_FALSE(IsHeld(bad));
}

TEST_F(RollbackMarks, ARenamedModelIsAcceptedOnce) {
  ASSERT_TRUE(Publish(1).ok() && Publish(2).ok() && RollBack(1).ok());
  const auto renamed = [&] {
    pb::Manifest manifest = NewExport(3);
    manifest.add_same_pairs(Model(2).pair_digest());
    return manifest;
  };
  ASSERT_TRUE(IsHeld(renamed()));
  Accept();
  EXPECT_FALSE(IsHeld(renamed()));
}

TEST_F(RollbackMarks, GoingBackToTheSameExportLeavesNothing) {
  ASSERT_TRUE(Publish(1).ok() && Publish(1).ok() && RollBack(1).ok());
  EXPECT_FALSE(IsHeld(NewExport(1)));
}

TEST_F(RollbackMarks, GoingBackToTheMendedExportLeavesTheFaultyOneHeld) {  // B3140
  const pb::Manifest faulty = NewExport(1);
  ASSERT_FALSE(IsHeld(NewExport(1)) || IsHeld(faulty));
  ASSERT_TRUE(RollBack(1).ok() && IsHeld(NewExport(1)));
  Accept();
  ASSERT_FALSE(IsHeld(NewExport(2)));
  ASSERT_TRUE(RollBack(4).ok());
  EXPECT_FALSE(IsHeld(NewExport(1)));
  EXPECT_TRUE(IsHeld(faulty));
}

TEST_F(RollbackMarks, ARetreatMarksTheCanarysRunAndNotTheServingOne) {
  ASSERT_FALSE(IsHeld(NewExport(1)));
  OpenCanary(NewExport(2));
  FailCanary();
  EXPECT_TRUE(IsHeld(NewExport(2)));
  EXPECT_FALSE(IsHeld(NewExport(1)));
}

TEST_F(RollbackMarks, ARefreshThatFailsItsBakeHoldsOnlyItself) {
  ASSERT_FALSE(IsHeld(NewExport(1)));
  const pb::Manifest refresh = NewExport(1);
  OpenCanary(refresh);
  FailCanary();
  EXPECT_FALSE(IsHeld(NewExport(1)));
  EXPECT_TRUE(IsHeld(refresh));
}

TEST_F(RollbackMarks, AnAcceptedCanaryThatFailsLiftsNoMark) {
  ASSERT_FALSE(IsHeld(NewExport(1)) || IsHeld(NewExport(1)));
  ASSERT_TRUE(RollBack(1).ok());
  OpenCanary(NewExport(1), /*held=*/true);
  FailCanary();
  EXPECT_TRUE(IsHeld(NewExport(1)));
}

TEST_F(RollbackMarks, ARefreshThatAnOperatorRollsBackAsACanaryHoldsItsRun) {
  ASSERT_FALSE(IsHeld(NewExport(1)));
  OpenCanary(NewExport(1));
  ASSERT_TRUE(RollBack(1).ok());
  EXPECT_TRUE(IsHeld(NewExport(1)));
}

}  // namespace
}  // namespace genpin
