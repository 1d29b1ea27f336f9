// Watches an open canary, and orders its retreat or its promotion as an operator does. It needs only etcd, so
// nothing that befalls the store keeps users on a bad canary. RolloutDriver carries the order out.
#pragma once

#include <functional>
#include <future>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"
#include "roles/controller/cutover/judge.h"
#include "roles/controller/cutover/prober.h"

namespace genpin {

// As AskJudge.
using JudgeCaller = std::function<std::future<JudgeReply>(const std::string&, const pb::JudgeQuestion&)>;

// For one model, and one term of a leader. Not thread-safe. What it is given must outlive it.
class CanaryGuard {
 public:
  CanaryGuard(Etcd& etcd, const ModelName& model, Prober prober, JudgeCaller ask_judge = AskJudge)
      : etcd_(etcd), model_(model), prober_(std::move(prober)), ask_judge_(std::move(ask_judge)) {}

  // Takes the model's record and nodes as of `as_of`. Returns what the canary waits for, if anything. Call it
  // again soon. `unlisted` are the known gateways that etcd does not list.
  absl::StatusOr<std::string> Watch(const pb::Record& record, const LiveNodes& nodes,
                                    const std::vector<pb::Member>& unlisted, Instant as_of);

 private:
  struct Watched {
    GenerationKey canary;
    Bake bake;
    Instant next_probe;
  };

  // A gateway that has lost etcd serves on, so its report has to be fetched.
  void AskGateways(const pb::Record& record, Instant as_of, const std::vector<pb::Member>& asked);
  // Never waits for the judge.
  void ConsultJudge(const pb::Record& record);
  absl::Status Order(const Bake::Decision& decision);

  Etcd& etcd_;
  const ModelName model_;
  const Prober prober_;
  const JudgeCaller ask_judge_;
  std::future<JudgeReply> judge_reply_;
  Watched watched_;
};

}  // namespace genpin
