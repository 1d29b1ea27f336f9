#include "roles/gateway/metrics/tail_shares.h"

#include <gtest/gtest.h>

#include <map>

#include "prometheus/metric_family.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

TEST(TailShares, CountsTheSlowestHundredthAndBlamesItsStep) {
  prometheus::Registry registry;
  TailShares shares(registry);
  for (int i = 0; i < 100'000; ++i)
    shares.Note({.hedge = milliseconds(i % 50 == 0 ? 20 + (i % 7) : 0), .replica = milliseconds(5)});
  std::map<std::string, double> counted;
  for (const prometheus::MetricFamily& family : registry.Collect()) {
    for (const auto& metric : family.metric)
      counted[metric.label.empty() ? "groups" : metric.label[0].value] = metric.counter.value;
  }
  EXPECT_NEAR(counted["groups"], 1000, 100);
  EXPECT_NEAR(counted["replica"] / counted["groups"], 0.005, 1e-6);
  EXPECT_GT(counted["hedge"] / counted["groups"], 0.023);
}

}  // namespace
}  // namespace genpin
