// What `publish` and `rollback` share: their flags, the wait for the rollout, and the last word.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "absl/status/status.h"
#include "genpin/internal/publishing.pb.h"
#include "rollout/operator/operator.h"

namespace genpin {

struct RolloutFlags {
  StageOptions stage;
  bool no_wait = false;
  bool json = false;
  std::optional<double> timeout_seconds;
};

// Ends a command that has staged generation `id`. If `wait`, shows the rollout's progress until the
// acknowledgement. On success, prints the id to standard output.
absl::Status FollowRollout(Operator& cluster, uint64_t id, bool wait);

// One run of `publish` or `rollback`.
class RolloutCommand {
 public:
  // Adds the shared flags to `command`, and runs `action` if it is chosen.
  static void Define(CLI::App& command, std::function<absl::Status(Operator&, RolloutCommand&)> action);

  const StageOptions& stage_options() const { return flags_.stage; }
  // For --json. The outcome, the generation and the error are filled in here.
  pb::RolloutReport& report() { return report_; }

  // Calls `stage`, and follows the generation whose id it returns. Until this call, the timeout
  // ends the process wherever it is. From this call on, it withdraws the generation.
  absl::Status StageAndFollow(Operator& cluster, absl::FunctionRef<absl::StatusOr<uint64_t>()> stage);

 private:
  friend absl::Status FollowRollout(Operator& cluster, uint64_t id, bool wait);

  explicit RolloutCommand(const RolloutFlags& flags);

  absl::Status Await(Operator& cluster, uint64_t id);
  void Finish(const absl::Status& status);

  const RolloutFlags flags_;
  Instant deadline_ = Instant::max();
  pb::RolloutReport report_;
  std::jthread watchdog_;
};

}  // namespace genpin
