#include "roles/controller/cutover/canary_guard.h"

#include "absl/log/log.h"
#include "base/status.h"
#include "roles/controller/cutover/known_gateways.h"
#include "rollout/record/canary.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};

}  // namespace

absl::StatusOr<std::string> CanaryGuard::Watch(const pb::Record& record, const LiveNodes& nodes,
                                               const std::vector<pb::Member>& unlisted, Instant as_of) {
  const GenerationKey open = OpenPercent(record) > 0 ? KeyOf(record.canary().generation()) : GenerationKey();
  if (open != watched_.canary) watched_ = {open};
  if (open.id == 0) return "";

  Bake& bake = watched_.bake;
  bake.Observe(record, nodes, as_of);
  if (as_of >= watched_.next_probe) AskGateways(record, as_of, unlisted);
  ConsultJudge(record);

  const pb::Canary::Course course = record.canary().course();
  if (course == pb::Canary::UNDECIDED && bake.Decide(record).course == pb::Canary::PROMOTION) {
    std::vector<pb::Member> all = unlisted;
    for (const auto& [name, node] : nodes) {
      if (IsGateway(node)) all.push_back(node.member());
    }
    AskGateways(record, as_of, all);
  }
  const Bake::Decision decision = bake.Decide(record);
  if (decision.course == pb::Canary::UNDECIDED) return decision.text;
  if (decision.course != course) RETURN_IF_ERROR(Order(decision));
  return "";
}

void CanaryGuard::AskGateways(const pb::Record& record, Instant as_of, const std::vector<pb::Member>& asked) {
  watched_.next_probe = as_of + kUnlistedProbeInterval;
  if (asked.empty()) return;
  LiveNodes replies = prober_(asked, {});
  for (auto& [name, reply] : replies) {
    NarrowTo(model_, reply);
  }
  watched_.bake.Observe(record, replies, as_of);
}

void CanaryGuard::ConsultJudge(const pb::Record& record) {
  if (judge_reply_.valid()) {
    if (judge_reply_.wait_for(Duration()) == std::future_status::timeout) return;
    watched_.bake.Hear(judge_reply_.get());
  }
  if (const std::optional<pb::JudgeQuestion> question = watched_.bake.NextQuestion(record))
    judge_reply_ = ask_judge_(record.canary().terms().judge(), *question);
}

// If the record changes meanwhile, the next call tries again.
absl::Status CanaryGuard::Order(const Bake::Decision& decision) {
  const std::string key = keys::Record(model_);
  ASSIGN_OR_RETURN(const Etcd::Result read, etcd_.Run({.reads = {key}}, kEtcdTimeout));
  const std::optional<std::string> value = read.Find(key);
  if (!value) return NoRecordError();
  ASSIGN_OR_RETURN(pb::Record record, ParseRecord(*value));
  if (OpenPercent(record) == 0 || KeyOf(record.canary().generation()) != watched_.canary)
    return absl::OkStatus();
  const bool retreats = decision.course == pb::Canary::RETREAT;
  if (retreats) {
    OrderRetreat(record, decision.text);
  } else {
    RETURN_IF_ERROR(OrderPromotion(record));
  }
  ASSIGN_OR_RETURN(
      const Etcd::Result result,
      etcd_.Run({.expect = {{key, value}}, .writes = {{key, record.SerializeAsString()}}}, kEtcdTimeout));
  LOG_IF(INFO, result.applied) << "canary " << watched_.canary.id
                               << (retreats ? " retreats, since " + decision.text : " has passed its bake");
  return absl::OkStatus();
}

}  // namespace genpin
