#include <sys/resource.h>

#include <csignal>
#include <iostream>
#include <map>

#include "absl/log/globals.h"
#include "absl/log/initialize.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"
#include "commands/cli/standard_streams.h"
#include "tower/process/child.h"

namespace genpin {
namespace {

std::multimap<int, void (*)(CLI::App&)>& Commands() {
  static std::multimap<int, void (*)(CLI::App&)> commands;
  return commands;
}

// The usual soft limit is 1,024. A probe round needs more, as does a local etcd, which inherits the limit.
void AllowManyConnections() {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
}

// A core file would put the requests in memory on a disk. Child processes inherit the limit.
void ForbidCoreFiles() {
  const rlimit none{};
  setrlimit(RLIMIT_CORE, &none);
}

}  // namespace

Command::Command(int order, void (*add)(CLI::App&)) noexcept { Commands().emplace(order, add); }

void OnRun(CLI::App& command, std::function<absl::Status()> action) {
  command.callback([action = std::move(action)] {
    if (const absl::Status status = action(); !status.ok()) {
      std::cerr << "genpin: " << status.message() << '\n';
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace genpin

int main(int argc, char** argv) try {
  genpin::ActAsTowerHostIfAsked(argv);
  genpin::GuardStandardStreams();
  absl::InitializeLog();
  absl::SetStderrThreshold(absl::LogSeverityAtLeast::kInfo);
  std::signal(SIGPIPE, SIG_IGN);
  genpin::AllowManyConnections();
  genpin::ForbidCoreFiles();

  CLI::App app("Serves video candidates, each answer from one generation of tower and index.", "genpin");
  app.set_version_flag("--version", GENPIN_VERSION);
  app.require_subcommand(1);
  for (const auto& [order, add] : genpin::Commands()) add(app);
  genpin::ReadIntegersAsDecimal(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "genpin: " << error.what() << '\n';
  return 1;
}
