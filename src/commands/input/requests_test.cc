#include "commands/input/requests.h"

#include <arrow/extension/json.h>
#include <arrow/io/compressed.h>
#include <arrow/io/memory.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>
#include <arrow/util/compression.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>
#include <unistd.h>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

absl::StatusOr<std::vector<v1::CandidatesRequest>> Read(std::string_view content) {
  const Path path = absl::StrCat(testing::TempDir(), "requests", getpid(), ".jsonl");
  CHECK_OK(WriteFileAtomically(path, content));
  auto requests = ReadRequests(path);
  std::filesystem::remove(path);
  return requests;
}

TEST(ReadRequests, TakesLinesAsOrdinaryToolsWriteThem) {
  const auto requests = Read(
      "\xEF\xBB\xBF{\"item_ids\": [9007199254740993, \"-9223372036854775808\"], \"user\": {\"a\": [1]}}\r\n"
      "\r\n  \n"
      R"({"itemIds": [7.0], "weights": null, "count": 5, "features": {"hour": {"floats": [3]}}})");
  ASSERT_TRUE(requests.ok()) << requests.status();
  ASSERT_EQ(requests->size(), 2);
  EXPECT_THAT((*requests)[0].item_ids(), ElementsAre(9007199254740993, INT64_MIN));
  EXPECT_THAT((*requests)[1].item_ids(), ElementsAre(7));
  EXPECT_EQ((*requests)[1].count(), 5);
  EXPECT_THAT((*requests)[1].features().at("hour").floats(), ElementsAre(3));
}

TEST(ReadRequests, TakesALoggedFilterThatAGatewayRefuses) {
  const auto requests = Read(R"({"item_ids": [1], "filter": [{"any_of": [], "none_of": ["a"]}]})");
  EXPECT_TRUE(requests.ok()) << requests.status();
}

TEST(ReadRequests, RefusesAnIdThatAFloatMayHaveRounded) {
  for (const char* id : {"9007199254740993.0", "1.2345678901234568e+18", "\"9007199254740993.0\""})
    EXPECT_FALSE(Read(absl::StrCat(R"({"item_ids": [7, )", id, "]}")).ok()) << id;
  EXPECT_EQ(Read(R"({"item_ids": [1e3, 9007199254740993], "weights": [1, 1e17]})").status(),
            absl::OkStatus());
}

std::string Gzip(std::string_view text) {
  const auto sink = *arrow::io::BufferOutputStream::Create();
  const auto codec = *arrow::util::Codec::Create(arrow::Compression::GZIP);
  const auto stream = *arrow::io::CompressedOutputStream::Make(codec.get(), sink);
  CHECK(stream->Write(text).ok() && stream->Close().ok());
  return (*sink->Finish())->ToString();
}

// `rows` is a JSON array of objects.
std::string Parquet(const arrow::Table& table) {
  const auto sink = *arrow::io::BufferOutputStream::Create();
  CHECK(parquet::arrow::WriteTable(table, arrow::default_memory_pool(), sink).ok());
  return (*sink->Finish())->ToString();
}

std::string Parquet(const arrow::FieldVector& columns, std::string_view rows) {
  const auto array = *arrow::json::ArrayFromJSONString(arrow::struct_(columns), rows);
  return Parquet(**arrow::Table::FromRecordBatches({*arrow::RecordBatch::FromStructArray(array)}));
}

TEST(DrawRequests, DrawsFromAllOfALongFileAndChecksEveryLine) {
  const Path path = absl::StrCat(testing::TempDir(), "long", getpid(), ".jsonl");
  std::string text;
  for (int line = 1; line <= 3000; ++line)
    absl::StrAppend(&text, R"({"item_ids": [)", line, "]", std::string(1000, ' '), "}\r\n");
  for (const std::string& content : {text, Gzip(text)}) {
    CHECK_OK(WriteFileAtomically(path, content));
    const auto drawn = DrawRequests(path, 300, nullptr);
    ASSERT_EQ(drawn.value().size(), 300);
    std::vector<int> thirds(3);
    for (int i = 0; i < 30; ++i) ++thirds[((*drawn)[i].item_ids(0) - 1) / 1000];
    EXPECT_THAT(thirds, testing::Each(testing::Ge(8)));
    EXPECT_EQ(ReadRequests(path)->at(2998).item_ids(0), 2999);
    const auto check = [](const v1::CandidatesRequest& request) {
      return request.item_ids(0) == 2999 ? absl::InvalidArgumentError("odd") : absl::OkStatus();
    };
    EXPECT_THAT(DrawRequests(path, 1, check).status().message(), HasSubstr("line 2999: odd"));
  }
  std::filesystem::remove(path);
}

TEST(ReadRequests, TakesGzipWholeOrNotAtAll) {
  const std::string joined = Gzip("{\"item_ids\": [1]}\n") + Gzip("{\"item_ids\": [2]}\n");
  const auto requests = Read(joined);
  ASSERT_TRUE(requests.ok()) << requests.status();
  ASSERT_EQ(requests->size(), 2);
  EXPECT_THAT((*requests)[1].item_ids(), ElementsAre(2));
  EXPECT_THAT(Read(joined.substr(0, joined.size() - 3)).status().message(), HasSubstr("gzip"));
}

TEST(ReadRequests, TakesParquetWithTheSameFields) {
  using arrow::field;
  const auto feature = arrow::struct_(
      {field("floats", arrow::list(arrow::float64())), field("doubles", arrow::list(arrow::float64()))});
  const auto requests =
      Read(Parquet({field("user", arrow::utf8()), field("item_ids", arrow::list(arrow::int64())),
                    field("weights", arrow::list(arrow::float32())), field("count", arrow::int32()),
                    field("excludeItemIds", arrow::list(arrow::float64())),
                    field("features", arrow::map(arrow::utf8(), feature))},
                   R"([{"user": "a", "item_ids": [9007199254740993, -2], "weights": [0.1, 1]},
          {"item_ids": [], "count": 5, "excludeItemIds": [9007199254740991], "features": [["hour", {"floats": [3]}], ["now", {"doubles": [1790000000.1]}]]}])"));
  ASSERT_TRUE(requests.ok()) << requests.status();
  ASSERT_EQ(requests->size(), 2);
  EXPECT_THAT((*requests)[0].item_ids(), ElementsAre(9007199254740993, -2));
  EXPECT_THAT((*requests)[0].weights(), ElementsAre(0.1F, 1));
  EXPECT_EQ((*requests)[1].count(), 5);
  EXPECT_THAT((*requests)[1].exclude_item_ids(), ElementsAre(9007199254740991));
  EXPECT_THAT((*requests)[1].features().at("hour").floats(), ElementsAre(3));
  EXPECT_THAT((*requests)[1].features().at("now").doubles(), ElementsAre(1790000000.1));
}

TEST(ReadRequests, TakesListsThatFastparquetHasSavedAsJson) {
  const auto cells = arrow::ExtensionType::WrapArray(
      arrow::extension::json(),
      *arrow::json::ArrayFromJSONString(arrow::utf8(), R"(["[9007199254740993, -2]"])"));
  const auto requests =
      Read(Parquet(*arrow::Table::Make(arrow::schema({{"item_ids", cells->type()}}), {cells})));
  ASSERT_TRUE(requests.ok()) << requests.status();
  EXPECT_THAT(requests->at(0).item_ids(), ElementsAre(9007199254740993, -2));
}

TEST(ReadRequests, KeepsAFeatureOfParquetThatIsNotFinite) {
  using arrow::field;
  const auto feature = arrow::struct_({field("floats", arrow::list(arrow::float32()))});
  const auto requests = Read(Parquet(
      {field("item_ids", arrow::list(arrow::int64())), field("features", arrow::map(arrow::utf8(), feature))},
      R"([{"item_ids": [1], "features": [["age", {"floats": [NaN, -Inf, null]}]]}])"));
  ASSERT_TRUE(requests.ok()) << requests.status();
  EXPECT_THAT((*requests)[0].features().at("age").floats(),
              ElementsAre(testing::IsNan(), -INFINITY, testing::IsNan()));
}

TEST(ReadRequests, RefusesParquetThatIsNotExactHistories) {
  const auto refusal = [](const char* name, std::shared_ptr<arrow::DataType> type, const char* rows) {
    return std::string(Read(Parquet({arrow::field(name, std::move(type))}, rows)).status().message());
  };
  EXPECT_THAT(refusal("history", arrow::list(arrow::int64()), "[[[1]]]"), HasSubstr("item_ids is not among"));
  EXPECT_THAT(refusal("item_ids", arrow::int64(), "[[1]]"), HasSubstr("row 0:"));
  EXPECT_THAT(refusal("item_ids", arrow::list(arrow::int64()), "[[[1]], [[null]]]"), HasSubstr("row 1:"));
  EXPECT_THAT(refusal("item_ids", arrow::list(arrow::float64()), "[[[1]], [[NaN]]]"), HasSubstr("row 1:"));
  EXPECT_THAT(refusal("item_ids", arrow::list(arrow::float64()), "[[[1]], [[null]]]"), HasSubstr("row 1:"));
  EXPECT_THAT(refusal("item_ids", arrow::list(arrow::float32()), "[[[1]]]"), HasSubstr("rounds ids"));
  EXPECT_THAT(refusal("item_ids", arrow::list(arrow::float64()), "[[[9007199254740996]]]"),
              HasSubstr("row 0:"));
}

TEST(ReadRequests, NamesTheFirstBadLine) {
  EXPECT_THAT(Read("{\"item_ids\": [1]}\n\n{\"item_ids\": [1\n{").status().message(), HasSubstr("line 3:"));
}

TEST(ReadRequests, RefusesIdsThatAreNotExact) {
  for (const char* id : {"1.5", "null", "9.007199254740995e15", "9223372036854775808", "\"abc\""}) {
    EXPECT_FALSE(Read(absl::StrCat("{\"item_ids\": [", id, "]}")).ok()) << id;
  }
}

TEST(ReadRequests, QuotesNoValueOfABadLine) {
  for (const char* line :
       {R"({"item_ids": ["7777x"]})", R"({"item_ids": [7777.5]})", R"({"item_ids": [7.777e18]})",
        R"({"item_ids": [], "features": {"7777": {"floats": ["7777@example.com"]}}})"}) {
    const std::string message(Read(line).status().message());
    EXPECT_THAT(message.substr(message.find("line 1:")), testing::Not(HasSubstr("777")));
  }
  EXPECT_THAT(Read(R"({"weights": ["x"]})").status().message(), HasSubstr("offset"));
}

TEST(ReadRequests, RefusesAFileWithNoHistory) {
  EXPECT_THAT(Read("").status().message(), HasSubstr("no requests"));
  EXPECT_THAT(Read("{\"items\": [1, 2]}").status().message(), HasSubstr("no requests"));
}

}  // namespace
}  // namespace genpin
