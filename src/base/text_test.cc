#include "base/text.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

TEST(ValidUtf8, ReplacesOnlyBytesThatAreNotPartOfACharacter) {
  EXPECT_EQ(ValidUtf8(""), "");
  EXPECT_EQ(ValidUtf8("vidéo 视频"), "vidéo 视频");
  EXPECT_EQ(ValidUtf8("vid\xe9o 视\xe9\xa2"), "vid?o 视??");
}

}  // namespace
}  // namespace genpin
