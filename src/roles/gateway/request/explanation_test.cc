#include "roles/gateway/request/explanation.h"

#include <gtest/gtest.h>

#include "search/fit/test_index.h"

namespace genpin {
namespace {

using v1::Explanation;

// Of an item that scores 5, beside an answer for a count of 3.
Explanation::Reason ReasonBeside(const std::vector<Hit>& hits) {
  static const TestIndex kIndex(Gaussians(500, 2, 1), {.shards = 1});
  std::vector<int64_t> ids;
  std::vector<float> scores;
  for (const Hit& hit : hits) {
    ids.push_back(hit.id);
    scores.push_back(hit.score);
  }
  v1::CandidatesRequest request;
  request.set_explain_item_id(0);
  const std::array<float, 4> vectors{1, 0, 0, 1};
  const FoundItem item{.vector = {2, 5}};
  const Answer answer{.item_ids = ids, .scores = scores, .hits = hits};
  return Explain(request, {*kIndex.search.searcher, nullptr, {vectors, 3}, answer}, &item, {}).reason();
}

TEST(Explanation, TellsAMissFromAPlaceThatWasReserved) {
  EXPECT_EQ(ReasonBeside({{1, 7}, {2, 6}, {3, 4}}), Explanation::MISSED);
  EXPECT_EQ(ReasonBeside({{1, 7}, {2, 6}}), Explanation::MISSED);
  EXPECT_EQ(ReasonBeside({{1, 7}, {2, 6}, {.id = 3, .score = 4, .reserved = true}}), Explanation::OUTSCORED);
  EXPECT_EQ(ReasonBeside({{1, 7}, {2, 6}, {3, 5}}), Explanation::OUTSCORED);
}

}  // namespace
}  // namespace genpin
