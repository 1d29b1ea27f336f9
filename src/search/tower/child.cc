#include "search/tower/child.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "absl/strings/str_format.h"
#include "base/pages.h"
#include "base/threads.h"
#include "search/tower/arena.h"
#include "search/tower/element_types.h"
#include "search/tower/failure_text.h"
#include "search/tower/pipe.h"
#include "search/tower/runtime.h"
#include "search/tower/signature.h"

namespace genpin {
namespace {

// What a runner may take beside its Arena, such as for strings.
constexpr uint64_t kHeapBytes = 256 << 20;

const Pipe* to_parent = nullptr;
volatile sig_atomic_t present_run = 0;

uint64_t ProcessBytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  uint64_t kib = 0;
  for (std::string word; status >> word && word != field;) continue;
  status >> kib;
  return kib << 10;
}

// Tells the parent what ended this process. It leaves no core file, which would hold users' requests.
void ReportDeathTo(const Pipe& pipe) {
  to_parent = &pipe;
  static std::array<char, 64 << 10> spare;  // the crash may be a stack overflow
  const stack_t stack{.ss_sp = spare.data(), .ss_flags = 0, .ss_size = spare.size()};
  if (stack_t own; sigaltstack(nullptr, &own) == 0 && own.ss_sp == nullptr) sigaltstack(&stack, nullptr);
  struct sigaction action{};
  action.sa_flags = SA_ONSTACK;
  action.sa_handler = [](int signal) {
    to_parent->Send({.signal = signal, .run = static_cast<uint32_t>(present_run)});
    _exit(1);
  };
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGPROF})
    sigaction(signal, &action, nullptr);
}

// It counts CPU and not the time of day, so that a busy or paused machine stops no run. 0 is never.
void StopAfter(double cpu_seconds) {
  const itimerval timer{.it_interval = {}, .it_value = absl::ToTimeval(absl::Seconds(cpu_seconds))};
  setitimer(ITIMER_PROF, &timer, nullptr);
}

class Runner {
 public:
  Runner(const Runtime& runtime, int pool) : runtime_(runtime), arena_(pool) {}

  void Serve(Pipe& pipe) {
    const rlim_t most = ProcessBytes("VmSize:") + kHeapBytes;
    const rlimit limit{most, most};
    setrlimit(RLIMIT_AS, &limit);
    std::ofstream("/proc/self/oom_score_adj") << 1000;
    pb::TowerCall call;
    pb::TowerReply reply;
    for (bool clean = true; clean && pipe.Receive(call); reply.Clear()) {
      UsePorts(call.ports());
      const double began = ThreadCpuSeconds();
      for (int i = 0; clean && i < call.runs_size(); ++i) {
        present_run = i;
        StopAfter(call.runs(i).cpu_seconds());
        Run(call.runs(i), *reply.add_results());
        clean = arena_.Wipe();
      }
      StopAfter(0);
      reply.set_cpu_seconds(ThreadCpuSeconds() - began);
      pipe.Send(reply);
    }
  }

 private:
  // The parent has made a Signature of the same.
  void UsePorts(const std::string& serialised) {
    if (serialised == serialised_ports_) return;
    serialised_ports_ = serialised;
    ports_.ParseFromString(serialised);
    signature_ = Signature::Of(PortsOf(runtime_.description().inputs()), ports_).value();
  }

  void Run(const pb::TowerRun& run, pb::TowerResult& result) const try {
    const Ort::Value output =
        runtime_.Run(signature_.names(),
                     signature_.Fill(std::span(run.requests().data(), run.requests().size()), run.slots()),
                     ports_.output().c_str());
    const auto info = output.GetTensorTypeAndShapeInfo();
    for (const int64_t size : info.GetShape()) result.add_shape(size);
    WithElementType(info.GetElementType(), [&]<typename T>(T) {
      result.mutable_values()->Resize(static_cast<int>(info.GetElementCount()), 0);
      ConvertAll(std::span(output.GetTensorData<T>(), info.GetElementCount()),
                 std::span(result.mutable_values()->mutable_data(), info.GetElementCount()));
    });
  } catch (const std::exception& error) {
    const bool takes_strings = std::ranges::any_of(runtime_.description().inputs(), [](const auto& input) {
      return input.second.type() == ONNX_TENSOR_ELEMENT_DATA_TYPE_STRING;
    });
    const absl::Status why =
        !arena_.denial().ok()
            ? arena_.denial()
            : absl::InvalidArgumentError(absl::StrCat("the tower failed on this request: ",
                                                      WithoutValues(error.what(), takes_strings)));
    result.set_code(why.raw_code());
    result.set_message(why.message());
  }

  const Runtime& runtime_;
  Arena arena_;
  std::string serialised_ports_;
  pb::TowerPorts ports_;
  Signature signature_;
};

// Null if it has told the parent why not.
std::unique_ptr<Runtime> Load(Pipe& parent) {
  pb::TowerOpen open;
  if (!parent.Receive(open)) return nullptr;
  const uint64_t before = ProcessBytes("VmRSS:");
  absl::StatusOr<std::unique_ptr<Runtime>> runtime;
  // A thread cannot take its priority back, and the runners inherit the main one's.
  std::jthread([&] {
    ReportDeathTo(parent);  // the spare stack is for each thread
    if (open.in_background()) EnterBackground({});
    runtime = Runtime::Open(open.graph(), open.files().empty() ? nullptr : &open.files());
  }).join();
  const uint64_t needed = ProcessBytes("VmSize:") + Arena::kAddresses + kHeapBytes;
  if (rlimit limit; getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur < needed) {
    runtime = absl::ResourceExhaustedError(
        absl::StrFormat("genpin needs %d GiB of addresses, not of memory, to run any tower; raise ulimit -v",
                        (needed >> 30) + 1));
  }
  pb::TowerOpened opened = runtime.ok() ? (*runtime)->description() : pb::TowerOpened();
  opened.set_code(runtime.status().raw_code());
  opened.set_message(runtime.status().message());
  opened.set_peak_bytes(ProcessBytes("VmHWM:") - before);
  opened.set_resident_bytes(PrivateMemory());
  parent.Send(opened);
  return std::move(runtime).value_or(nullptr);
}

// Until the parent sends something other than a pipe, and all runners have ended.
void ForkRunners(const Pipe& parent, const Runtime& runtime) {
  // A runner that someone has stopped would hold its caller for ever.
  std::signal(SIGCHLD, [](int) {
    for (int status = 0, runner = 0; (runner = waitpid(-1, &status, WNOHANG | WUNTRACED)) > 0;)
      if (WIFSTOPPED(status)) kill(runner, SIGCONT);
  });
  const int pool = memfd_create("pool", 0);
  while (std::optional<Pipe> pipe = parent.ReceivePipe()) {
    if (fork() != 0) continue;
    close(STDIN_FILENO);
    ReportDeathTo(*pipe);
    Runner(runtime, pool).Serve(*pipe);
    _exit(0);
  }
  while (wait(nullptr) > 0) continue;
  close(pool);
}

}  // namespace

void ActAsTowerHostIfAsked(char** argv) {
  if (argv[0] == nullptr || argv[0] != kTowerHostName) return;
  prctl(PR_SET_NAME, argv[0]);
  // A supervisor signals the whole group, and the parent needs its tower while it drains. Each process ends
  // when its pipe closes.
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);
  Pipe parent(STDIN_FILENO);
  ReportDeathTo(parent);
  for (pb::TowerOpened left; std::unique_ptr<Runtime> runtime = Load(parent); parent.Send(left)) {
    ForkRunners(parent, *runtime);
    runtime.reset();
    left.set_resident_bytes(PrivateMemory());
  }
  _exit(0);
}

}  // namespace genpin
