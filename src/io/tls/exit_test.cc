#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>

namespace genpin {
namespace {

[[noreturn]] void ExitWithAThreadThatNeedsOpenSsl() {
  OPENSSL_init_crypto(OPENSSL_INIT_ADD_ALL_DIGESTS, nullptr);
  OPENSSL_atexit([] { std::abort(); });
  std::exit(3);
}

TEST(TestProgramDeathTest, EndsBeforeOpenSslIsTornDown) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ExitWithAThreadThatNeedsOpenSsl(), testing::ExitedWithCode(3), "");
}

}  // namespace
}  // namespace genpin
