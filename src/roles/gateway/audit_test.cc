#include "roles/gateway/audit.h"

#include <gtest/gtest.h>

#include <vector>

namespace genpin {
namespace {

using Ids = std::vector<int64_t>;

TEST(AuditRecall, CountsMissedItemsButNotTies) {
  const Ids ids = {1, 2, 3, 4};
  const std::vector<float> scores = {9, 8, -2, -2};
  const Answer exact{ids, scores, {}};
  EXPECT_EQ(AuditRecall(Ids{1, 2, 3, 4}, exact), 1);
  EXPECT_EQ(AuditRecall(Ids{1, 2, 5, 6}, exact), 1);
  EXPECT_EQ(AuditRecall(Ids{2, 3, 4, 5}, exact), 0.75);
}

TEST(LiveRecall, IsWithdrawnWhenOldOrOfAnEarlierGeneration) {
  prometheus::Registry registry;
  LiveRecall recall(registry);
  const Instant start = BootClock::now();
  EXPECT_EQ(recall.Current(start), std::nullopt);
  for (const auto& [generation, later] : {std::pair(8, Duration()), std::pair(7, LiveRecall::kLife)}) {
    recall.NoteServing(7);
    recall.Set(7, 0.99, 0.96, start);
    EXPECT_EQ(recall.Current(start + (LiveRecall::kLife / 2)), 0.99);
    EXPECT_EQ(registry.Collect().size(), 2);
    recall.NoteServing(generation);
    EXPECT_EQ(recall.Current(start + later), std::nullopt);
    EXPECT_TRUE(registry.Collect().empty());
  }
}

}  // namespace
}  // namespace genpin
