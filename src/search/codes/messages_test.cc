#include "search/codes/messages.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using namespace std::string_view_literals;

TEST(Messages, PlainOnesHaveTheBytesOfRelease050) {
  std::string request;
  const QueryHeader header{.threshold = 1, .limit = 2, .end_level = 3, .caution = Caution::kExact};
  Append(request, &header);
  EXPECT_EQ(request, "\0\0\x80\x3f\2\0\0\0\3\0\2\0"sv);

  std::string reply;
  AppendHits(reply, std::array{Hit{.id = 7, .score = 2}}, {.threshold = 1});
  EXPECT_EQ(reply, "\0\0\x80\x3f\1\0\0\0\7\0\0\0\0\0\0\0\0\0\0\x40"sv);
}

TEST(Messages, AReplyKeepsEachChoiceOfExtras) {
  for (int extras = 0; extras < 8; ++extras) {
    const auto has = [&](int bit) { return (extras >> bit) % 2 == 1; };
    const std::array sent{Hit{.id = -1, .score = 3}, Hit{.id = 5,
                                                         .score = 2,
                                                         .chance = has(0) ? ChanceCode{40} : kNoChance,
                                                         .has_value = has(1),
                                                         .value = has(1) ? INT64_MIN : 0}};
    std::string bytes;
    for (int query = 0; query < 2; ++query) AppendHits(bytes, sent, {1.5F, has(2) ? 9U : 0U});
    EXPECT_TRUE(WellFormed(bytes, 2));
    for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(WellFormed(bytes.substr(0, size), 2));

    std::vector<Hit> hits;
    for (std::string_view reply = bytes; !reply.empty();) {
      const Extent extent = ConsumeHits(reply, hits);
      EXPECT_EQ(extent.threshold, 1.5F);
      EXPECT_EQ(extent.passed_over, has(2) ? 9U : 0U);
    }
    ASSERT_EQ(hits.size(), 4U);
    const auto fields = [](const Hit& hit) {
      return std::tuple(hit.id, hit.score, hit.chance, hit.has_value, hit.value);
    };
    for (size_t i = 0; i < hits.size(); ++i) EXPECT_EQ(fields(hits[i]), fields(sent[i % 2]));
  }
}

TEST(Messages, DroppingTheWorstLeavesWhatSortingDoes) {
  std::vector<Hit> all;
  all.reserve(500);
  for (int i = 0; i < 500; ++i)
    all.push_back({(i * 37 % 500) - 250, static_cast<float>((i % 9) - 4) * (i % 2 == 0 ? 1.F : -1.F)});
  for (const size_t count : {1, 56, 250, 499, 500}) {
    std::vector<Hit> sorted = all;
    std::vector<Hit> left = all;
    KeepBest(sorted, count);
    const Hit last = DropWorst(left, count);
    EXPECT_EQ(std::pair(last.id, last.score), std::pair(sorted.back().id, sorted.back().score));
    EXPECT_TRUE(std::ranges::is_permutation(left, sorted, {}, &Hit::id, &Hit::id)) << count;
  }
}

}  // namespace
}  // namespace genpin
