#include "commands/cli/follow_rollout.h"

#include <algorithm>
#include <csignal>
#include <iostream>
#include <limits>

#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/pause.h"
#include "base/status.h"
#include "commands/cli/last_words.h"
#include "commands/cli/operate.h"
#include "commands/cli/progress_bar.h"
#include "io/store/deadline.h"
#include "roles/controller/cutover/judge.h"

namespace genpin {
namespace {

// Over twice the time from a commit to its acknowledgement, with the default permit.
constexpr std::chrono::seconds kCommitGrace{15};
// What a store gets beyond --timeout, to finish a call or to take the verdict.
constexpr std::chrono::seconds kStoreGrace{5};
constexpr std::string_view kGoesOn =
    "The rollout goes on without this command: `genpin status` shows it, and `genpin abort` withdraws it.\n";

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
  } else if (const pb::ClusterStatus::Canary& canary = status.canary(); canary.generation() == id) {
    bar.Show(absl::StrCat("Canary ", canary.state()), 1, waiting);
  } else if (rollout.generation() != id) {
    // A running controller has yet to see the staging, so what it waits for is out of date.
    bar.Show("Rolling out", 0, status.controller().empty() ? waiting : "");
  } else {
    bar.Show("Rolling out", ShareDone(rollout),
             absl::StrFormat("%d/%d shards ready, %.0f/%.0f MB  %s", rollout.shards_ready(), rollout.shards(),
                             rollout.bytes_done() / 1e6, rollout.bytes_total() / 1e6, waiting));
  }
}

std::string Failure(pb::RolloutReport report, std::string_view outcome, std::string_view error) {
  report.set_outcome(outcome);
  report.set_error(error);
  return ToJson(report) + '\n';
}

void AddCanaryFlags(CLI::App& command, std::optional<pb::CanaryTerms>& canary) {
  const auto terms = [&canary]() -> pb::CanaryTerms& { return canary ? *canary : canary.emplace(); };
  // A canary exposes only some users to a bad model, and finds rare failures that the trial misses. It is off
  // because it needs requests with a routing key, and replicas scan two generations meanwhile. Turn it on for
  // a changed model. See journal/canary-commit-rule.md.
  CLI::Option* percent =
      command
          .add_option_function<double>(
              "--canary", [terms](double value) { terms().set_percent(value); },
              "Serve this percentage of routing keys first, until `genpin promote` or `genpin rollback`")
          ->check(CLI::Range(0.001, 100.0));
  command
      .add_option_function<double>(
          "--bake", [terms](double value) { terms().set_bake_seconds(value); },
          "Have the controller promote the canary after so many seconds, and wait for that")
      ->check(CLI::Range(0.001, 1e9))
      ->needs(percent);
  command
      .add_option_function<std::string>(
          "--judge", [terms](const std::string& url) { terms().set_judge(url); },
          "A URL to which the controller posts the canary's figures; it retreats unless the answer is 2xx")
      ->check([](const std::string& url) { return std::string(CheckJudgeUrl(url).message()); })
      ->needs(percent);
}

}  // namespace

absl::Status FollowRollout(Operator& cluster, const pb::Claim& claim, const RolloutFlags& flags) {
  RolloutCommand rollout(flags);
  const absl::Status status = rollout.StageAndFollow(cluster, [&] { return claim; }, nullptr);
  rollout.Finish(status);
  return status;
}

void RolloutCommand::Define(CLI::App& command,
                            std::function<absl::Status(Operator&, RolloutCommand&)> action) {
  const auto flags = std::make_shared<RolloutFlags>();
  // This spares an `accept`. It is off because a costlier model can overload the cluster. Turn it on once the
  // cluster is sized for that model. See journal/safe-cutover.md.
  command.add_flag("--accept-cost", flags->stage.accept_cost,
                   "Skip the holds for cost, memory, latency and size");
  if (command.get_name() == "publish") {
    // This lets an earlier model replace a later one. It is off because a late or retried job would do just
    // that. Turn it on to go back to a model that is no rollback target. See journal/bugs/B038.
    command.add_flag("--allow-older", flags->stage.allow_older,
                     "Go on even if the serving or the staged model came after this one");
    AddCanaryFlags(command, flags->stage.canary);
  }
  command.add_flag("--no-wait", flags->no_wait, "Return once the generation is staged");
  command.add_flag("--leave-held", flags->leave_held,
                   "Fail as soon as the generation is held, and leave it staged for `genpin accept`");
  command
      .add_option("--if-serving", flags->stage.if_serving,
                  "Refuse unless this generation is the serving one (0: unless none is)")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--above", flags->stage.above,
                  "Take a higher id than this, which clients may have seen before the store was lost")
      ->check(CLI::Range(0, std::numeric_limits<int32_t>::max()));
  command
      .add_option("--timeout", flags->timeout_seconds,
                  "Fail, and withdraw the generation, unless it is committed within this many seconds")
      ->check(CLI::Range(0.001, 1e9));
  command.add_flag("--json", flags->json, "Print the outcome as one JSON object, in place of the id");
  OnRun(command, [flags, target = AddOperatorFlags(AboutOneModel(command)), action = std::move(action)] {
    RolloutCommand rollout(*flags);
    const absl::Status status =
        MoveShards(target, [&](Operator& cluster) { return action(cluster, rollout); });
    rollout.Finish(status);
    return status;
  });
}

RolloutCommand::RolloutCommand(const RolloutFlags& flags) : flags_(flags) {
  report_.set_outcome("checked");
  IfStopped("refused", "\nStopped, and nothing was staged.\n");
  if (!flags.timeout_seconds) return;
  const Duration timeout = absl::ToChronoNanoseconds(absl::Seconds(*flags.timeout_seconds));
  deadline_ = BootClock::now() + timeout;
  // Checks and uploads cannot be interrupted, and are safe to die in.
  watchdog_ = std::jthread([timeout, json = flags.json](const std::stop_token& stop) {
    if (!Pause(stop, timeout)) return;
    const absl::Status status = absl::DeadlineExceededError("--timeout ran out, and nothing was staged");
    if (json) std::cout << Failure({}, "refused", status.message()) << std::flush;
    std::cerr << "\ngenpin: " << status.message() << '\n';
    std::_Exit(1);
  });
}

void RolloutCommand::IfStopped(std::string_view outcome, std::string_view words) const {
  SetLastWords(flags_.json ? Failure(report_, outcome, "stopped by a signal") : "", std::string(words));
}

std::optional<pb::Claim> RolloutCommand::EarlierRun(Operator& cluster, const IsOurs& is_ours) const {
  if (!flags_.stage.if_serving) return std::nullopt;
  const absl::StatusOr<pb::ClusterStatus> status = cluster.ReadStatus();
  if (!status.ok()) return std::nullopt;
  const auto id = static_cast<uint64_t>(status->serving().number_value());
  const auto entry = std::ranges::find(status->history(), id, &pb::ClusterStatus::Generation::id);
  if (id <= std::max(*flags_.stage.if_serving, flags_.stage.above) || entry == status->history().end())
    return std::nullopt;
  const absl::StatusOr<pb::Manifest> manifest = cluster.catalog().ReadManifest(entry->manifest());
  const absl::StatusOr<pb::Record> record = cluster.ReadRecord();
  if (!manifest.ok() || !is_ours(*entry, *manifest) || !record.ok()) return std::nullopt;
  const pb::HistoryEntry* own = FindInHistory(*record, id);
  return own == nullptr ? std::nullopt : std::optional(own->claim());
}

absl::Status RolloutCommand::StageAndFollow(Operator& cluster,
                                            absl::FunctionRef<absl::StatusOr<pb::Claim>()> stage,
                                            const IsOurs& is_ours) {
  watchdog_ = {};
  IfStopped("unknown", "Stopped while staging: `genpin status` shows whether that happened.\n");
  std::optional<StoreDeadline> bound;
  if (flags_.timeout_seconds) bound.emplace(StoreDeadline::Terms{.end = deadline_ + kStoreGrace});
  const absl::StatusOr<pb::Claim> staged = stage();
  const std::optional<pb::Claim> earlier = staged.ok() ? std::nullopt : EarlierRun(cluster, is_ours);
  bound.reset();
  ASSIGN_OR_RETURN(const pb::Claim claim, earlier ? *earlier : staged);
  const uint64_t id = claim.generation().id();
  report_.set_generation(id);
  report_.set_outcome(flags_.no_wait ? "staged" : "acknowledged");
  IfStopped("staged", kGoesOn);
  if (claim.rollback_of() != 0) {
    std::cerr << "Going back to generation " << claim.rollback_of() << ", of training run \""
              << claim.training_run() << "\".\n";
  }
  std::cerr << "Generation " << id << (earlier ? " is this one, and serves already.\n" : " is staged.\n");
  if (flags_.no_wait) {
    if (!earlier) std::cerr << NamingModel(kGoesOn, cluster.catalog().model());
    return absl::OkStatus();
  }
  const absl::Status status = Await(cluster, claim);
  retreated_ = HasRetreated(status);
  if (open_percent_) {
    report_.set_outcome("canary");
    std::cerr << NamingModel(
        absl::StrFormat(
            "Generation %d is a canary, and answers %g%% of routing keys. `genpin promote %d` gives it all "
            "requests, and `genpin rollback` ends it.\n",
            id, *open_percent_, id),
        cluster.catalog().model());
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(status);
  std::cerr << "Generation " << id << " is acknowledged: no response comes from an older one.\n";
  return absl::OkStatus();
}

absl::Status RolloutCommand::Await(Operator& cluster, const pb::Claim& claim) {
  const uint64_t id = claim.generation().id();
  ProgressBar bar;
  std::string waiting_for;
  const auto await = [&](Instant deadline) {
    const StoreDeadline bound(StoreDeadline::Terms{.end = deadline});
    return cluster.AwaitAcknowledgement(claim, [&](const pb::ClusterStatus& status) {
      ShowRollout(status, id, bar);
      if (!status.waiting_for().empty()) waiting_for = absl::StrCat(", waiting for ", status.waiting_for());
      if (status.canary().generation() == id) RETURN_IF_ERROR(FollowCanary(cluster, status.canary()));
      held_ = flags_.leave_held && status.held() && status.rollout().generation() == id;
      if (held_)
        return absl::FailedPreconditionError(absl::StrCat("generation ", id, " is held", waiting_for));
      return BootClock::now() < deadline ? absl::OkStatus() : absl::CancelledError();
    });
  };
  absl::Status status = await(deadline_);
  if (!absl::IsCancelled(status)) return status;
  {
    const StoreDeadline bound(kStoreGrace);
    status = cluster.Withdraw(claim, absl::StrCat("was withdrawn, since --timeout ran out", waiting_for));
  }
  RETURN_IF_ERROR(status);
  // It cannot be taken back, and a pipeline should not be told of a failure that is about to serve.
  status = await(BootClock::now() + kCommitGrace);
  if (!absl::IsCancelled(status)) return status;
  return absl::UnknownError(absl::StrCat("--timeout ran out", waiting_for, ". Generation ", id,
                                         " could not be withdrawn, and may serve; see `genpin status`"));
}

// Orders are repeated for as long as they do not show, since a restored etcd forgets them.
absl::Status RolloutCommand::FollowCanary(Operator& cluster, const pb::ClusterStatus::Canary& canary) {
  IfStopped(
      "canary",
      "The canary goes on without this command: `genpin status` shows it, and `genpin rollback` ends it.\n");
  if (canary.state() == "retreating") return absl::OkStatus();
  if (BootClock::now() >= deadline_) {
    cluster.Retreat(canary.generation(), "its publisher's --timeout ran out").IgnoreError();
  } else if (flags_.promotes) {
    if (canary.state() != "promoting") cluster.Promote(canary.generation()).IgnoreError();
  } else if (canary.state() == "open" && canary.bake_seconds() == 0) {
    open_percent_ = canary.percent();
    return absl::AlreadyExistsError("the canary is open");
  }
  return absl::OkStatus();
}

void RolloutCommand::Finish(const absl::Status& status) {
  watchdog_ = {};
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, SIG_IGN);  // The last word is said once.
  const bool staged = report_.generation() != 0;
  const bool may_serve = absl::IsUnknown(status) || (staged && !absl::IsAborted(status));
  if (flags_.json && status.ok()) {
    std::cout << ToJson(report_) << '\n';
  } else if (flags_.json) {
    const char* const fate = may_serve ? "unknown" : "refused";
    std::cout << Failure(report_, held_ ? "held" : retreated_ ? "retreated" : fate, status.message());
  } else if (status.ok() && staged) {
    std::cout << report_.generation() << '\n';
  }
  std::cout.flush();
}

}  // namespace genpin
