#include "commands/publish/as_of.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "commands/publish/test_warehouse.h"
#include "rollout/items/item_gap.h"

namespace genpin {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr int64_t kEight = 1'801'382'400;  // 2027-01-31T08:00:00Z
constexpr absl::Time kNow = absl::FromUnixSeconds(kEight + 3600);

TEST(ParseAsOf, TakesTimesAsToolsPrintThem) {
  for (const char* text : {"2027-01-31T08:00:00Z", "2027-01-31t08:00:00z", "2027-01-31T09:30:00+01:30",
                           "2027-01-31T08:00Z", "2027-01-31T00:00:00.999999-0800", "2027-01-31 08:00:00+00",
                           "2027-01-31 08:00:00.123+00:00", "2027-01-31 00:00:00.000 -0800",
                           "2027-01-31 08:00:00.5 UTC", "1801382400", "1801382400.75", " 1801382400\r\n"})
    EXPECT_EQ(ParseAsOf(text, kNow).value_or(0), kEight) << text;
}

TEST(ParseAsOf, SaysWhatIsWrongAndShowsTheForm) {
  for (const auto& [text, why] :
       std::vector<std::pair<const char*, const char*>>{{"2027-01-31T08:00:00", "has no time zone"},
                                                        {"2027-01-31 08:00:00.123", "has no time zone"},
                                                        {"2027-01-31", "has no time of day"},
                                                        {"2027-01-31T09:30:00Z", "is in the future"},
                                                        {"1801382400000", "milliseconds"},
                                                        {"20270131", "is before 2001"},
                                                        {"2027013108", "is in the future"},
                                                        {"-5", "is before 2001"},
                                                        {"2027-02-30T08:00:00Z", "is not a time"},
                                                        {"31/01/2027 08:00", "is not a time"},
                                                        {"12@abc", "is not a time"},
                                                        {"now", "is not a time"},
                                                        {"nan", "is not a time"},
                                                        {"infinite-future", "is not a time"},
                                                        {"", "is not a time"}})
    EXPECT_THAT(ParseAsOf(text, kNow).status().message(),
                AllOf(HasSubstr(why), HasSubstr("2027-01-31T09:00:00Z")));
}

class AsOfTest : public testing::Test, public Warehouse {
 protected:
  Export AsOf(absl::Time time) {
    Export made = Build({}, "a");
    made.generation.index.set_as_of(absl::ToUnixSeconds(time));
    Check(made);
    return made;
  }
  uint64_t PositionAsOf(absl::Time time) { return AsOf(time).generation.index.position(); }
};

TEST_F(AsOfTest, StandsForThePositionAtLeastTenMinutesBefore) {
  EXPECT_EQ(PositionAsOf(Time()), 0);
  const uint64_t first = Add("a", 1);
  passed += absl::Minutes(10) - absl::Seconds(1);
  EXPECT_EQ(PositionAsOf(Time()), 0);
  ChangeLeader();
  const uint64_t second = Add("a", 2);
  passed += absl::Seconds(3);
  EXPECT_EQ(PositionAsOf(Time()), first);
  passed += absl::Hours(100);
  EXPECT_EQ(PositionAsOf(Time()), second);
  EXPECT_EQ(PositionAsOf(Time() - absl::Hours(100)), first);
}

TEST_F(AsOfTest, ASnapshotKeepsItsPositionWhileTheLogForgetsTimes) {
  const auto write_for = [&](int minutes) {
    for (; minutes > 0; --minutes, passed += absl::Minutes(1)) Add("a", minutes);
  };
  write_for(60);
  const absl::Time snapshot = Time();
  const Export first = AsOf(snapshot);
  write_for(1000);
  ASSERT_LT(PositionAsOf(snapshot), first.generation.index.position());
  Serve(first);
  PackAndTrim();
  EXPECT_EQ(PositionAsOf(snapshot), first.generation.index.position());
  EXPECT_THAT(CheckPosition(Head(), AsOf(snapshot - absl::Minutes(1)).generation.index, Kept()).message(),
              AllOf(HasSubstr("an --as-of that stands for"), HasSubstr("trimmed")));
}

TEST_F(AsOfTest, InALogWithoutTimesARecentSnapshotGoesBackToTheTrim) {
  Export serving = Build({}, "a");
  serving.generation.index.set_position(Add("a", 1));
  Add("a", 2);
  Serve(serving);
  PackAndTrim();
  Baseline baseline = BaselineFor({});
  baseline.head.mutable_entry()->clear_times();
  for (const auto& [hours, position] : {std::pair(1, 1), std::pair(6, 0)}) {
    pb::IndexDescription index = AsOf(Time() - absl::Hours(hours)).generation.index;
    std::vector<std::string> notes;
    ApplyAsOf(baseline, Time(), index, notes);
    EXPECT_EQ(index.position(), position);
  }
}

}  // namespace
}  // namespace genpin
