#include "io/json/read.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "genpin/v1/candidates.pb.h"

namespace genpin {
namespace {

TEST(ReadJson, RefusesANullInAList) {
  v1::CandidatesRequest request;
  EXPECT_FALSE(ReadJson(R"({"weights": [1, null]})", UnknownFields::kIgnore, request).ok());
}

TEST(ReadJson, IgnoresUnknownFieldsOnlyIfAsked) {
  constexpr std::string_view kJson = R"({"item_ids": [9007199254740993, "2"], "user": 3})";
  v1::CandidatesRequest request;
  EXPECT_FALSE(ReadJson(kJson, UnknownFields::kRefuse, request).ok());
  ASSERT_EQ(ReadJson(kJson, UnknownFields::kIgnore, request), absl::OkStatus());
  EXPECT_THAT(request.item_ids(), testing::ElementsAre(9007199254740993, 2));
}

TEST(ReadJson, RefusesAnIntegerThatADoubleMayHaveRounded) {
  for (const char* json :
       {R"({"item_ids": [1, 9007199254740993.0]})", R"({"itemIds": ["9007199254740993.0"]})",
        R"({"exclude_item_ids": [-9.007199254740993E+15]})", R"({"item_ids": [1.2345678901234568e18]})",
        R"({"item_ids": [9007199254740992, 9007199254740993e0]})", R"({"tag": 9007199254740995.0})",
        R"({"min_generation": 9007199254740993.0})",
        R"({"features": {"a": {"ints": [9007199254740993.0]}}})"}) {
    v1::CandidatesRequest request;
    EXPECT_TRUE(absl::IsInvalidArgument(ReadJson(json, UnknownFields::kRefuse, request))) << json;
  }
}

TEST(ReadJson, RefusesAConditionThatWouldArriveAsAnother) {
  // An escape sends the request to protobuf's parser.
  for (const std::string start :
       {R"({"filter": [{"attribute": "a", )", R"({"filter": [{"attribute": "\u0061", )"}) {
    v1::CandidatesRequest request;
    for (const char* tests :
         {R"("any_of_ints": [], "none_of_ints": [5])", R"("anyOf": [], "noneOf": ["x"])",
          R"("min": 9007199254740993)", R"("max": "-9007199254740993")", R"("min": 1880000000000000100.0)",
          R"("max": "-9007199254740993.00")", R"("anyOfInts": null, "noneOfInts": [5])",
          R"("any_of": null, "none_of": null, "min": 5)",
          R"("any_of": null, "none_of": null, "min": null, "any_of_ints": [], "none_of_ints": [7])",
          R"("anyOf": [], "noneOf": ["fr"], "anyOfInts": null, "noneOfInts": null)"})
      EXPECT_FALSE(ReadJson(start + tests + "}]}", UnknownFields::kRefuse, request).ok()) << tests;
    for (const char* tests :
         {R"("any_of": [], "any_of_ints": [5])", R"("none_of_ints": [], "min": 9007199254740994)",
          R"("anyOf": [], "noneOf": [], "anyOfInts": [], "noneOfInts": [], "max": 1e300)",
          R"("min": -9223372036854775808, "max": 9223372036854775807)",
          R"("min": 9007199254740994.0, "max": 1.8800000000000003e+18)", R"("max": 9223372036854775807.0)",
          R"("anyOf": null, "anyOfInts": [5])",
          R"("anyOf": null, "noneOf": null, "anyOfInts": null, "noneOfInts": [5])",
          R"("any_of": null, "min": 5, "max": null)",
          R"("any_of": null, "none_of": null, "min": 1, "max": 5)"})
      EXPECT_EQ(ReadJson(start + tests + "}]}", UnknownFields::kRefuse, request), absl::OkStatus()) << tests;
  }
}

TEST(ReadJson, TakesExactIntegersBesideLargeFloats) {
  constexpr std::string_view kJson = R"({"item_ids": [1e3, 9007199254740991.0, 9007199254740992],
      "weights": [1e17], "features": {"a": {"doubles": [9007199254740996.0]}}, "tag": 9007199254740993})";
  v1::CandidatesRequest request;
  ASSERT_EQ(ReadJson(kJson, UnknownFields::kRefuse, request), absl::OkStatus());
  EXPECT_THAT(request.item_ids(), testing::ElementsAre(1000, 9007199254740991, 9007199254740992));
  EXPECT_EQ(request.tag(), 9007199254740993);
}

}  // namespace
}  // namespace genpin
