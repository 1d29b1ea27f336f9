#include "rollout/record/lineup.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

namespace genpin {
namespace {

using testing::HasSubstr;

class Lineup : public testing::Test {
 protected:
  Lineup() {
    for (const char* name : {"a", "b"}) EXPECT_EQ(AddModel(lineup, name), absl::OkStatus());
  }
  absl::Status Set(const std::vector<RouteArm>& arms, const char* name = "feed") {
    return SetRoute(lineup, name, arms);
  }
  // Gives `default` the rest, and returns each place's model.
  std::vector<std::string> Ramp(std::vector<RouteArm> arms) {
    double rest = 100;
    for (const RouteArm& arm : arms) rest -= arm.percent;
    arms.insert(arms.begin(), {"default", rest});
    EXPECT_EQ(Set(arms), absl::OkStatus());
    std::vector<std::string> models(kRoutePlaces);
    for (uint32_t place = 0; place < kRoutePlaces; ++place) models[place] = ModelAt(lineup.routes(0), place);
    return models;
  }

  pb::Lineup lineup;
};

TEST_F(Lineup, OnlyAnArmThatShrinksLosesKeys) {
  std::mt19937 random(1);
  ASSERT_EQ(Set({{"default", 100}}), absl::OkStatus());
  for (int change = 0; change < 30; ++change) {
    const pb::Route before = lineup.routes(0);
    const uint32_t a = random() % kRoutePlaces;
    const uint32_t b = random() % (kRoutePlaces - a);
    ASSERT_EQ(Set({{"a", a / 100.0}, {"b", b / 100.0}, {"default", (kRoutePlaces - a - b) / 100.0}}),
              absl::OkStatus());
    auto had = PlacesOf(before);
    auto has = PlacesOf(lineup.routes(0));
    ASSERT_EQ(std::pair(has["a"], has["b"]), std::pair(a, b));
    for (uint32_t place = 0; place < kRoutePlaces; ++place) {
      const std::string& owner = ModelAt(before, place);
      ASSERT_TRUE(owner == ModelAt(lineup.routes(0), place) || has[owner] < had[owner]);
    }
  }
}

TEST_F(Lineup, BetweenTwoArmsAShareAlwaysMeansTheSameKeys) {
  std::mt19937 random(1);
  std::map<double, std::vector<std::string>> first = {{10, Ramp({{"a", 10}})}};
  for (int change = 0; change < 40; ++change) {
    const auto percent = static_cast<double>(10 * (random() % 11));
    const std::vector<std::string> models = Ramp({{"a", percent}});
    ASSERT_TRUE(first.try_emplace(percent, models).first->second == models) << percent;
    ASSERT_LE(lineup.routes(0).handovers_size(), 10);
  }
}

TEST_F(Lineup, AnArmKeepsItsFirstKeysWhoeverGivesAndTakesTheOthers) {
  Ramp({{"b", 20}});
  const std::vector<std::string> first = Ramp({{"a", 10}, {"b", 10}});
  Ramp({{"a", 50}, {"b", 10}});
  const std::vector<std::string> last = Ramp({{"a", 10}, {"b", 50}});
  for (uint32_t place = 0; place < kRoutePlaces; ++place) ASSERT_EQ(first[place] == "a", last[place] == "a");
}

TEST_F(Lineup, GoingBackUndoesAChangeEvenIfItWasRepeated) {
  ASSERT_EQ(AddModel(lineup, "c"), absl::OkStatus());
  std::mt19937 random(1);
  const auto draw = [&] {
    const auto percent = [&] { return static_cast<double>(random() % 3333) / 100; };
    return std::vector<RouteArm>{{"a", percent()}, {"b", percent()}, {"c", percent()}};
  };
  for (int change = 0; change < 15; ++change) {
    const std::vector<RouteArm> meant = draw();
    const std::vector<RouteArm> mistaken = draw();
    const std::vector<std::string> before = Ramp(meant);
    const std::vector<std::string> between = Ramp(mistaken);
    ASSERT_TRUE(Ramp(mistaken) == between);
    ASSERT_TRUE(Ramp(meant) == before);
  }
}

TEST_F(Lineup, RefusesABadRouteAndKeepsTheOldOne) {
  ASSERT_EQ(Set({{"a", 50}, {"b", 50}}), absl::OkStatus());
  const std::string before = lineup.SerializeAsString();
  EXPECT_THAT(Set({{"a", 50}, {"b", 49}}).message(), HasSubstr("add up to 99"));
  EXPECT_THAT(Set({{"a", 50}, {"a", 50}}).message(), HasSubstr("twice"));
  EXPECT_THAT(Set({{"feed", 100}}).message(), HasSubstr("has default, a, b"));
  for (const double odd : {-1.0, 0.001, std::nan("")})
    EXPECT_THAT(Set({{"a", odd}, {"b", 100 - odd}}).message(), HasSubstr("in steps of"));
  EXPECT_THAT(Set({{"a", 100}}, "default").message(), HasSubstr("is a model"));
  EXPECT_EQ(lineup.SerializeAsString(), before);
}

TEST_F(Lineup, ANameMeansOneThingForGood) {
  ASSERT_EQ(Set({{"a", 100}, {"b", 0}}), absl::OkStatus());
  EXPECT_THAT(AddModel(lineup, "feed").message(), HasSubstr("is a route"));
  EXPECT_THAT(DeleteModel(lineup, "a").message(), HasSubstr("the route feed"));
  EXPECT_THAT(DeleteModel(lineup, "default").message(), HasSubstr("cannot be deleted"));
  for (int time = 0; time < 2; ++time) EXPECT_EQ(DeleteModel(lineup, "b"), absl::OkStatus());
  EXPECT_THAT(AddModel(lineup, "b").message(), HasSubstr("not used again"));
}

}  // namespace
}  // namespace genpin
