#include "roles/gateway/api/json_call.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/str_join.h"
#include "roles/gateway/api/test_gateway.h"

namespace genpin {
namespace {

using testing::HasSubstr;

HttpResponse Post(TestGateway& gateway, const std::string& body, size_t budget = 512 << 20) {
  HttpResponse response{.status = 0};
  prometheus::Registry metrics;
  const net::OpenAccount account = net::Budget::Make({.bytes = budget})->Open(nullptr);
  ServeJsonCall(gateway, PortMetrics(metrics), {body, BootClock::now(), *account},
                [&](const HttpRender& render) { response = render(); });
  return response;
}

TEST(JsonCall, KeepsLargeIdsExactInEitherSpelling) {
  TestGateway gateway;
  for (const char* body :
       {R"({"item_ids": [9007199254740993, -9223372036854775807], "weights": [0.5, 2]})",
        R"({"itemIds": ["9007199254740993", "-9223372036854775807"], "weights": [0.5, 2]})"}) {
    const HttpResponse response = Post(gateway, body);
    EXPECT_EQ(response.status, 200);
    EXPECT_EQ(response.body,
              R"({"generation":"7","itemIds":["9007199254740993","-9223372036854775807"],"scores":[0.5,2],)"
              R"("partial":false,"missingShards":[],"userVector":[],"trainingRun":"","tag":"0"})"
              "\n");
  }
}

TEST(JsonCall, RefusesBadBodiesBeforeTheSource) {
  TestGateway gateway;
  for (const char* body :
       {"", "{", "[]", "\xff\xfe", R"({"item_ids": [1.5]})", R"({"count": -1})", R"({"weights": [null]})"}) {
    EXPECT_EQ(Post(gateway, body).status, 400) << body;
  }
  EXPECT_THAT(Post(gateway, R"({"exclude_ids": [1]})").body, HasSubstr("exclude_ids"));
  EXPECT_EQ(gateway.received, 0);
}

TEST(JsonCall, CountsFeaturesAndValuesBeforeParsingAndNotWithinStrings) {
  TestGateway gateway;
  std::string features = R"("a": {"strings": ["\"{)" + std::string(300'000, ',') + R"("]})";
  for (int i = 1; i < 4096; ++i) absl::StrAppend(&features, ",\"", i, "\": {}");
  const auto list = [](size_t count, const std::string& each) {
    return "[" + absl::StrJoin(std::vector(count, each), ",") + "]";
  };
  const std::string boosts = R"("boosts": )" + list(4, "{}");
  // The filter has as many objects as all conditions and their branches.
  const std::string rest =
      absl::StrCat(R"(}, "cap": {}, "filter": )", list(512, "{}"), R"(, "query_vectors": )", list(64, "{}"),
                   R"(, "sources": )", list(8, "{" + boosts + "}"), ",", boosts, "}");
  EXPECT_EQ(Post(gateway, R"({"features": {)" + features + rest).status, 200);
  EXPECT_THAT(Post(gateway, R"({"features": {"b": {}, )" + features + rest).body,
              HasSubstr("over 4096 features"));
}

TEST(JsonCall, ABodyThatTheSourceScreensOutIsRefusedUnparsed) {
  TestGateway gateway;
  gateway.shut = true;
  EXPECT_EQ(Post(gateway, "not JSON").status, 429);
}

TEST(JsonCall, ABodyIsParsedOnlyIfThereIsMemoryForItsValues) {
  TestGateway gateway;
  std::string body = R"({"features": {"a": {"strings": ["x")";
  for (int i = 1; i < 100'000; ++i) body += R"(,"x")";
  body += "]}}}";
  EXPECT_EQ(Post(gateway, body, 16 << 20).status, 429);
  EXPECT_EQ(Post(gateway, body, 32 << 20).status, 200);
}

TEST(JsonCall, RefusalsAndLateAnswersGetTheirHttpStatus) {
  TestGateway gateway;
  gateway.too_late = true;
  EXPECT_EQ(Post(gateway, "{}").status, 504);
  gateway.refuse_with = absl::StatusCode::kResourceExhausted;
  const HttpResponse response = Post(gateway, R"({"tag": 3})");
  EXPECT_EQ(response.status, 429);
  EXPECT_THAT(response.body, HasSubstr(R"("tag":"3","code":8)"));
}

}  // namespace
}  // namespace genpin
