#include "base/crash_notice.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>

namespace genpin {
namespace {

std::atomic<const char*> notice = nullptr;

void PrintAndExit(int signal) {
  static std::atomic_flag printing;
  while (printing.test_and_set()) pause();  // another thread crashed first
  for (const char* text : {"\ngenpin: ", notice.load(), " (SIG", sigabbrev_np(signal), ")\n"}) {
    if (text != nullptr && write(STDERR_FILENO, text, std::strlen(text)) < 0) break;
  }
  _exit(1);
}

void Handle(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) sigaction(signal, &action, nullptr);
}

}  // namespace

CrashNotice::CrashNotice(std::string message)
    : message_(std::move(message)), outer_(notice.exchange(message_.c_str())) {
  // The crash may be a stack overflow.
  static std::array<char, 64 << 10> spare;
  const stack_t stack{.ss_sp = spare.data(), .ss_flags = 0, .ss_size = spare.size()};
  sigaltstack(&stack, nullptr);
  Handle(PrintAndExit);
}

CrashNotice::~CrashNotice() {
  if (outer_ == nullptr) Handle(SIG_DFL);
  notice = outer_;
}

}  // namespace genpin
