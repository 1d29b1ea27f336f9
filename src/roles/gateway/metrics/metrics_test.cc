#include "roles/gateway/metrics/metrics.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using namespace std::chrono_literals;

TEST(GatewayMetrics, AModelsRateIsOfTheSameTimeAsTheWhole) {
  prometheus::Registry registry;
  GatewayMetrics metrics(registry);
  const Instant began = BootClock::now();
  const ModelName wide = ModelName::Parse("wide").value();
  LatencyTally answers;
  answers.Add(1ms, 50);
  metrics.latency.Add(answers);
  metrics.models.Of(wide).latency.Add(answers);

  for (const auto& [after, busy] : {std::pair(1000ms, true), {1500ms, true}, {2000ms, false}}) {
    const LoadReport report = metrics.Report(began + after);
    EXPECT_EQ(report.requests_per_second > 0, busy) << after;
    EXPECT_EQ(report.models.at(wide).requests_per_second > 0, busy) << after;
  }
}

}  // namespace
}  // namespace genpin
