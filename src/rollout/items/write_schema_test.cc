#include "rollout/items/write_schema.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "rollout/items/batch_columns.h"
#include "rollout/items/test_schema.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

using enum KeptGeneration::Role;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int64_t kLong = (int64_t{1} << 60) + 1;
constexpr std::array<int64_t, 1> kIds = {7};

class Writes : public testing::Test {
 protected:
  absl::StatusOr<Attributes> Log(const std::string& column, Value value, std::string_view run = "") {
    warnings.clear();
    schema.Adopt(kept);
    return WriteSchema(schema, kept, run).Resolve(OneValue(column, value), kIds, warnings);
  }
  auto Served(size_t generation, const absl::StatusOr<Attributes>& logged) const {
    return ValuesUnder(kept[generation].index.attributes(), logged.value());
  }

  ClusterSchema schema;
  std::vector<KeptGeneration> kept;
  std::vector<std::string> warnings;
};

TEST_F(Writes, TheLogGetsTheDeclaredNameAndType) {
  kept = {Having(kServing, {"age_rating=float", "regions=strings"})};
  ASSERT_EQ(schema.DeclareExport(*kept[0].index.mutable_attributes()), absl::OkStatus());
  const Attributes logged = Log("AGE RATING=int64", 18).value();
  EXPECT_THAT(logged.columns[0][0], ElementsAre(FloatValue(18)));
  ASSERT_EQ(logged.schema.size(), 1);
  EXPECT_EQ(DeclarationOf(logged.schema[0]), "age_rating=float");
  EXPECT_EQ(DeclarationOf(Log("regions=string", 5)->schema[0]), "regions=strings");
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(Writes, ATimestampDoesNotMakeAFloatATime) {
  kept = {Having(kServing, {"score=float", "title=string"})};
  ASSERT_EQ(schema.DeclareExport(*kept[0].index.mutable_attributes()), absl::OkStatus());
  EXPECT_EQ(DeclarationOf(Log("score=time", 0)->schema[0]), "score=float");
  EXPECT_EQ(DeclarationOf(Log("title=text", 0)->schema[0]), "title=text");
}

TEST_F(Writes, AValueThatTheTypeCannotHoldIsRefused) {
  kept = {Having(kServing, {"score=float", "creator=int64"})};
  EXPECT_THAT(Log("score=int64", kLong).status().message(), HasSubstr("which cannot hold"));
  EXPECT_FALSE(Log("creator=float", FloatValue(0x1p60)).ok());
  EXPECT_FALSE(Log("creator=string", 1).ok());
}

TEST_F(Writes, AStagedGenerationOnlyAddsNames) {
  kept = {Having(kStaged, {"Rating=string", "mood=string"}), Having(kServing, {"rating=int64"})};
  EXPECT_THAT(Served(1, Log("Rating=int64", 6)), ElementsAre(ElementsAre(6)));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("is a string in generation")));
  EXPECT_EQ(Log("MOOD=string", 6)->schema[0].name(), "mood");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("no serving generation has")));
  EXPECT_THAT(WriteSchema(schema, kept).Find("mod").status().message(), HasSubstr("it has rating, mood"));
}

TEST_F(Writes, AnAttributeOutlastsTheGenerationsThatHadIt) {
  schema.Adopt(SchemaOf({"rating=int64"}));
  EXPECT_FALSE(Log("rating=string", 6).ok());
}

TEST_F(Writes, AChangeReachesAnOldGenerationsSpellingAndType) {
  kept = {Having(kServing, {"AgeRating=int64"}), Having(kRollbackTarget, {"age_rating=float"})};
  for (const char* name : {"AgeRating=int64", "age_rating=int64"}) {
    EXPECT_THAT(Served(0, Log(name, 18)), ElementsAre(ElementsAre(18)));
    EXPECT_THAT(Served(1, Log(name, 18)), ElementsAre(ElementsAre(FloatValue(18))));
  }
  EXPECT_FALSE(Log("AGE_RATING=int64", 18).ok());
}

TEST_F(Writes, AnotherModelsOldFloatsRoundNoInteger) {
  kept = {Having(kServing, {"creator=int64"}), Having(kServing, {"creator=float"}, "other")};
  EXPECT_THAT(Served(0, Log("creator=int64", kLong)), ElementsAre(ElementsAre(kLong)));
  EXPECT_TRUE(IsUnreadable(Served(1, Log("creator=int64", kLong))[0]));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("is a float")));
}

TEST_F(Writes, WhileATypeIsInDoubtEachRunTakesItsOwn) {
  kept = {Having(kServing, {"hashtag=int64"}), Having(kServing, {"hashtag=string"}, "other")};
  EXPECT_THAT(Served(0, Log("hashtag=int64", 2027, "run")), ElementsAre(ElementsAre(2027)));
  EXPECT_THAT(Served(1, Log("hashtag=string", 9, "other")), ElementsAre(ElementsAre(9)));
  EXPECT_THAT(warnings, IsEmpty());
}

// B2552 and B2556.
TEST_F(Writes, AValueNeverReachesAnAttributeThatWasServedBesideItsOwn) {
  const std::array<std::string, 2> names = {"age_rating", "ageRating"};
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    schema = {};
    kept = {Having(random() % 2 == 0 ? kServing : kRollbackTarget, {"ageRating=int64", "age_rating=int64"})};
    for (const KeptGeneration::Role role : {kServing, kServing, kRollbackTarget})
      kept.push_back(Having(role, {names[random() % 2] + "=int64"}));
    std::ranges::shuffle(kept, random);
    schema.Adopt(kept);
    if (const size_t chosen = random() % 3; chosen < 2) {
      ASSERT_TRUE(
          schema.Settle({.attribute = Declared(names[chosen] + "=int64"), .separate = {names[1 - chosen]}})
              .ok());
    }
    const std::string& name = names[random() % 2];
    pb::ItemBatch batch;
    batch.add_ids(kIds[0]);
    SetColumns(Log(name + "=int64", 4, random() % 2 == 0 ? "" : "run").value(), 0, batch);
    const Attributes logged = ColumnsOf(batch).value();
    for (const KeptGeneration& one : kept) {
      const Schema& own = one.index.attributes();
      for (int number = 0; number < own.size(); ++number)
        ASSERT_EQ(ValuesUnder(own, logged)[number].size(), own[number].name() == name ? 1 : 0)
            << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace genpin
