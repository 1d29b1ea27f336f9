#include "rollout/record/route_keys.h"

#include <gmock/gmock.h>

#include <array>
#include <random>

#include "absl/log/check.h"
#include "rollout/record/lineup.h"
#include "rollout/record/route_versions.h"

namespace genpin {
namespace {

using testing::HasSubstr;
using Percents = std::array<double, 3>;

class Region {
 public:
  Region() {
    for (const char* name : {"deep", "wide"}) CHECK_OK(AddModel(lineup, name));
  }

  const pb::Route& route() const { return lineup.routes(0); }
  absl::Status Try(const Percents& percents, uint64_t change = 0) {
    const std::vector<RouteArm> arms = {
        {"default", percents[0]}, {"deep", percents[1]}, {"wide", percents[2]}};
    return SetRoute(lineup, "feed", arms, change);
  }
  // Returns the digest of the keys.
  std::string Set(const Percents& percents) {
    EXPECT_EQ(Try(percents), absl::OkStatus());
    return KeysDigest(route());
  }
  absl::Status Revert(uint32_t version, uint64_t change = 0) {
    return RevertRoute(lineup, "feed", version, change);
  }
  absl::Status Import(const pb::Route& copied) { return CopyRoute(lineup, "feed", copied); }
  std::string All() const { return lineup.SerializeAsString(); }

  pb::Lineup lineup;
};

// All that are multiples of `step`.
std::vector<Percents> AllShares(int step) {
  std::vector<Percents> all;
  for (int deep = 0; deep <= 100; deep += step) {
    for (int wide = 0; deep + wide <= 100; wide += step)
      all.push_back({100.0 - deep - wide, 1.0 * deep, 1.0 * wide});
  }
  return all;
}

bool OnlyShrinkingArmsLose(const pb::Route& before, const pb::Route& next) {
  Shares had = PlacesOf(before);
  Shares has = PlacesOf(next);
  for (uint32_t place = 0; place < kRoutePlaces; place += 100) {
    const std::string& owner = ModelAt(before, place);
    if (owner != ModelAt(next, place) && has[owner] >= had[owner]) return false;
  }
  return true;
}

bool NoGrowingArmLoses(const pb::Route& before, const pb::Route& next) {
  Shares had = PlacesOf(before);
  Shares has = PlacesOf(next);
  for (uint32_t place = 0; place < kRoutePlaces; place += 100) {
    const std::string& owner = ModelAt(before, place);
    if (owner != ModelAt(next, place) && has[owner] > had[owner]) return false;
  }
  return true;
}

// Makes the changes, undoes them all, and makes them again.
void ExpectUndoable(const std::vector<Percents>& changes) {
  SCOPED_TRACE(testing::PrintToString(changes));
  Region region;
  std::vector<std::string> keys = {region.Set(changes[0])};
  const auto set = [&](size_t step) {
    const pb::Route before = region.route();
    std::string digest = region.Set(changes[step]);
    EXPECT_TRUE(OnlyShrinkingArmsLose(before, region.route()));
    return digest;
  };
  for (size_t step = 1; step < changes.size(); ++step) keys.push_back(set(step));
  for (size_t step = changes.size() - 1; step-- > 0;)
    ASSERT_EQ(set(step), keys[step]) << "undone to " << step;
  for (size_t step = 1; step < changes.size(); ++step)
    ASSERT_EQ(set(step), keys[step]) << "done again: " << step;
}

TEST(RouteKeys, AnyTwoChangesCanBeUndoneAndDoneAgain) {
  const std::vector<Percents> all = {{100, 0, 0}, {50, 50, 0},  {50, 0, 50},
                                     {0, 50, 50}, {40, 40, 20}, {40, 50, 10}};
  for (const Percents& first : all) {
    for (const Percents& second : all) {
      for (const Percents& third : all) ASSERT_NO_FATAL_FAILURE(ExpectUndoable({first, second, third}));
    }
  }
}

TEST(RouteKeys, SoCanLongerRuns) {
  std::mt19937 random(1);
  for (int run = 0; run < 16; ++run) {
    std::vector<Percents> changes = AllShares(run % 2 == 0 ? 25 : 10);
    std::ranges::shuffle(changes, random);
    changes.resize(8);
    ASSERT_NO_FATAL_FAILURE(ExpectUndoable(changes));
  }
}

TEST(RouteKeys, SeveralChangesCanBeUndoneInOneStep) {
  Region region;
  const std::string first = region.Set({60, 20, 20});
  region.Set({80, 10, 10});
  region.Set({70, 20, 10});
  const std::string paused = region.Set({100, 0, 0});
  EXPECT_EQ(region.Set({60, 20, 20}), first);
  EXPECT_EQ(region.Set({100, 0, 0}), paused);

  region.Set({50, 50, 0});
  const std::string crossed = region.Set({50, 20, 30});
  EXPECT_THAT(region.Try({70, 20, 10}).message(), HasSubstr("`--change 1`"));
  EXPECT_EQ(region.Try({70, 20, 10}, 1), absl::OkStatus());
  region.Set({100, 0, 0});
  EXPECT_EQ(region.Set({50, 20, 30}), crossed);
}

TEST(RouteKeys, RampsEndWhereANewRegionBegins) {
  Region east;
  for (const Percents& step : std::vector<Percents>{
           {100, 0, 0}, {95, 0, 5}, {50, 0, 50}, {85, 0, 15}, {100, 0, 0}, {90, 10, 0}, {90, 5, 5}}) {
    const bool plain = step != Percents{90, 5, 5};  // `wide` can have only keys of `deep`
    EXPECT_EQ(east.Set(step) == Region().Set(step), plain) << testing::PrintToString(step);
    EXPECT_EQ(IsDealtPlainly(east.route()), plain);
  }
  for (const Percents& step : std::vector<Percents>{{100, 0, 0}, {98, 1, 1}, {50, 25, 25}, {70, 20, 10}})
    EXPECT_EQ(east.Set(step), Region().Set(step)) << testing::PrintToString(step);
}

TEST(RouteKeys, ARouteThatIsDownToOneArmStartsAfresh) {
  Region east;
  for (const Percents& step : std::vector<Percents>{{50, 10, 40}, {50, 5, 45}, {100, 0, 0}}) east.Set(step);
  EXPECT_EQ(east.Set({70, 20, 10}), Region().Set({70, 20, 10}));
}

TEST(RouteKeys, ACopyHasTheSameKeysAndChangesAlike) {
  Region east;
  Region west;
  east.Set({50, 50, 0});
  ASSERT_NE(east.Set({50, 20, 30}), west.Set({50, 20, 30}));
  ASSERT_EQ(west.Import(east.route()), absl::OkStatus());
  EXPECT_EQ(KeysDigest(west.route()), KeysDigest(east.route()));
  EXPECT_EQ(east.Set({60, 30, 10}), west.Set({60, 30, 10}));

  std::vector<pb::Route> bad(6, east.route());
  bad[0].mutable_stretches()->RemoveLast();
  bad[1].mutable_stretches(0)->set_model("absent");
  bad[2].set_name("another");
  bad[3].set_largest("absent");
  bad[5].mutable_versions(0)->mutable_stretches()->RemoveLast();
  bad[4].mutable_handovers(0)->set_last(kRoutePlaces);
  for (const pb::Route& route : bad) EXPECT_FALSE(west.Import(route).ok());
  EXPECT_EQ(KeysDigest(west.route()), KeysDigest(east.route()));
}

// West's queue loses its place again and again. A refusal says which version to revert to.
TEST(RouteKeys, ChangesThatAreDeliveredAgainEndWhereTheyDid) {
  int refusals = 0;
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::vector<Percents> all = AllShares(seed % 2 == 0 ? 25 : 10);
    const auto deliver = [&](Region& region, const Percents& shares) {
      const Region before = region;
      const absl::Status status = region.Try(shares);
      if (before.lineup.routes().empty()) return;
      EXPECT_TRUE(NoGrowingArmLoses(before.route(), region.route()));
      if (region.route().last_version() > before.route().last_version()) {
        EXPECT_TRUE(OnlyShrinkingArmsLose(before.route(), region.route()));
      }
      if (status.ok()) return;
      ++refusals;
      EXPECT_EQ(region.All(), before.All());
      const std::string said(status.message());
      EXPECT_EQ(region.Revert(std::stoi(said.substr(said.find("--to ") + 5))), absl::OkStatus());
    };
    Region east;
    Region west;
    for (std::vector<Percents> queue; queue.size() < 8;) {
      deliver(east, queue.emplace_back(all[random() % all.size()]));
      deliver(west, queue.back());
      for (size_t place = random() % (queue.size() + 1); place < queue.size(); ++place)
        deliver(west, queue[place]);
      ASSERT_EQ(west.All(), east.All());
    }
  }
  EXPECT_GT(refusals, 0);
}

TEST(RouteKeys, NumberedChangesAreMadeOnceAndInOrderHoweverTheyCome) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::vector<Percents> all = AllShares(25);
    Region east;
    std::vector<std::function<absl::Status(Region&)>> changes;
    std::vector<std::string> states;
    for (uint64_t number = 1; number <= 10; ++number) {
      const Region before = east;
      const uint32_t to = number > 1 && random() % 4 == 0 ? 1 + (random() % east.route().last_version()) : 0;
      changes.emplace_back([=, shares = all[random() % all.size()]](Region& region) {
        return to != 0 ? region.Revert(to, number) : region.Try(shares, number);
      });
      ASSERT_EQ(changes.back()(east), absl::OkStatus());
      ASSERT_TRUE(number == 1 || to != 0 || OnlyShrinkingArmsLose(before.route(), east.route()));
      states.push_back(east.All());
    }
    Region west;
    for (size_t made = 0; made < changes.size();) {
      const size_t place = random() % changes.size();
      ASSERT_EQ(changes[place](west).ok(), place <= made) << place;
      made += place == made;
      ASSERT_EQ(west.All(), made == 0 ? Region().All() : states[made - 1]);
    }
  }
}

TEST(RouteKeys, ANumberThatIsUsedForAnotherChangeIsRefused) {
  Region region;
  ASSERT_EQ(region.Try({90, 5, 5}, 1), absl::OkStatus());
  EXPECT_THAT(region.Try({100, 0, 0}, 1).message(), HasSubstr("`--change 2`"));
  EXPECT_THAT(region.Revert(1, 1).message(), HasSubstr("`--change 2`"));
}

TEST(RouteKeys, ARevertGivesEveryKeyItsArmOfThen) {
  Region region;
  std::vector<Percents> changes = AllShares(20);
  std::ranges::shuffle(changes, std::mt19937(1));
  std::vector<std::string> keys;
  keys.reserve(changes.size());
  for (const Percents& shares : changes) keys.push_back(region.Set(shares));
  for (uint32_t step = 0; step < keys.size(); ++step) {
    const uint32_t index = step * 5 % keys.size();
    ASSERT_EQ(region.Revert(index + 1), absl::OkStatus());
    EXPECT_EQ(KeysDigest(region.route()), keys[index]);
  }
  EXPECT_THAT(region.Revert(keys.size() + 1).message(), HasSubstr("`genpin route history feed`"));
  EXPECT_THAT(RevertRoute(region.lineup, "other", 1).message(), HasSubstr("no route other"));

  region.Set({100, 0, 0});
  const uint32_t with_deep = LastVersionWith(region.route(), {{"deep", kRoutePlaces}})->version();
  ASSERT_EQ(DeleteModel(region.lineup, "deep"), absl::OkStatus());
  EXPECT_THAT(region.Revert(with_deep).message(), HasSubstr("no model \"deep\""));
}

TEST(RouteKeys, TheOldestVersionsAreDroppedAndEtcdHasNone) {
  Region region;
  for (int step = 1; step <= 120; ++step) region.Set({100 - (step / 2.0), step / 2.0, 0});
  EXPECT_EQ(region.route().versions_size(), kMostRouteVersions);
  EXPECT_FALSE(region.Revert(20).ok());
  EXPECT_TRUE(region.Revert(21).ok());

  // As when the store has lost the lineup, and gets etcd's.
  const std::string keys = KeysDigest(region.route());
  region.lineup = ForRecord(region.lineup);
  EXPECT_EQ(region.route().versions_size(), 0);
  region.Set({0, 0, 100});
  EXPECT_FALSE(region.Revert(22).ok());
  EXPECT_EQ(region.Set({89.5, 10.5, 0}), keys);
}

TEST(RouteKeys, ANumberNamesOneDealingThoughARegionHasLostItsVersions) {  // B3141
  Region east;
  Region west;
  for (const double share : {10, 50, 1, 10, 80}) {
    east.Set({100 - share, share, 0});
    west.Set({100 - share, share, 0});
    if (share == 50) west.lineup = ForRecord(west.lineup);
  }
  for (const pb::Route& version : west.route().versions()) {
    const pb::Route* const theirs = FindVersion(east.route(), version.version());
    EXPECT_TRUE(theirs == nullptr || KeysDigest(*theirs) == KeysDigest(version)) << version.version();
  }
  EXPECT_TRUE(west.Revert(2).ok());
}

}  // namespace
}  // namespace genpin
