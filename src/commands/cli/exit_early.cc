// Ends the process before the shared libraries tear themselves down: a library's thread that outlives
// main crashes if OpenSSL frees its tables under it. OPENSSL_INIT_NO_ATEXIT comes too late to prevent
// that, even from a static initialiser.
#include <cstdio>
#include <cstdlib>

#include "commands/cli/standard_streams.h"

namespace genpin {
namespace {

void FlushAndExit(int code, void* /*unused*/) {
  std::fflush(nullptr);
  std::_Exit(CloseStandardOutput() || code != 0 ? code : 1);
}

[[maybe_unused]] const int kRegistered = on_exit(FlushAndExit, nullptr);

}  // namespace
}  // namespace genpin
