#include "roles/controller/rollout_driver.h"

#include "absl/log/log.h"
#include "base/status.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
// Nodes usually show a restored etcd at once. The store shows it when they have all restarted too.
constexpr std::chrono::seconds kStoreLookInterval{10};
// More than any run of steps needs. It ends a contest with another controller.
constexpr int kMostSteps = 12;

}  // namespace

RolloutDriver::RolloutDriver(Etcd& etcd, StoreLayout catalog, Environment& environment, Prober prober)
    : etcd_(etcd), catalog_(catalog), environment_(environment), prober_(std::move(prober)) {}

absl::StatusOr<step::Wait> RolloutDriver::Advance(const LiveNodes& nodes, const pb::Traffic& peak) {
  RETURN_IF_ERROR(LookAtStore());
  for (int steps = 0; steps < kMostSteps; ++steps) {
    RETURN_IF_ERROR(ReadRecord());
    const Instant now = environment_.Now();
    memory_.Observe(record_, nodes, now);
    const Step step = NextStep(record_, nodes, peak, memory_, now);
    if (const auto* wait = std::get_if<step::Wait>(&step)) return *wait;
    RETURN_IF_ERROR(std::visit([this](const auto& chosen) { return Do(chosen); }, step));
  }
  return step::Wait{pb::WAIT_FAULT, "the record to settle"};
}

absl::Status RolloutDriver::LookAtStore() {
  if (config_.cluster_id().empty()) {
    ASSIGN_OR_RETURN(config_, catalog_.ReadConfig());
  }
  if (environment_.Now() < next_look_) return absl::OkStatus();
  // A failure is no reason to hold up an acknowledgement whose marker is written.
  memory_.in_store.Raise(catalog_.ReadFence().value_or(Fence()));
  next_look_ = environment_.Now() + kStoreLookInterval;
  return absl::OkStatus();
}

absl::Status RolloutDriver::ReadRecord() {
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_.Run({.reads = {keys::kRecord}}, kEtcdTimeout));
  const std::optional<std::string> value = result.Find(keys::kRecord);
  if (!value) return NoRecordError();
  if (value_.empty() || *value != value_) {
    ASSIGN_OR_RETURN(record_, ParseRecord(*value));
    value_ = *value;
  }
  return CheckSameCluster(record_, config_);
}

absl::Status RolloutDriver::Do(const step::Rewrite& step) {
  pb::Record record = step.record;
  record.set_epoch(environment_.Random());
  const std::string value = record.SerializeAsString();
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_.Run({.expect = {{keys::kRecord, value_}},
                                                         .writes = {{keys::kRecord, value}},
                                                         .reads = {keys::kRecord}},
                                                        kEtcdTimeout));
  // The epoch is ours alone, so this also knows a first attempt whose reply was lost.
  if (result.Find(keys::kRecord) != value) return absl::OkStatus();
  memory_.Wrote(record_, record);
  LOG_IF(INFO, !step.news.empty()) << step.news;
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::WriteMarker& step) {
  RETURN_IF_ERROR(catalog_.WriteMarker(step.fence));
  memory_.marks.push_back({step.fence, environment_.Now()});
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::ReadProfiles& /*step*/) {
  ASSIGN_OR_RETURN(const pb::Manifest staged, catalog_.ReadManifest(record_.staged().manifest()));
  // A damaged floor must not keep out the generation that replaces it.
  const absl::StatusOr<pb::Manifest> serving = record_.floor().id() == 0
                                                   ? absl::NotFoundError("nothing serves")
                                                   : catalog_.ReadManifest(record_.floor().manifest());
  if (!absl::IsDataLoss(serving.status()) && !absl::IsNotFound(serving.status()))
    RETURN_IF_ERROR(serving.status());
  memory_.staged.profiles = {.serving = ProfileOf(serving.value_or(staged)), .staged = ProfileOf(staged)};
  if (!serving.ok()) memory_.staged.profiles->serving.zeros = {};
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::Probe& step) {
  const Instant began = environment_.Now();
  LiveNodes replies = prober_(step.nodes, record_.staged());
  memory_.staged.probe = {began, environment_.Now(), std::move(replies)};
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::Clear& /*step*/) {
  ASSIGN_OR_RETURN(memory_.staged.verdict, catalog_.GiveVerdict(memory_.staged.id, Verdict::kCleared));
  return absl::OkStatus();
}

}  // namespace genpin
