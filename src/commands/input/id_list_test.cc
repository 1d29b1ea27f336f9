#include "commands/input/id_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <random>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "commands/input/text_file.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<int64_t> Ids(const std::string& text, const std::string& column = "") {
  const absl::StatusOr<IdList> list = ParseIdList(text, {column});
  EXPECT_EQ(list.status(), absl::OkStatus()) << text;
  return list.value_or(IdList{}).ids;
}

void ExpectRefused(const std::string& text, const std::string& cause) {
  EXPECT_THAT(ParseIdList(text, {}).status().message(), testing::ContainsRegex(cause)) << text;
}

// Ways in which people and spreadsheets write an item.
const std::vector<std::string> kMentions = absl::StrSplit(
    "502^7^-3^502 urgent^12 videos^2027 (urgent)^urgent: 3002^ticket 123456^remove 2 now^*502^502?^#5^'3000^"
    "5 002^1.000^502.0^7.2E+18^7E18^video-12^video_12^tt5077^３００２^至急12^K\xE4se 12^12\xA0x^2027-01-05 "
    "12^"
    "10:30 12^502:30^501/502/503^https://tube.example/v/abc^www.tube.example^tube.example/watch?v=abc",
    '^');
const std::vector<std::string> kWords = absl::StrSplit(
    "Videos to remove^Sheet1^Q1 takedowns^2nd notice^Löschungen^K\xE4se^N/A^legal2@tube.example^"
    "Exported 2027-01-05^05.01.2027^1/5/27 9:30 PM^05-Jan-2027^2027-01-05T09:30:00.5Z^2027-01-05 10:00:00 "
    "+0000",
    '^');

TEST(ParseIdList, ReadsListsAsSpreadsheetsSaveThem) {
  for (const char* text : {
           "12\n\n -3 \n9007199254740993",
           "12.0,,\n\"-3\",,\n,,\n9007199254740993,,\n",
           "ITEM_ID\n12\n18446744073709551613\n9007199254740993\n",
           ",itemId,\n,12,\n,-3,\n,9007199254740993,\n",
           "views,item_id,why\n5,12,\"spam, and\n\"\"more\"\"\"\n,,\n6,-3,5\" nails\n7,9007199254740993,\n",
           "sep=;\nRemoved in May\n\nwhy;Item ID\na,b;12\na;-3\nwhy;Item ID\nb;9007199254740993",
           "id\titem_id\n1\t12\n2\t-3\n3\t9007199254740993\n",
           "Item ID|item_id\n1|12\n2|-3\n3|9007199254740993\n",
           "\"Item_Id\",\"why it\ngoes\"\n\"12\",\"Best\" of all\n\"-3\",\"\"\n9007199254740993,\n",
       }) {
    EXPECT_THAT(Ids(text), ElementsAre(12, -3, 9007199254740993)) << text;
  }
}

TEST(ParseIdList, ATitlePassesOnlyWithoutNumbersAndLinks) {
  for (const std::string& title : kMentions) {
    ExpectRefused(title + "\nitem_id\n7\n", "line 1: it is above the header");
    ExpectRefused("clip\n\nAlso:;" + title + "\nitem_id,why\n7,spam\n", "line 3: it is above the header");
  }
  for (const std::string& title : kWords) EXPECT_THAT(Ids(title + "\nitem_id,why\n7,spam"), ElementsAre(7));
  EXPECT_EQ(ParseIdList("Removals\n\nWeek:,W01\nitem_id\n7\n", {})->title_lines, 2);
}

TEST(ParseIdList, SoDoesACellOverSeveralLines) {
  for (const std::string& id : kMentions) {
    ExpectRefused("item_id,title\n501,\"Cats\n" + id + ",Dogs\"\n", "line 2: a quoted cell");
    ExpectRefused("title\titem_id\n\"Best\t" + id + "\nDogs\"\t503\n", "line 2: a quoted cell");
    ExpectRefused("item_id,why\n1,spam\n2,\"\n" + id + ",\"\n", "line 3: a quoted cell");
    ExpectRefused("item_id,\"note\n" + id + ",a\"\n2,b\n", "line 1: a quoted cell");
    ExpectRefused("at,item_id,why\n,1,\"a\n10:30:00," + id + ",b\"\n", "line 2: a quoted cell");
  }
  for (const std::string& note : kWords)
    EXPECT_THAT(Ids("item_id,note,views\n7,\"see mail\n" + note + "\",300\n8,,"), ElementsAre(7, 8));
}

TEST(ParseIdList, AndAColumnBesideIdsOfAnotherSpelling) {
  for (const std::string name : {"Item ID", "itemId", "ITEM-ID"}) {
    for (const std::string& video : kMentions) {
      const std::string rest = ",What\n14,\n15," + video;
      ExpectRefused(name + rest, "line 3: column \"What\".*--id-column");
      EXPECT_THAT(Ids(name + rest, name), ElementsAre(14, 15));
      EXPECT_THAT(Ids("item_id" + rest), ElementsAre(14, 15));
      EXPECT_THAT(Ids("ITEM_ID" + rest), ElementsAre(14, 15));
    }
    for (const std::string& note : kWords)
      EXPECT_THAT(Ids(absl::StrCat(name, ",note\n7,", note)), ElementsAre(7));
  }
}

TEST(ParseIdList, NeverChoosesAColumn) {
  for (const char* text :
       {"url,reports\nx,3\n", ",movie_id\n0,5077\n", "\"\",\"movieId\"\n\"1\",5077\n", "clip,\n1,5077\n",
        "id,video_id\n1,3\n", "Tickets\nID;movieId\n31;abc\n", "Video IDs,,\n1,5001,spam\n"}) {
    ExpectRefused(text, "--id-column");
  }
  ExpectRefused("item_id,item_id\n1,2\n", "several columns");
  EXPECT_THAT(Ids("id,clip\n1,3\n", "clip"), ElementsAre(3));
  EXPECT_THAT(Ids("id,Video ID\n1,3\n", "video_id"), ElementsAre(3));
  EXPECT_FALSE(ParseIdList("item_id\n1\n", {"clip"}).ok());
  EXPECT_FALSE(ParseIdList("1\n2\n", {"clip"}).ok());
}

// Whatever a header says, in whatever language.
TEST(ParseIdList, TakesAnotherHeaderOnlyIfItIsNamedAndSaysSo) {
  const std::vector<std::string> words =
      absl::StrSplit("video id ids uid creator Advertisers to ban Löschungen 広告主 List item sound", ' ');
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string name = words[random() % words.size()];
    for (int more = round % 3; more > 0; --more)
      absl::StrAppend(&name, std::array{"", " ", "_"}[random() % 3], words[random() % words.size()]);
    if (PlainName(name) == "itemid") continue;
    const std::string text = round % 2 == 0 ? name + "\n7\n8" : "Sheet1\nwhy;" + name + "\nspam;7\n;8\n";
    ExpectRefused(text, "--id-column");
    ASSERT_THAT(FormsThatRead(text, {}), ElementsAre(IdListForm{name})) << text;
    EXPECT_THAT(Ids(text, name), ElementsAre(7, 8));
  }
}

TEST(FormsThatRead, HasOneForEachColumnThatCouldBeMeant) {
  using Form = IdListForm;
  EXPECT_THAT(FormsThatRead("Item ID,Video,why\n1,7,spam\n", {}),
              ElementsAre(Form{"Item ID"}, Form{"Video"}));
  EXPECT_THAT(FormsThatRead(",0\n0,107\n", {}), ElementsAre(Form{"0"}));
  EXPECT_THAT(FormsThatRead("video\n7\n", {"clip"}), ElementsAre(Form{"video"}));
  EXPECT_THAT(FormsThatRead("Top 10\nitem_id\n7\n", {}), ElementsAre(Form{"", true}));
  EXPECT_THAT(FormsThatRead("clip,why\n7,\"see\nticket 12\"\n", {}), ElementsAre(Form{"clip", true}));
}

TEST(FormsThatRead, HasNoneThatWouldSkipAnIdOrTakeOtherNumbers) {
  for (const char* text :
       {"7\nitem_id\n8\n", "7\nclip\n8\n", "#7\n8\n", "7 8\n9\n", "clip\n7.23457E+18\nvideo_id\n8\n",
        "link\nhttps://tube.example/v/abc\nitem_id\n8\n", "item_id,views\n7x,300\n"})
    EXPECT_THAT(FormsThatRead(text, {}), testing::IsEmpty()) << text;
}

TEST(ReadText, ReadsUtf16ByItsMark) {
  using std::string_view_literals::operator""sv;
  const Path path = Path(testing::TempDir()) / absl::StrCat("genpin-utf16-", getpid());
  const auto read = [&](std::string_view bytes) {
    EXPECT_EQ(WriteFileAtomically(path, bytes), absl::OkStatus());
    return ReadText(path);
  };
  EXPECT_EQ(read("\xFF\xFE\xE4\0\r\0\n\0\x37\0"sv).value_or(""), "ä\n7");
  EXPECT_EQ(read("\xFE\xFF\0\xE4\0\r\0\n\0\x37"sv).value_or(""), "ä\n7");
  EXPECT_THAT(read("\xFF\xFE\x37\0\x38"sv).status().message(), HasSubstr("begins as UTF-16"));
  EXPECT_THAT(read("\x37\0\n\0"sv).status().message(), HasSubstr("zero bytes"));
  std::filesystem::remove(path);
}

TEST(ParseIdList, NeitherSkipsNorAltersAnId) {
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"１２\n7\n", "line 1: "},
           {"12x\n7\n", "line 1: \"12x\""},
           {"NaN\n7\n", "line 1: \"NaN\""},
           {",12\n7,\n", "line 1: \"\""},
           {"7\nitem_id\n8\n", "line 1: it is above the header"},
           {"1,234,567\n", "line 1: it has several values"},
           {"item_id\n1.000\n", "line 2: \"1.000\""},
           {"item_id\n1,234\n", "line 2: it has 2 cells"},
           {"item_id;why\n1,23457E+18;a\n", "lost digits"},
           {"9007199254740992.0\n", "lost digits"},
           {"item_id,why\n1,\"a\nb\"\n,c\n", "line 4: \"\""},
           {"item_id,why\n1,\"a\n2,b\n3,c\n", "line 2: a quote is never closed"},
       }) {
    EXPECT_THAT(ParseIdList(text, {}).status().message(), HasSubstr(cause)) << text;
  }
}

TEST(ReadText, NeverJoinsTwoRowsAtAByteOrderMark) {
  const Path path = Path(testing::TempDir()) / absl::StrCat("genpin-joined-", getpid());
  const auto read = [&](std::string_view text) {
    EXPECT_EQ(WriteFileAtomically(path, absl::StrReplaceAll(text, {{"^", "\xEF\xBB\xBF"}})),
              absl::OkStatus());
    return ReadText(path);
  };
  for (const char* text : {"^1\r\n2^3\r\n4", "^video_id,why\r2,spam^3"})
    EXPECT_THAT(read(text).status().message(), HasSubstr("line 2: a byte-order mark")) << text;
  EXPECT_EQ(read("^1\r\n^^2,nice^\n\"^3\"").value_or(""), "1\n2,nice\n\"3\"");
  std::filesystem::remove(path);
}

TEST(ParseIdArgument, CommasPartIdsUnlessTheyCouldGroupDigits) {
  EXPECT_THAT(*ParseIdArgument("12,34"), ElementsAre(12, 34));
  EXPECT_THAT(*ParseIdArgument("1234,567,"), ElementsAre(1234, 567));
  for (const char* text : {"1,234,567", "1,034", "-1,000", "12,34,567", "1,234,"})
    EXPECT_THAT(ParseIdArgument(text).status().message(), HasSubstr("one id or several")) << text;
  EXPECT_FALSE(ParseIdArgument("").ok());
}

}  // namespace
}  // namespace genpin
