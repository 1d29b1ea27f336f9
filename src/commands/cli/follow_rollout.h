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
  bool leave_held = false;
  bool json = false;
  bool promotes = false;  // the command has ordered a canary's promotion
  std::optional<double> timeout_seconds;
};

// Ends a command that has staged `claim`. If `wait`, shows the rollout's progress until the
// acknowledgement, or until a canary that does not bake is open. On success, prints the id to standard
// output.
absl::Status FollowRollout(Operator& cluster, const pb::Claim& claim, const RolloutFlags& flags);

// One run of `publish` or `rollback`.
class RolloutCommand {
 public:
  // Adds the shared flags to `command`, and runs `action` if it is chosen.
  static void Define(CLI::App& command, std::function<absl::Status(Operator&, RolloutCommand&)> action);

  const StageOptions& stage_options() const { return flags_.stage; }
  // For --json. The outcome, the generation and the error are filled in here.
  pb::RolloutReport& report() { return report_; }
  // Returns the error with which the action must end for the outcome to be "held".
  absl::Status EndAsHeld(std::string_view why) {
    held_ = true;
    return absl::FailedPreconditionError(why);
  }

  // Whether a generation is the one that this command would stage.
  using IsOurs = std::function<bool(const pb::ClusterStatus::Generation&, const pb::Manifest&)>;
  // The serving generation, if it is ours and has replaced that of --if-serving: this run is a retry.
  std::optional<pb::Claim> EarlierRun(Operator& cluster, const IsOurs& is_ours) const;

  // Calls `stage`, and follows the generation that it returns. Until this call, the timeout
  // ends the process wherever it is. From this call on, it withdraws the generation.
  absl::Status StageAndFollow(Operator& cluster, absl::FunctionRef<absl::StatusOr<pb::Claim>()> stage,
                              const IsOurs& is_ours);

 private:
  friend absl::Status FollowRollout(Operator& cluster, const pb::Claim& claim, const RolloutFlags& flags);

  explicit RolloutCommand(const RolloutFlags& flags);

  void IfStopped(std::string_view outcome, std::string_view words) const;
  absl::Status Await(Operator& cluster, const pb::Claim& claim);
  // An error ends the wait.
  absl::Status FollowCanary(Operator& cluster, const pb::ClusterStatus::Canary& canary);
  void Finish(const absl::Status& status);

  const RolloutFlags flags_;
  Instant deadline_ = Instant::max();
  pb::RolloutReport report_;
  bool held_ = false;
  bool retreated_ = false;
  std::optional<double> open_percent_;
  std::jthread watchdog_;
};

}  // namespace genpin
