#include "roles/gateway/metrics/outcome_rates.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using namespace std::chrono_literals;

TEST(OutcomeRates, GivesEachCodesRateAndForgetsIt) {
  OutcomeRates rates;
  LoadReport report;
  const Instant start = BootClock::now() + 1s;
  rates.Report(7, start, report);
  rates.CountRefusals(absl::InvalidArgumentError(std::string(1000, 'x')), 10);
  rates.CountRefusals(absl::UnavailableError("no shard"), 3);
  rates.CountRefusals(absl::UnavailableError("no permit"), 5);
  rates.Report(13, start + 2s, report);
  EXPECT_EQ(report.partial_per_second, 3);
  ASSERT_EQ(report.refusals.size(), 2);
  EXPECT_EQ(report.refusals[0].code(), "INVALID_ARGUMENT");
  EXPECT_EQ(report.refusals[0].per_second(), 5);
  EXPECT_EQ(report.refusals[0].example().size(), 200);
  EXPECT_EQ(report.refusals[1].per_second(), 4);
  EXPECT_EQ(report.refusals[1].example(), "no permit");
  rates.Report(13, start + 4s, report);
  EXPECT_EQ(report.partial_per_second, 0);
  EXPECT_TRUE(report.refusals.empty());
}

}  // namespace
}  // namespace genpin
