#include "tower/process/runner.h"

#include <malloc.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <new>

#include "absl/strings/match.h"
#include "base/clock.h"
#include "base/status.h"
#include "base/threads.h"
#include "tower/process/arena.h"
#include "tower/process/failure_text.h"
#include "tower/signature.h"

namespace genpin {
namespace {

// Results leave after this long, so that a later run's death costs little work.
constexpr Duration kLongestSilence = std::chrono::milliseconds(25);
// A death outside any run is no request's fault.
constexpr sig_atomic_t kNoRun = -1;

const Pipe* to_parent = nullptr;
volatile sig_atomic_t present_run = kNoRun;

// It may interrupt a sanitizer's own code, so it calls none of that.
[[gnu::no_sanitize_thread]] void Die(int signal) {
  to_parent->Send({.signal = signal, .run = static_cast<uint32_t>(present_run)});
  syscall(SYS_exit_group, 1);
}

// It counts CPU and not the time of day, so that a busy or paused machine stops no run. 0 is never.
void StopAfter(double cpu_seconds) {
  const itimerval timer{.it_interval = {}, .it_value = absl::ToTimeval(absl::Seconds(cpu_seconds))};
  setitimer(ITIMER_PROF, &timer, nullptr);
}

std::atomic<double> rest = 0;
// Both by the CPU's clock.
std::atomic<double> rested_at = 0;
std::atomic<double> stop_at = 0;

void Rest(int /*signal*/) {
  const int error = errno;
  const double now = ThreadCpuSeconds();
  // The timer counts whole ticks, and a run that wakes between two is charged for all of one.
  if (const double left = stop_at - now; left > 1e-3) StopAfter(left);
  const timespec pause = absl::ToTimespec(absl::Seconds(rest * (now - rested_at.exchange(now))));
  nanosleep(&pause, nullptr);
  errno = error;
}

// A low priority would not do: it cannot be taken back, and the kernel keeps other threads off a core that is
// never idle.
void RestForEachSecond(double seconds, double cpu_clock) {
  rested_at = cpu_clock;
  if (rest.exchange(seconds) == seconds) return;
  const timeval interval{.tv_sec = 0, .tv_usec = seconds > 0 ? 2000 : 0};
  const itimerval timer{interval, interval};
  setitimer(ITIMER_VIRTUAL, &timer, nullptr);
}

class Runner {
 public:
  Runner(const Runtime& runtime, int pool) : runtime_(runtime), arena_(pool) {
    // Blocks that every run takes are not to be faulted in each time.
    mallopt(M_MMAP_THRESHOLD, 1 << 20);
    mallopt(M_TRIM_THRESHOLD, 1 << 20);
    std::signal(SIGVTALRM, Rest);
    static Runner* only = nullptr;
    only = this;
    std::set_new_handler([] {
      if (!only->arena_.BorrowForHeap()) throw std::bad_alloc();
      only->LimitHeap(only->heap_bytes_ + Arena::kLoanBytes);
    });
  }

  [[noreturn]] void Serve(Pipe& pipe) {
    pb::TowerCall call;
    pb::TowerReply reply;
    while (!reply.ends() && pipe.Receive(call, {})) {
      reply.Clear();
      UsePorts(call.ports());
      Allow(call.memory());
      const double began = ThreadCpuSeconds();
      double clock = began;
      RestForEachSecond(call.rest(), began);
      const Instant due = BootClock::now() + kLongestSilence;
      for (int i = 0; i < call.runs_size() && !reply.ends() && (i == 0 || BootClock::now() < due); ++i) {
        present_run = i;
        stop_at = clock + call.runs(i).cpu_seconds();
        StopAfter(call.runs(i).cpu_seconds());
        pb::TowerResult& result = *reply.add_results();
        Run(call.runs(i), result);
        reply.set_ends(!arena_.Wipe());
        const double before = std::exchange(clock, ThreadCpuSeconds());
        // The first run also faults the runner's pages in.
        if (std::exchange(warm_, true) || reply.ends()) result.set_cpu_seconds(clock - before);
      }
      stop_at = 0;
      StopAfter(0);
      present_run = kNoRun;
      reply.set_cpu_seconds(clock - began);
      const ptrdiff_t heap = static_cast<const char*>(sbrk(0)) - first_break_;
      reply.set_kept_bytes(arena_.kept_bytes() + std::max<ptrdiff_t>(heap, 0));
      pipe.Send(reply, {});
    }
    _exit(0);
  }

 private:
  void Allow(const pb::TowerMemory& memory) {
    arena_.Allow(memory.tensors(), memory.pool());
    if (std::exchange(allowed_heap_, memory.heap()) != memory.heap()) LimitHeap(memory.heap());
  }

  void LimitHeap(uint64_t bytes) {
    heap_bytes_ = bytes;
    rlimit limit{};
    getrlimit(RLIMIT_DATA, &limit);
    limit.rlim_cur = std::min<rlim_t>(first_data_ + bytes, limit.rlim_max);
    setrlimit(RLIMIT_DATA, &limit);
  }

  // The parent has made a Signature of the same.
  void UsePorts(const std::string& serialised) {
    if (serialised == serialised_ports_) return;
    serialised_ports_ = serialised;
    ports_.ParseFromString(serialised);
    signature_ = Signature::Of(PortsOf(runtime_.description().inputs()), ports_).value();
  }

  void Run(const pb::TowerRun& run, pb::TowerResult& result) const try {
    runtime_.Run(signature_.NamesFor(run.requests(0)),
                 signature_.Fill(std::span(run.requests().data(), run.requests().size()), run.slots()),
                 ports_.output().c_str(), result);
  } catch (const std::exception& error) {
    const absl::Status why = WhyFailed(error.what());
    result.set_code(why.raw_code());
    result.set_message(why.message());
    result.set_over_limit(!arena_.denial().ok());
  }

  absl::Status WhyFailed(std::string_view error) const {
    RETURN_IF_ERROR(arena_.denial());
    // What calls malloc itself cannot borrow.
    if (heap_bytes_ < kRunnerHeapBytes && absl::StrContains(error, "bad_alloc"))
      return absl::ResourceExhaustedError(
          "this gateway's limit leaves the tower too little memory for this request");
    const bool takes_strings = std::ranges::any_of(runtime_.description().inputs(), [](const auto& input) {
      return input.second.type() == ONNX_TENSOR_ELEMENT_DATA_TYPE_STRING;
    });
    return absl::InvalidArgumentError(
        absl::StrCat("the tower failed on this request: ", WithoutValues(error, takes_strings)));
  }

  const Runtime& runtime_;
  Arena arena_;
  const uint64_t first_data_ = ProcessBytes("VmData:");  // with the arena
  const char* const first_break_ = static_cast<const char*>(sbrk(0));
  bool warm_ = false;
  uint64_t allowed_heap_ = 0;
  uint64_t heap_bytes_ = 0;  // with loans
  std::string serialised_ports_;
  pb::TowerPorts ports_;
  Signature signature_;
};

}  // namespace

uint64_t ProcessBytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  uint64_t kib = 0;
  for (std::string word; status >> word && word != field;) continue;
  status >> kib;
  return kib << 10;
}

void ReportDeathTo(const Pipe& pipe) {
  to_parent = &pipe;
  static std::array<char, 64 << 10> spare;  // the crash may be a stack overflow
  const stack_t stack{.ss_sp = spare.data(), .ss_flags = 0, .ss_size = spare.size()};
  if (stack_t own; sigaltstack(nullptr, &own) == 0 && own.ss_sp == nullptr) sigaltstack(&stack, nullptr);
  struct sigaction action{};
  action.sa_flags = SA_ONSTACK;
  action.sa_handler = Die;
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGPROF})
    sigaction(signal, &action, nullptr);
}

void ServeRuns(const Runtime& runtime, int pool, Pipe& pipe) {
  ReportDeathTo(pipe);
  Runner(runtime, pool).Serve(pipe);
}

}  // namespace genpin
