#include "roles/gateway/division.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

namespace genpin {
namespace {

constexpr uint32_t kShards = 64;

// Three copies of each shard, one in each third of the machines.
std::vector<Division::Replica> Place(size_t machines) {
  std::vector<Division::Replica> replicas(machines);
  std::vector<uint32_t> order(kShards);
  std::iota(order.begin(), order.end(), 0);
  std::mt19937 random(1);
  for (size_t zone = 0; zone < 3; ++zone) {
    std::ranges::shuffle(order, random);
    for (size_t i = 0; i < kShards; ++i)
      replicas[(3 * (i % (machines / 3))) + zone].shards.push_back(order[i]);
  }
  return replicas;
}

std::vector<Part> WholeShards() {
  std::vector<Part> parts(kShards);
  for (uint32_t shard = 0; shard < kShards; ++shard) parts[shard].shard = shard;
  return parts;
}

// In shards for a round. Fails unless each round's parts make up each shard exactly.
std::vector<double> Loads(const std::vector<Division::Replica>& replicas, uint64_t items, int rounds = 1) {
  const Division division(replicas, kShards, items);
  std::vector<double> loads(replicas.size());
  for (int turn = 0; turn < rounds; ++turn) {
    std::vector<std::set<std::pair<int, int>>> ranges(kShards);
    for (const auto& [replica, parts] : division.Divide(WholeShards(), {}, true, turn)) {
      for (const Part& part : parts) {
        EXPECT_EQ(std::ranges::count(replicas.at(replica).shards, part.shard), 1);
        ranges[part.shard].emplace(part.from, part.to);
        loads[replica] += 1. * (part.to - part.from) / Part::kWhole / rounds;
      }
    }
    for (const auto& shard : ranges) {
      int end = 0;
      for (const auto& [from, to] : shard) EXPECT_EQ(from, std::exchange(end, to));
      EXPECT_EQ(end, Part::kWhole);
    }
  }
  return loads;
}

TEST(Division, LoadsEveryMachineByItsSpeed) {
  for (const size_t machines : {3, 24, 75}) {
    std::vector<Division::Replica> replicas = Place(machines);
    double total = 0;
    for (size_t i = 0; i < machines; ++i) {
      replicas[i].cores = i == 0 ? 4 : 8;
      replicas[i].speed = i % 4 == 1 ? 6 : 10;
      total += replicas[i].cores * replicas[i].speed;
    }
    const std::vector<double> loads = Loads(replicas, 40'000'000);
    for (size_t i = 0; i < machines; ++i)
      EXPECT_NEAR(loads[i] / kShards * total / replicas[i].cores / replicas[i].speed, 1, 0.02) << machines;
  }
}

TEST(Division, SpreadsASilentMachinesWorkOverAllOthers) {
  std::vector<Division::Replica> replicas = Place(75);
  replicas[7].standing = Standing::kSilent;
  const std::vector<double> loads = Loads(replicas, 40'000'000);
  EXPECT_EQ(loads[7], 0);
  EXPECT_LT(std::ranges::max(loads), 1.02 * kShards / 74);
}

TEST(Division, ASmallShardStaysWithOneCopyUntilThatIsBusy) {
  std::vector<Division::Replica> replicas = Place(192);
  EXPECT_EQ(std::ranges::count(Loads(replicas, 2'000'000, 64), 1), kShards);
  for (Division::Replica& replica : replicas) replica.busy = 0.2;
  for (const double load : Loads(replicas, 2'000'000, 64)) EXPECT_NEAR(load, 1. / 3, 0.03);
}

TEST(Division, AFurtherAttemptKeepsItsPartsAndAvoidsThoseTried) {
  const Division division(Place(3), kShards, 2'000'000);
  const std::vector<Part> parts = {{1, 10, 20}, {5}};
  for (const auto& [tried, replica] :
       {std::pair(std::vector<size_t>{0, 2}, size_t{1}), {{0, 1, 2}, Division::kNobody}}) {
    const std::vector<Division::Share> shares = division.Divide(parts, tried, false, 0);
    ASSERT_EQ(shares.size(), 1);
    EXPECT_EQ(shares[0].replica, replica);
    EXPECT_EQ(shares[0].parts, parts);
  }
}

}  // namespace
}  // namespace genpin
