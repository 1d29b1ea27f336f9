#include "tower/process/host.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>
#include <thread>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/threads.h"
#include "tower/process/spawn.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// A load may take any time, but not so long without using the CPU.
constexpr auto kLongestStandstill = 60s;
constexpr auto kLongestUnload = 5s;
// For a killed process to give its memory back. One that waits for a disk may never end.
constexpr auto kLongestEnd = 5s;

std::atomic<TowerHost*> spare = nullptr;

absl::Duration CpuTimeOf(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return absl::DurationFromTimespec(time);
}

}  // namespace

std::string DescribeCrash(int signal) {
  return absl::StrCat("ONNX Runtime crashed (SIG", sigabbrev_np(signal), ")");
}

absl::StatusOr<std::unique_ptr<TowerHost>> TowerHost::Start(bool for_serving) {
  std::optional ends = Pipe::Pair();
  if (!ends) return NoProcess(errno);
  absl::StatusOr<pid_t> pid;
  const auto spawn = [&] { pid = SpawnTowerHost(ends->second); };
  for_serving ? InForeground(spawn) : spawn();
  RETURN_IF_ERROR(pid.status());
  return std::make_unique<TowerHost>(*pid, std::move(ends->first));
}

absl::StatusOr<std::unique_ptr<TowerHost>> TowerHost::Load(const pb::TowerOpen& open,
                                                           pb::TowerOpened& opened) {
  std::unique_ptr<TowerHost> host(open.published() ? spare.exchange(nullptr) : nullptr);
  if (host == nullptr || !host->Resume()) {
    ASSIGN_OR_RETURN(host, Start(open.published()));
  }
  RETURN_IF_ERROR(host->Open(open, opened));
  return host;
}

absl::Status TowerHost::Open(const pb::TowerOpen& open, pb::TowerOpened& opened) {
  absl::Status given_up;
  absl::Duration used;
  int idle_ticks = 0;
  auto patience = [&] {
    const absl::Duration now = CpuTimeOf(pid_);
    idle_ticks = std::exchange(used, now) == now ? idle_ticks + 1 : 0;
    if (idle_ticks * Pipe::kTick >= kLongestStandstill) {
      given_up = absl::DeadlineExceededError(absl::StrFormat(
          "its process stood still for %d s while it loaded; check the disk", kLongestStandstill.count()));
    }
    if (BackgroundCancelled()) given_up = absl::CancelledError("it is no longer wanted");
    Resume();
    return given_up.ok();
  };
  if (pipe_.Send(open, patience) && pipe_.Receive(opened, patience)) {
    memory_.Set(opened.resident_bytes());
    return {static_cast<absl::StatusCode>(opened.code()), opened.message()};
  }
  RETURN_IF_ERROR(given_up);
  if (const int signal = pipe_.last_words().signal; signal != 0)
    return absl::InvalidArgumentError(DescribeCrash(signal) +
                                      " while it loaded; export it with other operators");
  if (const int end = End(); WIFEXITED(end)) {
    return absl::UnavailableError(absl::StrFormat(
        "its process exited with status %d; check that genpin is installed whole, and start it again",
        WEXITSTATUS(end)));
  }
  return absl::ResourceExhaustedError("its process was killed, perhaps for lack of memory");
}

void TowerHost::MakeSpare(std::unique_ptr<TowerHost> host) {
  auto patience = host->PatientFor(kLongestUnload / Pipe::kTick);
  pb::TowerOpened left;
  // An heir is no spare, since Open watches the CPU time of the first host.
  if (!host->Resume() || host->end_ != kRunning || !host->pipe_.SendPipe(nullptr, patience) ||
      !host->pipe_.Receive(left, patience))
    return;
  host->memory_.Set(left.resident_bytes());
  host.reset(spare.exchange(host.release()));
}

void TowerHost::EndSpare() { delete spare.exchange(nullptr); }

// Only the host and its heir have the other end, and they never close it.
bool TowerHost::lost() const {
  const bool hung_up = pipe_.HungUp();
  if (hung_up) Lose();
  Reap();
  return hung_up;
}

// A runner that outlived the tower would keep the weights in memory, uncounted.
void TowerHost::Lose() const {
  if (!killed_.exchange(true)) kill(-pid_, SIGKILL);
  shutdown(pipe_.socket(), SHUT_RDWR);
  memory_.Set(0);
}

bool TowerHost::Resume() const { return !lost() && kill(-pid_, SIGCONT) == 0; }

bool TowerHost::Reap() const {
  pid_t ended = 0;
  for (int status = 0; (ended = waitpid(-pid_, &status, WNOHANG)) > 0;) {
    if (ended == pid_) end_ = status;
  }
  return ended < 0;
}

absl::StatusOr<Pipe> TowerHost::ForkRunner(Pipe::Patience patience) const {
  std::optional ends = Pipe::Pair();
  if (!ends || !pipe_.SendPipe(&ends->second, patience)) return NoProcess(errno);
  return std::move(ends->first);
}

int TowerHost::End() {
  Lose();
  constexpr auto kPoll = 2ms;
  for (auto left = kLongestEnd / kPoll; left > 0 && !Reap(); --left) std::this_thread::sleep_for(kPoll);
  return end_ == kRunning ? SIGKILL : end_.load();
}

}  // namespace genpin
