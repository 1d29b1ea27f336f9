#include "tower/process/child.h"

#include <fcntl.h>
#include <malloc.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>
#include <thread>

#include "absl/strings/numbers.h"
#include "base/clock.h"
#include "base/pages.h"
#include "base/threads.h"
#include "tower/process/runner.h"

namespace genpin {
namespace {

// The memory that stays with this process.
uint64_t Settle() {
  malloc_trim(0);
  return PrivateMemory().value_or(ProcessBytes("RssAnon:"));
}

absl::StatusOr<std::unique_ptr<Runtime>> Open(const Pipe& parent, const pb::TowerOpen& open) try {
  absl::StatusOr<std::unique_ptr<Runtime>> runtime;
  // A thread cannot take its priority back, and the runners inherit the main one's.
  std::jthread([&] {
    ReportDeathTo(parent);  // the spare stack is for each thread
    if (open.in_background()) EnterBackground({});
    runtime = Runtime::Open(open.graph(), open.published() ? &open.files() : nullptr);
  }).join();
  return runtime;
} catch (const std::system_error& error) {
  return absl::UnavailableError(absl::StrCat("its process cannot start a thread: ", error.what()));
}

// Null if it has told the parent why not.
std::unique_ptr<Runtime> Load(Pipe& parent, pb::TowerOpen& open) {
  if (!parent.Receive(open, {})) return nullptr;
  const uint64_t before = ProcessBytes("VmRSS:");
  // The parent is silent meanwhile, so SIGIO means that it is gone, and ends this process too.
  fcntl(parent.socket(), F_SETOWN, getpid());
  fcntl(parent.socket(), F_SETFL, O_ASYNC);
  absl::StatusOr<std::unique_ptr<Runtime>> runtime = Open(parent, open);
  fcntl(parent.socket(), F_SETFL, 0);
  pb::TowerOpened opened = runtime.ok() ? (*runtime)->description() : pb::TowerOpened();
  opened.set_code(runtime.status().raw_code());
  opened.set_message(runtime.status().message());
  opened.set_peak_bytes(ProcessBytes("VmHWM:") - before);
  opened.set_resident_bytes(Settle());
  parent.Send(opened, {});
  return std::move(runtime).value_or(nullptr);
}

// The heir sleeps until the host is killed, and then is the host. It has the weights and the parent's pipe
// already, so nothing is loaded and no run fails.
class Heir {
 public:
  explicit Heir(bool wanted) : wanted_(wanted) {}

  // Keeps an heir until the parent has something to say. It may return in that heir.
  void AwaitParent(const Pipe& parent) {
    for (std::array<pollfd, 2> ready{}; wanted_ && ready[0].revents == 0;) {
      if (!line_ && BootClock::now() >= due_) Fork();
      ready = {{{.fd = parent.socket(), .events = POLLIN},
                {.fd = line_ ? line_->socket() : -1, .events = POLLIN}}};
      poll(ready.data(), ready.size(), line_ ? -1 : static_cast<int>(Pipe::kTick.count()));
      if (ready[1].revents != 0) Forget();
    }
  }

  // Without ending it. A runner must, or the heir would not see the host's end.
  void Forget() {
    line_.reset();
    due_ = BootClock::now() + kVacancy;
  }

  void Dismiss() {
    if (line_) line_->Send(pb::TowerOpened(), {});
  }

 private:
  // So that a kernel that is short of memory can end them all, and does not turn to the gateway.
  static constexpr std::chrono::milliseconds kVacancy{500};

  void Fork() {
    std::optional ends = Pipe::Pair();
    const pid_t pid = ends ? fork() : -1;
    if (pid > 0) {
      line_.emplace(std::move(ends->first));
      return;
    }
    if (pid == 0) {
      Pipe host = std::move(ends->second);
      ends.reset();
      if (pb::TowerOpened dismissal; host.Receive(dismissal, {})) _exit(0);
    }
    Forget();
  }

  const bool wanted_;
  std::optional<Pipe> line_;
  Instant due_ = Instant::min();
};

// Until the parent says that no more pipes will come, and all runners have ended.
void ForkRunners(const Pipe& parent, const Runtime& runtime, int pool, bool serves) {
  // A runner that someone has stopped would hold its caller.
  std::signal(SIGCHLD, [](int) {
    const int error = errno;
    for (int status = 0, runner = 0; (runner = waitpid(-1, &status, WNOHANG | WUNTRACED)) > 0;)
      if (WIFSTOPPED(status)) kill(runner, SIGCONT);
    errno = error;
  });
  Heir heir(serves);
  while (true) {
    heir.AwaitParent(parent);
    std::optional<Pipe> pipe = parent.ReceivePipe();
    if (!pipe) break;
    if (fork() != 0) continue;
    close(STDIN_FILENO);
    heir.Forget();
    ServeRuns(runtime, pool, *pipe);
  }
  heir.Dismiss();
  while (wait(nullptr) > 0) continue;
}

}  // namespace

void ActAsTowerHostIfAsked(char** argv) {
  int pool = -1;
  if (argv[0] == nullptr || argv[0] != kTowerHostName || argv[1] == nullptr ||
      !absl::SimpleAtoi(argv[1], &pool))
    return;
  prctl(PR_SET_NAME, argv[0]);
  // A supervisor signals the whole group, and the parent needs its tower while it drains. Each process ends
  // when its pipe closes.
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);
  // Only the first arena can be trimmed to its end. And a threshold that moved would make a later load's peak
  // higher than the one that was measured.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 128 << 10);
  Pipe parent(STDIN_FILENO);
  ReportDeathTo(parent);
  pb::TowerOpen open;
  for (pb::TowerOpened left; std::unique_ptr<Runtime> runtime = Load(parent, open); parent.Send(left, {})) {
    ForkRunners(parent, *runtime, pool, open.published());
    runtime.reset();
    left.set_resident_bytes(Settle());
  }
  _exit(0);
}

}  // namespace genpin
