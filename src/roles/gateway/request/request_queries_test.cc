#include "roles/gateway/request/request_queries.h"

#include <gmock/gmock.h>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace genpin {
namespace {

using testing::ElementsAre;

class RequestQueriesTest : public testing::Test {
 protected:
  // The second request has two vectors.
  RequestQueriesTest() {
    queries_.Add({.vector = std::span(values_).first(2)}, 2);
    queries_.Add({.vector = std::span(values_).subspan(2, 4), .count = 3}, 2);
    queries_.Add({.vector = std::span(values_).last(2)}, 2);
  }

  std::string Take(size_t query, const std::vector<int64_t>& ids, const std::vector<float>& scores,
                   const std::vector<uint32_t>& missing = {}) {
    std::string told;
    queries_.Take(query, {ids, scores, missing}, [&](size_t request, const absl::StatusOr<Answer>& answer) {
      told = answer.ok() ? absl::StrCat(request, ": ", absl::StrJoin(answer->item_ids, " "), " at ",
                                        absl::StrJoin(answer->scores, " "))
                         : absl::StrCat(request, ": refused");
    });
    return told;
  }

  const std::vector<float> values_ = {0, 1, 2, 3, 4, 5, 6, 7};
  RequestQueries queries_;
};

TEST_F(RequestQueriesTest, ARequestOwnsAQueryForEachVector) {
  EXPECT_TRUE(std::ranges::equal(queries_.QueriesOf(1), std::vector<size_t>{1, 2}));
  EXPECT_THAT(queries_.queries()[2].vector, ElementsAre(4, 5));
  EXPECT_THAT(queries_.VectorsOf(1), ElementsAre(2, 3, 4, 5));
  EXPECT_THAT(queries_.VectorsOf(2), ElementsAre(6, 7));
}

TEST_F(RequestQueriesTest, ItIsAnsweredAfterItsLastQueryByEachItemsHighestScore) {
  EXPECT_EQ(Take(2, {10, 20, 30}, {8, 5, 4}), "");
  EXPECT_EQ(Take(3, {70}, {1}), "2: 70 at 1");
  EXPECT_EQ(Take(1, {20, 10, 40}, {9, 7, 6}), "1: 20 10 40 at 9 8 6");
}

TEST_F(RequestQueriesTest, AnswersOfDifferentShardsAreNeverMixed) {
  Take(1, {10}, {8});
  EXPECT_EQ(Take(2, {20}, {9}, {3}), "1: refused");
}

}  // namespace
}  // namespace genpin
