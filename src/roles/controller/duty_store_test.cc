#include "roles/controller/duty_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/time/clock.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

using Duty = Fitness::Duty;

TEST(DutyStore, AnAnswerKeepsALongStepFitUnlessTheLastOneFailed) {
  for (const bool failed : {false, true}) {
    const Instant began = BootClock::now() - (2 * Fitness::kPatience);
    Fitness fitness(began);
    if (failed) fitness.Note(Duty::kRollout, absl::UnavailableError("it is stuck"), began);
    MemoryStore memory(absl::Now);
    DutyStore watched(memory, fitness, Duty::kRollout);
    const Instant now = BootClock::now();
    ASSERT_TRUE(static_cast<Store&>(watched).Create("key", "").ok());
    for (const Duty other : {Duty::kStore, Duty::kRoster, Duty::kTakedowns})
      fitness.Note(other, absl::OkStatus(), now);
    EXPECT_EQ(fitness.Unfit(now).empty(), !failed);
  }
}

}  // namespace
}  // namespace genpin
