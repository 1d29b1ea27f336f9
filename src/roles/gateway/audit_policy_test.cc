#include "roles/gateway/audit_policy.h"

#include <gtest/gtest.h>

#include <vector>

namespace genpin {
namespace {

using Ids = std::vector<int64_t>;
using std::chrono::seconds;

TEST(AuditRecall, CountsMissedItemsButNotTies) {
  const Ids ids = {1, 2, 3, 4};
  const std::vector<float> scores = {9, 8, -2, -2};
  const Answer exact{ids, scores, {}};
  EXPECT_EQ(AuditRecall(Ids{1, 2, 3, 4}, exact), 1);
  EXPECT_EQ(AuditRecall(Ids{1, 2, 5, 6}, exact), 1);
  EXPECT_EQ(AuditRecall(Ids{2, 3, 4, 5}, exact), 0.75);
}

TEST(BoostPolicy, RisesAtOnceAndFallsAfterACalmSpell) {
  BoostPolicy policy;
  const Instant start{seconds(1000)};
  EXPECT_EQ(policy.Next(0, {.mean = 0.99, .worst = 0.98}, start), 0);
  EXPECT_EQ(policy.Next(0, {.mean = 0.99, .worst = 0.95}, start), 1);
  EXPECT_EQ(policy.Next(1, {.mean = 0.85, .worst = 0.7}, start + seconds(1)), 3);
  EXPECT_EQ(policy.Next(3, {}, start + seconds(20)), 3);
  EXPECT_EQ(policy.Next(3, {}, start + seconds(31)), 2);
  EXPECT_EQ(policy.Next(2, {}, start + seconds(32)), 2);
  EXPECT_EQ(policy.Next(2, {.mean = 0.98, .worst = 0.96}, start + seconds(100)), 2);
  EXPECT_EQ(policy.Next(Searcher::kMaxBoost, {.mean = 0, .worst = 0}, start + seconds(101)),
            Searcher::kMaxBoost);
}

}  // namespace
}  // namespace genpin
