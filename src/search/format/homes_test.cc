#include "search/format/homes.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace genpin {
namespace {

class Homes : public testing::Test {
 protected:
  Homes() {
    std::mt19937_64 random(7);
    for (int64_t& id : ids) id = static_cast<int64_t>(random() & ~uint64_t{1});
    const std::string section = HomesSections(ids, 1).front();
    SectionTable table{.dim = 1, .entries = {{std::string(index_section::kHomes), section.size()}}};
    file = table.LayOut();
    file.resize(table.entries.front().offset);
    file += section;
    std::ranges::sort(ids);
  }

  std::vector<int64_t> Find(const std::vector<int64_t>& wanted) {
    const auto read = [&](uint64_t offset, uint64_t bytes) {
      bytes_read += bytes;
      return file.substr(offset, bytes);
    };
    return FindHomedIds(read, wanted).value();
  }

  std::vector<int64_t> ids = std::vector<int64_t>(300'001);  // all even
  std::string file;
  size_t bytes_read = 0;
};

TEST_F(Homes, AFewIdsAreFoundWithoutReadingTheOthers) {
  for (const size_t place : {size_t{0}, (ids.size() / 2) - 1, ids.size() / 2, ids.size() - 1}) {
    bytes_read = 0;
    EXPECT_THAT(Find({ids[place] - 1, ids[place], ids[place] + 1}), testing::ElementsAre(ids[place]));
    EXPECT_LT(bytes_read, file.size() / 8);
  }
}

TEST_F(Homes, ManyIdsReadNothingTwice) {
  EXPECT_EQ(Find(ids), ids);
  EXPECT_LT(bytes_read, file.size() + 4096);
}

}  // namespace
}  // namespace genpin
