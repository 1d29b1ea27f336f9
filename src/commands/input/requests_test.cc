#include "commands/input/requests.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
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

TEST(ReadRequests, NamesTheFirstBadLine) {
  EXPECT_THAT(Read("{\"item_ids\": [1]}\n\n{\"item_ids\": [1\n{").status().message(), HasSubstr("line 3:"));
}

TEST(ReadRequests, RefusesIdsThatAreNotExact) {
  for (const char* id : {"1.5", "null", "9.007199254740995e15", "9223372036854775808", "\"abc\""}) {
    EXPECT_FALSE(Read(absl::StrCat("{\"item_ids\": [", id, "]}")).ok()) << id;
  }
}

TEST(ReadRequests, RefusesAFileWithNoHistory) {
  EXPECT_THAT(Read("").status().message(), HasSubstr("no requests"));
  EXPECT_THAT(Read("{\"items\": [1, 2]}").status().message(), HasSubstr("no requests"));
}

}  // namespace
}  // namespace genpin
