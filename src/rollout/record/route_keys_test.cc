#include "rollout/record/route_keys.h"

#include <gmock/gmock.h>

#include <array>
#include <random>

#include "absl/log/check.h"
#include "rollout/record/lineup.h"

namespace genpin {
namespace {

using Percents = std::array<double, 3>;

// A cluster's lineups, as its store keeps them.
class Region {
 public:
  Region() {
    for (const char* name : {"deep", "wide"}) CHECK_OK(AddModel(lineups_.back(), name));
  }

  const pb::Route& route() const { return lineups_.back().routes(0); }
  // Returns the digest of the keys.
  std::string Set(const Percents& percents) {
    const std::vector<RouteArm> arms = {
        {"default", percents[0]}, {"deep", percents[1]}, {"wide", percents[2]}};
    pb::Lineup next = lineups_.back();
    CHECK_OK(SetRoute(next, "feed", arms, [&](uint64_t version) { return lineups_.at(version).routes(0); }));
    Append(std::move(next));
    return KeysDigest(route());
  }
  absl::Status Import(const pb::Route& copied) {
    pb::Lineup next = lineups_.back();
    const absl::Status status = CopyRoute(next, "feed", copied);
    Append(std::move(next));
    return status;
  }

 private:
  void Append(pb::Lineup next) {
    next.set_version(lineups_.size());
    lineups_.push_back(std::move(next));
  }

  std::vector<pb::Lineup> lineups_{1};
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
  region.Set({70, 20, 10});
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

  std::vector<pb::Route> bad(5, east.route());
  bad[0].mutable_stretches()->RemoveLast();
  bad[1].mutable_stretches(0)->set_model("absent");
  bad[2].set_name("another");
  bad[3].set_largest("absent");
  bad[4].mutable_handovers(0)->set_last(kRoutePlaces);
  for (const pb::Route& route : bad) EXPECT_FALSE(west.Import(route).ok());
  EXPECT_EQ(KeysDigest(west.route()), KeysDigest(east.route()));
}

}  // namespace
}  // namespace genpin
