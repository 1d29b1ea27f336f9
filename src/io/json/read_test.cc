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

}  // namespace
}  // namespace genpin
