#include "commands/input/id_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"
#include "commands/input/text_file.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(ParseIdList, ReadsListsAsSpreadsheetsSaveThem) {
  for (const char* text : {
           "12\n\n -3 \n9007199254740993",
           "12.0,,\n\"-3\",,\n,,\n9007199254740993,,\n",
           "clip\n12\n18446744073709551613\n9007199254740993\n",
           "views,Item ID,why\n5,12,\"spam, and\n44,more\"\n,,\n6,-3,5\" nails\n7,9007199254740993,\n",
           "sep=;\nRemoved on 5 May\n\nwhy;video_id\n1,5;12\na;-3\nwhy;video_id\nb;9007199254740993",
           "id\titem_id\n1\t12\n2\t-3\n3\t9007199254740993\n",
       }) {
    const absl::StatusOr<IdList> list = ParseIdList(text, "");
    ASSERT_TRUE(list.ok()) << text << list.status();
    EXPECT_THAT(list->ids, ElementsAre(12, -3, 9007199254740993)) << text;
  }
}

TEST(ParseIdList, TakesAnUnusualColumnOnlyByName) {
  EXPECT_THAT(ParseIdList("url,reports\nx,3\n", "").status().message(), HasSubstr("--id-column"));
  EXPECT_THAT(ParseIdList("id,video_id\n1,3\n", "").status().message(), HasSubstr("--id-column"));
  EXPECT_THAT(ParseIdList("id,clip\n1,3\n", "clip")->ids, ElementsAre(3));
  EXPECT_FALSE(ParseIdList("id\n1\n", "clip").ok());
}

TEST(ParseIdList, AColumnNamedForItemsMayNumberTheRows) {
  for (const char* text : {
           "Item ID,Video\n1,501\n2,502\n3,503\n",
           "Video ID,2027-01-07\n14,501\n15,502\n",
           "Item ID,Video\n1,501\n",
           "item_id,video_id\n0,501\n1,-502\n",
           "Item ID,What\n3,501\n001,502\n2,503\n",
           "Item ID,Movie ID\n1041,5077\n1042,8012\n1045,9013\n",
           "Link,Item ID\nhttps://tube.example/v/514,14\nhttps://tube.example/v/515,15\n",
       }) {
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("--id-column")) << text;
  }
  EXPECT_THAT(ParseIdList("Item ID,Video\n1,501\n2,502\n", "Item ID")->ids, ElementsAre(1, 2));
  EXPECT_THAT(ParseIdList("Item ID,Video\n1,501\n2,502\n", "Video")->ids, ElementsAre(501, 502));
}

TEST(ParseIdList, RowNumbersMayCountTheHeaderOrStandBesideAnyNameForItems) {
  for (const char* text : {
           "Item ID,What\n2,501\n3,777\n4,1503\n",
           "Item ID,What\n2,501\n",
           "Removals\n\nItem ID,What\n4,501\n5,777\n",
           "Item ID,Video #\n14,501\n15,777\n",
           "Item ID,Video to remove\n14,501\n15,777\n",
           "item_id,clips_reported\n14,501\n15,777\n",
       }) {
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("--id-column")) << text;
  }
}

// An open fault.
TEST(ParseIdList, LaterRowNumbersStillPassForTheIdsThatTheirHeaderNames) {
  const bool refused = !ParseIdList("Item ID,What\n14,501\n15,777\n", "").ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refused), "refused");
}

TEST(ParseIdList, ButIdsMayFollowOneAnother) {
  for (const auto& [text, first] : std::vector<std::pair<std::string, int64_t>>{
           {"item_id,reason,day\n1,spam,2027-01-07\n2,N/A,2027-01-07\n", 1},
           {"Item ID,Video\n1,Top 10 cats\n2,Dogs\n", 1},
           {",video_id\n7,1\n9,2\n", 1},
           {"item_id,views,author_id\n501,7000,88123\n502,9000,88123\n", 501},
           {"video_id,url\n501,https://tube.example/v2/501\n502,https://tube.example/v2/502\n", 501},
           {"video_id,Video title,provider,posted_by\n501,Cats,7000,88123\n502,Dogs,9000,88123\n", 501},
           {"Item,Video ID\n1,501\n2,502\n", 501},
           {"video_id,2027-01-06,2027-01-07\n501,70,80\n502,7,8\n", 501},
           {"video_id,url\n73000001,https://tube.example/dQw4\n73000002,https://tube.example/w9Wg\n",
            73000001},
       }) {
    EXPECT_THAT(ParseIdList(text, "").value_or(IdList{}).ids, ElementsAre(first, first + 1)) << text;
  }
  for (const char* text : {"item_id,video_id\n12,7301\n34,7302\n", "video_id,url\n12,tube.example/dQw4\n"})
    EXPECT_EQ(ParseIdList(text, "").status(), absl::OkStatus()) << text;
}

TEST(ParseIdList, AStrayQuoteSwallowsNoRowWhoseIdIsMiswritten) {
  for (const std::string id : {"502 (urgent)", "5002 urgent", "12 - urgent", "*502", "502?", "5 002", "tt502",
                               "https://tube.example/v/502", "ID 5002", "Video: 502"}) {
    for (const std::string& text : {"video_id,note\n501,\"see mail\n" + id + ",Vinyl 12\"\n503,spam\n",
                                    "video_id,title,note\n501,Cats,\"see mail\n" + id + ",Vinyl 12\"\n",
                                    "title,video_id\n\"Best," + id + "\nVinyl 12\",503\n"}) {
      EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("line 3, which could be a row"))
          << text;
    }
  }
}

TEST(ParseIdList, NorOneWithAnyLongNumberIfAnInchOrDittoMarkEndsIt) {
  for (const std::string id :
       {"2027 (urgent)", "urgent: 3002", "remove 302 now", "３００２", "至急３００２"}) {
    for (const std::string rest : {",Vinyl 12\"\n", ",\"\n", ",Dogs\nlater,Vinyl 12\"\n"}) {
      const std::string text = "video_id,title\n501,\"Cats\n" + id + rest + "503,x\n";
      EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("line 3, which could be a row"))
          << text;
    }
  }
  EXPECT_FALSE(ParseIdList("video_id,title\n501,\"Cats\n３００２,Dogs\"\n", "").ok());
  for (const std::string note : {"ticket 123456, closed 2027-01-05", "see ticket 123456", "1. spam, rule 12",
                                 "ticket 123456, the 12\"\" one", "video 5001, strike 2"}) {
    const std::string text = "video_id,note,views\n\"5001\",\"see mail\n" + note + "\",\"300\"\n";
    EXPECT_THAT(ParseIdList(text, "").value_or(IdList{}).ids, ElementsAre(5001)) << text;
  }
}

// An open fault.
TEST(ParseIdList, ARowThatReadsAsAQuotedNoteStillPassesForOne) {
  const bool refused = !ParseIdList("video_id,title\n501,\"Cats\nurgent: 3002,Dogs\"\n", "").ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refused), "refused");
}

TEST(ParseIdList, ButANoteMayHaveNumbersAndLinks) {
  for (const std::string line :
       {"1. spam, 2. fraud", "2) fraud, again", "3 reports, all upheld", "2027-01-05: reported, upheld",
        "10:30 called, no answer", "2nd notice, final", "50% copied, or more", "1.5 million views, rising",
        "ticket 123456, closed", "3次举报, 已确认", "https://tube.example/v/502", "5001 (this one), again",
        "None, so far"}) {
    for (const std::string& text :
         {"video_id,note\n5001,\"see mail\n" + line + "\"\n",
          "video_id,note,ticket\n5001,\"see mail\n" + line + "\nthanks\",LEG-1234\n",
          "day,video_id,note,ticket,url\nMon,5001,\"see mail\n" + line + "\",LEG-1234,tube.example/dQw4\n"}) {
      EXPECT_THAT(ParseIdList(text, "").value_or(IdList{}).ids, ElementsAre(5001)) << text;
    }
  }
}

TEST(ParseIdList, NeverChoosesBetweenColumnsThatCouldBeTheIds) {
  for (const auto& [text, columns] : std::vector<std::pair<std::string, std::string>>{
           {",movie_id\n0,5077\n", R"("", "movie_id")"},
           {"\"\",\"movieId\"\n\"1\",5077\n", R"("", "movieId")"},
           {"clip,\n1,5077\n", R"("clip", "")"},
           {"id,movie_id,reason\n31,5077,dmca\n", R"("id", "movie_id")"},
           {"Tickets\nID;movieId\n31;tt5077\n", R"("ID", "movieId")"},
           {"id,why,movie\n31,a,\n32,b,8012\n", R"("id", "movie")"},
           {"id,movie\n31,1.23457E+18\n", R"("id", "movie")"},
           {"video_id,content id\n31,5077\n", R"("video_id", "content id")"},
       }) {
    EXPECT_THAT(ParseIdList(text, "").status().message(),
                testing::AllOf(HasSubstr(columns), HasSubstr("--id-column")))
        << text;
  }
  EXPECT_THAT(ParseIdList(",movie_id\n0,5077\n", "movie_id")->ids, ElementsAre(5077));
  EXPECT_THAT(ParseIdList("id,movie\n5077,1\n", "id")->ids, ElementsAre(5077));
  for (const char* text : {",clip,\n,5077,\n", ",id\n0,5077\n", "id,why,day\n5077,spam,2027-01-05\n",
                           "video_id,views,paid\n5077,3,1\n"}) {
    EXPECT_THAT(ParseIdList(text, "").value_or(IdList{}).ids, ElementsAre(5077)) << text;
  }
}

TEST(ParseIdList, NeitherSkipsNorAltersAnId) {
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"１２\n7\n", "line 1: "},
           {"12x\n7\n", "line 1: \"12x\""},
           {"NaN\n7\n", "line 1: \"NaN\""},
           {",12\n7,\n", "line 1: \"\""},
           {"7\nitem_id\n8\n", "line 2: \"item_id\""},
           {"1,234,567\n", "line 1: it has several values"},
           {"id\n1.000\n", "line 2: \"1.000\""},
           {"id\n1,234\n", "line 2: it has 2 cells"},
           {"id;why\n1,23457E+18;a\n", "lost digits"},
           {"9007199254740992.0\n", "lost digits"},
           {"id,why\n1,\"a\nb\"\n,c\n", "line 4: \"\""},
           {"id,why\n1,\"a\n2,b\n3,c\n", "line 2: a quote is never closed"},
       }) {
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr(cause)) << text;
  }
}

TEST(ParseIdList, AStrayQuoteSwallowsNoRow) {
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"video_id\ttitle\n1\t\"I never\n2\tb\n3\tHe said \"no\" twice\n", "line 2: a quote opens here"},
           {"video_id,note\n1,a\n2,\"second notice\n3,\"hate speech\"\n", "line 3: a quote opens here"},
           {"video_id,note\n1,spam\n2,\"\n3,\"\n", "line 4, which could be a row"},
           {"title\tvideo_id\n\"cut\t1\nnails of 5\"\t2\n", "line 2: a quote opens here"},
           {"title,video_id\n\"cut,1\n\"a, b\",2\n", "line 2: a quote opens here"},
           {"video_id,note\n1,\"a\n1.23457E+18,b\"\n", "line 3, which could be a row"},
           {"video_id,note\n1,\"a\n'5002,12 inch\"\n", "line 3, which could be a row"},
           {"video_id,note\n1,\"a\n#5002,12 inch\"\n", "line 3, which could be a row"},
           {"video_id,note\n1,\"a\nsee mail,\"b\"\n", "line 3, where it ends inside a cell"},
           {"views,Item ID,why\n5,12,\"spam, and\n44,55,more\"\n", "line 3, which could be a row"},
           {"video_id,title,note\n1,Cats,\"see mail\n2,Vinyl 12\"\n", "line 3, which could be a row"},
           {"day,video_id,title,note\nMon,1,Cats,\"see mail\nTue,2,Vinyl 12\"\n",
            "line 3, which could be a row"},
           {"video_id,\"note\n1,a\"\n2,b\n", "line 1: a quote opens here"},
           {"\"Urgent\n1\n2\"\nvideo_id\n3\n", "line 2: it is above the header"},
       }) {
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr(cause)) << text;
  }
  for (const char* text : {
           "why,video_id\n\"two\nlines, \"\"quoted\"\"\",12\nb,34\n",
           "video_id,why,who\n12,\"case\n2024\n\n1. spam, 2. fraud\",x\n34,,\n",
           "day,video_id,note,views\nMon,12,\"see\nmail\",300\nTue,34,,\n",
           "video_id\ttitle\n12\t\"Best\" of all\n34\t5\" nails\n",
           "\"video_id\",\"why it\ngoes\"\n\"12\",\"a\nb\"\n\"34\",\"\"\n",
       }) {
    EXPECT_THAT(ParseIdList(text, "").value_or(IdList{}).ids, ElementsAre(12, 34)) << text;
  }
}

TEST(ParseIdList, AColumnCalledIdMayNumberTheRows) {
  for (const std::string video : {"https://tube.example/v/1000", "tube.example/watch?v=dQw4w9", "\"2,000\"",
                                  "'3000", "\"=\"\"3000\"\"\"", "7 8", "see 51234 and its copy", "tt5077"}) {
    const std::string text = "ID,What,Reason\n10," + video + ",copyright\n";
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("--id-column")) << text;
    EXPECT_THAT(ParseIdList(text, "ID")->ids, ElementsAre(10));
  }
  EXPECT_THAT(ParseIdList("ID,Video\n10,Cats\n", "").status().message(), HasSubstr("--id-column"));
  EXPECT_THAT(ParseIdList("ID,Title\n1,Cats\n2,Dogs\n", "").status().message(), HasSubstr("--id-column"));
  for (const std::string other :
       {"Top 10 cats of 2024", "05.01.2027", "1/5/27 9:30 PM", "2027-01-05T09:30:00.5Z", "5 January 2027",
        "05-Jan-2027", "NULL", "legal@tube.example"}) {
    EXPECT_THAT(ParseIdList("id,note\n5077," + other, "").value_or(IdList{}).ids, ElementsAre(5077)) << other;
  }
}

TEST(ParseIdList, RowsAboveAHeaderAreNoTitle) {
  for (const std::string above :
       {"clip\n7.23457E+18\n", "link\nhttps://tube.example/v/abc\n", "clip\nNaN\n", "clip,why\n'3000,spam\n",
        "clip\n1 234 567\n", "clip\n１２\n", "video 51234\nvideo 51235\n"}) {
    EXPECT_THAT(ParseIdList(above + "video_id\n7\n", "").status().message(),
                HasSubstr("line 2: it is above the header"))
        << above;
  }
  const absl::StatusOr<IdList> list =
      ParseIdList("Takedowns for ticket 123456\n\nExported:,2027-01-05 10:00\nvideo_id,why\n7,spam\n", "");
  ASSERT_EQ(list.status(), absl::OkStatus());
  EXPECT_EQ(list->title_lines, 2);
}

TEST(ParseIdList, NorIsALineThatBeginsWithAnIdOrHasOneInTheHeadersForm) {
  for (const char* text :
       {"5001;hate speech, spam\nvideo_id;why\n7;a\n", "5001 (urgent)\nvideo_id\n7\n",
        "12 - urgent\nvideo_id\n7\n", "5001 is urgent\nvideo_id\n7\n",
        "hate speech, spam;12\nwhy;video_id\na;7\n", "2027;hate speech, spam\nvideo_id;why\n7;a\n",
        "2027\tspam, a, b\nvideo_id\n7\n", "20271: urgent\nvideo_id\n7\n", "2027: 2028\nvideo_id\n7\n"}) {
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("line 1: it is above the header"))
        << text;
  }
  for (const std::string title :
       {"12 videos to remove", "2027 takedowns", "2027-01-05 from legal", "2027: removals,,",
        "2027 - Q1 takedowns", "2027 – Löschungen", "2026/27 removals", "\"2027 (January, legal)\""})
    EXPECT_THAT(ParseIdList(title + "\nvideo_id\n7\n", "").value_or(IdList{}).ids, ElementsAre(7)) << title;
}

TEST(ParseIdList, NorIsOneThatBeginsWithAnUnlikelyYear) {
  for (const std::string above : {"2034 (urgent)", "2034 urgent", "2007 - urgent", "1987 is urgent"})
    EXPECT_THAT(ParseIdList(above + "\nvideo_id\n7\n", "").status().message(), HasSubstr("above the header"))
        << above;
}

// An open fault.
TEST(ParseIdList, AnIdThatIsALikelyYearStillPassesForATitle) {
  const bool refused = !ParseIdList("2027 (urgent)\nvideo_id\n7\n", "").ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refused), "refused");
}

TEST(ParseIdList, ATitleIsNotTakenForTheNameOfTheRowNumbers) {
  for (const std::string title : {"Video IDs,,", "Video IDs,2027-01-07,", "Video IDs,March,",
                                  "Video IDs,,March", "Video IDs,2027-01-07,Trust"}) {
    EXPECT_THAT(ParseIdList(title + "\n1,5001,spam\n2,5002,spam\n", "").status().message(),
                HasSubstr("cannot tell"))
        << title;
  }
  for (const char* text : {"Video IDs,2027-01-07 10:30\n1,501\n", "Video ID,7 January 2027\n1,501\n",
                           "Video ID,2027-01-07,\n2,502,a\n1,501,a\n", "Video ID,March,\n0,501,a\n",
                           "Video IDs,2027-01-07,\n14,501,a\n15,502,a\n", "Video IDs,March\n1,501\n2,502\n"})
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("cannot tell")) << text;
  for (const char* text : {"Video IDs,views\n5001,7000\n", "video_id,2027-01-06,2027-01-07\n5001,70,80\n",
                           "video_id,views,\n5001,7000,\n", "video_id,views_7d\n5001,7000\n",
                           "Video IDs,\n5001,spam\n", ",video_id\n0,5001\n"})
    EXPECT_THAT(ParseIdList(text, "").value_or(IdList{}).ids, ElementsAre(5001)) << text;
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

TEST(ParseIdList, ASheetsNameAndLabelledValuesAreATitle) {
  for (const std::string above : {"Sheet1", "Week:,W01", "Approved by:,N/A", "From:,legal2@tube.example",
                                  "Tabelle2,\nTicket:,LEG-12345\nlegal2@tube.example"}) {
    EXPECT_THAT(ParseIdList(above + "\nvideo_id,why\n7,spam\n", "").value_or(IdList{}).ids, ElementsAre(7))
        << above;
  }
  for (const std::string above : {"video12", "tt5077", "abc1\nabc2", "Video:,tt50", "Video ID:,N/A",
                                  "Also:,7.23457E+18", "Also:,'3000", "A:,tt5077\nB:,tt5078"}) {
    EXPECT_THAT(ParseIdList(above + "\nvideo_id\n7\n", "").status().message(), HasSubstr("above the header"))
        << above;
  }
  EXPECT_TRUE(ParseIdList("id,when\n5077,2027-01-05 10:00:00 +0000\n", "").ok());
}

TEST(ParseIdList, AStrayQuoteSwallowsNoRowWhoseTitleHasCommas) {
  for (const std::string title : {"Hello, world", "a, b, c"}) {
    const std::string text = "title,video_id,why\n\"" + title + ",5003,spam\nnails of 5\",5004,spam\n";
    EXPECT_THAT(ParseIdList(text, "").status().message(), HasSubstr("line 2: a quote opens here")) << text;
  }
  EXPECT_THAT(ParseIdList("title,video_id,views,why\n\"a\nb\",12,300,\"c, d\"\n", "").value_or(IdList{}).ids,
              ElementsAre(12));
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
