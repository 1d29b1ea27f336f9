#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/log/check.h"
#include "base/json.h"
#include "tower/tower.h"

namespace genpin {
namespace {

absl::Status Validate(std::string_view json) {
  v1::CandidatesRequest request;
  CHECK_OK(FromJson(json, request));
  return ValidateRequest(request);
}

TEST(ValidateRequest, RefusesMalformedRequests) {
  EXPECT_TRUE(Validate("{}").ok());
  EXPECT_TRUE(Validate(R"({"features": {"a": {"floats": [0.1], "doubles": [0.1]}}})").ok());
  for (const char* json :
       {R"({"item_ids": [1, 2], "weights": [1]})", R"({"weights": [1]})",
        R"({"item_ids": [1], "weights": ["NaN"]})", R"({"item_ids": [1], "weights": ["-Infinity"]})",
        R"({"count": 2001})", R"({"generation": 1, "min_generation": 2})",
        R"({"routing_id": "a", "routing_key": "YQ=="})",
        R"({"features": {"a": {"floats": ["NaN"], "doubles": [1]}}})",
        R"({"features": {"a": {"ints": [1], "floats": [1]}}})",
        R"({"features": {"a": {"floats": [1], "doubles": ["NaN"]}}})",
        R"({"features": {"a": {"ints": [1], "doubles": [1]}}})",
        R"({"features": {"a": {"floats": [1], "doubles": [2]}}})",
        R"({"features": {"a": {"floats": [1, 2], "doubles": [1]}}})",
        R"({"features": {"a": {"ints": [1], "strings": ["b"]}}})"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(Validate(json))) << json;
  }
}

TEST(ValidateRequest, LeavesTheValuesOfFeaturesToTheTower) {
  for (const char* json :
       {R"({"features": {"a": {"floats": ["NaN"]}}})", R"({"features": {"a": {"doubles": ["Infinity"]}}})",
        R"({"features": {"a": {"floats": [1, "NaN"], "doubles": [1, "NaN"]}}})"}) {
    EXPECT_TRUE(Validate(json).ok()) << json;
  }
}

TEST(ValidateRequest, TakesTheLimitsAndNoMore) {
  v1::CandidatesRequest full;
  full.set_count(2000);
  full.mutable_item_ids()->Resize(10'000, 1);
  full.mutable_exclude_item_ids()->Resize(10'000, 1);
  EXPECT_TRUE(ValidateRequest(full).ok());

  v1::CandidatesRequest longer = full;
  longer.add_item_ids(1);
  EXPECT_THAT(ValidateRequest(longer).message(), testing::StartsWith("item_ids has 10001"));
  full.add_exclude_item_ids(1);
  EXPECT_THAT(ValidateRequest(full).message(), testing::StartsWith("exclude_item_ids has 10001"));
}

TEST(SameUserVector, AllowsAThousandthOfTheLength) {
  const std::vector<float> vector = {30, 40};
  EXPECT_TRUE(SameUserVector(vector, std::vector<float>{30, 40.04}));
  EXPECT_FALSE(SameUserVector(vector, std::vector<float>{30, 40.06}));
  EXPECT_FALSE(SameUserVector(vector, std::vector<float>{30}));
}

}  // namespace
}  // namespace genpin
