#include "io/json/read.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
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

// An escape sends the request to protobuf's parser.
const std::vector<std::string> kConditionStarts = {R"({"filter": [{"attribute": "a", )",
                                                   R"({"filter": [{"attribute": "\u0061", )"};

TEST(ReadJson, RefusesAConditionThatWouldArriveAsAnother) {
  for (const std::string& start : kConditionStarts) {
    v1::CandidatesRequest request;
    for (const char* tests :
         {R"("any_of_ints": [], "none_of_ints": [5])", R"("anyOf": [], "noneOf": ["x"])",
          R"("min": 9007199254740993)", R"("max": "-9007199254740993")", R"("max": 9223372036854775806)",
          R"("anyOfInts": null, "noneOfInts": [5])", R"("any_of": null, "min": 5, "max": null)",
          R"("any_of": null, "none_of": null, "min": 1, "max": 5)",
          R"("anyOf": [], "noneOf": [], "anyOfInts": [], "noneOfInts": [5])",
          R"("anyOf": null, "noneOf": null, "anyOfInts": null, "noneOfInts": [5])"})
      EXPECT_FALSE(ReadJson(start + tests + "}]}", UnknownFields::kRefuse, request).ok()) << tests;
    for (const char* tests :
         {R"("any_of": [], "any_of_ints": [5])", R"("anyOf": null, "anyOfInts": [5])",
          R"("none_of": null, "none_of_ints": [], "min": 5, "max": null)", R"("max": 1e300)",
          R"("min": -9223372036854775808, "max": 9223372036854775807)"})
      EXPECT_EQ(ReadJson(start + tests + "}]}", UnknownFields::kRefuse, request), absl::OkStatus()) << tests;
  }
}

TEST(ReadJson, ALongBoundIsAnIntegerOnlyIfItIsWrittenAsOne) {
  for (const std::string& start : kConditionStarts) {
    const auto read = [&](const char* tests) {
      v1::CandidatesRequest request;
      EXPECT_EQ(ReadJson(start + tests + "}]}", UnknownFields::kRefuse, request), absl::OkStatus()) << tests;
      return request.filter().empty() ? v1::Condition() : request.filter(0);
    };
    EXPECT_EQ(read(R"("min": 9007199254740994)").min_int(), 9007199254740994);
    EXPECT_EQ(read(R"("max": "-1000000000000000000")").max_int(), -1000000000000000000);
    EXPECT_EQ(read(R"("minInt": 9007199254740993)").min_int(), 9007199254740993);
    for (const char* tests : {R"("min": 1880000000000000100.0)", R"("min": 1.88e18)", R"("min": 5)"})
      EXPECT_FALSE(read(tests).has_min_int()) << tests;
  }
}

TEST(ReadJson, TakesEveryRoutingKeyThatItsEncoderWrites) {
  std::mt19937 random(1);
  for (int round = 0; round < 1000; ++round) {
    std::string key(1 + (round % 20), '\0');
    for (char& byte : key) byte = static_cast<char>(random());
    v1::CandidatesRequest request;
    const std::string json = absl::StrCat(round % 2 == 0 ? R"({"model": "\u0061", )" : "{",
                                          R"("routing_key": ")", absl::Base64Escape(key), "\"}");
    ASSERT_EQ(ReadJson(json, UnknownFields::kRefuse, request), absl::OkStatus()) << json;
    ASSERT_EQ(request.routing_key(), key);
  }
}

TEST(ReadJson, RefusesAnyOtherRoutingKey) {
  for (const char* key : {"user-17", "user-10", "user-170", "user_170", "1234567", "YQ", "YR==", "17", "1",
                          "12345", "a b", "0b9c2b3e-6f0a-4c55-9d7e-3f1f6f2a8c41"}) {
    v1::CandidatesRequest request;
    const std::string json = absl::StrCat(R"({"routingKey": ")", key, "\"}");
    EXPECT_THAT(ReadJson(json, UnknownFields::kRefuse, request).message(), testing::HasSubstr("routing_id"))
        << key;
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
