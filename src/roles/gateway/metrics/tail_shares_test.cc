#include "roles/gateway/metrics/tail_shares.h"

#include <gtest/gtest.h>

#include <map>

#include "prometheus/metric_family.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

// By the metric's name without its prefix, and by step.
std::map<std::string, double> Counted(const prometheus::Registry& registry) {
  std::map<std::string, double> counted;
  for (const prometheus::MetricFamily& family : registry.Collect()) {
    const std::string part = family.name.starts_with("genpin_tail") ? "tail " : "all ";
    for (const auto& metric : family.metric)
      counted[part + (metric.label.empty() ? "requests" : metric.label[0].value)] = metric.counter.value;
  }
  return counted;
}

TEST(TailShares, CountsTheSlowestHundredthAndBlamesItsStep) {
  prometheus::Registry registry;
  TailShares shares(registry);
  for (int i = 0; i < 100'000; ++i)
    shares.Note({.hedge = milliseconds(i % 50 == 0 ? 20 + (i % 7) : 0), .replica = milliseconds(5)}, 1);
  auto counted = Counted(registry);
  EXPECT_NEAR(counted["tail requests"], 1000, 100);
  EXPECT_NEAR(counted["tail replica"] / counted["tail requests"], 0.005, 1e-6);
  EXPECT_GT(counted["tail hedge"] / counted["tail requests"], 0.023);
}

TEST(TailShares, CountsRequestsAndNotTheirGroups) {
  prometheus::Registry registry;
  TailShares shares(registry);
  // A tenth of the groups have a request that needs another round.
  for (int i = 0; i < 100'000; ++i) {
    shares.Note({.replica = milliseconds(5)}, i % 10 == 0 ? 9 : 10);
    if (i % 10 == 0) shares.Note({.replica = milliseconds(5), .later_rounds = milliseconds(5)}, 1);
  }
  auto counted = Counted(registry);
  EXPECT_EQ(counted["all requests"], 1'000'000);
  EXPECT_NEAR(counted["all later_rounds"], 50, 1e-6);
  EXPECT_NEAR(counted["tail later_rounds"] / counted["tail requests"], 0.005, 0.001);
}

}  // namespace
}  // namespace genpin
