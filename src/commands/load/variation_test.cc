#include "commands/load/variation.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace genpin {
namespace {

// All ids and bounds of user N lie from N million to N million and a thousand.
v1::CandidatesRequest RequestOf(int64_t user, uint32_t count) {
  const int64_t first = user * 1'000'000;
  v1::CandidatesRequest request;
  request.set_count(count);
  request.set_exclude_bloom(std::string(3200, 0));
  v1::Condition& blocked = *request.add_filter();
  blocked.set_attribute("creator");
  for (int64_t id = first; id < first + 100; ++id) {
    request.add_item_ids(id);
    request.add_exclude_item_ids(id);
    blocked.add_none_of_ints(id);
  }
  v1::Condition& time = *request.add_filter();
  time.set_attribute("uploaded");
  time.set_min(static_cast<double>(first));
  time.set_max(static_cast<double>(first + 1000));
  return request;
}

class Variations : public testing::Test {
 protected:
  Variations() {
    for (int user = 1; user <= 100; ++user) requests.push_back(RequestOf(user, 1000));
    requests.push_back(RequestOf(5000, 200));
  }

  std::vector<v1::CandidatesRequest> SendsOfFirst() {
    const Variation variation(requests);
    std::vector sends(100, requests[0]);
    for (v1::CandidatesRequest& request : sends) variation.Apply(request, random);
    return sends;
  }

  std::vector<v1::CandidatesRequest> requests;
  std::mt19937_64 random{requests.size()};
};

TEST_F(Variations, NoPartOfAUserRepeats) {
  std::set<std::set<int64_t>> seen;
  std::set<std::set<int64_t>> blocked;
  std::set<std::string> blooms;
  std::set<double> times;
  for (const v1::CandidatesRequest& request : SendsOfFirst()) {
    seen.emplace(request.exclude_item_ids().begin(), request.exclude_item_ids().end());
    blocked.emplace(request.filter(0).none_of_ints().begin(), request.filter(0).none_of_ints().end());
    blooms.insert(request.exclude_bloom());
    times.insert(request.filter(1).min());
  }
  for (const size_t distinct : {seen.size(), blocked.size(), blooms.size(), times.size()})
    EXPECT_GE(distinct, 95);
}

TEST_F(Variations, ARequestStaysNearlyWhatItWas) {
  const auto foreign = [](int64_t id) { return id >= 2'000'000; };
  for (const v1::CandidatesRequest& request : SendsOfFirst()) {
    EXPECT_EQ(request.item_ids_size(), 100);
    EXPECT_EQ(request.exclude_item_ids_size(), 100);
    EXPECT_LE(std::ranges::count_if(request.exclude_item_ids(), foreign), 1);
    EXPECT_EQ(std::ranges::count(request.exclude_bloom(), 0), 3200 - 8);
    // A request of another count lends nothing.
    EXPECT_LT(std::ranges::max(request.filter(0).none_of_ints()), 101'000'000);
    EXPECT_NEAR(request.filter(1).min(), 500'000, 500'000);
    EXPECT_EQ(request.filter(1).max(), 1'001'000);
  }
}

TEST_F(Variations, LikedItemsAreDrawnFromTheHistory) {
  for (const int64_t id : {1, 2, 3, 4}) requests[0].add_like_item_ids(id);
  std::set<std::set<int64_t>> draws;
  for (const v1::CandidatesRequest& request : SendsOfFirst()) {
    const std::set liked(request.like_item_ids().begin(), request.like_item_ids().end());
    EXPECT_EQ(liked.size(), 4);
    EXPECT_GE(*liked.begin(), 1'000'000);
    EXPECT_TRUE(request.item_ids().empty());
    draws.insert(liked);
  }
  EXPECT_EQ(draws.size(), 100);

  requests[0].clear_item_ids();
  EXPECT_EQ(SendsOfFirst()[0].like_item_ids(3), 4);
}

}  // namespace
}  // namespace genpin
