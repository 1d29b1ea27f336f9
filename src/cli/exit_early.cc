// Ends the process before the shared libraries tear themselves down. gRPC's threads outlive main,
// and crash if OpenSSL frees its tables under them. OPENSSL_INIT_NO_ATEXIT cannot prevent that,
// because another library starts OpenSSL before any code of ours runs.
#include <cstdio>
#include <cstdlib>
#include <iostream>

namespace genpin {
namespace {

void FlushAndExit(int code, void* /*unused*/) {
  std::cout.flush();
  std::fflush(nullptr);
  std::_Exit(code);
}

[[maybe_unused]] const int kRegistered = on_exit(FlushAndExit, nullptr);

}  // namespace
}  // namespace genpin
