#include "rollout/record/fleet/aperture.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace genpin {
namespace {

using Arcs = std::vector<uint32_t>;

bool Any(size_t /*copy*/) { return true; }

// What each copy's cores get, if each gateway sends one unit.
std::vector<double> LoadOfACore(const Arcs& arcs, uint32_t gateways,
                                absl::FunctionRef<bool(size_t)> usable = Any) {
  std::vector<double> loads(arcs.size());
  for (uint32_t rank = 0; rank < gateways; ++rank) {
    std::vector<Overlap> overlaps = Aperture(arcs, {rank, gateways}, usable);
    std::erase_if(overlaps, [&](const Overlap& one) { return !usable(one.copy); });
    double all = 0;
    for (const Overlap& one : overlaps) all += one.share * arcs[one.copy];
    for (const Overlap& one : overlaps) loads[one.copy] += one.share / all;
  }
  return loads;
}

std::set<size_t> CopiesOf(const Arcs& arcs, GatewayRank gateway,
                          absl::FunctionRef<bool(size_t)> usable = Any) {
  std::set<size_t> copies;
  for (const Overlap& one : Aperture(arcs, gateway, usable)) copies.insert(one.copy);
  return copies;
}

TEST(Aperture, EveryCoreGetsTheSameLoad) {
  for (const uint32_t gateways : {1, 3, 9, 10, 35, 143, 714}) {
    for (const size_t copies : {1, 8, 9, 13, 54, 268}) {
      Arcs arcs;
      while (arcs.size() < copies) arcs.push_back(1 << (arcs.size() % 3 * 2));
      const auto [least, most] = std::ranges::minmax(LoadOfACore(arcs, gateways));
      EXPECT_NEAR(most / least, 1, 1e-9) << gateways << " gateways, " << copies << " copies";
    }
  }
}

TEST(Aperture, DoesNotGrowWithTheFleet) {
  for (const uint32_t nodes : {250, 1000, 5000}) {
    const uint32_t gateways = nodes / 7;
    const Arcs arcs((nodes - gateways) / 16, 4);
    std::vector<uint32_t> users(arcs.size());
    for (uint32_t rank = 0; rank < gateways; ++rank) {
      const std::set<size_t> copies = CopiesOf(arcs, {rank, gateways});
      EXPECT_GE(copies.size(), kLeastOverlap);
      EXPECT_LE(copies.size(), kLeastOverlap + 2);
      for (const size_t copy : copies) ++users[copy];
    }
    for (const uint32_t count : users) EXPECT_NEAR(count, GatewaysOfACopy(arcs.size(), gateways), 1);
  }
}

TEST(Aperture, FewGatewaysOrFewCopiesAreAllLinked) {
  EXPECT_EQ(CopiesOf(Arcs(54, 1), {2, kLeastOverlap}).size(), 54);
  EXPECT_EQ(CopiesOf(Arcs(kLeastOverlap, 1), {2, 143}).size(), kLeastOverlap);
  EXPECT_EQ(CopiesOf(Arcs(54, 0), {2, 143}).size(), 54) << "etcd lists none";
}

TEST(Aperture, IsWidenedByWhatIsOfNoUse) {
  const Arcs arcs(54, 1);
  const auto two_in_three = [](size_t copy) { return copy % 3 != 0; };
  std::vector<double> loads = LoadOfACore(arcs, 143, two_in_three);
  std::erase(loads, 0);
  EXPECT_EQ(loads.size(), 36);
  EXPECT_LT(std::ranges::max(loads) / std::ranges::min(loads), 1.15);
  EXPECT_EQ(CopiesOf(arcs, {70, 143}, [](size_t) { return false; }).size(), 54);
}

TEST(Aperture, ANodeThatGoesShiftsItByACopyOrTwo) {
  Arcs fewer(54, 1);
  fewer[20] = 0;
  for (uint32_t rank = 0; rank < 142; ++rank) {
    const std::set<size_t> before = CopiesOf(Arcs(54, 1), {rank, 143});
    for (const std::set<size_t>& after : {CopiesOf(fewer, {rank, 143}), CopiesOf(Arcs(54, 1), {rank, 142})})
      EXPECT_LE(std::ranges::count_if(after, [&](size_t copy) { return !before.contains(copy); }), 2);
  }
}

}  // namespace
}  // namespace genpin
