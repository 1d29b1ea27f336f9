#include "io/json/read.h"

#include <gtest/gtest.h>

#include <random>

#include "genpin/v1/candidates.pb.h"
#include "google/protobuf/json/json.h"
#include "google/protobuf/text_format.h"

namespace genpin {
namespace {

constexpr std::string_view kPlain =
    R"({"item_ids": [9007199254740993, "-9223372036854775808", 0], "weights": [0.1, -0, 2, 3.4e38, 1e-46],)"
    R"( "count": 4294967295, "excludeItemIds": [], "require_complete": true, "tag": "18446744073709551615",)"
    R"( "features": {"t": {"floats": [20.5]}, "u": {"ints": [7]}, "": {}}, "model": "défaut"} )";

// Exact, and with maps in order.
std::string Text(const v1::CandidatesRequest& request) {
  std::string text;
  EXPECT_TRUE(google::protobuf::TextFormat::PrintToString(request, &text));
  return text;
}

// Whether the fast reader took it, in which case protobuf must read the same.
bool TakenAsProtobufWould(std::string_view json) {
  v1::CandidatesRequest fast;
  if (!ReadPlainJson(json, fast)) return false;
  google::protobuf::json::ParseOptions options;
  options.allow_legacy_nonconformant_behavior = false;
  v1::CandidatesRequest reference;
  EXPECT_EQ(google::protobuf::json::JsonStringToMessage(json, &reference, options), absl::OkStatus()) << json;
  EXPECT_EQ(Text(fast), Text(reference)) << json;
  return true;
}

TEST(ReadPlainJson, LeavesAllThatIsUnusualToProtobuf) {
  EXPECT_TRUE(TakenAsProtobufWould(kPlain));
  EXPECT_TRUE(TakenAsProtobufWould("{}"));
  for (const char* json : {"",
                           "1",
                           "[]",
                           "{} {}",
                           R"({"count": [1]})",
                           R"({"weights": 1})",
                           R"({"weights": [[1]]})",
                           R"({"weights": [1e39]})",
                           R"({"weights": ["inf"]})",
                           R"({"count": 1, "count": 1})",
                           R"({"item_ids": [1], "itemIds": [1]})",
                           R"({"item_ids": [1e3]})",
                           R"({"item_ids": [{}]})",
                           R"({"features": []})",
                           R"({"features": {"a": 1}})",
                           R"({"features": {"a": {}, "a": {}}})",
                           R"({"features": {"a": [{}]}})",
                           "{\"model\": \"\xff\"}",
                           R"({"tag": "\u0031"})",
                           R"({"model": 1})"}) {
    EXPECT_FALSE(TakenAsProtobufWould(json)) << json;
  }
}

TEST(ReadPlainJson, AgreesWithProtobufOnDamagedInput) {
  constexpr std::string_view kAlphabet = "0123456789-+.eE\"[]{},: \t\n\r\f\\_ntu";
  std::mt19937 random(1);
  int taken = 0;
  for (int i = 0; i < 200'000 && !HasFailure(); ++i) {
    std::string json(kPlain);
    for (size_t edits = 1 + (random() % 3); edits > 0; --edits) {
      const size_t at = random() % json.size();
      const size_t removed = random() % 3;
      const size_t added = random() % 2;
      json.replace(at, removed, added, kAlphabet[random() % kAlphabet.size()]);
    }
    taken += TakenAsProtobufWould(json) ? 1 : 0;
  }
  EXPECT_GT(taken, 10'000);
}

TEST(ReadJson, FillsTheMapOfFeatures) {
  v1::CandidatesRequest request;
  ASSERT_EQ(ReadJson(kPlain, UnknownFields::kRefuse, request), absl::OkStatus());
  EXPECT_EQ(request.features().size(), 3);
  EXPECT_EQ(request.features().at("u").ints(0), 7);
}

TEST(ReadJson, KeepsNothingOfAnAbandonedFastRead) {
  v1::CandidatesRequest request;
  ASSERT_EQ(ReadJson(R"({"item_ids": [1, 2], "user": 3})", UnknownFields::kIgnore, request),
            absl::OkStatus());
  EXPECT_EQ(request.item_ids_size(), 2);
  EXPECT_FALSE(ReadJson(R"({"item_ids": [1, 2], "user": 3})", UnknownFields::kRefuse, request).ok());
}

}  // namespace
}  // namespace genpin
