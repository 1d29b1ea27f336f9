#include "base/content_check.h"

#include "gtest/gtest.h"

namespace genpin {
namespace {

bool Passes(std::string_view bytes, std::string_view sha256, size_t piece) {
  ContentCheck check(sha256);
  for (size_t at = 0; at < bytes.size(); at += piece) check.Update(bytes.substr(at, piece));
  return check.Matches();
}

TEST(ContentCheck, HashesOnceAndThenFindsAnyDamage) {
  const std::string bytes = std::string(3 << 20, 'x') + "first test";
  const std::string digest = Sha256Of(bytes);
  EXPECT_FALSE(ContentCheck(digest).quick());
  EXPECT_TRUE(Passes(bytes, digest, 1000));
  EXPECT_TRUE(ContentCheck(digest).quick());
  for (const size_t piece : {7, 4096, 1 << 22}) EXPECT_TRUE(Passes(bytes, digest, piece));
  for (const size_t at : {size_t{0}, bytes.size() / 2, bytes.size() - 1}) {
    std::string damaged = bytes;
    damaged[at] ^= 1;
    EXPECT_FALSE(Passes(damaged, digest, 4096));
  }
  EXPECT_FALSE(Passes(bytes + '\0', digest, 4096));
  EXPECT_FALSE(Passes(std::string_view(bytes).substr(1), digest, 4096));
}

TEST(ContentCheck, DamagedBytesThatComeFirstAreNotRemembered) {
  const std::string bytes = std::string(3 << 20, 'x') + "second test";
  const std::string digest = Sha256Of(bytes);
  EXPECT_FALSE(Passes(bytes + "!", digest, 4096));
  EXPECT_FALSE(Passes(bytes + "!", digest, 4096));
  EXPECT_TRUE(Passes(bytes, digest, 4096));
}

}  // namespace
}  // namespace genpin
