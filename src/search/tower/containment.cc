#include "search/tower/containment.h"

#include <unistd.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstdlib>
#include <exception>
#include <vector>

#include "absl/cleanup/cleanup.h"

namespace genpin {
namespace {

struct Fault {
  int signal;
  const char* name;
  struct sigaction earlier{};
};

std::array<Fault, 4> faults = {
    {{SIGSEGV, "SIGSEGV"}, {SIGBUS, "SIGBUS"}, {SIGFPE, "SIGFPE"}, {SIGILL, "SIGILL"}}};
std::terminate_handler earlier_terminate = nullptr;

thread_local sigjmp_buf* volatile landing = nullptr;
thread_local const char* volatile cause = nullptr;

void LeaveIfContained(const char* why) {
  sigjmp_buf* const to = landing;
  if (to == nullptr) return;
  landing = nullptr;
  cause = why;
  siglongjmp(*to, 1);
}

void OnFault(int signal, siginfo_t* info, void* context) {
  // Restoring the mask here spares every run a system call to save it.
  pthread_sigmask(SIG_SETMASK, &static_cast<ucontext_t*>(context)->uc_sigmask, nullptr);
  const bool sent = info->si_code <= 0;
  for (const Fault& fault : faults) {
    if (fault.signal != signal) continue;
    if (!sent) LeaveIfContained(fault.name);
    sigaction(signal, &fault.earlier, nullptr);  // which sees the instruction fail again
  }
  if (sent) raise(signal);
}

void InstallHandlers() {
  struct sigaction action{};
  action.sa_sigaction = OnFault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (Fault& fault : faults) sigaction(fault.signal, &action, &fault.earlier);
  earlier_terminate = std::set_terminate([] {
    LeaveIfContained("std::terminate");
    earlier_terminate();
  });
}

// For the handler, unless the thread has one: the crash may be a stack overflow.
class SpareStack {
 public:
  SpareStack() {
    stack_t stack{};
    if (sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
    memory_.resize(64 << 10);
    stack = {.ss_sp = memory_.data(), .ss_flags = 0, .ss_size = memory_.size()};
    sigaltstack(&stack, nullptr);
  }
  ~SpareStack() {
    const stack_t none{.ss_sp = nullptr, .ss_flags = SS_DISABLE, .ss_size = 0};
    if (!memory_.empty()) sigaltstack(&none, nullptr);
  }

 private:
  std::vector<char> memory_;
};

// A crash inside the allocator leaves its lock held. A process that would hang on that is better restarted.
void DieUnlessAllocatorWorks() {
  alarm(10);
  void* volatile block = std::malloc(64 << 10);  // too large for the thread's cache
  std::free(block);
  alarm(0);
}

}  // namespace

const char* RunContained(absl::FunctionRef<void()> body) {
  [[maybe_unused]] static const bool installed = (InstallHandlers(), true);
  thread_local const SpareStack spare_stack;
  sigjmp_buf here;
  if (sigsetjmp(here, /*savemask=*/0) != 0) {
    DieUnlessAllocatorWorks();
    return cause;
  }
  landing = &here;
  const absl::Cleanup leave = [] { landing = nullptr; };
  body();
  return nullptr;
}

}  // namespace genpin
