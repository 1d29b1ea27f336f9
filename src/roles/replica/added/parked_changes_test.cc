#include "roles/replica/added/parked_changes.h"

#include <gtest/gtest.h>

#include <random>

namespace genpin {
namespace {

TEST(ParkedChanges, GivesTheLatestValuesWithOrWithoutADisk) {
  constexpr int64_t kIds = 20'000;
  for (const bool has_disk : {true, false}) {
    ParkedChanges parked(Path(testing::TempDir()) / (has_disk ? "" : "absent"));
    std::map<int64_t, ParkedChanges::Values> due;
    std::mt19937_64 random(1);
    for (int step = 0; step < 100'000; ++step) {
      const auto id = static_cast<int64_t>(random() % kIds);
      const uint32_t attribute = random() % 3;
      parked.Note(id, attribute, due[id][attribute] = std::vector<Value>(random() % 4, step));
    }
    for (int64_t id = -100; id < kIds; ++id) ASSERT_EQ(parked.Find(id).value(), due[id]) << id;
    EXPECT_EQ(parked.bytes() < 2 << 20, has_disk);
  }
}

}  // namespace
}  // namespace genpin
