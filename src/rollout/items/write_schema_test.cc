#include "rollout/items/write_schema.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

using Role = KeptGeneration::Role;
using Type = pb::Attribute;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr int64_t kLong = (int64_t{1} << 60) + 1;
constexpr std::array<int64_t, 1> kIds = {7};

pb::Attribute Named(std::string_view name, Type::Type type) {
  pb::Attribute attribute;
  attribute.set_name(name);
  attribute.set_type(type);
  return attribute;
}

KeptGeneration With(Role role, const std::vector<pb::Attribute>& schema) {
  KeptGeneration generation{.role = role};
  generation.index.set_training_run("run");
  generation.index.mutable_attributes()->Assign(schema.begin(), schema.end());
  return generation;
}

Attributes One(const pb::Attribute& attribute, Value value) {
  ColumnBuilder column;
  column.Add({&value, 1});
  Attributes attributes{.columns = {std::move(column).Build()}};
  *attributes.schema.Add() = attribute;
  return attributes;
}

// What the last of `kept` gets of a write, by attribute. Nothing if that is refused.
std::vector<std::vector<Value>> Served(const std::vector<KeptGeneration>& kept, const Attributes& given,
                                       std::string_view run = "") {
  std::vector<std::string> warnings;
  const Attributes logged = WriteSchema(kept, run).Resolve(given, kIds, warnings).value_or(Attributes());
  const Attributes served = logged.Under(kept.back().index.attributes(), 1);
  std::vector<std::vector<Value>> values;
  values.reserve(served.columns.size());
  for (const Column& column : served.columns) values.emplace_back(column[0].begin(), column[0].end());
  return values;
}

TEST(WriteSchema, NoOtherGenerationChangesWhatAServingOneGets) {
  const std::array names = {"age_rating", "AgeRating", "AGE RATING", "creator", "Creator"};
  const std::array types = {Type::STRING, Type::INT64, Type::FLOAT};
  const std::array<Value, 4> values = {6, kLong, FloatValue(6), FloatValue(2.5)};
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    std::mt19937_64 random(seed);
    const auto any = [&](const auto& all) { return all[random() % all.size()]; };
    const auto generation = [&](Role role) {
      std::vector<pb::Attribute> schema;
      for (const char* name : names) {
        if (random() % 3 == 0) schema.push_back(Named(name, any(types)));
      }
      return With(role, schema);
    };
    const std::vector all = {generation(Role::kStaged), generation(Role::kRollbackTarget),
                             generation(Role::kServing)};
    const Attributes given = One(Named(any(names), any(types)), any(values));
    for (const char* run : {"", "run"}) {
      ASSERT_EQ(Served(all, given, run), Served({all.back()}, given, run)) << "seed " << seed;
      const auto read = [&](const Schema& reading) -> absl::StatusOr<Attributes> {
        const Schema& own = all.back().index.attributes();
        EXPECT_EQ(std::ranges::mismatch(own, reading, Alike).in1, own.end()) << "seed " << seed;
        return given;
      };
      ASSERT_TRUE(WriteSchema(all, run).Read(read).ok());
    }
  }
}

TEST(WriteSchema, AChangeReachesEverySpelling) {
  const KeptGeneration exact = With(Role::kServing, {Named("AgeRating", Type::INT64)});
  for (const Role role : {Role::kServing, Role::kStaged, Role::kRollbackTarget}) {
    EXPECT_THAT(Served({exact, With(role, {Named("age_rating", Type::FLOAT)})},
                       One(Named("AgeRating", Type::INT64), 18)),
                ElementsAre(ElementsAre(FloatValue(18))));
  }
}

TEST(WriteSchema, AWriteReachesASpellingThatIsPublishedLater) {
  const Attributes logged = One(Named("age_rating", Type::INT64), 18);
  const auto served = [&](const std::vector<pb::Attribute>& schema) {
    return logged.Under(Schema(schema.begin(), schema.end()), 1).columns[0][0].size();
  };
  EXPECT_EQ(served({Named("AgeRating", Type::INT64)}), 1);
  EXPECT_EQ(served({Named("AgeRating", Type::INT64), Named("age_rating", Type::INT64)}), 0);
}

TEST(WriteSchema, AWriteNeverReachesAnAttributeThatWasServedBesideItsOwn) {
  const std::vector kept = {
      With(Role::kServing, {Named("ageRating", Type::INT64), Named("age_rating", Type::INT64)})};
  for (const char* run : {"", "run"}) {
    std::vector<std::string> warnings;
    pb::ItemBatch logged;
    logged.add_ids(kIds[0]);
    SetColumns(
        WriteSchema(kept, run).Resolve(One(Named("ageRating", Type::INT64), 4), kIds, warnings).value(), 0,
        logged);
    const auto served_later = [&](std::string_view name) {
      const KeptGeneration later = With(Role::kServing, {Named(name, Type::INT64)});
      return ColumnsOf(logged).value().Under(later.index.attributes(), 1).columns[0][0].size();
    };
    EXPECT_EQ(served_later("age_rating"), 0);
    EXPECT_EQ(served_later("ageRating"), 1);
  }
}

TEST(WriteSchema, EachGenerationGetsAValueInTheOneAttributeThatItsNameMeansThere) {
  const std::array names = {"age_rating", "ageRating"};
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<KeptGeneration> kept;
    for (const Role role : {Role::kStaged, Role::kServing, Role::kRollbackTarget}) {
      std::vector<pb::Attribute> schema;
      for (const char* name : names) {
        if (random() % 3 != 0) schema.push_back(Named(name, Type::INT64));
      }
      kept.push_back(With(role, schema));
    }
    const char* const name = names[random() % names.size()];
    std::vector<std::string> warnings;
    const Attributes logged = WriteSchema(kept, random() % 2 == 0 ? "" : "run")
                                  .Resolve(One(Named(name, Type::INT64), 4), kIds, warnings)
                                  .value();
    for (const KeptGeneration& one : kept) {
      const Schema& schema = one.index.attributes();
      for (int number = 0; number < schema.size(); ++number) {
        const bool is_rival = kept[1].index.attributes_size() == 2 && schema[number].name() != name;
        const bool meant = KnownAttribute(schema, name) == &schema[number] && !is_rival;
        ASSERT_EQ(logged.Under(schema, 1).columns[number][0].size(), meant ? 1 : 0) << "seed " << seed;
        // 0.6.0 matches exact names.
        ASSERT_TRUE(!meant || FindAttribute(logged.schema, schema[number].name())) << "seed " << seed;
      }
    }
  }
}

// An open fault: B2552. 0.6.0 logged the column just so, even while `age_rating` was served beside it.
TEST(WriteSchema, AnOldWriteStillReachesAnAttributeThatWasServedBesideItsOwn) {
  pb::ItemBatch logged;
  logged.add_ids(kIds[0]);
  SetColumns(One(Named("ageRating", Type::INT64), 4), 0, logged);
  const KeptGeneration later = With(Role::kServing, {Named("age_rating", Type::INT64)});
  const size_t values = ColumnsOf(logged).value().Under(later.index.attributes(), 1).columns[0][0].size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(values, 0), "values");
}

TEST(WriteSchema, AnotherRunsTypeRefusesNoAddition) {
  std::vector kept = {With(Role::kServing, {}), With(Role::kServing, {Named("hashtag", Type::STRING)})};
  kept[1].index.set_training_run("other");
  std::vector<std::string> warnings;
  EXPECT_TRUE(
      WriteSchema(kept, "run").Resolve(One(Named("hashtag", Type::INT64), 2027), kIds, warnings).ok());
}

TEST(WriteSchema, AnotherModelsFloatsRoundNoInteger) {
  const KeptGeneration floats = With(Role::kServing, {Named("creator", Type::FLOAT)});
  const KeptGeneration integers = With(Role::kServing, {Named("creator", Type::INT64)});
  const Attributes given = One(Named("creator", Type::INT64), kLong);
  EXPECT_THAT(Served({floats, integers}, given), ElementsAre(ElementsAre(kLong)));
  EXPECT_TRUE(IsUnreadable(Served({integers, floats}, given)[0]));
  EXPECT_TRUE(
      IsUnreadable(Served({floats, integers}, One(Named("creator", Type::FLOAT), FloatValue(0x1p60)))[0]));
  std::vector<std::string> warnings;
  EXPECT_TRUE(WriteSchema({floats, integers}).Resolve(given, kIds, warnings).ok());
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("is a float")));
}

TEST(WriteSchema, TextIsReadSoThatItSuitsEachModelOrIsRefused) {
  const auto read_beside_integers = [](Type::Type other) {
    const std::vector kept = {With(Role::kServing, {Named("rating", other)}),
                              With(Role::kServing, {Named("rating", Type::INT64)})};
    return WriteSchema(kept).Read([](const Schema& types) -> absl::StatusOr<Attributes> {
      const Type::Type type = types[0].type();
      return One(types[0], type == Type::STRING ? StringValue("6") : type == Type::FLOAT ? FloatValue(6) : 6);
    });
  };
  EXPECT_TRUE(read_beside_integers(Type::FLOAT).ok());
  EXPECT_THAT(read_beside_integers(Type::STRING).status().message(),
              HasSubstr("as a string and as an int64"));
}

}  // namespace
}  // namespace genpin
