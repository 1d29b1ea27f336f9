#include "search/tower/session.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <numeric>

#include "absl/log/log.h"
#include "absl/strings/str_format.h"
#include "base/pages.h"
#include "base/status.h"
#include "base/threads.h"
#include "search/tower/child.h"

namespace genpin {
namespace {

thread_local double tower_seconds = 0;

absl::Status NoProcess(int error) {
  return absl::UnavailableError(absl::StrCat("cannot start a process for the tower: ", std::strerror(error)));
}

// Its output is dropped, because ONNX Runtime and the allocator may quote a request.
absl::StatusOr<pid_t> Spawn(const Pipe& input) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.socket(), STDIN_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::string name(kTowerHostName);
  const std::array<char*, 2> arguments = {name.data(), nullptr};
  pid_t pid = 0;
  // This names the running program even after an upgrade has replaced its file.
  const int error = posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return NoProcess(error);
  return pid;
}

pb::TowerResult Failed(const absl::Status& status) {
  pb::TowerResult result;
  result.set_code(status.raw_code());
  result.set_message(status.message());
  return result;
}

std::string Crash(int signal) {
  return absl::StrCat("ONNX Runtime crashed (SIG", signal == 0 ? "KILL" : sigabbrev_np(signal), ")");
}

}  // namespace

double ThreadAndTowerCpuSeconds() { return ThreadCpuSeconds() + tower_seconds; }

class TowerSession::Host {
 public:
  static absl::StatusOr<std::unique_ptr<Host>> Start(const pb::TowerOpen& open, pb::TowerOpened& opened) {
    std::unique_ptr<Host> host(open.published() ? retired.exchange(nullptr) : nullptr);
    if (host == nullptr || !host->pipe_.Send(open)) {
      std::optional ends = Pipe::Pair();
      if (!ends) return NoProcess(errno);
      absl::StatusOr<pid_t> pid;
      const auto spawn = [&] { pid = Spawn(Pipe(std::move(ends->second))); };
      open.published() ? InForeground(spawn) : spawn();
      RETURN_IF_ERROR(pid.status());
      host = std::make_unique<Host>(*pid, std::move(ends->first));
      host->pipe_.Send(open);
    }
    if (!host->pipe_.Receive(opened)) {
      const int signal = host->pipe_.last_words().signal;
      if (signal == 0)
        return absl::ResourceExhaustedError("its process was killed, perhaps for lack of memory");
      return absl::InvalidArgumentError(Crash(signal) + " while it loaded; export it with other operators");
    }
    RETURN_IF_ERROR(absl::Status(static_cast<absl::StatusCode>(opened.code()), opened.message()));
    host->Count(opened.resident_bytes());
    return host;
  }

  // It drops its tower, and keeps the pages for the next. To end would free them, which Pages avoids.
  static void Retire(std::unique_ptr<Host> host) {
    host->Resume();
    pb::TowerOpened left;
    if (send(host->pipe_.socket(), "", 1, MSG_NOSIGNAL) != 1 || !host->pipe_.Receive(left)) return;
    host->Count(left.resident_bytes());
    host.reset(retired.exchange(host.release()));
  }

  Host(pid_t pid, Pipe pipe) : pid_(pid), pipe_(std::move(pipe)) {}
  ~Host() {
    shutdown(pipe_.socket(), SHUT_RDWR);
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
    Count(0);
  }

  // In case someone has stopped it. It does the same for its runners.
  void Resume() const { kill(pid_, SIGCONT); }
  // False if the host is gone.
  bool ForkRunnerOn(const Pipe& pipe) const { return pipe_.SendPipe(pipe); }

 private:
  void Count(uint64_t bytes) { ChildrenMemory() += bytes - std::exchange(bytes_, bytes); }

  static inline std::atomic<Host*> retired = nullptr;
  const pid_t pid_;
  Pipe pipe_;
  uint64_t bytes_ = 0;
};

TowerSession::TowerSession() = default;
TowerSession::~TowerSession() {
  idle_.clear();  // the host waits for them
  if (host_ != nullptr && open_.published()) Host::Retire(std::move(host_));
}

absl::StatusOr<std::shared_ptr<const TowerSession>> TowerSession::Open(const Path& graph,
                                                                       const pb::Manifest* manifest) {
  const std::shared_ptr<TowerSession> session(new TowerSession);
  session->open_.set_graph(graph.string());
  session->open_.set_published(manifest != nullptr);
  if (manifest != nullptr) *session->open_.mutable_files() = manifest->tower_files();
  session->open_.set_in_background(manifest != nullptr && InBackground());
  const absl::MutexLock lock(session->host_mutex_);
  ASSIGN_OR_RETURN(session->host_, Host::Start(session->open_, session->opened_));
  session->open_.clear_in_background();  // requests wait for any later load
  if (manifest == nullptr) *session->open_.mutable_files() = session->files();  // which must find the same
  session->inputs_ = PortsOf(session->opened_.inputs());
  session->outputs_ = PortsOf(session->opened_.outputs());
  return session;
}

std::string TowerSession::Metadata(const std::string& key) const {
  const auto entry = opened_.metadata().find(key);
  return entry == opened_.metadata().end() ? "" : entry->second;
}

absl::StatusOr<Pipe> TowerSession::TakeRunner(bool fresh) const {
  if (const absl::MutexLock lock(mutex_); !fresh && !idle_.empty()) {
    Pipe runner = std::move(idle_.back());
    idle_.pop_back();
    return runner;
  }
  std::optional ends = Pipe::Pair();
  if (!ends) return NoProcess(errno);
  const absl::MutexLock lock(host_mutex_);
  if (!host_->ForkRunnerOn(ends->second)) {
    LOG_EVERY_N_SEC(WARNING, 60) << "the tower's process was killed, so the tower is loaded again";
    pb::TowerOpened again;
    absl::StatusOr<std::unique_ptr<Host>> host = Host::Start(open_, again);
    if (!host.ok())
      return absl::UnavailableError(absl::StrCat("the tower is lost: ", host.status().message()));
    host_ = *std::move(host);
    host_->ForkRunnerOn(ends->second);
  }
  return std::move(ends->first);
}

bool TowerSession::Await(Pipe& runner, pb::TowerReply& reply) const {
  for (pollfd ready{.fd = runner.socket(), .events = POLLIN}; poll(&ready, 1, /*timeout=*/100) <= 0;) {
    const absl::MutexLock lock(host_mutex_);
    host_->Resume();
  }
  return runner.Receive(reply);
}

std::vector<pb::TowerResult> TowerSession::Run(pb::TowerCall call, double least_seconds) const {
  std::vector<pb::TowerResult> results(call.runs_size());
  std::vector<size_t> open(results.size());  // the place of each run that is still in the call
  std::iota(open.begin(), open.end(), 0);
  // Whatever a runner computed before it died is dropped. If it left no word, it was killed or had retired.
  for (int silent = 0; !open.empty();) {
    absl::StatusOr<Pipe> runner =
        silent > 1 ? absl::UnavailableError("the tower's processes are being killed, or cannot be started")
                   : TakeRunner(/*fresh=*/silent > 0);
    if (!runner.ok()) {
      for (const size_t place : open) results[place] = Failed(runner.status());
      break;
    }
    // A runner that could not wipe its arena answers only the runs up to there, and ends.
    if (pb::TowerReply reply;
        runner->Send(call) && Await(*runner, reply) && reply.results_size() <= call.runs_size()) {
      const int done = reply.results_size();
      for (size_t i = 0; pb::TowerResult& result : *reply.mutable_results()) results[open[i++]].Swap(&result);
      tower_seconds += reply.cpu_seconds();
      call.mutable_runs()->DeleteSubrange(0, done);
      open.erase(open.begin(), open.begin() + done);
      silent = done == 0 ? silent + 1 : 0;
      if (const absl::MutexLock lock(mutex_); open.empty()) idle_.push_back(*std::move(runner));
      continue;
    }
    const auto [signal, run] = runner->last_words();
    if (signal == 0 || run >= open.size()) {
      ++silent;
      continue;
    }
    const auto culprit = call.runs().begin() + run;
    std::string cause = "the tower failed on this request: " + Crash(signal);
    if (signal == SIGPROF) {
      cause = absl::StrFormat("the tower was stopped after %.0f ms of CPU on this request",
                              1e3 * culprit->cpu_seconds());
      tower_seconds += culprit->cpu_seconds();
      for (pb::TowerRun& other : *call.mutable_runs())
        other.set_cpu_seconds(std::max(other.cpu_seconds() / 4, least_seconds));
    }
    LOG_EVERY_N_SEC(WARNING, 60) << "a request is refused: " << cause;
    results[open[run]] = Failed(absl::InvalidArgumentError(cause));
    call.mutable_runs()->erase(culprit);
    open.erase(open.begin() + run);
  }
  return results;
}

}  // namespace genpin
