#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "search/codes/messages.h"

namespace genpin {
namespace {

// Scores go by their bits, so that NaN and the sign of 0 count.
auto SortedFields(std::span<const Hit> hits) {
  std::vector<std::tuple<int64_t, uint32_t, ChanceCode, bool, int64_t>> all;
  for (const Hit& hit : hits)
    all.emplace_back(hit.id, std::bit_cast<uint32_t>(hit.score), hit.chance, hit.has_value, hit.value);
  std::ranges::sort(all);
  return all;
}

// Draws numbers of one random width from a random least one, which may wrap around. Many lie at the ends.
std::function<uint64_t()> SomeRange(std::mt19937_64& random, uint32_t most_width) {
  const uint32_t width = random() % (most_width + 1);
  const uint64_t most = width == 0 ? 0 : UINT64_MAX >> (64 - width);
  const uint64_t least = std::array<uint64_t, 3>{random(), 0, uint64_t{1} << 63}[random() % 3];
  return [=, &random] {
    return least + std::array<uint64_t, 4>{0, most, random() & most, random() & most}[random() % 4];
  };
}

std::vector<Hit> AnyHits(std::mt19937_64& random) {
  const auto id = SomeRange(random, 64);
  const auto score = SomeRange(random, 32);
  const auto chance = SomeRange(random, 8);
  const auto value = SomeRange(random, 64);
  const bool chances = random() % 4 > 0;
  const uint64_t quarters_with_value = random() % 5;
  std::vector<Hit> hits(16 + (random() % 300));
  for (Hit& hit : hits) {
    hit = {.id = static_cast<int64_t>(id()),
           .score = std::bit_cast<float>(static_cast<uint32_t>(score())),
           .chance = chances ? static_cast<ChanceCode>(chance()) : kNoChance,
           .has_value = random() % 4 < quarters_with_value};
    if (hit.has_value) hit.value = static_cast<int64_t>(value());
  }
  return hits;
}

TEST(PackedHits, KeepEveryBitOfAnyHits) {
  std::mt19937_64 random(1);
  for (uint32_t trial = 0; trial < 2000; ++trial) {
    const std::vector<Hit> sent = AnyHits(random);
    std::string bytes;
    AppendHits(bytes, sent, {1.5F, trial % 2});
    HitsHeader header;
    std::memcpy(&header, bytes.data(), sizeof header);
    ASSERT_TRUE(header.packed);
    ASSERT_TRUE(WellFormed(bytes, 1));

    std::vector<Hit> hits;
    std::string_view reply = bytes;
    const Extent extent = ConsumeHits(reply, hits);
    ASSERT_EQ(std::tuple(extent.threshold, extent.passed_over, reply), std::tuple(1.5F, trial % 2, ""));
    ASSERT_EQ(SortedFields(hits), SortedFields(sent)) << trial;
  }
}

TEST(PackedHits, TakeFewerBytesEvenIfIdsAndValuesAreHashes) {
  std::mt19937_64 random(2);
  std::vector<Hit> hits(200);
  for (Hit& hit : hits) {
    hit = {.id = static_cast<int64_t>(random()),
           .score = std::uniform_real_distribution(0.3F, 0.6F)(random),
           .chance = static_cast<ChanceCode>(random() % 4 == 0 ? random() % 128 : 170),
           .has_value = true,
           .value = static_cast<int64_t>(random())};
  }
  std::string bytes;
  AppendHits(bytes, hits, {});
  EXPECT_LT(bytes.size(), 20.5 * hits.size());

  for (Hit& hit : hits) hit.id &= (int64_t{1} << 32) - 1, hit.value &= 15;
  bytes.clear();
  AppendHits(bytes, hits, {});
  EXPECT_LT(bytes.size(), 9.5 * hits.size());
}

// The sanitizers see any read beyond the bytes.
TEST(PackedHits, ThatAreDamagedAreRefusedOrReadWithinTheirBytes) {
  std::mt19937_64 random(3);
  size_t refused = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    std::string whole;
    AppendHits(whole, AnyHits(random), {});
    ASSERT_FALSE(WellFormed(whole.substr(0, random() % whole.size()), 1));

    std::vector<char> bytes(whole.begin(), whole.end());
    bytes[random() % 48] = static_cast<char>(random());
    std::string_view reply(bytes.data(), bytes.size());
    if (!WellFormed(reply, 1)) {
      ++refused;
      continue;
    }
    std::vector<Hit> hits;
    ConsumeHits(reply, hits);
    ASSERT_TRUE(reply.empty());
    ASSERT_LT(hits.size(), bytes.size());
  }
  EXPECT_GT(refused, 200U);
}

}  // namespace
}  // namespace genpin
