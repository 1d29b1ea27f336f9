#include "roles/gateway/audit/audit.h"

#include <gtest/gtest.h>

#include <vector>

namespace genpin {
namespace {

using Ids = std::vector<int64_t>;
using Scores = std::vector<float>;

TEST(AuditRecall, CountsMissedItemsButNotTies) {
  const Ids ids = {1, 2, 3, 4};
  const std::vector<float> scores = {9, 8, -2, -2};
  const Answer exact{ids, scores, {}};
  EXPECT_EQ(AuditRecall(exact, exact), 1);
  EXPECT_EQ(AuditRecall({Ids{1, 2, 5, 6}, scores, {}}, exact), 1);
  EXPECT_EQ(AuditRecall({Ids{2, 3, 4, 5}, Scores{8, -2, -2, -2}, {}}, exact), 0.75);
}

TEST(AuditRecall, CountsAMissOfTheLastItem) {
  EXPECT_EQ(AuditRecall({Ids{2}, Scores{8}, {}}, {Ids{1}, Scores{9}, {}}), 0);
  EXPECT_EQ(AuditRecall({Ids{1, 3}, Scores{9, 7}, {}}, {Ids{1, 2}, Scores{9, 8}, {}}), 0.5);
  EXPECT_EQ(AuditRecall({Ids{2}, Scores{0}, {}}, {Ids{1}, Scores{0}, {}}), 1);
}

TEST(AuditRecall, ExcusesWhatHasChangedSinceTheAnswer) {
  const Ids ids = {1, 2, 3, 4};
  const Scores scores = {9, 8, 7, 6};
  const Answer served{ids, scores, {}};
  EXPECT_EQ(AuditRecall(served, {Ids{7, 8, 1, 2}, Scores{11, 10, 9, 8}, {}}, IdSet({{7, 8}})), 1);
  EXPECT_EQ(AuditRecall(served, {Ids{7, 8, 1, 2}, Scores{11, 10, 9, 8}, {}}, IdSet({{7, 1, 9}})), 0.75);
  EXPECT_EQ(AuditRecall(served, {Ids{3, 4, 5, 6}, Scores{7, 6, 5, 4}, {}}, IdSet({{1, 2}})), 1);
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
