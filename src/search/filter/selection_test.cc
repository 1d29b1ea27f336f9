#include "search/filter/selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <random>

#include "search/filter/test_attributes.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

using Asked = SelectionRequest::Condition;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int64_t kLarge = (int64_t{1} << 53) + 1;  // No double equals it.

Attributes Videos() {
  const Value en = StringValue("en");
  const Value de = StringValue("de");
  Attributes videos;
  AddColumn(videos, "language", pb::Attribute::STRING, {{en}, {de}, {}, {en}});
  AddColumn(videos, "creator", pb::Attribute::INT64, {{kLarge}, {INT64_MIN}, {INT64_MAX}, {}});
  AddColumn(videos, "score", pb::Attribute::FLOAT,
            {{FloatValue(-0.)}, {FloatValue(-2.5)}, {FloatValue(HUGE_VAL)}, {FloatValue(1e-300)}});
  AddColumn(videos, "tags", pb::Attribute::INT64, {{3, 1}, {2}, {}, {1, 1}}, /*list=*/true);
  return videos;
}

std::vector<size_t> Passing(const std::vector<Asked>& filter) {
  const Attributes videos = Videos();
  const Selection selection = Selection::Check({.filter = filter}, videos.schema).value();
  std::vector<size_t> passing;
  for (size_t item = 0; item < 4; ++item) {
    if (Admits(selection.filter, videos, item)) passing.push_back(item);
  }
  return passing;
}

std::string Refusal(const SelectionRequest& request) {
  const absl::Status status = Selection::Check(request, Videos().schema).status();
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  return std::string(status.message());
}

TEST(Selection, AnItemWithoutAValueFailsUnlessAllowed) {
  EXPECT_THAT(Passing({{.attribute = "language", .any_of = {"fr", "en"}}}), ElementsAre(0, 3));
  EXPECT_THAT(Passing({{.attribute = "language", .none_of = {"en"}}}), ElementsAre(1));
  EXPECT_THAT(Passing({{.attribute = "language", .none_of = {"en"}, .allow_missing = true}}),
              ElementsAre(1, 2));
}

TEST(Selection, AnEitherPassesByAnyBranchAndABranchByAllItsConditions) {
  const Asked german{.attribute = "language", .any_of = {"de"}};
  const Asked english{.attribute = "language", .any_of = {"en"}};
  const Asked positive{.attribute = "score", .min = 1e-301};
  EXPECT_THAT(Passing({{.either = {{german}, {positive}}}}), ElementsAre(1, 2, 3));
  EXPECT_THAT(Passing({{.either = {{german}, {english, positive}}}}), ElementsAre(1, 3));
  EXPECT_THAT(Passing({{.either = {{german}, {positive}}}, english}), ElementsAre(3));
  EXPECT_THAT(Passing({{.either = {{positive, {.either = {{german}, {english}}}}}}}), ElementsAre(3));
}

TEST(Selection, AnEitherIsRefusedWithItsCause) {
  const Asked german{.attribute = "language", .any_of = {"de"}};
  const auto refusal = [](const Asked& asked) { return Refusal({.filter = {asked}}); };
  EXPECT_THAT(refusal({.either = {{german}, {}}}), HasSubstr("either[1]: a branch needs a condition"));
  EXPECT_THAT(refusal({.either = {{{.attribute = "nope", .max = 1}}}}),
              HasSubstr("either[0]: there is no attribute"));
  for (Asked beside : {Asked{.attribute = "score"}, Asked{.none_of = {"de"}}, Asked{.min = 0},
                       Asked{.allow_missing = true}, Asked{.max_int = 0}}) {
    beside.either = {{german}};
    EXPECT_THAT(refusal(beside), HasSubstr("no attribute or test beside it"));
  }
  Asked deep = german;
  for (size_t depth = 0; depth < kMostNesting; ++depth) deep = Asked{.either = {{deep}}};
  EXPECT_THAT(Passing({deep}), ElementsAre(1));
  EXPECT_THAT(refusal({.either = {{deep}}}), HasSubstr("over 4 deep"));
  Asked wide{.either = std::vector<std::vector<Asked>>(kMostConditions - 1, {german})};
  EXPECT_THAT(Passing({wide}), ElementsAre(1));
  wide.either[0].push_back(german);
  EXPECT_THAT(refusal(wide), HasSubstr("257 conditions"));
  const std::vector<int64_t> ids((kMostFilterValues / 2) + 1);
  const Asked blocked{.attribute = "creator", .none_of_ints = ids};
  EXPECT_THAT(refusal({.either = {{blocked}, {blocked}}}), HasSubstr("50002 values"));
}

TEST(Selection, AListPassesByAnyMemberAndFailsByAnyMember) {
  const std::vector<int64_t> low{2, 1};
  const std::vector<int64_t> three{3};
  EXPECT_THAT(Passing({{.attribute = "tags", .any_of_ints = low}}), ElementsAre(0, 1, 3));
  EXPECT_THAT(Passing({{.attribute = "tags", .any_of_ints = low, .none_of_ints = three}}), ElementsAre(1, 3));
  EXPECT_THAT(
      Passing({{.attribute = "tags", .any_of_ints = low}, {.attribute = "language", .any_of = {"de"}}}),
      ElementsAre(1));
}

TEST(Selection, ComparesNumbersExactly) {
  EXPECT_THAT(Passing({{.attribute = "creator", .max = 0x1p53 - 1}}), ElementsAre(1));
  EXPECT_THAT(Passing({{.attribute = "creator", .min = -0x1p63, .max = 0x1p63}}), ElementsAre(0, 1, 2));
  EXPECT_THAT(Passing({{.attribute = "creator", .min = 0x1p63}}), ElementsAre(2));
  EXPECT_THAT(Passing({{.attribute = "creator", .max = -0x1p63}}), ElementsAre(1));
  EXPECT_THAT(Passing({{.attribute = "creator", .min = 1e19}}), IsEmpty());
  EXPECT_THAT(Passing({{.attribute = "creator", .max = -1e19}}), IsEmpty());
  EXPECT_THAT(Passing({{.attribute = "score", .min = 0., .max = 0.}}), ElementsAre(0));
  EXPECT_THAT(Passing({{.attribute = "score", .min = -2.5, .max = 1e308}}), ElementsAre(0, 1, 3));
  EXPECT_THAT(Passing({{.attribute = "score", .min = -2.4}}), ElementsAre(0, 2, 3));
  EXPECT_THAT(Passing({{.attribute = "score", .min = 1, .max = -1}}), IsEmpty());
}

TEST(Selection, AnIntegerBoundPartsValuesExactlyWhereItSays) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 10'000; ++round) {
    const int64_t value = static_cast<int64_t>(random()) >> (1 + (round % 16));
    const auto rounded = static_cast<double>(value);
    Attributes one;
    AddColumn(one, "whole", pb::Attribute::INT64, {{value}});
    AddColumn(one, "real", pb::Attribute::FLOAT, {{FloatValue(rounded)}});
    for (const auto& [name, held] : {std::pair("whole", value), {"real", static_cast<int64_t>(rounded)}}) {
      const auto passes = [&](const Asked& asked) {
        return Admits(Selection::Check({.filter = {asked}}, one.schema).value().filter, one, 0);
      };
      for (const int64_t bound : {held - 1, held, held + 1}) {
        ASSERT_EQ(passes({.attribute = name, .min_int = bound}), held >= bound) << name << bound;
        ASSERT_EQ(passes({.attribute = name, .max = NAN, .max_int = bound}), held <= bound) << name << bound;
      }
    }
  }
}

TEST(Selection, RefusesADoubleThatCouldStandForSeveralIntegers) {
  for (const double bound : {0x1p53, -0x1p53, 1.88e18, std::nextafter(0x1p63, 0)}) {
    EXPECT_THAT(Refusal({.filter = {{.attribute = "creator", .min = bound}}}), HasSubstr("as min_int"));
    EXPECT_THAT(Refusal({.filter = {{.attribute = "creator", .max = bound}}}), HasSubstr("as max_int"));
  }
  EXPECT_THAT(Passing({{.attribute = "score", .max = 1.88e18}}), ElementsAre(0, 1, 3));
  EXPECT_THAT(Passing({{.attribute = "creator", .max = 0x1p53, .max_int = kLarge - 1}}), ElementsAre(1));
  EXPECT_THAT(Refusal({.filter = {{.attribute = "creator", .max = 0x1p53, .max_int = kLarge}}}),
              HasSubstr("differs"));
}

TEST(Selection, NamesWhatIsWrong) {
  const std::vector<int64_t> many(kMostFilterValues + 1);
  EXPECT_THAT(Refusal({.filter = {{.attribute = "Language", .any_of = {"en"}}}}),
              HasSubstr("no attribute \"Language\"; this generation has language, creator, score, tags"));
  EXPECT_THAT(Refusal({.filter = {{.attribute = "creator", .any_of = {"7"}}}}), HasSubstr("any_of_ints"));
  EXPECT_THAT(Refusal({.filter = {{.attribute = "tags", .min = 1}}}), HasSubstr("is a list of int64s"));
  EXPECT_THAT(Refusal({.filter = {{.attribute = "score", .any_of_ints = std::span(many).first(1)}}}),
              HasSubstr("min or max"));
  EXPECT_THAT(Refusal({.filter = {{.attribute = "tags", .allow_missing = true}}}),
              HasSubstr("tests nothing"));
  EXPECT_THAT(Refusal({.filter = {{.attribute = "score", .min = NAN}}}), HasSubstr("not a number"));
  EXPECT_THAT(Refusal({.filter = {{.attribute = "creator", .none_of_ints = many}}}), HasSubstr("50000"));
  EXPECT_THAT(Refusal({.filter = std::vector<Asked>(kMostConditions + 1)}), HasSubstr("257 conditions"));
  EXPECT_THAT(Refusal({.cap = {{"tags", 1}}}), HasSubstr("can be capped"));
  EXPECT_THAT(Refusal({.cap = {{"score", 1}}}), HasSubstr("can be capped"));
  EXPECT_THAT(Refusal({.cap = {{"creator", 0}}}), HasSubstr("at least 1"));
  EXPECT_THAT(Refusal({.exclude_bloom = "short"}), HasSubstr("multiple of 32"));
}

TEST(Attributes, ChangesGoByNameAndType) {
  Attributes changes;
  AddColumn(changes, "creator", pb::Attribute::INT64, {{5}, {}, {6}});
  AddColumn(changes, "language", pb::Attribute::INT64, {{1}, {1}, {1}});
  const Column changed = Videos().columns[1].With(std::vector<uint32_t>{3, 0, 3}, changes.columns[0]);
  EXPECT_THAT(changed[0], IsEmpty());
  EXPECT_THAT(changed[1], ElementsAre(INT64_MIN));
  EXPECT_THAT(changed[3], ElementsAre(6));

  const Attributes under = changes.Under(Videos().schema, 3);
  EXPECT_TRUE(IsUnreadable(under.columns[0][2]));
  EXPECT_THAT(under.columns[2][2], IsEmpty());
  EXPECT_THAT(under.columns[1][2], ElementsAre(6));
}

// Files hold these.
TEST(Attributes, AStringsValueNeverChanges) { EXPECT_EQ(StringValue("abc"), Value(0xeacf018fbf1678ba)); }

}  // namespace
}  // namespace genpin
