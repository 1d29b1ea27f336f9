#include "roles/gateway/gateway.h"

#include "base/background_log.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"

namespace genpin {
namespace {

// Above the 6 s that three failed probes take at HAProxy's pace. With the drain, it is within the 10 s after
// which Docker kills a container.
constexpr double kStopDelaySeconds = 7;
// Well above the p99 of a sound cluster.
constexpr uint32_t kSlowMs = 100;

// Under a StopSignal. A second SIGTERM does not count, since wrappers often pass on one that the group has
// had.
void WaitForInterrupt(absl::Duration longest) {
  sigset_t interrupt;
  sigemptyset(&interrupt);
  sigaddset(&interrupt, SIGINT);
  const timespec time = absl::ToTimespec(longest);
  while (sigtimedwait(&interrupt, nullptr, &time) < 0 && errno == EINTR) {
  }
}

void AddGateway(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("gateway", "Run a gateway, which answers clients' requests");
  const auto flags = AddNodeFlags(command, NodeOptions::Role::kGateway);
  const auto delay = std::make_shared<double>(kStopDelaySeconds);
  command
      .add_option(
          "--stop-delay", *delay,
          "Seconds for which it fails its readiness but still serves after SIGTERM, so that balancers "
          "can take it out. SIGINT skips them")
      ->check(CLI::Range(0., 3600.))
      ->capture_default_str();
  const auto slow_ms = std::make_shared<uint32_t>(kSlowMs);
  command
      .add_option("--slow-ms", *slow_ms, "Log the steps of requests that take this long, about one a second")
      ->capture_default_str();
  OnRun(command, [=]() -> absl::Status {
    const StopSignal stop;
    const BackgroundLog log;
    ASSIGN_OR_RETURN(const NodeOptions options, flags());
    ASSIGN_OR_RETURN(const auto gateway, Gateway::Start(options, std::chrono::milliseconds(*slow_ms)));
    if (stop.Wait() == SIGTERM && gateway->AnnounceStop()) WaitForInterrupt(absl::Seconds(*delay));
    return absl::OkStatus();
  });
}

const Command kGateway(90, AddGateway);

}  // namespace
}  // namespace genpin
