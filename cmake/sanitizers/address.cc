// Linked into every program that is built with ASan and UBSan.
#include <openssl/crypto.h>

// gRPC's threads outlive main. If OpenSSL cleaned up at exit, their random generators would count as leaks.
[[maybe_unused]] const int kOpenSslStays = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

// ONNX Runtime's processor detection keeps one table for the life of the process.
extern "C" const char* __lsan_default_suppressions() { return "leak:cpuinfo_x86_linux_init"; }

// Prebuilt libraries fill our containers without telling the sanitizer.
extern "C" const char* __asan_default_options() {
  return "detect_container_overflow=0:allow_addr2line=1:print_suppressions=0";
}

extern "C" const char* __ubsan_default_options() { return "print_stacktrace=1"; }
