#include "commands/cli/follow_rollout.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iostream>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/cli/progress_bar.h"

namespace genpin {
namespace {

constexpr std::string_view kGoesOn =
    "The rollout goes on without this command: `genpin status` shows it, and `genpin abort` withdraws it.\n";

extern "C" void SayItGoesOn(int number) {
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, kGoesOn.data(), kGoesOn.size());
  std::signal(number, SIG_DFL);
  std::raise(number);
}

// Bytes alone would fill the bar early: their total counts only the nodes that have begun.
double ShareDone(const pb::ClusterStatus::Rollout& rollout) {
  const double fetched = rollout.bytes_done() / std::max(rollout.bytes_total(), 1.0);
  const double ready = static_cast<double>(rollout.replicas_ready() + rollout.gateways_ready()) /
                       std::max(rollout.replicas_live() + rollout.gateways_live(), 1U);
  return (fetched + ready) / 2;
}

void ShowRollout(const pb::ClusterStatus& status, uint64_t id, ProgressBar& bar) {
  const pb::ClusterStatus::Rollout& rollout = status.rollout();
  const std::string waiting =
      status.waiting_for().empty() ? "" : absl::StrCat("waiting for ", status.waiting_for());
  if (status.serving().number_value() >= static_cast<double>(id)) {
    bar.Show("Cutting over", 1, waiting);
  } else if (rollout.generation() != id) {
    // A running controller has yet to see the staging, so what it waits for is out of date.
    bar.Show("Rolling out", 0, status.controller().empty() ? waiting : "");
  } else {
    bar.Show("Rolling out", ShareDone(rollout),
             absl::StrFormat("%d/%d shards ready, %.0f/%.0f MB  %s", rollout.shards_ready(), status.shards(),
                             rollout.bytes_done() / 1e6, rollout.bytes_total() / 1e6, waiting));
  }
}

}  // namespace

absl::Status FollowRollout(Operator& cluster, uint64_t id, bool wait) {
  ProgressBar bar;
  if (wait) {
    for (const int number : {SIGINT, SIGTERM}) std::signal(number, SayItGoesOn);
  }
  bar.Print(absl::StrFormat("Generation %d is staged.", id));
  if (wait) {
    RETURN_IF_ERROR(cluster.AwaitAcknowledgement(id, [&](const pb::ClusterStatus& status) {
      ShowRollout(status, id, bar);
      return absl::OkStatus();
    }));
    bar.Print(absl::StrFormat("Generation %d is acknowledged: no response comes from an older one.", id));
  } else {
    std::cerr << kGoesOn;
  }
  std::cout << id << '\n' << std::flush;
  return absl::OkStatus();
}

}  // namespace genpin
