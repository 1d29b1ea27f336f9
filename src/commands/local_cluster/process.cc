#include "commands/local_cluster/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <map>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "absl/time/clock.h"
#include "base/file.h"
#include "base/status.h"
#include "commands/local_cluster/cluster_file.h"

namespace genpin {
namespace {

constexpr std::string_view kStarting = "starting";
constexpr std::string_view kBetweenArguments("\0", 1);

// A package has its servers beside genpin, and a build has them in its toolchain. A bare name is
// left for PATH.
std::string ProgramOf(const pb::LocalNode& node) {
  // Resolved once, because the link changes if the file is replaced while this runs.
  static const Path self = std::filesystem::read_symlink("/proc/self/exe");
  if (node.role() != kEtcdRole && node.role() != kStoreRole) return self;
  const char* const name = node.role() == kEtcdRole ? "etcd" : "weed";
  for (const Path& directory : {self.parent_path(), Path(GENPIN_TOOLCHAIN_BIN)}) {
    if (access((directory / name).c_str(), X_OK) == 0) return directory / name;
  }
  return name;
}

// The boot and the clock tick at which a process started. Empty once it has ended.
std::string StartOf(int pid) {
  static const std::string boot = ReadFile("/proc/sys/kernel/random/boot_id").value_or("");
  const std::string stat = ReadFile(absl::StrCat("/proc/", pid, "/stat")).value_or("");
  // Counted from after the program's name, which may hold spaces.
  constexpr size_t kState = 0, kThreads = 17, kStart = 19;
  const std::vector<std::string> fields =
      absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
  // A zombie holds its ports until its other threads have ended.
  if (fields.size() <= kStart || (fields[kState] == "Z" && fields[kThreads] == "1")) return "";
  return absl::StrCat(absl::StripAsciiWhitespace(boot), "/", fields[kStart]);
}

// SIGKILL stays among the process's pending signals until it is gone.
bool Killed(int pid) {
  const std::string status = ReadFile(absl::StrCat("/proc/", pid, "/status")).value_or("");
  const std::pair<std::string, std::string> parts = absl::StrSplit(status, "ShdPnd:");
  return (std::strtoull(parts.second.c_str(), nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
}

void Signal(const std::vector<pb::LocalNode*>& nodes, int number) {
  for (const pb::LocalNode* node : nodes) {
    if (IsRunning(*node)) kill(node->pid(), number);
  }
}

// Leaves in `nodes` those that are still running after `timeout`.
void AwaitExit(std::vector<pb::LocalNode*>& nodes, absl::Duration timeout) {
  for (const absl::Time deadline = absl::Now() + timeout;; absl::SleepFor(absl::Milliseconds(20))) {
    std::erase_if(nodes, [](const pb::LocalNode* node) { return !IsRunning(*node); });
    if (nodes.empty() || absl::Now() >= deadline) return;
  }
}

// Go runs a thread for each core of the machine, and they spin in search of work after each of etcd's many
// short tasks. Here those cores are the replicas'. See journal/writes-in-the-tail.md.
std::vector<char*> EnvironmentOf(const pb::LocalNode& node) {
  static std::string few_threads = "GOMAXPROCS=2";
  std::vector<char*> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) entries.push_back(*entry);
  if (node.role() == kEtcdRole && std::getenv("GOMAXPROCS") == nullptr) entries.push_back(few_threads.data());
  entries.push_back(nullptr);
  return entries;
}

void SetDescriptors(const std::string& log, std::vector<int> inherited, posix_spawn_file_actions_t& actions) {
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  // In rising order, so that none is overwritten before it is moved down.
  std::ranges::sort(inherited);
  int next = STDERR_FILENO + 1;
  for (const int descriptor : inherited) posix_spawn_file_actions_adddup2(&actions, descriptor, next++);
  // A node that kept a pipe of our caller's open would make it wait for ever.
  posix_spawn_file_actions_addclosefrom_np(&actions, next);
}

}  // namespace

absl::Status Spawn(pb::LocalNode& node, const std::vector<int>& inherited_descriptors,
                   const std::vector<std::string>& more_args) {
  std::vector<std::string> words = {ProgramOf(node)};
  words.insert(words.end(), node.args().begin(), node.args().end());
  words.insert(words.end(), more_args.begin(), more_args.end());
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  SetDescriptors(node.log(), inherited_descriptors, actions);
  // Out of reach of Ctrl-C, but not in a new session: Linux shares CPU equally between sessions,
  // which would give a gateway as little as one replica, and void low priorities.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  pid_t pid = 0;
  if (const int error =
          posix_spawnp(&pid, argv[0], &actions, &attributes, argv.data(), EnvironmentOf(node).data())) {
    const char* const hint = error == ENOENT ? ", which must be beside genpin or on PATH" : "";
    return absl::ErrnoToStatus(error, absl::StrCat("cannot start ", node.name(), " with ", words[0], hint));
  }
  node.set_pid(pid);
  node.set_started(StartOf(pid));
  return absl::OkStatus();
}

void NoteStarting(pb::LocalNode& node) { node.set_started(kStarting); }

void FindStarted(const std::vector<pb::LocalNode*>& nodes) {
  std::map<std::string, pb::LocalNode*> by_arguments;
  for (pb::LocalNode* node : nodes) {
    if (node->started() == kStarting) by_arguments[absl::StrJoin(node->args(), kBetweenArguments)] = node;
  }
  if (by_arguments.empty()) return;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    int pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid) || getpgid(pid) != pid) continue;
    const std::string line = ReadFile(entry.path() / "cmdline").value_or("");
    for (const auto& [arguments, node] : by_arguments) {
      if (line.compare(line.find(kBetweenArguments) + 1, arguments.size(), arguments) != 0) continue;
      node->set_pid(pid);
      node->set_started(StartOf(pid));
    }
  }
}

bool IsRunning(const pb::LocalNode& node) {
  return !node.started().empty() && StartOf(node.pid()) == node.started();
}

void AwaitKilled(std::vector<pb::LocalNode*> nodes) {
  std::erase_if(nodes, [](const pb::LocalNode* node) { return !Killed(node->pid()); });
  AwaitExit(nodes, absl::Minutes(1));
}

absl::Status Stop(const std::vector<pb::LocalNode*>& nodes, absl::Duration grace) {
  std::vector<pb::LocalNode*> left = nodes;
  Signal(left, SIGINT);  // After SIGTERM, a gateway would wait for balancers.
  Signal(left, SIGCONT);
  AwaitExit(left, grace);
  Signal(left, SIGKILL);
  AwaitExit(left, absl::Minutes(1));
  if (left.empty()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat("cannot stop ", left[0]->name(), ", process ", left[0]->pid()));
}

}  // namespace genpin
