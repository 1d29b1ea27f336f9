#include "io/sections/sections.h"

#include <gmock/gmock.h>

namespace genpin {
namespace {

using testing::ElementsAre;

constexpr SectionId kFilter{900 | kByQuery | kRequired};
constexpr SectionId kPosition{901};

Sections Of(std::string_view position, const std::vector<QueryEntry>& filters) {
  SectionsBuilder builder;
  if (!position.empty()) builder.Set(kPosition, position);
  for (const QueryEntry& filter : filters) builder.AddEntry(kFilter, filter);
  return std::move(builder).Build();
}

TEST(Sections, EntriesFollowTheirQueriesAsRoundsJoinAndPart) {
  SectionsBuilder builder;
  builder.Join(Of("7", {{1, "a"}}), 0);
  builder.Join(Of("7", {}), 2);
  builder.Join(Of("7", {{0, ""}, {2, "c"}}), 5);
  const Sections whole = std::move(builder).Build();
  EXPECT_THAT(whole.Entries(kFilter), ElementsAre(QueryEntry{1, "a"}, QueryEntry{5, ""}, QueryEntry{7, "c"}));
  EXPECT_THAT(whole.Slice(5, 3).Entries(kFilter), ElementsAre(QueryEntry{0, ""}, QueryEntry{2, "c"}));
  EXPECT_EQ(whole.Slice(2, 3).Find(kFilter), std::nullopt);
  EXPECT_EQ(whole.Slice(2, 3).Find(kPosition), "7");
}

TEST(Sections, RoundsJoinOnlyIfTheyAgreeOnTheWholeFrame) {
  EXPECT_TRUE(Of("7", {{0, "a"}}).MayJoin(Of("7", {})));
  EXPECT_FALSE(Of("7", {}).MayJoin(Of("8", {})));
  EXPECT_FALSE(Of("7", {}).MayJoin({}));
  EXPECT_FALSE(Sections().MayJoin(Of("7", {})));
}

TEST(Sections, EntriesMustBeWholeAndInOrder) {
  const auto taken = [](const std::vector<QueryEntry>& entries, size_t cut) {
    const Sections sections = Of("", entries);
    const std::string_view bytes = sections.all()[0].bytes;
    std::string body;
    AppendSectionPrefix(body, kFilter, bytes.size() - cut);
    body += bytes;
    std::string_view rest = body;
    return TakeSection(rest).ok();
  };
  EXPECT_TRUE(taken({{0, "a"}, {1, "b"}}, 0));
  EXPECT_FALSE(taken({{0, "a"}, {1, "b"}}, 1));
  EXPECT_FALSE(taken({{1, "a"}, {1, "b"}}, 0));
}

}  // namespace
}  // namespace genpin
