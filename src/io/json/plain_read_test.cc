#include "io/json/plain_read.h"

#include <gtest/gtest.h>

#include <random>

#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "genpin/v1/candidates.pb.h"
#include "google/protobuf/json/json.h"
#include "google/protobuf/text_format.h"

namespace genpin {
namespace {

using Tokens = std::vector<std::string>;

const Tokens kRequest = absl::StrSplit(
    R"({ "item_ids": [ 9007199254740993 , "-2" ] , "weights": [ 0.1 , 3 ] , "count": 7 , "tag": "18446744073709551615" , )"
    R"("excludeItemIds": null , "model": "ä" , "requireComplete": true , "features": { "a": { "doubles": [ 1e-3 ] , )"
    R"("ints": [ ] } , "b": { "strings": [ "x" ] } , "c": { } } , "timeout_ms": 5 , )"
    R"("filter": [ { "attribute": "a" , "min": 0 , "anyOf": [ "x" ] } ] , "cap": { "most": 1 } , "excludeBloom": "+/8=" })",
    ' ');
const Tokens kOddities = absl::StrSplit(
    R"(0 -0 "-0" -0.0 "" "007" 007 "+1" "1.0" 1.0 1e2 1e39 3.4028235e38 1e400 1e-400 1e-46 4294967296 -1 "-1" "NaN" NaN )"
    R"(9223372036854775808 -9223372036854775809 18446744073709551616 7.038531e-26 "true" false "\u00e4" "\n" "a\"b" "\u0031" )"
    R"("\ud800" "itemIds": "ItemIds": "key": "value": "\u0061": '1' {} [] [[]] [null] [{}] /**/ "AA.." "AA" "AB==" "-_8=" "AA=A" )"
    R"("\ud83d\ude00" "\ude00" "\uffff" "\u0000" "\/\b\f\r\t" "\v" "\'" "\u00E" "1\u0032" "AA\u003d=" "c\u006funt": "[a]": "": )"
    "\"\xff\" \"\t\" \"\x7f\" \f",
    ' ');

// It tells -0 from 0, and sorts maps.
std::string Text(const v1::CandidatesRequest& request) {
  std::string text;
  EXPECT_TRUE(google::protobuf::TextFormat::PrintToString(request, &text));
  return text;
}

TEST(ReadPlainJson, WhateverItTakesProtobufReadsAlike) {
  google::protobuf::json::ParseOptions options;
  options.allow_legacy_nonconformant_behavior = false;
  std::mt19937 random(1);
  size_t taken = 0;
  for (int round = 0; round < 200'000; ++round) {
    Tokens tokens = kRequest;
    for (int changes = round == 0 ? 0 : 1 + (round % 2); changes > 0; --changes) {
      const Tokens& from = random() % 2 == 0 ? kRequest : kOddities;
      const auto place = tokens.begin() + static_cast<int>(random() % tokens.size());
      *place = random() % 8 == 0 ? "" : from[random() % from.size()];
      if (random() % 2 == 0)
        tokens.erase(place + 1,
                     place + std::min<ptrdiff_t>(1 + static_cast<int>(random() % 6), tokens.end() - place));
    }
    const std::string json = absl::StrJoin(tokens, " ");
    v1::CandidatesRequest ours;
    v1::CandidatesRequest theirs;
    options.ignore_unknown_fields = round % 4 >= 2;
    const bool plain = ReadPlainJson(
        json, options.ignore_unknown_fields ? UnknownFields::kIgnore : UnknownFields::kRefuse, ours);
    ASSERT_TRUE(plain || round > 0);
    if (!plain) continue;
    ++taken;
    ASSERT_EQ(google::protobuf::json::JsonStringToMessage(json, &theirs, options), absl::OkStatus()) << json;
    ASSERT_EQ(Text(ours), Text(theirs)) << json;
  }
  EXPECT_GT(taken, 1000);
}

// Python escapes all but ASCII, Gson each =, and PHP each /. Logs have keys of their own.
TEST(ReadPlainJson, TakesWhatCommonPrintersWrite) {
  v1::CandidatesRequest request;
  ASSERT_TRUE(ReadPlainJson(
      R"({"at": {"count": [1, {"a": null}], "b": "\n"}, "model": "cha\u00eene \ud83d\ude00 \"1\"", "user": 1.5,)"
      R"( "features": {"\u00e4b": {"why": [], "strings": ["\\", "x"]}}, "exclude_bloom": "+\/8\u003d"})",
      UnknownFields::kIgnore, request));
  v1::CandidatesRequest expected;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      R"(model: 'chaîne 😀 "1"' features { key: "äb" value { strings: ["\\", "x"] } } exclude_bloom: "\373\377")",
      &expected));
  EXPECT_EQ(Text(request), Text(expected));
}

TEST(ReadPlainJson, TakesOnlyOneObject) {
  for (const char* json : {"", "null", "1", "\"a\"", "true", "[]", "[{}]", "{", "{}{}", "{} x"}) {
    v1::CandidatesRequest request;
    EXPECT_FALSE(ReadPlainJson(json, UnknownFields::kIgnore, request)) << json;
  }
}

}  // namespace
}  // namespace genpin
