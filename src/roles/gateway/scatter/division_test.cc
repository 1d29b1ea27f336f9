#include "roles/gateway/scatter/division.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace genpin {
namespace {

std::string ReadersOfTwelve(const std::vector<Reader>& readers) {
  std::string all;
  for (int shard = 0; shard < 12; ++shard) all += std::to_string(ReaderAt(readers, (shard + 0.5) / 12));
  return all;
}

TEST(Division, GoesByCores) {
  EXPECT_EQ(ReadersOfTwelve({{}, {}, {}}), "000011112222");
  EXPECT_EQ(ReadersOfTwelve({{.cores = 2}, {.cores = 6}}), "000111111111");
}

TEST(Division, OnlyTheShardsOfAnUnfitReaderMoveAndAllOthersShareThem) {
  EXPECT_EQ(ReadersOfTwelve({{.fit = false}, {}, {}}), "112211112222");
  EXPECT_EQ(ReadersOfTwelve({{.fit = false}, {}, {.fit = false}}), "111111111111");
}

}  // namespace
}  // namespace genpin
