// Linked into every test program. gRPC's threads outlive main, and crash if OpenSSL frees its tables under
// them, so the program ends before the shared libraries tear themselves down.
#include <openssl/crypto.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

extern "C" [[gnu::weak]] void __lsan_do_leak_check();  // NOLINT(bugprone-reserved-identifier)

namespace genpin {
namespace {

void CheckForLeaksAndExit(int code, void* /*unused*/) {
  std::fflush(nullptr);
  if (__lsan_do_leak_check != nullptr) __lsan_do_leak_check();
  _exit(code);  // Unlike _Exit, this lets TSan make its last checks.
}

// Handlers run in reverse order, so OpenSSL must register its own first.
[[maybe_unused]] const int kStarted = OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr);
[[maybe_unused]] const int kRegistered = on_exit(CheckForLeaksAndExit, nullptr);

}  // namespace
}  // namespace genpin
