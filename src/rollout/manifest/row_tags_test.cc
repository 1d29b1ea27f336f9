#include "rollout/manifest/row_tags.h"

#include <gmock/gmock.h>

#include <array>

namespace genpin {
namespace {

// These are the examples in the manual, which jobs in other languages are written against.
constexpr std::array<int64_t, 2> kIds = {7, -2};
constexpr std::array kVectors = {1.0F, -0.5F, 0.1F, -0.0F};

TEST(RowTags, AreTheDocumentedOnes) {
  pb::IndexSeal seal;
  seal.set_checkpoint("f5b49f799bc1013d24f2a2e4802a80d35bf59159dce84b04a65dd0bf479ae17e");
  EXPECT_THAT(RowTags(seal, kIds, kVectors), testing::ElementsAre(6247328376250466383, 4249560874974884299));
  seal.add_steps("centre");
  EXPECT_THAT(RowTags(seal, kIds, kVectors), testing::ElementsAre(6766180841839944956, 3912047141437142036));
}

TEST(IdsDigest, IsTheDocumentedOneInAnyOrder) {
  EXPECT_EQ(IdsDigest(kIds), "56ec20749326b5f8");
  EXPECT_EQ(IdsDigest(std::array{kIds[1], kIds[0]}), IdsDigest(kIds));
}

}  // namespace
}  // namespace genpin
