#include "base/id_marks.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

TEST(IdMarks, PassEveryIdOfTheirSetAndFewOthers) {
  for (const int shift : {0, 20, 44}) {
    std::vector<int64_t> ids;
    for (int64_t i = -10'000; i < 10'000; ++i) ids.push_back(2 * i * (int64_t{1} << shift));
    const IdMarks marks(ids);
    size_t others = 0;
    for (const int64_t id : ids) {
      ASSERT_TRUE(marks.MayHold(id));
      others += marks.MayHold(id + (int64_t{1} << shift)) ? 1 : 0;
    }
    EXPECT_LT(others, ids.size() / 10) << shift;
  }
  EXPECT_FALSE(IdMarks(std::vector<int64_t>()).MayHold(0));
}

}  // namespace
}  // namespace genpin
